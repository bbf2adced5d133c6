"""Requests through the command line, a mount and S3, and the record of their results."""

import errno
import hashlib
import importlib.util
import json
import os
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from audit.cluster import COMMAND_TIMEOUT_S, S3_ADDRESS, S3_KEYS, Cluster, Record

# The offsets and lengths that readers request. Each version records a digest of each range.
RANGES = [(0, 1 << 40), (0, 4096), (250_000, 70_000), (1_000_000, 600_000)]
EXIT_OUTCOMES = {3: "absent", 4: "unavailable", 5: "unknown", 6: "denied"}
HTTP_OUTCOMES = {"404": "absent", "503": "unavailable", "500": "unknown", "403": "denied"}
ERRNO_OUTCOMES: dict[int | None, str] = {
    errno.ENOENT: "absent",
    errno.ESTALE: "stale",
    errno.EIO: "unknown",
    errno.EACCES: "denied",
    errno.EDQUOT: "denied",
}
PYTHON_OUTCOMES = {"UnavailableError": "unavailable", "OutcomeUnknownError": "unknown"}
CURL_COMMAND = ("curl", "-s", "--noproxy", "*", "-w", "%{stderr}%{http_code}")
CURL_TRUNCATED_EXIT_CODES = (18, 52, 56)


class RequestError(Exception):
    def __init__(self, outcome: str, detail: str) -> None:
        super().__init__(detail)
        self.outcome = outcome


def compute_digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


def describe_content(content: bytes | None) -> Record | None:
    if content is None:
        return None
    digests = [compute_digest(content[offset : offset + length]) for offset, length in RANGES]
    return {"size": len(content), "digests": digests}


def send_command(cluster: Cluster, *arguments: object, input: bytes = b"") -> bytes:
    result = cluster.run_command(*arguments, input=input)
    if result.returncode:
        raise RequestError(EXIT_OUTCOMES.get(result.returncode, "invalid"), result.stderr.decode())
    return result.stdout


def list_tools() -> list[str]:
    """Return the interfaces other than mounts. The Python package is one if it is installed."""
    return ["cli", "s3", *["python"] * bool(importlib.util.find_spec("heronfs"))]


def get_file_system(cluster: Cluster) -> Any:
    environment = cluster.build_environment()
    return importlib.import_module("heronfs").HeronFileSystem(
        credential=environment["HERONFS_CREDENTIAL"],
        seeds=environment["HERONFS_SEEDS"].split(","),
        cache_dir=cluster.directory,
    )


def send_s3_request(path: str, *options: str, input: bytes = b"") -> bytes:
    command = [*CURL_COMMAND, "--aws-sigv4", "aws:amz:us-east-1:s3"]
    command += ["-u", ":".join(S3_KEYS.values()), "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += [*options, f"http://{S3_ADDRESS}{path}"]
    return parse_s3_response(
        subprocess.run(command, input=input, capture_output=True, timeout=COMMAND_TIMEOUT_S)
    )


def parse_s3_response(result: subprocess.CompletedProcess[bytes]) -> bytes:
    status = result.stderr.decode()
    if result.returncode in CURL_TRUNCATED_EXIT_CODES:
        raise RequestError("unknown", f"curl exited with {result.returncode}")
    if status == "416":
        return b""
    if status == "200" and "-XPOST" in result.args and b"<Error>" in result.stdout:
        raise RequestError("unknown", result.stdout.decode())
    if result.returncode or not status.startswith("2"):
        raise RequestError(
            HTTP_OUTCOMES.get(status, "invalid"), f"{status} {result.stdout[:300]!r}"
        )
    return result.stdout


def upload_parts(path: str, parts: list[bytes]) -> Callable[[], bytes]:
    """Return the request that completes the multipart upload."""
    reply = send_s3_request(f"{path}?uploads=", "-XPOST").decode()
    upload = "uploadId=" + re.findall("<UploadId>(.*)</UploadId>", reply)[0]
    body = ""
    for number, part in enumerate(parts, 1):
        target = f"{path}?partNumber={number}&{upload}"
        send_s3_request(target, "-XPUT", "--data-binary", "@-", input=part)
        etag = hashlib.md5(part).hexdigest()
        body += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
    body = f"<CompleteMultipartUpload>{body}</CompleteMultipartUpload>"
    return lambda: send_s3_request(f"{path}?{upload}", "-XPOST", "--data-binary", body)


@contextmanager
def open_descriptor(path: Path | str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def read_descriptor(descriptor: int, offset: int, length: int) -> bytes:
    data = bytearray()
    while len(data) < length:
        piece = os.pread(descriptor, min(length - len(data), 1 << 20), offset + len(data))
        if not piece:
            break
        data += piece
    return bytes(data)


def read_range(cluster: Cluster, interface: str, path: str, offset: int, length: int) -> bytes:
    """`interface` is one of `list_tools` or the name of a mount."""
    if interface == "python":
        return bytes(get_file_system(cluster).cat_file(path, offset, offset + length))
    if interface == "cli":
        return send_command(cluster, "cat", path, "--offset", offset, "--length", length)
    if interface == "s3":
        return send_s3_request(path, "-r", f"{offset}-{offset + length - 1}")
    with open_descriptor(f"{cluster.directory / interface}{path}", os.O_RDONLY) as descriptor:
        return read_descriptor(descriptor, offset, length)


def record_request(cluster: Cluster, record: Record, request: Callable[[], Record | None]) -> str:
    """Run `request`, append it to this thread's history, and return its outcome."""
    record = record | {"start": time.monotonic(), "outcome": "ok"}
    try:
        record |= request() or {}
    except RequestError as error:
        record |= {"outcome": error.outcome, "detail": str(error)}
    except OSError as error:
        outcome = PYTHON_OUTCOMES.get(type(error).__name__) or ERRNO_OUTCOMES.get(error.errno)
        record |= {"outcome": outcome or "invalid", "detail": str(error)}
    except subprocess.TimeoutExpired as error:
        record |= {"outcome": "invalid", "detail": str(error)}
    append_record(cluster, record | {"end": time.monotonic()})
    return str(record["outcome"])


def get_outcome(cluster: Cluster, request: Callable[[], object]) -> str:
    def send_request() -> None:
        request()

    return record_request(cluster, {"type": "scenario"}, send_request)


def append_record(cluster: Cluster, record: Record) -> None:
    with (cluster.directory / f"history-{threading.get_native_id()}.jsonl").open("a") as file:
        print(json.dumps(record), file=file)


def record_read(cluster: Cluster, interface: str, path: str, range_index: int = 0) -> str:
    def read_digest() -> Record:
        return {
            "digest": compute_digest(read_range(cluster, interface, path, *RANGES[range_index]))
        }

    record = {"type": "read", "kind": "read", "interface": interface, "path": path}
    return record_request(cluster, record | {"range_index": range_index}, read_digest)
