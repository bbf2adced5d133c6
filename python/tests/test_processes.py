"""Forks, signals, threads and the exit of the interpreter."""

import errno
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import TIMEOUT_S, pause_processes

CONTENT = random.Random(1).randbytes(9 << 20)
FORK = multiprocessing.get_context("fork")


def run_in_children(function, arguments):
    children = [FORK.Process(target=function, args=(argument,)) for argument in arguments]
    try:
        for child in children:
            child.start()
        for child in children:
            child.join(TIMEOUT_S)
            assert child.exitcode == 0
    finally:
        for child in children:
            child.kill()


def interrupt_call(call):
    # A background job of a shell script inherits an ignored SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    timer = threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT])
    with pytest.raises(KeyboardInterrupt):
        try:
            timer.start()
            call()
        finally:
            timer.cancel()


def test_eight_forked_workers_use_the_inherited_file_system_and_file(fs, directory, path):
    samples = {f"{directory}/{index}": CONTENT[index : index + 20_000] for index in range(160)}
    fs.pipe(samples | {path: CONTENT})
    with fs.open(path) as file:
        assert file.read(10) == CONTENT[:10]

        def load_samples(worker_index):
            for name in list(samples)[worker_index::8]:
                assert fs.cat_file(name) == fs.open(name).read() == samples[name]
            assert file.read() == CONTENT[10:]
            with fs.open(f"{directory}/output/{worker_index}", "wb") as output:
                output.write(bytes([worker_index]) * 1000)

        run_in_children(load_samples, range(8))
        assert file.read() == CONTENT[10:]
    outputs = fs.cat(f"{directory}/output/*")
    assert list(outputs.values()) == [bytes([index]) * 1000 for index in range(8)]


def test_children_and_grandchildren_of_a_busy_parent_work(fs, directory, path):
    fs.pipe_file(path, CONTENT)
    is_done = threading.Event()

    def transfer_content(index):
        while not is_done.is_set():
            assert fs.cat_file(path) == CONTENT
            fs.pipe_file(f"{directory}/busy-{index}", CONTENT[:100_000])

    def check_access(depth):
        assert fs.cat_file(path, 0, 1 << 20) == CONTENT[: 1 << 20]
        with fs.open(f"{directory}/child", "wb") as file:
            file.write(CONTENT[:100_000])
        if depth > 0:
            run_in_children(check_access, [depth - 1])

    with ThreadPoolExecutor(3) as executor:
        transfers = [executor.submit(transfer_content, index) for index in range(3)]
        try:
            for _ in range(10):
                run_in_children(check_access, [0, 1, 2])
        finally:
            is_done.set()
    assert [transfer.result() for transfer in transfers] == [None] * 3


def test_child_can_neither_store_nor_discard_the_file_of_its_parent(fs, path):
    def use_file(_):
        for call in [lambda: file.write(b"child"), file.close, file.commit]:
            with pytest.raises(OSError) as failure:
                call()
            assert failure.value.errno == errno.EBADF
        file.discard()
        assert not fs.exists(path)

    with fs.open(path, "wb") as file:
        file.write(CONTENT)
        run_in_children(use_file, [0])
        file.write(b"parent")
    assert fs.cat_file(path) == CONTENT + b"parent"


def test_signal_of_another_thread_interrupts_calls_and_cancels_their_writes(cluster, fs, directory):
    """The timer's thread runs only if the call has released the GIL."""
    path = f"{directory}/kept"
    fs.pipe_file(path, CONTENT)
    reader, writer = fs.open(path), fs.open(f"{directory}/written", "wb")
    zeros = bytes(1 << 30)
    calls = [reader.read, lambda: reader.readinto(bytearray(1 << 20)), reader.readline]
    calls += [lambda: fs.cat_file(path), lambda: fs.pipe_file(f"{directory}/piped", CONTENT)]
    calls += [lambda: fs.rm(f"{directory}/*"), lambda: writer.write(zeros)]
    with pause_processes(cluster.list_peer_process_ids()):
        for call in calls:
            interrupt_call(call)
    with pytest.raises(OSError, match="nothing was stored"):
        writer.close()
    assert reader.read() == CONTENT
    fs.pipe_file(f"{directory}/later", CONTENT)
    time.sleep(2)
    assert fs.find(directory) == [path, f"{directory}/later"]


def test_interpreter_exits_during_transfers_and_stores_no_open_file(fs, directory, path):
    fs.pipe_file(path, CONTENT)
    program = f"""
import fsspec, threading, time
fs = fsspec.filesystem("heronfs")
def read_forever(read):
    while True:
        read("{path}")
for read in [fs.cat_file, lambda path: fs.open(path).read()]:
    threading.Thread(target=read_forever, args=[read], daemon=True).start()
binary_file, text_file = fs.open("{directory}/binary", "wb"), fs.open("{directory}/text", "w")
binary_file.write(b"partial"), text_file.write("partial")
time.sleep(0.3)
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=TIMEOUT_S)
    assert fs.find(directory) == [path]


def test_exit_handler_that_precedes_the_import_stores_files(fs, directory):
    program = f"""
import atexit
def store_files():
    fs.pipe_file("{directory}/piped", bytes(1 << 20))
    file.close()
atexit.register(store_files)
import fsspec
fs = fsspec.filesystem("heronfs")
file = fs.open("{directory}/closed", "w")
file.write(fs.info("{directory}")["type"])
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=TIMEOUT_S)
    expected = {f"{directory}/piped": bytes(1 << 20), f"{directory}/closed": b"directory"}
    assert fs.cat(f"{directory}/*") == expected
