"""A normal return means that the file is stored, and nothing follows a call that has raised."""

import asyncio
import errno
import io
import os
import random
import subprocess
import sys
import tempfile
import threading
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import fsspec
import pandas
import pytest
from fsspec.asyn import get_loop
from test_namespace import list_files
from test_processes import interrupt_call, run_in_children
from test_writes import OPENERS

from local_cluster import TIMEOUT_S, pause_processes

CONTENT = random.Random(1).randbytes(3 << 20)


def test_transaction_defers_no_file_of_another_thread_or_process(fs, directory):
    def write_file(name):
        fs.write_text(f"{directory}/{name}", "text")

    with pytest.raises(LookupError), fs.transaction, ThreadPoolExecutor(1) as executor:
        write_file("own")
        executor.submit(write_file, "thread").result()
        run_in_children(write_file, ["child"])
        raise LookupError
    assert list_files(fs, directory) == ["child", "thread"]


def test_transaction_defers_no_file_of_another_task(fs, directory):
    async def write_file(name):
        fs.write_text(f"{directory}/{name}", "text")

    async def run_transaction():
        with fs.transaction:
            await write_file("own")
            await asyncio.create_task(write_file("task"))
            raise LookupError

    with pytest.raises(LookupError):
        asyncio.run(run_transaction())
    assert list_files(fs, directory) == ["task"]


def test_nested_or_foreign_transaction_is_refused(fs, directory):
    with fs.transaction, ThreadPoolExecutor(1) as executor:
        fs.write_text(f"{directory}/outer", "text")
        with pytest.raises(RuntimeError, match="nested"), fs.transaction:
            pass
        with pytest.raises(RuntimeError, match="not running"):
            executor.submit(fs.end_transaction).result()
    assert list_files(fs, directory) == ["outer"]


def test_write_after_a_failed_transaction_is_stored(fs, directory, path):
    with pytest.raises(FileExistsError), fs.transaction:
        fs.open(path, "xb").close()
        fs.pipe_file(path, b"first")
    fs.write_text(f"{directory}/later", "text")
    assert list_files(fs, directory) == ["file", "later"]


def test_successful_exit_cannot_hide_a_discarded_transaction(fs, path):
    with pytest.raises(BaseException) as failure, fs.transaction:
        fs.write_text(path, "text")
        sys.exit(0)
    assert (failure.type, fs.exists(path)) == (OSError, False)


@pytest.mark.parametrize("method", ["put", "pipe", "copy", "get", "rm"])
@pytest.mark.parametrize("cause", ["signal", "timeout", "cancellation"])
def test_no_task_outlives_an_interrupted_call(cluster, fs, directory, tmp_path, method, cause):
    paths, copies = ([f"{directory}/{kind}{index}" for index in range(3)] for kind in "ab")
    local_paths = [str(tmp_path / str(index)) for index in range(3)]
    fs.pipe(dict.fromkeys(paths, CONTENT))
    for local_path in local_paths:
        with open(local_path, "wb") as file:
            file.write(b"local")
    arguments = {
        "put": (local_paths, copies),
        "pipe": (dict.fromkeys(copies, b"piped"),),
        "copy": (paths, copies),
        "get": (paths, local_paths),
        "rm": (paths,),
    }[method]

    async def cancel_call():
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(getattr(fs, f"_{method}")(*arguments), 0.2)
        return asyncio.all_tasks() - {asyncio.current_task()}

    with pause_processes(cluster.list_peer_process_ids()):
        if cause == "cancellation":
            assert not asyncio.run(cancel_call())
        elif cause == "signal":
            interrupt_call(lambda: getattr(fs, method)(*arguments))
        else:
            with pytest.raises(fsspec.FSTimeoutError):
                getattr(fs, method)(*arguments, timeout=0.2)
        assert not asyncio.all_tasks(get_loop())
    fs.pipe(dict.fromkeys(copies, b"later"))
    assert set(fs.cat(copies).values()) == {b"later"}


class NonClosingProxy:
    def __init__(self, file):
        self.file = file

    def __getattr__(self, name):
        return getattr(self.file, name)

    def close(self):
        pass


@pytest.mark.filterwarnings("ignore:.*never closed")
@pytest.mark.parametrize("wrap_file", [lambda file: file, NonClosingProxy, io.BufferedWriter])
def test_file_that_a_collected_wrapper_has_discarded_is_not_acknowledged(fs, path, wrap_file):
    with pytest.raises(OSError, match="wrapper") as failure, fs.open(path, "wb") as file:
        io.TextIOWrapper(wrap_file(file)).write("text")
        with pytest.raises(OSError, match="wrapper"):
            file.close()
    assert (failure.value.errno, fs.exists(path)) == (errno.ECANCELED, False)


def test_discarded_file_raises_at_each_close_and_exit(fs, path):
    with pytest.raises(OSError, match="discarded"), fs.open(path, "wb") as file:
        file.discard()
    for _ in range(2):
        with pytest.raises(OSError, match="discarded"):
            file.close()


@pytest.mark.parametrize("mode", ["xb", "x"])
def test_retry_of_a_failed_close_raises_in_its_handler_too(fs, path, mode):
    file = fs.open(path, mode)
    fs.pipe_file(path, b"first")
    try:
        file.close()
    except FileExistsError:
        with pytest.raises(FileExistsError):
            file.close()
    with pytest.raises(OSError, match="earlier close"):
        file.close()


