"""Writes that the quota is known to refuse, by programs that ignore the result of `close`."""

import errno
import os

import pytest

from mount_helpers import MountedDirectory, expect_errno, run_shell


@pytest.fixture
def directory(cluster, mount, prefix) -> MountedDirectory:
    """A volume with a file of 10 bytes, and room for 5 more."""
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "quota", prefix, 15)
    directory = MountedDirectory(cluster, mount / prefix, f"/{prefix}")
    directory.write_remote("saved", b"0123456789")
    return directory


@pytest.mark.parametrize("target", ["> new", "> saved", ">> saved"])
def test_shell_reports_a_write_that_exceeds_the_quota(directory, target):
    assert run_shell(f"printf 123456 {target}", directory.path).returncode != 0
    assert directory.read_remote("saved") == b"0123456789"
    assert not directory.has_remote("new")


def test_each_write_sees_the_space_that_the_last_one_has_used(directory):
    assert run_shell("printf 12345 > first", directory.path).returncode == 0
    assert run_shell("printf 1 > second", directory.path).returncode != 0
    assert directory.read_remote("first") == b"12345"


def test_write_can_use_the_space_of_the_version_that_its_commit_frees(cluster, directory, prefix):
    cluster.run("volume", "retention", prefix, "0s")
    assert run_shell("printf abcdefghijkl > saved", directory.path).returncode == 0
    assert directory.read_remote("saved") == b"abcdefghijkl"


def test_retained_version_that_is_too_young_to_discard_counts_as_used(directory):
    directory.run("rm", "saved")
    assert run_shell("printf 123456 > new", directory.path).returncode != 0


@pytest.mark.parametrize(
    ("flag", "script", "is_reported"),
    [
        (os.O_TRUNC, "true", True),
        (os.O_TRUNC, "echo new > saved", False),
        (os.O_APPEND, "truncate -s 1 saved", True),
    ],
)
def test_fsync_reports_a_failed_commit_unless_a_replacement_follows(
    cluster, directory, prefix, flag, script, is_reported
):
    cluster.run("volume", "quota", prefix, 100)
    descriptor = os.open(directory / "saved", os.O_WRONLY | flag)
    os.write(descriptor, b"more than the quota")
    cluster.run("volume", "quota", prefix, 15)
    with expect_errno(errno.EDQUOT):
        os.close(descriptor)
    result = run_shell(f"{script}; sync saved", directory.path)
    assert (result.returncode, b"sync" in result.stderr) == (int(is_reported), is_reported)
    assert is_reported or directory.read_remote("saved") == b"new\n"
