"""Known errors in what `fsck`, `volume list` and the dashboard report.

Only `pytest.fail` is an expected failure, so a failed setup fails its test.
"""

import json
import os
import signal
import time
from functools import partial

import pytest

from dashboard_helpers import fetch_state
from local_cluster import pause_processes, read_ready_record, start_cluster, wait_until

expect_failure = partial(pytest.mark.xfail, strict=True, raises=pytest.fail.Exception)
UNAVAILABLE_EXIT_CODE = 4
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


@expect_failure(reason="neither command counts the live voters")
@pytest.mark.parametrize("command", ["fsck", "volume list"])
def test_command_reports_an_index_that_refuses_writes(read_only_cluster, command):
    result = read_only_cluster.run(*command.split(), check=False)
    output = (result.stdout + result.stderr).decode()
    if "writes" not in output:
        pytest.fail(f"exit code {result.returncode}, output {output!r}")


@expect_failure(reason="a crawl has the time of its end")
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

    # A crawl starts 1 s after the last, and waits for the silent peer. Each attempt that pauses
    # the dashboard during that wait shows the error.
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
                delay_s = get_state()["ring"]["updated_at"] - previous["now"]
        if delay_s >= DASHBOARD_PAUSE_S:
            pytest.fail(f"updated_at is {delay_s:.1f} s after the pause of all peers")


@expect_failure(reason="rows are kept by peer ID for 24 hours")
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
    if len(rows) != 1:
        pytest.fail(f"rows of {address}: {rows}")


@expect_failure(reason="writes do not mark a file check as outdated")
def test_dashboard_marks_a_lagging_file_count_as_outdated(dashboard):
    cluster, _, get_state = dashboard

    def has_checked_files(expected_count):
        state = get_state()
        listed_count = state["volumes"]["report"][0]["usage"]["file_count"]
        report = state["files"]["report"]
        if report["file_count"] < listed_count and not report["is_outdated"]:
            pytest.fail(f"the volume has {listed_count} files, and the check is {report}")
        return report["file_count"] == expected_count

    # The check of a small volume lags by under 1 s, so a poll can miss a single lag.
    for file_count in range(1, 31):
        cluster.run("put", "-", f"/data/{file_count}")
        wait_until(partial(has_checked_files, file_count), f"a check of {file_count} files")
