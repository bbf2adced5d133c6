"""The programs of the lock history. Each job increments one counter under a file lock."""

import fcntl
import json
import mmap
import os
import random
import signal
import sqlite3
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.clients import read_descriptor
from audit.cluster import COMMAND_TIMEOUT_S, Record

# Its upload keeps a holder inside `close` for long enough to be killed there.
COUNTER_BYTES = 200_000
ROW_COUNT = 40
# The name of each database has its journal mode and its `synchronous` setting.
DATABASES = ("sqlite-delete-full", "sqlite-delete-off", "sqlite-truncate-off", "sqlite-persist-off")
# The others have a lock file. Their jobs change the counter by the method that is its name.
SELF_LOCKED_COUNTERS = ("flock", "lockf")
# The counter `foreign` is rewritten under a lock file in this volume.
LOCK_VOLUME = "locks"
COUNTERS = (*SELF_LOCKED_COUNTERS, "rewrite", "foreign", "rename", "mapping", "open", *DATABASES)
ERROR_DELAY_S = 0.2
MAX_KILL_RATE_WITHOUT_FINAL_JOB = 0.5

# Receives the value that a job has read. A local disk has a whole counter from this call on.
Report = Callable[[int], None]


class CorruptCounterError(Exception):
    pass


def encode_counter(value: int) -> bytes:
    return b"%-9d\n" % value * (COUNTER_BYTES // 10)


def decode_counter(content: bytes) -> int:
    with suppress(ValueError):
        if content == encode_counter(value := int(content[:10])):
            return value
    raise CorruptCounterError(f"{len(content)} bytes with the lines {set(content.split())}")


def read_rows(connection: sqlite3.Connection) -> int:
    values = [value for (value,) in connection.execute("select value from counter")]
    if values != values[:1] * ROW_COUNT:
        raise CorruptCounterError(f"{len(values)} rows with the values {set(values)}")
    return int(values[0])


def create_counter(path: Path) -> None:
    if path.name not in DATABASES:
        path.write_bytes(encode_counter(0))
        return
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("create table counter (value, payload)")
        connection.executemany("insert into counter values (0, zeroblob(3000))", [()] * ROW_COUNT)


def read_counter(path: Path) -> int:
    if path.name not in DATABASES:
        return decode_counter(path.read_bytes())
    with closing(sqlite3.connect(path)) as connection:
        return read_rows(connection)


def increment_database(path: Path, report: Report) -> None:
    _, journal_mode, synchronous = path.name.split("-")
    connection = sqlite3.connect(path, timeout=COMMAND_TIMEOUT_S, isolation_level=None)
    # The transaction exceeds the cache, so it writes to the database before its commit.
    connection.executescript(
        f"pragma journal_mode = {journal_mode}; pragma synchronous = {synchronous};"
        "pragma cache_size = 25; begin immediate"
    )
    value = read_rows(connection)
    connection.execute("update counter set value = value + 1, payload = randomblob(3000)")
    report(value)
    connection.execute("commit")
    connection.close()


def increment_file(path: Path, report: Report) -> None:
    is_self_locked = path.name in SELF_LOCKED_COUNTERS
    set_lock = fcntl.lockf if path.name == "lockf" else fcntl.flock
    lock_path = path.parents[1] / LOCK_VOLUME / "lock" if path.name == "foreign" else f"{path}.lock"
    lock = os.open(path if is_self_locked else lock_path, os.O_RDWR | os.O_CREAT)
    set_lock(lock, fcntl.LOCK_EX)
    descriptor = lock if path.name == "lockf" else os.open(path, os.O_RDWR)
    value = decode_counter(read_descriptor(descriptor, 0, 2 * COUNTER_BYTES))
    content, temporary_path = encode_counter(value + 1), f"{path}.new"
    if path.name in ("flock", "rewrite", "foreign", "rename"):
        os.close(descriptor)
        destination = temporary_path if path.name == "rename" else path
        descriptor = os.open(destination, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    if path.name == "mapping":
        mapping = mmap.mmap(descriptor, 0)
        mapping[:] = content
    else:
        assert os.pwrite(descriptor, content, 0) == len(content)
    report(value)
    if path.name not in ("lockf", "mapping", "open"):
        os.close(descriptor)
    if path.name == "rename":
        os.rename(temporary_path, path)
    set_lock(lock, fcntl.LOCK_UN)
    if path.name in ("lockf", "mapping", "open"):
        os.close(descriptor)


def run_job(path: Path, kill_delay_s: float | None) -> Record:
    """Increment the counter in a new process, and kill that `kill_delay_s` after its report."""
    reader, writer = os.pipe()
    record: Record = {"counter": path.name, "start": time.monotonic()}
    if not (process_id := os.fork()):
        report = partial(print, file=os.fdopen(writer, "w"), flush=True)
        try:
            (increment_database if path.name in DATABASES else increment_file)(path, report)
            os._exit(0)
        except (OSError, sqlite3.OperationalError) as error:
            report(f"failed: {error}")
        except BaseException as error:
            report(f"corrupt: {error!r}")
        os._exit(1)
    os.close(writer)
    with os.fdopen(reader) as pipe:
        lines = [pipe.readline().strip()]
        if kill_delay_s is not None:
            time.sleep(kill_delay_s)
            os.kill(process_id, signal.SIGKILL)
        lines += pipe.read().splitlines()
    exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    value = int(lines.pop(0)) if lines[0].isdigit() else None
    outcome = {"read": value, "exit_code": exit_code, "error": "".join(lines)}
    return record | outcome | {"end": time.monotonic()}


def run_jobs(
    path: Path, history_path: Path, kill_rate: float, max_kill_delay_s: float, stop: Event
) -> None:
    generator = random.Random(history_path.name)
    while not stop.wait(generator.uniform(0, 2 * ERROR_DELAY_S)):
        is_killed = generator.random() < kill_rate
        kill_delay_s = generator.uniform(0, max_kill_delay_s) if is_killed else None
        append_record(history_path, run_job(path, kill_delay_s))
    # So few jobs may have survived that the counter has no acknowledged increment.
    if kill_rate > MAX_KILL_RATE_WITHOUT_FINAL_JOB:
        append_record(history_path, run_job(path, None))


def append_record(history_path: Path, record: Record) -> None:
    with history_path.open("a") as history:
        print(json.dumps(record), file=history)


def follow_counter(path: Path, stop: Event) -> None:
    """Keep `path` open without a lock, and load its pages, until a read fails."""
    while not stop.wait(ERROR_DELAY_S):
        with suppress(OSError), path.open("rb") as file, open(os.devnull, "wb") as sink:
            while not stop.wait(1):
                os.sendfile(sink.fileno(), file.fileno(), 0, 1)
