"""The dashboard of a cluster whose peers all answer it, but not each other. Requires nftables."""

import ctypes
import json
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from dashboard_helpers import count_elements, start_browser, start_dashboard, wait_for_text
from local_cluster import start_cluster, wait_until

CLONE_NEWNET = 0x4000_0000
# All processes dial from one address, so the rules identify them by their group IDs.
MAJORITY_GROUP_ID, ISOLATED_GROUP_ID = 47_100, 47_101


@pytest.fixture
def isolated_browser():
    """Until the end of the test, this thread and its new processes have their own network."""
    driver_path = shutil.which("chromedriver")
    if os.geteuid() != 0 or driver_path is None:
        pytest.skip("needs root and chromedriver")
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            with start_browser(driver_path) as browser:
                yield browser
        finally:
            assert libc.setns(original.fileno(), CLONE_NEWNET) == 0


@contextmanager
def start_in_group(group_id, context_manager):
    original_id = os.getgid()
    with ExitStack() as stack:
        os.setgid(group_id)
        try:
            value = stack.enter_context(context_manager)
        finally:
            os.setgid(original_id)
        yield value


@contextmanager
def restart_process(process_id):
    process = Path(f"/proc/{process_id}")
    argv, variables = (
        (process / name).read_text().split("\0")[:-1] for name in ["cmdline", "environ"]
    )
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: not is_running(process), "the end of the process")
    with subprocess.Popen(argv, env=dict(item.split("=", 1) for item in variables)) as successor:
        try:
            yield
        finally:
            successor.kill()


def is_running(process):
    """A zombie has closed its files once it has no other thread."""
    try:
        status = (process / "status").read_text()
    except OSError:
        return False
    return "(zombie)" not in status or "Threads:\t1\n" not in status


def test_dashboard_reports_refused_writes_behind_a_cut_link(isolated_browser, tmp_path):
    browser = isolated_browser
    with (
        start_in_group(MAJORITY_GROUP_ID, start_cluster(tmp_path, peer_count=3)) as cluster,
        start_in_group(
            ISOLATED_GROUP_ID, restart_process(int((tmp_path / "peers/2/pid").read_text()))
        ),
        start_dashboard(cluster) as url,
    ):
        cluster.run("put", "-", "/data/file", input=b"content")
        browser.get(url)
        wait_until(lambda: count_elements(browser, "#health.good"), "a green headline")
        records = map(
            json.loads, cluster.run("volume", "voters", "--json", "data").stdout.splitlines()
        )
        *majority, isolated = sorted(record["address"].replace(":", " . ") for record in records)
        rules = [
            "add table ip cut",
            "add chain ip cut output { type filter hook output priority 0; }",
        ]
        for group_id, peers in [(MAJORITY_GROUP_ID, [isolated]), (ISOLATED_GROUP_ID, majority)]:
            match = f"meta skgid {group_id} ip daddr . tcp dport {{ {', '.join(peers)} }}"
            rules.append(f"add rule ip cut output {match} drop")
        subprocess.run(["nft", "; ".join(rules)], check=True)
        wait_for_text(browser, "#health", "refuses writes")
        assert count_elements(browser, "#health.good") == 0

        subprocess.run(["nft", "delete table ip cut"], check=True)
        wait_until(lambda: count_elements(browser, "#health.good"), "a green headline")