@pytest.mark.parametrize("kind", OPENERS)
def test_earlier_exception_discards_a_file_only_if_it_is_raised_again(fs, directory, kind):
    content = "text" if "text" in kind else b"binary"
    with pytest.raises(LookupError):
        try:
            raise LookupError
        except LookupError:
            with OPENERS[kind](fs, f"{directory}/stored") as file:
                file.write(content)
            with OPENERS[kind](fs, f"{directory}/partial") as file:
                file.write(content)
                raise
    assert list_files(fs, directory) == ["stored"]


def test_close_in_a_finally_block_discards_after_a_bare_raise(fs, directory):
    with pytest.raises(LookupError):
        try:
            raise LookupError
        except LookupError:
            for name in ["stored", "partial"]:
                file = fs.open(f"{directory}/{name}", "wb")
                try:
                    if name == "partial":
                        raise
                finally:
                    file.close()
    assert list_files(fs, directory) == ["stored"]


def test_failed_exit_of_an_inner_context_discards_a_text_file(fs, path):
    with pytest.raises(KeyError), ExitStack() as stack:
        stack.enter_context(fs.open(path, "w")).write("text")
        stack.callback({}.pop, "key")
    assert not fs.exists(path)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_byte_order_mark_is_only_at_the_start(fs, path, tmp_path, encoding):
    for url, open_file in [(f"heronfs://{path}", fsspec.open), (tmp_path / "file", open)]:
        pandas.Series([1]).to_csv(url, encoding=encoding)
        pandas.Series([2]).to_csv(url, encoding=encoding, mode="a")
        with open_file(url, "a", encoding=encoding) as file:
            file.write("last")
    assert fs.cat_file(path) == (tmp_path / "file").read_bytes()


def test_zipfile_writes_an_archive_without_a_seek(fs, directory, path):
    with fs.open(path, "wb") as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr("member", CONTENT)
    assert zipfile.ZipFile(fs.open(path)).read("member") == CONTENT
    fs.write_text(f"{directory}/text.zip", "text", compression="zip")
    assert fs.read_text(f"{directory}/text.zip", compression="zip") == "text"


def test_append_creates_a_file_with_the_default_mode_and_extends_it(fs, path):
    for _ in range(2):
        with fs.open(path, "ab") as file:
            file.write(CONTENT + b"end")
    assert (fs.info(path)["mode"], fs.cat_file(path)) == (0o644, (CONTENT + b"end") * 2)


@pytest.mark.parametrize("exists", [False, True])
def test_append_fails_if_its_temporary_file_has_lost_bytes(fs, path, tmp_path, monkeypatch, exists):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setattr(tempfile, "tempdir", None)
    if exists:
        fs.pipe_file(path, b"old")
    with pytest.raises(OSError, match="has not kept"), fs.open(path, "ab") as file:
        file.write(CONTENT)
        for link in [f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")]:
            with suppress(FileNotFoundError):
                if os.readlink(link).startswith(str(tmp_path)):
                    with open(link, "r+b") as spool:
                        spool.write(bytes(4096))
    assert fs.cat([path], on_error="omit") == ({path: b"old"} if exists else {})


def test_download_keeps_the_older_file_if_the_writeback_fails(fs, path, tmp_path):
    fs.pipe_file(path, CONTENT)
    destination = tmp_path / "file"
    destination.write_bytes(b"older")
    program = f"import fsspec; fsspec.filesystem('heronfs').get_file('{path}', '{destination}')"
    options = ["-f", "--seccomp-bpf", "-o/dev/null", "-etrace=fsync,fdatasync"]
    argv = ["strace", *options, "-einject=fsync,fdatasync:error=EIO", sys.executable, "-c", program]
    result = subprocess.run(argv, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert "OSError: [Errno 5]" in result.stderr
    assert [it.read_bytes() for it in tmp_path.iterdir()] == [b"older"]


def test_only_some_large_downloads_run_at_once(fs, directory, path):
    """Each has a read-ahead in memory."""
    started, counts, lock = set(), [], threading.Lock()

    class FileCallback(fsspec.Callback):
        def call(self, *arguments, **options):
            with lock:
                (started.add if self.value < self.size else started.discard)(self)
                counts.append(len(started))

    class TreeCallback(fsspec.Callback):
        def branched(self, *arguments, **options):
            return FileCallback()

    fs.pipe_file(path, bytes(16 << 20))
    copies = [f"{directory}/{index}" for index in range(40)]
    fs.copy([path] * len(copies), copies)
    fs.get(copies, [os.devnull] * len(copies), callback=TreeCallback())
    assert 0 < max(counts) <= 16


def test_failed_downloads_release_their_permits(fs, path):
    class FailingCallback(fsspec.Callback):
        def relative_update(self, inc=1):
            raise LookupError

    fs.pipe_file(path, bytes(16 << 20))
    failures = []
    for _ in range(20):
        with pytest.raises(LookupError) as failure:
            fs.get_file(path, os.devnull, callback=FailingCallback(), timeout=TIMEOUT_S)
        failures.append(failure)
    output = io.BytesIO()
    fs.get_file(path, output, timeout=TIMEOUT_S)
    assert output.getvalue() == bytes(16 << 20)
