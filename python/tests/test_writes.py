"""A file appears whole when `close` returns, or not at all."""

import errno
import gc
import gzip
import io
import os
import pickle
import random
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy
import pandas
import pytest

import heronfs
from local_cluster import pause_processes

# More than two chunks, so that peers have stored a part before the end.
CONTENT = random.Random(1).randbytes(9 << 20)
TEXT = CONTENT[:100_000].hex()

OPENERS = {
    "binary": lambda fs, path: fs.open(path, "wb"),
    "append": lambda fs, path: fs.open(path, "ab"),
    "text": lambda fs, path: fs.open(path, "w"),
    "gzip": lambda fs, path: fs.open(path, "wb", compression="gzip"),
    "gzip_text": lambda fs, path: fs.open(path, "w", compression="gzip"),
    "buffered": lambda fs, path: io.BufferedWriter(fs.open(path, "wb")),
    "url": lambda fs, path: fsspec.open(f"heronfs://{path}", "wb"),
    "url_gzip_text": lambda fs, path: fsspec.open(f"heronfs://{path}", "w", compression="gzip"),
}


def write_content(file, kind):
    file.write(TEXT if "text" in kind else CONTENT)
    file.flush()


@pytest.mark.parametrize("kind", OPENERS)
def test_file_is_stored_at_close_and_not_before(cluster, fs, path, kind):
    with OPENERS[kind](fs, path) as file:
        write_content(file, kind)
        assert not fs.exists(path)
    stored = cluster.run("cat", f"/{path}").stdout
    stored = gzip.decompress(stored) if "gzip" in kind else stored
    assert stored == (TEXT.encode() if "text" in kind else CONTENT)


@pytest.mark.parametrize("kind", OPENERS)
@pytest.mark.parametrize("exception_type", [LookupError, KeyboardInterrupt])
def test_exception_in_a_with_block_keeps_the_old_version(fs, path, kind, exception_type):
    fs.pipe_file(path, b"old")
    with pytest.raises(exception_type), OPENERS[kind](fs, path) as file:
        write_content(file, kind)
        raise exception_type
    del file
    gc.collect()
    assert fs.cat_file(path) == b"old"


@pytest.mark.parametrize("kind", OPENERS)
@pytest.mark.parametrize("exception", [SystemExit(), SystemExit(0), GeneratorExit, StopIteration])
def test_exception_that_signals_success_cannot_hide_a_discarded_file(fs, path, kind, exception):
    with pytest.raises(BaseException) as failure, OPENERS[kind](fs, path) as file:
        file.write("text" if "text" in kind else b"binary")
        raise exception
    assert (failure.type, fs.exists(path)) == (OSError, False)
    assert failure.value.errno == errno.ECANCELED


def test_exit_keeps_its_code_if_it_is_a_failure_or_follows_the_close(fs, directory):
    with pytest.raises(SystemExit, match="3"), fs.open(f"{directory}/discarded", "wb"):
        raise SystemExit(3)
    with pytest.raises(SystemExit), fs.open(f"{directory}/stored", "wb") as file:
        file.close()
        raise SystemExit
    assert fs.find(directory) == [f"{directory}/stored"]


def test_retry_of_a_failed_close_is_no_acknowledgement(fs, path):
    file = fs.open(path, "xb")
    fs.pipe_file(path, b"first")
    with pytest.raises(FileExistsError), file:
        file.close()
    with pytest.raises(OSError, match="earlier close"):
        file.close()


def test_unanswered_write_has_an_unknown_outcome_and_is_applied_whole_or_never(cluster, directory):
    fs = fsspec.filesystem("heronfs", timeout=5)
    source, destination = f"{directory}/source", f"{directory}/destination"
    # The client sends a mutation only within 1 s of an answer, which a busy host can miss.
    for _ in range(5):
        fs.pipe_file(source, b"content")
        with pause_processes(cluster.list_peer_process_ids()), pytest.raises(OSError) as failure:
            fs.mv([source], [destination])
        if failure.type is not heronfs.UnavailableError:
            break
        assert fs.find(directory) == [source]
    assert failure.type is heronfs.OutcomeUnknownError
    assert (failure.value.errno, failure.value.filename) == (errno.EIO, source)
    assert type(pickle.loads(pickle.dumps(failure.value))) is heronfs.OutcomeUnknownError
    entries = fsspec.filesystem("heronfs").ls(directory)
    assert [(it["name"], it["size"]) for it in entries] in ([(source, 7)], [(destination, 7)])


