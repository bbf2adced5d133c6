"""Assertions and raw requests for the S3 tests."""

import http.client
from contextlib import closing, contextmanager
from urllib.parse import urlsplit

import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

from local_cluster import ACCESS_KEY, SECRET_KEY, TIMEOUT_S

BUCKET = "data"


@contextmanager
def expect_error(code):
    with pytest.raises(ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] == code


def read_object(s3, key, **options):
    return s3.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read()


def list_keys(s3, prefix):
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
    return [item["Key"] for page in pages for item in page.get("Contents", [])]


def sign_headers(method, url, headers):
    """Sign the payload hash in `headers` as it is, whatever the body will be."""
    request = AWSRequest(method, url, headers)
    SigV4Auth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", "us-east-1").add_auth(request)
    return dict(request.headers)


def send_request(method, url, headers=None, body=None):
    """Return the status and the body of the response."""
    parts = urlsplit(url)
    with closing(http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_S)) as connection:
        connection.request(method, url.partition(parts.netloc)[2], body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
