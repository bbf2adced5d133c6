"""`heronfs dashboard` in Chromium. Requires Debian's chromium and chromium-driver."""

import json
import os
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from dashboard_helpers import (
    count_elements,
    fetch_state,
    get_text,
    start_browser,
    start_dashboard,
    wait_for_text,
)
from local_cluster import pause_processes, start_cluster, wait_until

MARKUP_NAME = '<img src=x onerror="document.title=1">&amp;'
MARKUP_ZONE = "<b>lab</b><script>document.title=2</script>"
FILE_BYTES = 9 << 20
MAX_OUTDATED_S = 5


@pytest.fixture(scope="module")
def browser():
    driver_path = shutil.which("chromedriver")
    if driver_path is None:
        pytest.skip("chromedriver is not installed")
    with start_browser(driver_path) as browser:
        yield browser


def test_page_shows_a_shutdown_and_its_repair_and_renders_markup_as_text(browser, tmp_path):
    with start_cluster(tmp_path, peer_count=3) as cluster, start_dashboard(cluster) as url:
        cluster.run("volume", "create", MARKUP_NAME)
        cluster.run("put", "-", f"/data/{MARKUP_NAME}", input=os.urandom(FILE_BYTES))
        browser.get(url)
        wait_for_text(browser, "#health", "Every chunk has at least 3 copies")
        wait_for_text(browser, "#copy-legend", "3: 3")
        wait_for_text(browser, "#volumes", MARKUP_NAME)
        assert get_text(browser, "#peer-count") == "3"

        # With two peers left, no repair is possible until another one joins.
        os.kill(int((tmp_path / "peers/2/pid").read_text()), signal.SIGKILL)
        wait_for_text(browser, "#peer-note", "1 offline")
        wait_for_text(browser, "#copy-legend", "2: 3")
        wait_for_text(browser, "#files", f"/data/{MARKUP_NAME}")
        assert "fewer than 3 copies" in get_text(browser, "#health")
        wait_for_text(browser, "#health", "refuses writes")
        assert count_elements(browser, "#ring .offline") == 1
        assert "onerror" not in fetch_state(url, {})[1]

        with cluster.start(
            *("peer", "--credential", tmp_path / "credentials/peer.pem", "--zone", MARKUP_ZONE),
            *("--data-dir", tmp_path / "new", "--listen", "127.0.0.1:0", "--leave-timeout", "0s"),
            *("--reserve", "0"),  # The test machine may have less free space than the default.
        ):
            wait_for_text(browser, "#zones", MARKUP_ZONE)
            wait_for_text(browser, "#health", "Every chunk has at least 3 copies")
            assert get_text(browser, "#risk-count") == "0"
            # Two voters cannot add a third.
            assert "refuses writes" in get_text(browser, "#health.warning")
            assert count_elements(browser, "#peers tbody tr") == 4
            browser.find_element("id", "peer-search").send_keys("LAB online")
            assert count_elements(browser, "#peers tbody tr") == 1
            assert f"{MARKUP_ZONE}\tonline" in get_text(browser, "#peers")
            assert "1 of 4 peers; 1 online" in get_text(browser, "#peer-totals")
            # The unit of the axis depends on how long the new peer took to answer a crawl.
            script = "return document.getElementById('repair-chart').textContent"
            wait_until(
                lambda: re.search("[kM]B/s", browser.execute_script(script)), "a repair rate"
            )

        assert browser.title == "heronfs"
        assert count_elements(browser, "body img, body b, body script") == 0
        resources = browser.execute_script("return performance.getEntriesByType('resource')")
        assert {urlsplit(resource["name"]).netloc for resource in resources} == {
            urlsplit(url).netloc
        }
        assert browser.get_log("browser") == []
    wait_for_text(browser, "#health", "does not answer")
    assert get_text(browser, "#peer-count") == "unknown"


def test_page_reports_a_file_without_a_live_copy_also_during_an_outage(browser, tmp_path):
    with start_cluster(tmp_path, peer_count=3) as cluster:
        cluster.run("put", "-", "/data/lost", input=b"content")
    for directory in tmp_path.glob("peers/*/data/chunks"):
        shutil.rmtree(directory)
    with (
        start_cluster(tmp_path, peer_count=3) as cluster,
        start_dashboard(cluster, "--timeout", "2s") as url,
    ):
        browser.get(url)
        wait_for_text(browser, "#health", "1 file unreadable")
        assert "/data/lost" in get_text(browser, "#files")
        with pause_processes(cluster.list_peer_process_ids()):
            wait_until(
                lambda: json.loads(fetch_state(url, {})[1])["files"]["error"], "a failed check"
            )
            browser.refresh()
            wait_for_text(browser, "[data-survey=files] h2", "last known")
            assert "/data/lost" in get_text(browser, "#files")