@pytest.mark.parametrize("kind", [kind for kind in OPENERS if "url" not in kind])
@pytest.mark.parametrize("is_in_cycle", [False, True])
def test_collected_writer_stores_nothing_and_warns(fs, path, kind, is_in_cycle):
    owner = [OPENERS[kind](fs, path)]
    write_content(owner[0], kind)
    owner.append(owner if is_in_cycle else None)
    with pytest.warns(RuntimeWarning, match="never closed"):
        del owner
        gc.collect()
    assert not fs.exists(path)


def test_failed_export_of_pandas_stores_nothing(fs, path):
    class Unprintable:
        def __str__(self):
            raise LookupError

    with pytest.raises(LookupError):
        pandas.Series([*range(1000), Unprintable()]).to_csv(f"heronfs://{path}", chunksize=10)
    assert not fs.exists(path)


def test_exception_handler_can_store_a_file(fs, directory):
    earlier_file, refused_file, entered_file = (fs.open(f"{directory}/{it}", "wb") for it in "abd")
    try:
        raise LookupError
    except LookupError:
        with fs.open(f"{directory}/c", "w") as file:
            file.write("report")
        with entered_file:
            entered_file.write(b"entered")
        earlier_file.commit()
        with pytest.raises(LookupError, match="discarded"):
            refused_file.close()
    expected = {f"{directory}/a": b"", f"{directory}/c": b"report", f"{directory}/d": b"entered"}
    assert fs.cat(f"{directory}/*") == expected


def test_buffers_are_stored_as_they_were_at_the_write(cluster, fs, path):
    array = numpy.frombuffer(CONTENT, "<u4").reshape(-1, 1024).copy()
    with fs.open(path, "wb") as file:
        assert file.write(array) == file.tell() == len(CONTENT)
        array[:] = 0
        with pytest.raises(TypeError):
            file.write("text")
        with pytest.raises(TypeError, match="pickle"):
            pickle.dumps(file)
    assert fs.cat_file(path) == CONTENT
    assert file.version == cluster.get_entry(f"/{path}")["version"]


def test_only_one_of_two_exclusive_writers_succeeds(fs, path):
    first_file, second_file = fs.open(path, "xb"), fs.open(path, "xb")
    first_file.write(b"first")
    second_file.write(b"second")
    first_file.close()
    with pytest.raises(FileExistsError):
        second_file.close()
    assert fs.cat_file(path) == b"first"


def test_concurrent_appends_are_each_stored_once(fs, path):
    def append_line(index):
        with fs.open(path, "a") as file:
            print(index, file=file)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_line, range(12)))
    assert sorted(map(int, fs.cat_file(path).split())) == list(range(12))


def test_transaction_defers_its_files_and_discards_them_after_an_exception(fs, directory):
    with fs.transaction:
        fs.write_text(f"{directory}/stored", "text")
        assert fs.ls(directory) == []
    with pytest.raises(LookupError), fs.transaction:
        fs.write_text(f"{directory}/discarded", "text")
        raise LookupError
    assert fs.cat(f"{directory}/*") == {f"{directory}/stored": b"text"}


def test_transaction_with_an_open_file_stores_nothing(fs, directory):
    with pytest.raises(OSError, match="is open"), fs.transaction:
        fs.write_text(f"{directory}/closed", "text")
        file = fs.open(f"{directory}/open", "w")
        file.write("buffered by the text wrapper")
    assert fs.ls(directory) == []


def test_put_keeps_the_mode_and_the_time_and_a_rewrite_keeps_the_mode(fs, path, tmp_path):
    source = tmp_path / "file"
    source.write_bytes(CONTENT)
    source.chmod(0o750)
    os.utime(source, (0, 1234))
    fs.put(source, path)
    assert (fs.modified(path).timestamp(), fs.cat_file(path)) == (1234, CONTENT)
    fs.write_text(path, "text")
    assert fs.info(path)["mode"] == 0o750


def test_copy_reaches_another_volume(fs, directory, path):
    fs.pipe({path: CONTENT, f"{directory}/sub/empty": b""})
    copy = directory.replace("data", "other", 1)
    fs.copy(directory, copy, recursive=True)
    assert fs.cat(copy, recursive=True) == {f"{copy}/file": CONTENT, f"{copy}/sub/empty": b""}


def test_copy_of_a_tree_to_an_absent_volume_fails(fs, directory, path):
    fs.pipe_file(path, b"content")
    with pytest.raises(FileNotFoundError):
        fs.copy(directory, "absent/copy", recursive=True)
