"""The packaged systemd unit. Requires Debian's systemd and strace, but no running systemd."""

import os
import re
import shutil
import subprocess

import pytest

from local_cluster import BINARY, REPOSITORY, TIMEOUT_S, start_cluster, wait_until

UNIT = (REPOSITORY / "packaging/debian/heronfs.service").read_text()

pytestmark = pytest.mark.skipif(
    not (shutil.which("systemd-analyze") and shutil.which("strace")),
    reason="systemd-analyze or strace is not installed",
)


def expand_system_calls(names: list[str]) -> set[str]:
    """Replace each group in `names`, such as `@privileged`, with its system calls."""
    system_calls = {name for name in names if not name.startswith("@")}
    for group in set(names) - system_calls:
        listing = subprocess.check_output(["systemd-analyze", "syscall-filter", group], text=True)
        system_calls |= expand_system_calls(re.findall(r"^ +([\w@-]+)$", listing, re.MULTILINE))
    return system_calls


def list_permitted_system_calls() -> set[str]:
    permitted: set[str] = set()
    for negation, names in re.findall(r"^SystemCallFilter=(~?)(.*)", UNIT, re.MULTILINE):
        system_calls = expand_system_calls(names.split())
        permitted = permitted - system_calls if negation else permitted | system_calls
    return permitted


def find_traced_voter(cluster) -> str | None:
    """The other peers are in 127.74.0.0/16."""
    voters = cluster.run("volume", "voters", "data").stdout.decode()
    return next(iter(re.findall(r"127\.0\.0\.1:\d+", voters)), None)


def test_systemd_accepts_the_unit_without_a_warning(tmp_path):
    unit = tmp_path / "heronfs.service"
    unit.write_text(UNIT.replace("/usr/bin/heronfs", str(BINARY)))
    slice_unit = shutil.copy(REPOSITORY / "packaging/heronfs.slice", tmp_path)
    command = ["systemd-analyze", "verify", "--man=no", unit, slice_unit]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0 and "heronfs" not in result.stderr, result.stderr


def test_unit_has_no_setting_that_makes_openat2_fail():
    assert "openat2" in list_permitted_system_calls()
    assert not re.search(r"^(RestrictSUIDSGID|DynamicUser)=", UNIT, re.MULTILINE)


def test_unit_permits_every_system_call_of_a_peer(tmp_path):
    summary = tmp_path / "summary"
    command = ["strace", "--daemonize", "-f", "-c", "-U", "name", "-o", summary, BINARY, "peer"]
    command += ["--credential", tmp_path / "credentials/peer.pem", "--reserve=0"]
    command += ["--data-dir", tmp_path / "traced", "--listen=127.0.0.1:0", "--cache-size=64MiB"]
    with (
        start_cluster(tmp_path, peer_count=3) as cluster,
        subprocess.Popen(command, env=cluster.environment) as peer,
    ):
        try:
            wait_until(lambda: find_traced_voter(cluster), "the traced peer is a voter")
            cluster.run("put", "-", "/data/file", input=os.urandom(9 << 20))
            cluster.run("cache", "warm", "/data/file")
            cluster.run("cat", "/data/file")
            cluster.run("scrub", "--peer", find_traced_voter(cluster))
        finally:
            peer.terminate()
            peer.wait(TIMEOUT_S)
    wait_until(lambda: "total" in summary.read_text(), "the summary of strace")
    used = set(re.findall(r"^\w+$", summary.read_text(), re.MULTILINE)) - {"syscall", "total"}
    assert "fdatasync" in used
    assert used - list_permitted_system_calls() == set()