def test_figures_become_unknown_when_the_cluster_stops_and_the_chart_has_a_gap(browser, tmp_path):
    with start_cluster(tmp_path, peer_count=3) as cluster, start_dashboard(cluster) as url:
        cluster.run("put", "-", "/data/file", input=b"content")
        browser.get(url)
        wait_for_text(browser, "#health", "Every chunk has at least 3 copies")
        area_count = count_elements(browser, "#repair-chart polygon")
        with pause_processes(cluster.list_peer_process_ids()):
            time.sleep(MAX_OUTDATED_S)
            assert count_elements(browser, "#health.good, #ring .online") == 0
            assert count_elements(browser, ".totals .unknown") == 5
            assert "0 unreadable" not in get_text(browser, "main")
            assert "online" not in get_text(browser, "#peers")
        wait_for_text(browser, "#health", "Every chunk has at least 3 copies")
        assert count_elements(browser, "#repair-chart polygon") > area_count


def test_open_page_drops_its_figures_when_a_restarted_dashboard_has_none(browser, tmp_path):
    # The page sends no request while `gate` is pending, so none of its polls fails.
    hold_polls = """
        const fetchNow = window.fetch;
        const gate = new Promise((resolve) => { window.openGate = resolve; });
        window.fetch = (url) => { window.isHeld = true; return gate.then(() => fetchNow(url)); };
    """
    with start_cluster(tmp_path, peer_count=3) as cluster:
        cluster.run("put", "-", "/data/file", input=b"content")
        with start_dashboard(cluster) as url:
            browser.get(url)
            wait_for_text(browser, "#health", "Every chunk has at least 3 copies")
            browser.execute_script(hold_polls)
            wait_until(lambda: browser.execute_script("return window.isHeld"), "the next poll")
        with (
            pause_processes(cluster.list_peer_process_ids()),
            start_dashboard(cluster, address=urlsplit(url).netloc),
        ):
            browser.execute_script("window.openGate()")
            wait_until(lambda: count_elements(browser, "#health.good") == 0, "a new headline")
            assert count_elements(browser, ".totals .unknown") == 5
            assert count_elements(browser, "#ring .online, #peers td") == 0
            assert "0 unreadable" not in get_text(browser, "main")


def test_file_is_checked_again_if_its_holders_answered_only_between_two_crawls(browser, tmp_path):
    with (
        start_cluster(tmp_path, peer_count=9, HERONFS_CAPACITY="1KB") as cluster,
        start_dashboard(cluster) as url,
        ExitStack() as stack,
    ):
        arguments = ["peer", "--credential", tmp_path / "credentials/peer.pem", "--reserve", "0"]
        arguments += ["--listen", "127.0.0.1:0", "--leave-timeout", "0s", "--data-dir"]
        holder_ids = [
            stack.enter_context(cluster.start(*arguments, tmp_path / f"holder-{index}")).pid
            for index in range(3)
        ]
        cluster.run("put", "-", "/data/file", input=b"content")
        browser.get(url)
        wait_for_text(browser, "#file-note", "Checked 1 file")
        wait_for_text(browser, "#peer-count", "12")

        def get_state():
            return json.loads(fetch_state(url, {})[1])

        def wait_for_next_crawl():
            previous_time = get_state()["ring"]["updated_at"]
            wait_until(lambda: get_state()["ring"]["updated_at"] != previous_time, "a crawl")

        for _ in range(5):
            with pause_processes(holder_ids):
                wait_for_next_crawl()
            # The pause between two crawls is at least twice as long.
            time.sleep(0.1)
        with pause_processes(holder_ids):
            wait_for_text(browser, "#health", "1 file unreadable")


def list_voter_addresses(cluster, volume):
    lines = cluster.run("volume", "voters", "--json", volume).stdout.splitlines()
    return {json.loads(line)["address"].partition(":")[0] for line in lines}


def test_unavailable_indexes_do_not_hide_an_unreadable_file_of_another(browser, tmp_path):
    with start_cluster(tmp_path, peer_count=24) as cluster:
        # In a complete ring, the voters of a new volume stay where they are.
        wait_until(lambda: cluster.run("peers", "--json").stdout.count(b'"online"') == 24, "a ring")
        volumes = [f"volume-{index}" for index in range(8)]
        for volume in volumes:
            cluster.run("volume", "create", volume)
        voters = {volume: list_voter_addresses(cluster, volume) for volume in volumes}
        root_voters = list_voter_addresses(cluster, "/")
        volume = min(volumes, key=lambda volume: len(voters[volume] & root_voters))
        process_ids = {
            f"127.74.0.{int(path.parent.name) + 1}": int(path.read_text())
            for path in tmp_path.glob("peers/*/pid")
        }
        names = ["first", "second"]
        for name in names:
            cluster.run("put", "-", f"/{volume}/{name}", input=b"content")
        blob_ids = {name: cluster.get_entry(f"/{volume}/{name}")["blobs"][0] for name in names}
        # A check that waited for an unavailable index would not end within this test.
        with start_dashboard(cluster, "--timeout", "10m") as url:
            browser.get(url)
            wait_for_text(browser, "#file-note", "Checked 2 files")
            # First the other volumes lose voters, and then the root index.
            remaining = [voters[volume] | set(sorted(root_voters)[:5]), voters[volume]]
            for name, addresses in zip(names, remaining, strict=True):
                for address in set(process_ids) - addresses:
                    os.kill(process_ids.pop(address), signal.SIGKILL)
                with pause_processes(list(process_ids.values())):
                    for path in tmp_path.glob(f"peers/*/data/chunks/{blob_ids[name]}.*"):
                        path.unlink()
                wait_for_text(browser, "#files", f"/{volume}/{name}")


