"""Behavior that libraries, fsspec's conventions and other builds of CPython depend on."""

import io
import multiprocessing
import os
import subprocess
import sys
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_S


def test_forked_child_works_without_memfd_create_in_os(fs, path, monkeypatch):
    """The interpreters of conda-forge are built for a glibc that lacks it."""
    fs.pipe_file(path, b"parent")
    monkeypatch.delattr(os, "memfd_create", raising=False)
    child = multiprocessing.get_context("fork").Process(target=fs.pipe_file, args=(path, b"child"))
    child.start()
    child.join()
    assert (child.exitcode, fs.cat_file(path)) == (0, b"child")


@pytest.mark.parametrize("source", [".", Path(), "../run/.", "raw/.."])
def test_put_of_a_dot_stores_the_entries_of_the_directory(
    fs, directory, tmp_path, monkeypatch, source
):
    (tmp_path / "run/raw").mkdir(parents=True)
    (tmp_path / "run/raw/frame").write_bytes(b"new")
    monkeypatch.chdir(tmp_path / "run")
    fs.pipe_file(f"{directory}/raw/frame", b"old")
    fs.put(source, directory, recursive=True)
    assert fs.cat(directory, recursive=True) == {f"{directory}/raw/frame": b"new"}


@pytest.mark.parametrize("is_recursive", [False, True])
def test_copy_ignores_an_absent_source_on_request(fs, directory, path, is_recursive):
    fs.pipe_file(path, b"data")
    absent_path, target = f"{directory}/absent", f"{directory}/copy"
    fs.copy(absent_path, target, recursive=is_recursive, on_error="ignore")
    fs.copy([absent_path, path], target, recursive=is_recursive, on_error="ignore")
    assert fs.find(target) == [f"{target}/file"]
    with pytest.raises(FileNotFoundError):
        fs.copy(absent_path, target, recursive=is_recursive)


def test_writer_does_not_claim_to_be_seekable(fs, path):
    """A library such as PyAV then streams its format, instead of rewriting its header."""
    with fs.open(path, "wb") as file:
        assert not file.seekable()
        assert not file.readable()
        assert not file.seekable()
        with io.TextIOWrapper(file, encoding="utf-16") as text:
            assert not text.seekable()
            text.write("a")
    assert fs.cat_file(path) == "a".encode("utf-16")


def test_put_times_out_while_its_local_open_blocks(path, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    program = "import fsspec, sys; fsspec.filesystem('heronfs').put(*sys.argv[1:], timeout=2)"
    command = [sys.executable, "-c", program, tmp_path / "fifo", path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert "FSTimeoutError" in result.stderr
