"""What release 0.3.0 has stored opens whole: a crashed cluster and a mount's drafts."""

import json
import os
import tarfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from local_cluster import start_cluster, wait_until
from write_cluster_archive import build_content, connect_s3, describe_objects
from write_level_3_archive import (
    ARCHIVE_PATH,
    ENROLLED_PEERS,
    EXPORTS,
    PEER_COUNT,
    hash_content,
)


@pytest.fixture
def directory(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, filter="fully_trusted")
    return tmp_path


def read_records(cluster, *arguments):
    return list(map(json.loads, cluster.run(*arguments).stdout.splitlines()))


def assert_recorded_outputs(cluster):
    expected = json.loads((cluster.directory / "expected.json").read_text())
    for output in expected["outputs"]:
        if "sha256" in output:
            assert hash_content(cluster, *output["arguments"]) == output["sha256"], output
            continue
        records = read_records(cluster, *output["arguments"])
        for record, expected_record in zip(records, output["records"], strict=True):
            assert record.items() >= expected_record.items(), output["arguments"]
    with connect_s3(cluster) as s3:
        assert describe_objects(s3) == expected["objects"]
        assert [it["Key"] for it in s3.list_multipart_uploads(Bucket="data")["Uploads"]] == [
            "incomplete"
        ]


def test_crashed_cluster_opens_whole_before_and_after_its_finalization(directory):
    with start_cluster(directory, PEER_COUNT) as cluster:
        assert read_records(cluster, "upgrade", "status", "--json")[0]["feature_level"] == 3
        assert_recorded_outputs(cluster)
        cluster.run("upgrade", "finalize")
        assert_recorded_outputs(cluster)
    with start_cluster(directory, PEER_COUNT) as cluster:
        assert_recorded_outputs(cluster)
        roles = [it.get("role") for it in read_records(cluster, "peers", "--json")]
        assert roles.count("storage") == len(ENROLLED_PEERS)
        assert cluster.run("rm", "/data/protected/file", check=False).returncode == 6
        cluster.run("fsck")
        cluster.run("snapshot", "restore", "/data/tree", "first")
        assert cluster.run("cat", "/data/tree/small-0").stdout == build_content("small 0", 500)


def test_archived_exports_restore_the_lost_indexes(directory):
    with start_cluster(directory, PEER_COUNT) as cluster:
        cluster.run("upgrade", "finalize")
        peer_commands = [
            Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[1:-1]
            for process_id in cluster.list_peer_process_ids()
        ]
    for path in directory.glob("peers/*/data/index.*"):
        path.unlink()
    with ExitStack() as stack:
        for arguments in peer_commands:
            credential = str(directory / "credentials" / "peer.pem")
            peer = stack.enter_context(cluster.start(*arguments, HERONFS_CREDENTIAL=credential))
            stack.callback(peer.kill)
        for volume, name in EXPORTS.items():
            arguments = ("volume", "import", volume, directory / name)
            cluster.run(*arguments, "--identity", directory / "key")
        assert_recorded_outputs(cluster)


@pytest.mark.skipif(os.geteuid() != 0, reason="the archived spool is that of root")
def test_queued_commit_checkpoint_and_recovery_file_are_stored(directory):
    options = ("--cache-dir", directory / "drafts")
    with start_cluster(directory, PEER_COUNT) as cluster:

        def list_unsaved():
            return read_records(cluster, "recovery", "list", "--json", *options)

        with cluster.start_mount(directory / "mount", *options):
            wait_until(lambda: all(it["state"] == "failed" for it in list_unsaved()), "the queue")
        for record in list_unsaved():
            cluster.run("recovery", "store", record["name"], *options)
        for name in ("recovered", "checkpointed"):
            assert cluster.run("cat", f"/private/{name}").stdout == b"saved and appended"
            queued_content = cluster.run("cat", f"/private/{name}-queued").stdout
            assert queued_content == build_content(name, 100_000)
