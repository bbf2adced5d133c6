"""Running processes follow a replaced credential file, and machines renew their certificates."""

import fcntl
import json
import os
import time

import boto3
import pytest
from botocore.config import Config

from local_cluster import ACCESS_KEY, FAKETIME_VARIABLES, SECRET_KEY, start_cluster, wait_until

VALIDITY_S = 12


def install_credential(cluster, path, role, name, *options):
    new_path = path.with_suffix(".new")
    cluster.run(
        "credential", "create", "--role", role, "--name", name, "--output", new_path, *options
    )
    new_path.rename(path)


@pytest.mark.parametrize("cache_size", ["0", "64MiB"])
def test_mount_and_s3_endpoint_outlast_their_first_credential(
    cluster, prefix, tmp_path, cache_size
):
    credential, content = tmp_path / "user.pem", os.urandom(6 << 20)
    cluster.run("volume", "grant", "data", prefix, "--access", "write")
    cluster.run("put", "-", f"/data/{prefix}-input", input=content)
    install_credential(cluster, credential, "user", prefix, "--valid-for", f"{VALIDITY_S}s")
    expired_at = time.monotonic() + VALIDITY_S + 2
    options = ["--credential", credential, "--cache-size", cache_size, "--cache-dir", tmp_path]
    volume = tmp_path / "mount" / "data"
    with (
        cluster.start_s3(*options) as url,
        cluster.start_mount(volume.parent, *options),
        open(volume / f"{prefix}-input", "rb", buffering=0) as input_file,
        open(volume / f"{prefix}-output", "wb", buffering=0) as output_file,
    ):
        assert input_file.read(1000) == content[:1000]
        fcntl.flock(output_file, fcntl.LOCK_EX)
        output_file.write(content)
        install_credential(cluster, credential, "user", prefix)
        s3 = boto3.client(
            "s3",
            endpoint_url=url,
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            region_name="us-east-1",
            config=Config(retries={"total_max_attempts": 1}, proxies={}),
        )
        while time.monotonic() < expired_at:
            body = os.urandom(100_000)
            s3.put_object(Bucket="data", Key=prefix, Body=body)
            assert s3.get_object(Bucket="data", Key=prefix)["Body"].read() == body
            assert prefix in os.listdir(volume)
            time.sleep(0.1)
        assert input_file.readall() == content[1000:]
        output_file.write(b"end")
        os.fsync(output_file.fileno())
    assert cluster.run("cat", f"/data/{prefix}-output").stdout == content + b"end"


def test_peers_follow_their_fleet_credential(tmp_path):
    with start_cluster(tmp_path, 3) as cluster:
        path = tmp_path / "credentials/peer.pem"
        install_credential(cluster, path, "peer", "peer", "--valid-for", "30d")
        wait_until(lambda: cluster.run("peers", "--json").stdout.count(b"expires on") == 3, "peers")


def test_enrolled_cluster_starts_after_six_months_switched_off(tmp_path):
    def get_expiry(cluster):
        path = tmp_path / "peers/11/data/machine.pem"
        return json.loads(cluster.run("credential", "show", "--json", path).stdout)["expires"]

    past = {**FAKETIME_VARIABLES, "FAKETIME": "-183d"}
    with start_cluster(tmp_path, 12, "--enroll", **past) as cluster:
        with cluster.start("mkdir", "/data/directory", **past) as process:
            assert process.wait() == 0
        assert get_expiry(cluster) < time.strftime("%F")
    # With `--enroll`, `dev` is ready only once all 12 peers have joined.
    with start_cluster(tmp_path, 12, "--enroll") as cluster:
        assert cluster.get_entry("/data/directory")["type"] == "directory"
        totals = json.loads(cluster.run("peers", "--json").stdout.splitlines()[-1])
        assert totals["peers_by_issuer"] == {"peer": 6}
        assert totals["peers_by_role"] == {"index": 6, "storage": 6}
        wait_until(lambda: get_expiry(cluster) > time.strftime("%F"), "the stored renewal")


@pytest.mark.xfail(strict=True, reason="the directory of a private cache is named after the key")
def test_mount_keeps_its_private_cache_across_a_new_credential_file(cluster, prefix, tmp_path):
    credential = tmp_path / "user.pem"
    options = ["--credential", credential, "--cache-size", "64MiB", "--cache-dir", tmp_path]
    for _ in range(2):
        install_credential(cluster, credential, "user", prefix)
        with cluster.start_mount(tmp_path / "mount", *options):
            pass
    assert len(list(tmp_path.glob("heronfs-cache-*"))) == 1
