"""Open files."""

from __future__ import annotations

import errno
import io
import operator
import os
import re
import sys
import threading
import warnings
from contextlib import suppress
from typing import TYPE_CHECKING, Any, NoReturn, cast

from heronfs import _process
from heronfs._callers import find_active_handlers, identify_call_site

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
            # The names of the fields of a structure are between colons.
            if "O" in re.sub(":[^:]*:", "", view.format):
                raise TypeError(f"cannot read into Python objects, in the format {view.format!r}")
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


class TextReader(io.TextIOWrapper):
    """A `FileReader` in text mode, which `pickle` can copy at its position."""

    def __init__(self, file: FileReader, options: dict[str, Any], position: int = 0) -> None:
        super().__init__(file, **options)  # type: ignore[arg-type]
        self._options = options | {"encoding": self.encoding}
        self.seek(position)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.buffer, self._options, self.tell())

    def __reduce_ex__(self, _protocol: object) -> tuple[Any, ...]:
        return self.__reduce__()


class Draft(io.RawIOBase):
    """Content that is visible only after `commit`. A compressor may close it without an effect."""

    def __init__(self, client: Client, path: str, mode: str) -> None:
        self._position = 0
        if mode == "ab":
            self._upload = client.start_append(path).wait()
            with suppress(FileNotFoundError):
                self._position = client.get_info(path, None).wait()["size"]
        else:
            self._upload = client.start_upload(path, mode == "xb").wait()

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def write(self, data: ReadableBuffer, /) -> int:
        view = memoryview(data)
        if isinstance(data, bytes):
            self._upload.write(data).wait()
        else:
            for offset in range(0, view.nbytes, COPY_BYTES):
                self._upload.write(bytes(view.cast("B")[offset : offset + COPY_BYTES])).wait()
        self._position += view.nbytes
        return view.nbytes

    def commit(self) -> int:
        return self._upload.commit().wait()

    def release_resources(self) -> None:
        del self._upload