def test_totals_are_qualified_and_dated_before_the_outage_of_an_index(browser, tmp_path):
    def get_note(total_id):
        return get_text(browser, f"#{total_id} + *")

    with start_cluster(tmp_path, peer_count=24) as cluster:
        wait_until(lambda: cluster.run("peers", "--json").stdout.count(b'"online"') == 24, "a ring")
        volumes = [f"volume-{index}" for index in range(8)]
        for volume in volumes:
            cluster.run("volume", "create", volume)
            cluster.run("put", "-", f"/{volume}/file", input=b"content")
        voters = {volume: list_voter_addresses(cluster, volume) for volume in volumes}
        # The index of one volume loses its majority, and that of another keeps all its voters.
        victims = max((voters[a] - voters[b] for a in volumes for b in volumes), key=len)
        assert len(victims) >= 5
        process_ids = [
            int((tmp_path / f"peers/{int(address.rpartition('.')[2]) - 1}/pid").read_text())
            for address in victims
        ]
        with start_dashboard(cluster, "--timeout", "10m") as url:
            browser.get(url)
            wait_for_text(browser, "#health", "Every chunk has at least 3 copies")
            assert get_note("chunk-count").startswith("0 below 3 copies")
            with pause_processes(process_ids):
                outage_time = time.time()
                wait_until(
                    lambda: (
                        json.loads(fetch_state(url, {})[1])["files"]["updated_at"] > outage_time + 2
                    ),
                    "a check of another volume",
                )
                browser.refresh()
                wait_for_text(browser, "#risk-count + *", "was ")
                assert "below 3 copies" not in get_note("chunk-count")
                script = """return import("./format.js").then(({ formatTime }) =>
                    Array.from({ length: 300 }, (_, age) => formatTime(arguments[0] - age)))"""
                earlier_times = browser.execute_script(script, outage_time)
                assert get_note("risk-count").partition(" at ")[2] in earlier_times


def test_upload_causes_no_warning(browser, tmp_path):
    with (
        start_cluster(tmp_path, peer_count=3) as cluster,
        start_dashboard(cluster) as url,
        ThreadPoolExecutor() as pool,
    ):
        cluster.run("put", "-", "/data/file", input=b"content")
        browser.get(url)
        wait_for_text(browser, "#health", "Every chunk has at least 3 copies")
        deadline, content = time.monotonic() + 4, os.urandom(FILE_BYTES)
        for index in range(20):
            upload = pool.submit(cluster.run, "put", "-", f"/data/{index}", input=content)
            while not upload.done():
                assert count_elements(browser, "#health.warning, #warnings li") == 0
            upload.result()
            if time.monotonic() > deadline:
                break


def test_page_is_not_green_for_a_user_who_can_check_no_file(browser, cluster, prefix, tmp_path):
    credential = tmp_path / "user.pem"
    cluster.run("credential", "create", "--role", "user", "--name", prefix, "--output", credential)
    cluster.run("volume", "create", prefix)
    cluster.run("put", "-", f"/{prefix}/file", input=b"content")
    with start_dashboard(cluster, "--credential", credential) as url:
        browser.get(url)
        wait_for_text(browser, "#health", "can check no file")
        assert count_elements(browser, "#health.good") == 0
        assert get_text(browser, "#risk-count") == "unknown"
        cluster.run("volume", "grant", prefix, prefix, "--access", "read")
        wait_for_text(browser, "#health", "in the 1 volume that you can read")


def test_only_loopback_is_served(cluster):
    assert b"loopback" in cluster.run("dashboard", "--listen", "0.0.0.0:0", check=False).stderr
    with start_dashboard(cluster) as url:
        assert fetch_state(url, {})[0] == 200
        assert fetch_state(url, {"Host": "rebound.example.org"})[0] == 403


def test_warning_of_the_whole_cluster_is_shown_and_is_not_green(browser, tmp_path):
    with start_cluster(tmp_path, 12, "--enroll") as cluster, start_dashboard(cluster) as url:
        cluster.run("put", "-", "/data/file", input=b"content")
        browser.get(url)
        wait_for_text(browser, "#health.good", "Every chunk has at least 3 copies")
        directories = [tmp_path / f"peers/{index}" for index in range(12)]
        index_peers = [it for it in directories if not any(it.rglob("machine.pem"))]
        for directory in index_peers[4:]:
            os.kill(int((directory / "pid").read_text()), signal.SIGTERM)
        wait_for_text(browser, "#warnings", "only 4 index peers answered")
        wait_for_text(browser, "#health.warning", "The cluster has 1 warning")
