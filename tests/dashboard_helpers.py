"""Chromium and `heronfs dashboard`. Requires Debian's chromium and chromium-driver."""

import os
from contextlib import contextmanager
from http.client import HTTPConnection
from urllib.parse import urlsplit

from selenium import webdriver

from local_cluster import read_ready_record, wait_until


def start_browser(driver_path: str) -> webdriver.Chrome:
    options = webdriver.ChromeOptions()
    for argument in (
        "--headless=new",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-quic",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        "--window-size=1320,1100",
    ):
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root with its sandbox.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    return webdriver.Chrome(options, webdriver.ChromeService(driver_path))


@contextmanager
def start_dashboard(cluster, *options, address="127.0.0.1:0"):
    with cluster.start("dashboard", "--json", "--listen", address, *options) as process:
        yield read_ready_record(process)["url"]


def fetch_state(url, headers):
    connection = HTTPConnection(urlsplit(url).netloc, timeout=30)
    connection.request("GET", "/state.json", headers=headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


def get_text(browser, selector):
    # One script call, because the page replaces its elements every second.
    return browser.execute_script("return document.querySelector(arguments[0]).innerText", selector)


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def wait_for_text(browser, selector, expected):
    # No element matches a selector with a class until the page has set that.
    script = "return document.querySelector(arguments[0])?.innerText ?? null"

    def has_text():
        text = browser.execute_script(script, selector)
        return text is not None and expected in text

    wait_until(has_text, f"{expected!r} in {selector}")
