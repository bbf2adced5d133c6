"""Fixtures for the tests that run real programs against a cluster."""

import os
import subprocess
import sys
import tempfile
import uuid
from contextlib import suppress
from pathlib import Path

import boto3
import pytest

from local_cluster import ACCESS_KEY, BINARY, SECRET_KEY, start_cluster, wait_until
from mount_helpers import create_directory


@pytest.fixture(scope="session")
def cluster():
    with tempfile.TemporaryDirectory() as directory, start_cluster(Path(directory)) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def mount(cluster):
    """The root of a mount; the volume /data is `mount / "data"`."""
    mount_point = cluster.directory / "mount"
    with cluster.start_mount(mount_point):
        yield mount_point


@pytest.fixture(scope="session")
def s3_endpoint(cluster):
    """The URL of an endpoint. The environment points the S3 programs at it, and at nothing else."""
    with cluster.start_s3() as url, pytest.MonkeyPatch.context() as patch:
        for name in list(os.environ):
            if name.startswith(("AWS_", "RCLONE_")) or name.lower().endswith("_proxy"):
                patch.delenv(name)
        variables = {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": url,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "RCLONE_CONFIG": os.devnull,
            "RCLONE_CONFIG_HERON_TYPE": "s3",
            "RCLONE_CONFIG_HERON_PROVIDER": "Other",
            "RCLONE_CONFIG_HERON_ENDPOINT": url,
            "RCLONE_CONFIG_HERON_ACCESS_KEY_ID": ACCESS_KEY,
            "RCLONE_CONFIG_HERON_SECRET_ACCESS_KEY": SECRET_KEY,
            "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}",
        }
        for name, value in variables.items():
            patch.setenv(name, value)
        yield url


@pytest.fixture(scope="session")
def s3(s3_endpoint):
    """A boto3 client with the default settings."""
    return boto3.client("s3", endpoint_url=s3_endpoint)


@pytest.fixture
def prefix():
    """A name in /data that no other test uses."""
    return uuid.uuid4().hex


def consume_marker_error(mount):
    """A commit that has failed at the exit of a process fails the next change of this session."""
    with suppress(OSError):
        os.utime(mount / "data")


@pytest.fixture
def directory(cluster, mount, prefix):
    """An empty directory on the mount."""
    yield create_directory(cluster, mount, prefix)
    consume_marker_error(mount)


@pytest.fixture(scope="session")
def second_mount(cluster):
    """The root of a mount in another process, which shares no cache with `mount`."""
    mount_point = cluster.directory / "second-mount"
    with cluster.start_mount(mount_point):
        yield mount_point


@pytest.fixture
def second_directory(directory, second_mount, prefix):
    """`directory` on the second mount."""
    yield second_mount / "data" / prefix
    consume_marker_error(second_mount)


@pytest.fixture
def isolated_mount(cluster, tmp_path_factory):
    """The root of a mount whose daemon has its own PID namespace, and so cannot see its callers."""
    if os.geteuid() != 0:
        pytest.skip("a PID namespace needs root")
    mount_point = tmp_path_factory.mktemp("isolated-mount")
    argv = ["unshare", "--pid", "--fork", "--kill-child", BINARY, "mount", mount_point]
    with subprocess.Popen(argv, env=cluster.environment):
        try:
            wait_until(mount_point.is_mount, "the mount")
            yield mount_point
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)
