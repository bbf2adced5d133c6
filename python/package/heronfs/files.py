"""Open files."""

from __future__ import annotations

import errno
import io
import operator
import os
import sys
import tempfile
import threading
import warnings
from contextlib import suppress
from typing import TYPE_CHECKING, Any, NoReturn

from heronfs import _process

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer, WriteableBuffer

    from heronfs._native import Client, Reader
    from heronfs.filesystem import HeronFileSystem

# A buffer other than `bytes` can change, so the upload gets copies of this length.
COPY_BYTES = 4 << 20


def normalize_length(size: int | None) -> int:
    return sys.maxsize if size is None or size < 0 else min(size, sys.maxsize)


def signals_success(exception: BaseException) -> bool:
    """Return whether `exception` ends a program, a generator or a loop without an error."""
    if isinstance(exception, SystemExit):
        return exception.code in (None, 0)
    return isinstance(exception, GeneratorExit | StopIteration | StopAsyncIteration)


class FileReader(io.BufferedIOBase):
    """One version of a file.

    It has no buffer in Python, so that the client checks its lease for each read. A copy in a
    forked child or from `pickle` opens the same version again.
    """

    mode = "rb"

    def __init__(self, fs: HeronFileSystem, path: str, version: int | None) -> None:
        self.fs, self.path = fs, path
        self._requested_version = version
        self._position = 0
        self._reader: Reader | None = fs.get_client().open_file(path, version).wait()
        self._process: _process.ProcessState | None = _process.current
        self._lock = threading.RLock()
        self.details = self._reader.get_info()
        self.size: int = self.details["size"]

    def _get_reader(self) -> Reader:
        if self.closed:
            raise ValueError(f"{self.path} is closed")
        if self._reader is None or self._process is not _process.current:
            self._reader = self._reopen_version()
            self._lock, self._process = threading.RLock(), _process.current
        return self._reader

    def _reopen_version(self) -> Reader:
        version = self.details["version"]
        with suppress(FileNotFoundError):
            reader = self.fs.get_client().open_file(self.path, self._requested_version).wait()
            if reader.get_info()["version"] == version:
                return reader
        raise OSError(errno.ESTALE, f"version {version} was replaced or removed", self.path)

    def __getstate__(self) -> dict[str, Any]:
        if self.closed:
            raise ValueError(f"{self.path} is closed")
        return vars(self) | {"_reader": None, "_process": None, "_lock": None}

    def __reduce__(self) -> tuple[Any, ...]:
        return io.BufferedIOBase.__new__, (type(self),), self.__getstate__()

    def __dask_tokenize__(self) -> object:
        return self.fs, self.path, self.details["version"], self._position

    def __repr__(self) -> str:
        return f"<heronfs.FileReader {self.path!r}>"

    @property
    def full_name(self) -> str:
        return f"heronfs://{self.path}"

    def info(self) -> dict[str, Any]:
        return self.details

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        if whence not in (os.SEEK_SET, os.SEEK_CUR, os.SEEK_END):
            raise ValueError(f"whence is {whence}, expected 0, 1 or 2")
        self._get_reader()
        with self._lock:
            position = (0, self._position, self.size)[whence] + operator.index(offset)
            if not 0 <= position <= sys.maxsize:
                raise OSError(errno.EINVAL, f"cannot seek to offset {position}", self.path)
            self._position = position
            return position

    def read(self, size: int | None = -1, /) -> bytes:
        reader = self._get_reader()
        with self._lock:
            data = reader.read(self._position, normalize_length(size)).wait()
            self._position += len(data)
            return data

    def read1(self, size: int = -1, /) -> bytes:
        return self.read(io.DEFAULT_BUFFER_SIZE if size < 0 else size)

    def readinto(self, buffer: WriteableBuffer, /) -> int:
        reader = self._get_reader()
        with self._lock, memoryview(buffer) as view:
            length = reader.read_into(self._position, view.cast("B")) if view.nbytes else 0
            self._position += length
            return length

    def readline(self, size: int | None = -1, /) -> bytes:
        reader = self._get_reader()
        with self._lock:
            line = reader.read_line(self._position, normalize_length(size))
            self._position += len(line)
            return line

    def read_at(self, length: int, offset: int) -> bytes:
        """Like `os.pread`: it leaves the position alone, and calls of several threads overlap."""
        return self._get_reader().read(offset, length).wait()

    def close(self) -> None:
        self._reader = None
        super().close()


class Draft(io.RawIOBase):
    """Content that is visible only after `commit`. A compressor may close it without an effect."""

    def __init__(self, client: Client, path: str, mode: str) -> None:
        self._client, self._path = client, path
        self._position = 0
        self._upload = client.start_upload(path, mode == "xb", None).wait()
        # An append is repeated if another writer commits first, so its bytes must be kept.
        self._spool = tempfile.TemporaryFile(buffering=0) if mode == "ab" else None  # noqa: SIM115
        if self._spool:
            with suppress(FileNotFoundError):
                self._position = client.get_info(path, None).wait()["size"]

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def write(self, data: ReadableBuffer, /) -> int:
        view = memoryview(data)
        if self._spool:
            remainder = view.cast("B")
            while remainder:
                remainder = remainder[self._spool.write(remainder) :]
        elif isinstance(data, bytes):
            self._upload.write(data).wait()
        else:
            for offset in range(0, view.nbytes, COPY_BYTES):
                self._upload.write(bytes(view.cast("B")[offset : offset + COPY_BYTES])).wait()
        self._position += view.nbytes
        return view.nbytes

    def commit(self) -> int:
        if self._spool is None:
            return self._upload.commit().wait()
        spool_path = f"/proc/self/fd/{self._spool.fileno()}"
        with suppress(FileNotFoundError):
            return self._client.append_file(self._path, spool_path).wait()
        with suppress(FileExistsError):
            return self._client.put_file(self._path, spool_path, True).wait()
        return self._client.append_file(self._path, spool_path).wait()

    def release_resources(self) -> None:
        del self._upload
        if self._spool:
            self._spool.close()


