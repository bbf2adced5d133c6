"""What `fsck`, `volume list` and the dashboard report about indexes, peers and new files."""

import json
import os
import signal
import time
from functools import partial

import pytest

from dashboard_helpers import fetch_state
from local_cluster import pause_processes, read_ready_record, start_cluster, wait_until

UNAVAILABLE_EXIT_CODE = 4
PERMISSION_DENIED_EXIT_CODE = 6
DASHBOARD_PAUSE_S = 2


@pytest.fixture(scope="module")
def read_only_cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), peer_count=3) as cluster:
        os.kill(cluster.list_peer_process_ids()[0], signal.SIGKILL)
        cluster.run("ls", "/data")
        result = cluster.run("mkdir", "/data/directory", "--timeout", "2s", check=False)
        assert result.returncode == UNAVAILABLE_EXIT_CODE
        yield cluster


@pytest.fixture
def dashboard(tmp_path):
    """A new cluster, the process of its dashboard, and a function that fetches `state.json`."""
    with (
        start_cluster(tmp_path, peer_count=4) as cluster,
        cluster.start("dashboard", "--json", "--listen", "127.0.0.1:0") as process,
    ):
        url = read_ready_record(process)["url"]

        def get_state():
            return json.loads(fetch_state(url, {})[1])

        wait_until(lambda: get_state()["files"]["report"]["checked_at"], "a file check")
        yield cluster, process, get_state


@pytest.mark.parametrize("command", ["fsck", "volume list"])
def test_command_reports_an_index_that_refuses_writes(cluster, read_only_cluster, command):
    def reports_refusal(cluster):
        result = cluster.run(*command.split())
        return b"accepts no writes" in result.stdout + result.stderr

    assert reports_refusal(read_only_cluster)
    assert not reports_refusal(cluster)


def test_fsck_fails_if_its_grant_ends_during_the_check(cluster, prefix, tmp_path):
    credential, tree = tmp_path / "user.pem", tmp_path / "tree"
    tree.mkdir()
    # The check lists up to 13,000 files ahead, and the report of the first exceeds a pipe's buffer.
    for index in range(15_000):
        (tree / f"{index:0200}").touch()
    cluster.run("volume", "create", prefix)
    cluster.run("put", "-r", tree, f"/{prefix}")
    cluster.run("credential", "create", "--role", "user", "--name", prefix, "--output", credential)
    cluster.run("volume", "grant", prefix, prefix, "--access", "read")
    cluster.run("fsck", "--credential", credential)
    with cluster.start("fsck", "--all", "--credential", credential) as process:
        assert process.stdout.read(1)
        cluster.run("volume", "grant", prefix, prefix, "--access", "none")
        process.stdout.read()
        assert process.wait() == PERMISSION_DENIED_EXIT_CODE


def test_paused_dashboard_does_not_date_old_answers_to_the_present(dashboard):
    cluster, process, get_state = dashboard
    silent_id, *other_ids = cluster.list_peer_process_ids()

    def wait_for_crawl(previous):
        def has_crawl_ended():
            ring = get_state()["ring"]
            return (ring["updated_at"], ring["error"]) != (
                previous["updated_at"],
                previous["error"],
            )

        wait_until(has_crawl_ended, "the end of a crawl")

    # A crawl starts 1 s after the last, and waits for the silent peer. An attempt counts only
    # if it pauses the dashboard during that wait.
    for attempt in range(10):
        wait_until(lambda: not get_state()["ring"]["error"], "a successful crawl")
        wait_for_crawl(get_state()["ring"])
        with pause_processes([silent_id]):
            time.sleep(1.3 + attempt / 10)
            previous = get_state()
            with pause_processes(other_ids):
                with pause_processes([process.pid]):
                    time.sleep(DASHBOARD_PAUSE_S)
                wait_for_crawl(previous["ring"])
                updated_at = get_state()["ring"]["updated_at"]
        assert updated_at - previous["now"] < DASHBOARD_PAUSE_S
        if updated_at != previous["ring"]["updated_at"]:
            break


def test_wiped_peer_has_one_dashboard_row(dashboard, tmp_path):
    cluster, _, get_state = dashboard
    host = "127.75.0.1"
    arguments = ["peer", "--credential", tmp_path / "credentials/peer.pem", "--reserve", "0"]
    arguments += ["--leave-timeout", "0s"]

    def list_rows(zone=""):
        rows = get_state()["ring"]["report"]["peers"]
        return [row for row in rows if host in row["address"] and zone in row["zone"]]

    address = f"{host}:0"
    for zone in ("original", "wiped"):
        options = ["--listen", address, "--zone", zone, "--data-dir", tmp_path / zone]
        with cluster.start(*arguments, *options):
            wait_until(partial(list_rows, zone), f"a row in the zone {zone}")
            rows = list_rows()
            address = rows[0]["address"]
    assert len(rows) == 1


def test_dashboard_marks_a_lagging_file_count_as_outdated(dashboard):
    cluster, _, get_state = dashboard

    def has_checked_files(expected_count):
        state = get_state()
        listed_count = state["volumes"]["report"][0]["usage"]["file_count"]
        report = state["files"]["report"]
        assert report["file_count"] >= listed_count or report["is_outdated"]
        assert report["file_count"] + report["unchecked_file_count"] >= listed_count
        return report["file_count"] == expected_count

    # The check of a small volume lags by under 1 s, so a poll can miss a single lag.
    for file_count in range(1, 31):
        cluster.run("put", "-", f"/data/{file_count}")
        wait_until(partial(has_checked_files, file_count), f"a check of {file_count} files")
