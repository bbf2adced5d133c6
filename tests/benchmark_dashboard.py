"""Times `heronfs dashboard`, from its start until Chromium has drawn a running cluster.

HERONFS_CREDENTIAL and HERONFS_SEEDS select the cluster.
"""

import argparse
import os
import shutil
import time
from pathlib import Path

from dashboard_helpers import get_text, start_browser, start_dashboard
from local_cluster import Cluster, wait_until

WAIT_FOR_PAINT = "requestAnimationFrame(() => requestAnimationFrame(arguments[0]))"


def count_peers(browser) -> int:
    return int("0" + "".join(filter(str.isdigit, get_text(browser, "#peer-count"))))


def load_page(browser, url: str, peer_count: int) -> None:
    browser.get("about:blank")
    browser.get(url)
    wait_until(lambda: count_peers(browser) >= peer_count, f"{peer_count} peers on the page")
    browser.execute_async_script(WAIT_FOR_PAINT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, required=True, help="the number of live peers")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--screenshot", type=Path, help="a PNG file for the last page")
    arguments = parser.parse_args()
    cluster = Cluster(Path.cwd(), dict(os.environ))
    with start_browser(shutil.which("chromedriver")) as browser:
        for _ in range(arguments.runs):
            start_time = time.monotonic()
            with start_dashboard(cluster) as url:
                load_page(browser, url, arguments.peers)
                loaded_time = time.monotonic()
                load_page(browser, url, arguments.peers)
                reload_s = time.monotonic() - loaded_time
                print(f"first load {loaded_time - start_time:.2f} s, reload {reload_s:.2f} s")
                if arguments.screenshot:
                    browser.save_screenshot(arguments.screenshot)


if __name__ == "__main__":
    main()