class FileWriter(io.BufferedIOBase):
    """A new version of a file, which appears whole at `close`, or not at all.

    `version` is its number, once it is acknowledged.
    """

    _draft: Draft | None = None
    _is_closed = True

    def __init__(
        self, fs: HeronFileSystem, path: str, mode: str, autocommit: bool, compressor: Any = None
    ) -> None:
        """`compressor` is a value of `fsspec.compression.compr`."""
        self.fs, self.path, self.mode, self.autocommit = fs, path, mode, autocommit
        self.version: int | None = None
        self._process, self._lock = _process.current, threading.RLock()
        self._exception_at_open = sys.exception()
        self._has_failed = False
        self._is_commit_unacknowledged = False
        draft = Draft(fs.get_client(), path, mode)
        self._stream = compressor(draft, mode="w") if compressor else draft
        self._draft, self._is_closed = draft, False

    def __repr__(self) -> str:
        return f"<heronfs.FileWriter {self.path!r}>"

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"cannot pickle {self.path}, which is open for writing")

    @property
    def closed(self) -> bool:
        return self._is_closed

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return int(self._stream.tell())

    def _check_process(self) -> None:
        if self._process is not _process.current:
            raise OSError(errno.EBADF, "the file was opened before a fork", self.path)

    def _check_intact(self) -> None:
        if self._has_failed:
            cause = "an earlier write failed or was interrupted, so nothing was stored"
            raise OSError(errno.EIO, cause, self.path)

    def write(self, data: ReadableBuffer, /) -> int:
        view = memoryview(data)
        if not view.c_contiguous:
            raise BufferError("the buffer is not contiguous")
        self._check_process()
        with self._lock:
            if self._is_closed:
                raise ValueError(f"{self.path} is closed")
            if not view.nbytes:
                return 0
            self._check_intact()
            self._has_failed = True
            self._stream.write(data)
            self._has_failed = False
            return view.nbytes

    def flush(self) -> None:
        """Do nothing: only `close` stores the file."""

    def close(self) -> None:
        """Store the file. A return is the acknowledgement, except in a transaction.

        The wrappers of fsspec, pandas and `io` also call this when their `with` block fails. So if
        an exception is being handled, the file is discarded and that exception is raised again.
        """
        exception = sys.exception()
        if self._is_closed:
            # Without an exception, this is a retry, whose return would be an acknowledgement.
            if self._is_commit_unacknowledged and exception is None:
                raise OSError(errno.EBADF, "an earlier close has not succeeded", self.path)
            return
        if exception is not None and exception is not self._exception_at_open:
            self._discard_after_exception(exception)
            exception.add_note(f"heronfs has discarded the unfinished file {self.path}")
            raise exception
        self._check_process()
        self._is_closed = True
        if self.autocommit:
            self.commit()

    def commit(self) -> None:
        """Close and store the file, also while an exception is being handled."""
        self._check_process()
        with self._lock:
            if self.version is not None:
                return
            if self._draft is None:
                raise OSError(errno.ECANCELED, "the file was discarded", self.path)
            try:
                self._is_commit_unacknowledged = True
                self._check_intact()
                self._stream.close()
                self.version = self._draft.commit()
                self._is_commit_unacknowledged = False
            finally:
                self.discard()

    def discard(self) -> None:
        """Close the file without storing it."""
        draft, self._draft, self._is_closed = self._draft, None, True
        self._exception_at_open = None
        if draft is not None:
            # A compressor would otherwise write its trailer when it is collected.
            draft.release_resources()
            with suppress(Exception):
                self._stream.close()

    def _discard_after_exception(self, exception: BaseException) -> None:
        """Discard the file, and raise an error if `exception` would hide that from the caller."""
        is_own_open_file = not self._is_closed and self._process is _process.current
        self.discard()
        if is_own_open_file and signals_success(exception):
            cause = f"{type(exception).__name__} was raised before close, so nothing was stored"
            raise OSError(errno.ECANCELED, cause, self.path) from exception

    def __exit__(self, _type: object, exception: BaseException | None, _traceback: object) -> None:
        if exception is not None:
            self._discard_after_exception(exception)
        elif not self._is_closed:
            # The block has succeeded, whatever its callers are handling.
            self._exception_at_open = sys.exception()
            self.close()

    def _dealloc_warn(self, source: object) -> None:
        """The wrappers of `io` call this before `close`, when they are collected while open."""
        if self._draft is None:
            return
        self.discard()
        if self._process is _process.current:
            message = f"{self.path} was never closed, so it was not stored"
            warnings.warn(message, RuntimeWarning, stacklevel=2)

    def __del__(self) -> None:
        self._dealloc_warn(self)