class FileWriter(io.BufferedIOBase):
    """A new version of a file, which appears whole at `close`, or not at all.

    `version` is its number, once it is acknowledged. A file that has failed or was discarded is
    never `closed`, so that a wrapper passes each `close` on, and each one raises.
    """

    _draft: Draft | None = None

    def __init__(
        self, fs: HeronFileSystem, path: str, mode: str, autocommit: bool, compressor: Any = None
    ) -> None:
        """`compressor` is a value of `fsspec.compression.compr`."""
        self.fs, self.path, self.mode, self.autocommit = fs, path, mode, autocommit
        self.version: int | None = None
        self._process, self._lock = _process.current, threading.RLock()
        # A file may be written and closed within the handler of an earlier exception.
        self._earlier_exception = sys.exception()
        self._earlier_handlers = (
            set() if self._earlier_exception is None else find_active_handlers()
        )
        self._is_closed = False
        # The error number and the cause that every later call reports.
        self._failure: tuple[int, str] | None = None
        # The instruction during which the finalizer of a wrapper calls `write` and `close`.
        self._finalizer_site: object = None
        # The instruction that has last called `readable`.
        self._readable_site: object = None
        draft = Draft(fs.get_client(), path, mode)
        self._stream = compressor(draft, mode="w") if compressor else draft
        self._position = 0 if compressor else draft.tell()
        self._draft = draft

    def __repr__(self) -> str:
        return f"<heronfs.FileWriter {self.path!r}>"

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"cannot pickle {self.path}, which is open for writing")

    @property
    def closed(self) -> bool:
        return self._is_closed

    def writable(self) -> bool:
        return True

    def readable(self) -> bool:
        self._readable_site = identify_call_site()
        return False

    def seekable(self) -> bool:
        """It is true only for the constructor of `TextIOWrapper`, which calls `readable` first.

        Only then does that call `tell`, to place a byte order mark. Other callers would seek.
        """
        site, self._readable_site = self._readable_site, None
        return site == identify_call_site()

    def tell(self) -> int:
        return self._position

    def _check_process(self) -> None:
        if self._process is not _process.current:
            raise OSError(errno.EBADF, "the file was opened before a fork", self.path)

    def _check_intact(self) -> None:
        if self._failure:
            raise OSError(*self._failure, self.path)

    def write(self, data: ReadableBuffer, /) -> int:
        view = memoryview(data)
        if not view.c_contiguous:
            raise BufferError("the buffer is not contiguous")
        if self._finalizer_site and self._finalizer_site == identify_call_site():
            return view.nbytes
        self._check_process()
        with self._lock:
            self._check_intact()
            if self._is_closed:
                raise ValueError(f"{self.path} is closed")
            if view.nbytes:
                cause = "an earlier write failed or was interrupted, so nothing was stored"
                self._failure = errno.EIO, cause
                self._stream.write(data)
                self._position += view.nbytes
                # The collector can discard the file during the write.
                if self._draft is not None:
                    self._failure = None
            return view.nbytes

    def flush(self) -> None:
        """Do nothing: only `close` stores the file."""

    def _find_new_exception(self) -> BaseException | None:
        """Return the exception that is being handled, if it was raised after the open."""
        exception = sys.exception()
        is_earlier = exception is not None and exception is self._earlier_exception
        return (
            None if is_earlier and find_active_handlers() <= self._earlier_handlers else exception
        )

    def close(self) -> None:
        """Store the file. A return is the acknowledgement, except in a transaction.

        The wrappers of fsspec, pandas and `io` also call this when their `with` block fails. So if
        an exception is being handled, the file is discarded and that exception is raised again.
        """
        if self._finalizer_site and self._finalizer_site == identify_call_site():
            self._finalizer_site = None
        elif not self._is_closed and (exception := self._find_new_exception()) is not None:
            if self._draft is not None:
                exception.add_note(f"heronfs has discarded the unfinished file {self.path}")
            self.__exit__(None, exception, None)
            raise exception
        else:
            self._finish_file(self.autocommit)

    def commit(self) -> None:
        """Close and store the file, also while an exception is being handled."""
        self._finish_file(should_commit=True)

    def _finish_file(self, should_commit: bool) -> None:
        if self.version is not None:
            return
        self._check_process()
        with self._lock:
            if self.version is not None:
                return
            try:
                self._check_intact()
                assert self._draft is not None
                self._failure = errno.EBADF, "an earlier close has not succeeded"
                self._stream.close()
                self.version = self._draft.commit() if should_commit else None
                self._is_closed, self._failure = True, None
            finally:
                if should_commit or self._failure:
                    self.discard()

    def discard(self) -> None:
        """Release the content. Unless it is stored, each later `close` raises an `OSError`."""
        draft, self._draft, self._earlier_exception = self._draft, None, None
        if self.version is None:
            self._is_closed = False
            self._failure = self._failure or (errno.ECANCELED, "the file was discarded")
        if draft is not None:
            # A compressor would otherwise write its trailer when it is collected.
            draft.release_resources()
            with suppress(Exception):
                self._stream.close()

    def __exit__(self, _type: object, exception: BaseException | None, _traceback: object) -> None:
        if exception is None:
            # The block has succeeded, whatever its callers are handling.
            self._finish_file(self.autocommit)
        elif not self._is_closed:
            self.discard()
            if self._process is _process.current and signals_success(exception):
                cause = f"{type(exception).__name__} was raised before the file was stored"
                raise OSError(errno.ECANCELED, cause, self.path) from exception

    def _dealloc_warn(self, source: object) -> None:
        """A wrapper of `io` that is collected while open calls this, `write` and `close`."""
        cause = "a wrapper of the file was collected without close or detach, so nothing was stored"
        self._failure = self._failure or (errno.ECANCELED, cause)
        self._finalizer_site = identify_call_site()
        self.__del__()

    def __del__(self) -> None:
        if self._draft is None:
            return
        self.discard()
        if self._process is _process.current:
            message = f"{self.path} was never closed, so it was not stored"
            warnings.warn(message, RuntimeWarning, stacklevel=2)


class TextWriter(io.TextIOWrapper):
    """A `FileWriter` in text mode, which learns from `__exit__` whether its block has failed."""

    def __exit__(self, _type: object, exception: BaseException | None, _traceback: object) -> None:
        if exception is None and not self.closed:
            self.flush()
        cast(FileWriter, self.buffer).__exit__(_type, exception, _traceback)
