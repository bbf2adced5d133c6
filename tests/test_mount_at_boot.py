"""`mount --background`, `mount -t heronfs` with fstab, and the systemd user unit."""

import os
import re
import select
import shlex
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from local_cluster import BINARY, REPOSITORY, TIMEOUT_S, pause_processes, wait_until

UNIT = (REPOSITORY / "packaging/heronfs-mount.service").read_text()


@pytest.fixture
def environment(cluster, tmp_path):
    """Its `logger` writes `tmp_path / "log"`, and adds the line `ended` once the daemon has."""
    (tmp_path / "bin").mkdir()
    (tmp_path / "mount").mkdir()
    (tmp_path / "bin/logger").write_text(f"#!/bin/sh\n(cat; echo ended) >> {tmp_path}/log\n")
    (tmp_path / "bin/logger").chmod(0o755)
    return cluster.environment | {"PATH": f"{tmp_path}/bin:{os.environ['PATH']}"}


def run_program(argv, environment):
    """It returns only once no process has the pipes of its output."""
    return subprocess.run(argv, env=environment, capture_output=True, text=True, timeout=TIMEOUT_S)


def wait_for_daemons(tmp_path, count):
    log = tmp_path / "log"
    wait_until(lambda: log.exists() and log.read_text().count("ended\n") == count, "the exit")
    return log.read_text()


def test_background_mount_is_usable_at_the_exit_and_ends_with_its_unmount(environment, tmp_path):
    mount_point = tmp_path / "mount"
    result = run_program([BINARY, "mount", "--background", mount_point], environment)
    try:
        assert (result.returncode, result.stdout, result.stderr) == (0, "", "")
        assert "data" in os.listdir(mount_point)
    finally:
        subprocess.run(["fusermount3", "-u", mount_point], check=True)
    assert "mounted" in wait_for_daemons(tmp_path, 1)


@pytest.mark.parametrize("option", ["--subdir=/data/absent", "--credential=/absent", "--seed=a"])
def test_background_mount_fails_like_one_in_the_foreground(environment, tmp_path, option):
    expected, actual = (
        run_program([BINARY, "mount", *flags, option, tmp_path / "mount"], environment)
        for flags in ([], ["--background"])
    )
    assert (actual.returncode, actual.stderr) == (expected.returncode, expected.stderr)
    assert actual.returncode != 0 and not (tmp_path / "mount").is_mount()


def test_background_mount_closes_the_descriptors_of_its_caller(environment, tmp_path):
    reader, writer = os.pipe()
    argv = [BINARY, "mount", "--background", tmp_path / "mount"]
    with open(reader, "rb"):
        with open(writer, "wb"):
            subprocess.run(argv, env=environment, pass_fds=[writer], check=True, timeout=TIMEOUT_S)
        is_closed = bool(select.select([reader], [], [], 1)[0])
    subprocess.run(["fusermount3", "-u", tmp_path / "mount"], check=True)
    assert is_closed


def list_children(process_id):
    return subprocess.run(["pgrep", "-P", str(process_id)], capture_output=True).stdout.split()


def test_background_mount_leaves_the_working_directory_of_its_caller(environment, tmp_path, prefix):
    def list_users():
        links = Path("/proc").glob("[0-9]*/cwd")
        return [link for link in links if os.path.realpath(link) == str(tmp_path / "bin")]

    argv = [BINARY, "mount", "--background", "--cache-dir", "../cache", "../mount"]
    (tmp_path / "cache").mkdir()
    subprocess.run(argv, env=environment, cwd=tmp_path / "bin", check=True, timeout=TIMEOUT_S)
    try:
        assert list_users() == []
        (tmp_path / "mount/data" / prefix).write_bytes(b"content")
        assert list((tmp_path / "cache").glob("heronfs-spool-*"))
    finally:
        subprocess.run(["fusermount3", "-u", tmp_path / "mount"], check=True)


@pytest.mark.parametrize("kill", [os.killpg, os.kill])
def test_interrupted_background_mount_leaves_no_mount(cluster, environment, tmp_path, kill):
    argv = [BINARY, "mount", "--background", "--subdir=/data", tmp_path / "mount"]
    try:
        with (
            pause_processes(cluster.list_peer_process_ids()),
            subprocess.Popen(argv, env=environment, process_group=0) as caller,
        ):
            wait_until(lambda: (tmp_path / "log").exists(), "the logger")
            # An automounter lets only this group reach the mount point.
            group_ids = {os.getpgid(int(child_id)) for child_id in list_children(caller.pid)}
            kill(caller.pid, signal.SIGTERM)
        wait_for_daemons(tmp_path, 1)
        assert caller.pid in group_ids and not (tmp_path / "mount").is_mount()
    finally:
        subprocess.run(["fusermount3", "-u", "-q", tmp_path / "mount"], check=False)


@pytest.fixture
def run_with_fstab(environment, tmp_path):
    """Run a script in a mount namespace that has the helper. Only fstab has the settings."""
    if os.geteuid() != 0:
        pytest.skip("a mount namespace needs root")
    helper = (REPOSITORY / "packaging/mount.heronfs").read_text()
    (tmp_path / "sbin").mkdir()
    (tmp_path / "sbin/mount.heronfs").write_text(helper.replace("/usr/bin/heronfs", str(BINARY)))
    (tmp_path / "sbin/mount.heronfs").chmod(0o755)
    settings = [f"credential={environment['HERONFS_CREDENTIAL']}", f"cache_dir={tmp_path}"]
    settings += [f"seed={seed}" for seed in environment["HERONFS_SEEDS"].split(",")]

    def run_script(source, options, script):
        entry = f"{source} {tmp_path}/mount heronfs {','.join([options, *settings])} 0 0\n"
        (tmp_path / "fstab").write_text(entry)
        script = f"""
            set -e; cd {tmp_path}
            mount --no-mtab -t tmpfs tmpfs /run; mount --no-mtab --bind sbin /sbin
            mount --no-mtab --bind bin/logger /usr/bin/logger  # `mount` removes PATH
            trap 'umount --quiet --lazy mount || true' EXIT
            {script}"""
        variables = {"PATH": environment["PATH"], "HERONFS_CONFIG": os.devnull}
        return run_program(["unshare", "--mount", "sh", "-c", script], variables)

    return run_script


@pytest.mark.parametrize("scheme", ["", "heronfs:"])
def test_fstab_entry_is_mounted_once_and_read_only(
    cluster, prefix, tmp_path, run_with_fstab, scheme
):
    cluster.run("put", "-", f"/data/{prefix}/file", input=b"content\n")
    script = """
        mount --fstab fstab --all; mount --fstab fstab --all
        cat mount/file; findmnt --noheadings --raw --output SOURCE,OPTIONS mount
        touch mount/file || umount mount"""
    source = f"{scheme}/data/{prefix}"
    result = run_with_fstab(source, "_netdev,ro,nofail,allow_other,x-gvfs-hide", script)
    assert result.returncode == 0 and "Read-only file system" in result.stderr, result.stderr
    assert re.fullmatch(rf"content\n{source} ro,\S*allow_other\S*\n", result.stdout)
    wait_for_daemons(tmp_path, 1)


def test_fstab_entry_of_all_volumes_is_writable(cluster, prefix, tmp_path, run_with_fstab):
    script = f"mount --fstab fstab {tmp_path}/mount; cp fstab mount/data/{prefix}; umount mount"
    result = run_with_fstab("heronfs:/", "defaults", script)
    assert (result.returncode, result.stderr) == (0, "")
    assert cluster.run("cat", f"/data/{prefix}").stdout == (tmp_path / "fstab").read_bytes()
    wait_for_daemons(tmp_path, 1)


@pytest.mark.parametrize(
    ("source", "options", "cause"),
    [
        ("heronfs:/data", "noexec", "noexec"),
        ("heronfs:/data", "timeout=soon", "soon"),
        ("heronfs:/data/absent", "ro", "not found"),
    ],
)
def test_mount_reports_an_invalid_fstab_entry(tmp_path, run_with_fstab, source, options, cause):
    result = run_with_fstab(source, options, f"mount --fstab fstab {tmp_path}/mount")
    assert result.returncode != 0 and cause in result.stderr


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_user_unit(environment, tmp_path):
    unit = tmp_path / "heronfs-mount.service"
    unit.write_text(UNIT.replace("/usr/bin/heronfs", str(BINARY)))
    argv = ["systemd-analyze", "--user", "verify", "--man=no", unit]
    result = run_program(argv, environment | {"XDG_RUNTIME_DIR": str(tmp_path)})
    assert result.returncode == 0 and "heronfs" not in result.stderr, result.stderr


def test_commands_of_the_user_unit_notify_once_the_mount_is_usable(cluster, tmp_path):
    commands = re.findall(r"^ExecStart\w*=-?(.*)", UNIT.replace("%h", str(tmp_path)), re.MULTILINE)
    preparation, (_, *arguments) = map(shlex.split, commands)
    subprocess.run(preparation, check=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(tmp_path / "notify"))
        manager.settimeout(TIMEOUT_S)
        with cluster.start(*arguments, NOTIFY_SOCKET=str(tmp_path / "notify")) as daemon:
            assert manager.recv(256).startswith(b"READY=1\n")
            assert "data" in os.listdir(tmp_path / "heronfs")
            [watchdog_id] = map(int, list_children(daemon.pid))
            assert os.getpgid(watchdog_id) == watchdog_id
    assert (daemon.returncode, (tmp_path / "heronfs").is_mount()) == (0, False)
    assert (tmp_path / "heronfs").stat().st_mode & 0o222 == 0


def test_login_waits_for_the_user_unit():
    # With the default dependencies, this order would be a cycle.
    assert re.search(r"^Before=.*\bbasic\.target\b", UNIT, re.MULTILINE)
    assert "\nDefaultDependencies=no\n" in UNIT
