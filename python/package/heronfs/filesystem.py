"""The fsspec file system."""

from __future__ import annotations

import asyncio
import errno
import inspect
import io
import os
import stat
from collections.abc import Iterable, Sequence
from contextlib import closing
from datetime import UTC, datetime
from typing import TYPE_CHECKING, Any, Literal

from fsspec.asyn import AsyncFileSystem, get_loop
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import AbstractFileSystem
from fsspec.utils import isfilelike, stringify_path

from heronfs import _process
from heronfs._bulk import BulkFileSystem, check_keywords
from heronfs._event_loop import (
    build_blocking_method,
    read_content,
    run_operation,
)
from heronfs._paths import (
    ABSENCE_ERRORS,
    RemoteTree,
)
from heronfs._transaction import HeronTransaction, TransactionSlot
from heronfs.files import FileReader, FileWriter, TextReader, TextWriter

if TYPE_CHECKING:
    from heronfs._native import Client

Info = dict[str, Any]
Path = str | os.PathLike[str]

# The coroutines that have a blocking twin, such as `_ls` for `ls`.
ASYNC_METHOD_NAMES = [
    name
    for name, method in vars(AsyncFileSystem).items()
    if inspect.iscoroutinefunction(method) and hasattr(AbstractFileSystem, name[1:])
]


def describe_directory(path: str) -> Info:
    return {"name": path, "type": "directory", "size": 0, "islink": False}


def raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, ABSENCE_ERRORS):
        raise error


def parse_write_mode(mode: str) -> bool:
    """Return whether `mode` forbids replacing a file."""
    if mode not in ("overwrite", "create"):
        raise ValueError(f"mode is {mode!r}, expected 'overwrite' or 'create'")
    return mode == "create"


def write_completely(file: Any, data: bytes) -> None:
    """A raw file can take only a part of `data`."""
    while data:
        length = file.write(data)
        if length is None and isinstance(file, io.RawIOBase):
            raise BlockingIOError(errno.EAGAIN, "the destination is a full non-blocking file")
        data = data[length:] if isinstance(file, io.RawIOBase) else b""


class HeronFileSystem(BulkFileSystem):
    """The protocol `heronfs://VOLUME/path`. It caches no listing and no size.

    The parameters are the common options of the `heronfs` command. One that is `None` is taken
    from its environment variable or from the configuration file, at the first call of a process.
    """

    protocol = "heronfs"
    root_marker = ""
    transaction_type = HeronTransaction

    def __init__(
        self,
        *,
        config: Path | None = None,
        credential: Path | None = None,
        seeds: str | Sequence[str] | None = None,
        zone: str | None = None,
        cache_dir: Path | None = None,
        cache_size: int | str | None = None,
        timeout: float | str | None = None,
        share_listen: str | None = None,
        no_share: bool | None = None,
        log: str | None = None,
        asynchronous: bool = False,
        batch_size: int | None = None,
        loop: object = None,
        use_listings_cache: object = None,
        listings_expiry_time: object = None,
        max_paths: object = None,
    ) -> None:
        """The last four parameters are fsspec's, and have no effect."""
        # As an asynchronous instance, it starts no thread for an event loop.
        super().__init__(asynchronous=True, batch_size=batch_size, use_listings_cache=False)
        self.asynchronous = asynchronous
        self._tree, self._transaction_slot = RemoteTree(self), TransactionSlot()
        options = {
            "config": config and os.fspath(config),
            "credential": credential and os.fspath(credential),
            "seed": seeds if seeds is None or isinstance(seeds, str) else ",".join(seeds),
            "zone": zone,
            "cache-dir": cache_dir and os.fspath(cache_dir),
            "cache-size": cache_size,
            "timeout": timeout,
            "share-listen": share_listen,
            "no-share": no_share,
            "log": log,
        }
        self._arguments = tuple(f"--{key}={it}" for key, it in options.items() if it is not None)
        for name in ASYNC_METHOD_NAMES:
            if name[1:] not in vars(BulkFileSystem):
                setattr(self, name[1:], build_blocking_method(getattr(self, name)))

    @property
    def loop(self) -> Any:
        """The event loop of fsspec, which is another one after a fork."""
        return get_loop()

    def get_client(self) -> Client:
        return _process.current.get_client(self._arguments)

    @property
    def transaction(self) -> HeronTransaction:
        return self._transaction_slot.get_transaction(self)

    def start_transaction(self) -> HeronTransaction:
        self.transaction.start()
        return self.transaction

    def end_transaction(self) -> None:
        self.transaction.complete()

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/".join(filter(None, super()._strip_protocol(path).split("/")))

    async def _info(self, path: Path, version: int | None = None, **options: Any) -> Info:
        check_keywords(options)
        path = self._strip_protocol(path)
        if not path:
            return describe_directory(path)
        return await run_operation(self.get_client().get_info(path, version))

    async def _exists(self, path: Path, version: int | None = None, **options: Any) -> bool:
        try:
            await self._info(path, version, **options)
        except OSError as error:
            if not isinstance(error, ABSENCE_ERRORS) and error.errno != errno.ESTALE:
                raise
            return False
        return True

    def lexists(self, path: Path, **options: Any) -> bool:
        return bool(self.exists(path, **options))

    async def _isfile(self, path: Path) -> bool:
        return stat.S_ISREG(await self._tree.find_mode(path) or 0)

    async def _isdir(self, path: Path) -> bool:
        return stat.S_ISDIR(await self._tree.find_mode(path) or 0)

    def modified(self, path: Path) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], UTC)

    def created(self, path: Path) -> datetime:
        return datetime.fromtimestamp(self.info(path)["created"], UTC)

    async def _list_entries(self, path: str, is_recursive: bool) -> list[Info]:
        """List the directory `path`, or a file as itself."""
        if not path:
            names = await run_operation(self.get_client().list_volumes())
            return [describe_directory(name) for name in names]
        try:
            return await run_operation(self.get_client().list_directory(path, is_recursive))
        except NotADirectoryError:
            info = await self._info(path)
        if info["islink"]:
            raise OSError(errno.ELOOP, "cannot list a symbolic link", path)
        return [info]

    async def _ls(self, path: Path, detail: bool = True, **options: Any) -> list[Any]:
        check_keywords(options)
        entries = await self._list_entries(self._strip_protocol(path), is_recursive=False)
        return entries if detail else [entry["name"] for entry in entries]

    def walk(self, path: Path, *arguments: Any, **options: Any) -> Any:
        return super().walk(path, *arguments, **{"on_error": raise_unless_absent} | options)

    def _walk(self, path: Path, *arguments: Any, **options: Any) -> Any:
        return super()._walk(path, *arguments, **{"on_error": raise_unless_absent} | options)

    async def _find(
        self,
        path: Path,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        **options: Any,
    ) -> Any:
        check_keywords(options)
        path = self._strip_protocol(path)
        if maxdepth is not None or not path:
            return await super()._find(path, maxdepth, withdirs, detail=detail)
        try:
            entries = await self._list_entries(path, is_recursive=True)
            entries += [await self._info(path)] if withdirs else []
        except ABSENCE_ERRORS:
            entries = []
        found = {it["name"]: it for it in entries if withdirs or it["type"] != "directory"}
        return dict(sorted(found.items())) if detail else sorted(found)

    async def _du(
        self, path: Path, total: bool = True, maxdepth: int | None = None, **options: Any
    ) -> Any:
        entries = await self._find(path, maxdepth, detail=True, **options)
        sizes = {name: entry["size"] for name, entry in entries.items()}
        return sum(sizes.values()) if total else sizes

    async def _cat_file(
        self,
        path: Path,
        start: int | None = None,
        end: int | None = None,
        version: int | None = None,
        **options: Any,
    ) -> bytes:
        check_keywords(options)
        client, path = self.get_client(), self._strip_protocol(path)
        if min(start or 0, end or 0) >= 0:
            return await read_content(client.read_file(path, start or 0, end, version))
        reader = await run_operation(client.open_file(path, version))
        return await read_content(reader.allow_retained().fetch_range(start, end))

    async def _cat_ranges(
        self,
        paths: list[Path],
        starts: Any,
        ends: Any,
        max_gap: int | None = None,
        batch_size: int | None = None,
        on_error: str = "return",
        version: int | None = None,
        **options: Any,
    ) -> list[Any]:
        """Read all ranges concurrently. Those of one path are from one version."""
        check_keywords(options)
        if not isinstance(paths, list):
            raise TypeError(f"paths is a {type(paths).__name__}, expected a list")
        starts, ends = (
            it if isinstance(it, Iterable) else [it] * len(paths) for it in (starts, ends)
        )
        ranges: dict[str, list[tuple[int, int | None, int | None]]] = {}
        for index, (path, start, end) in enumerate(zip(paths, starts, ends, strict=True)):
            ranges.setdefault(self._strip_protocol(path), []).append((index, start, end))
        client = self.get_client()
        results: list[Any] = [None] * len(paths)

        async def read_ranges(path: str) -> list[Any]:
            try:
                reader = (await run_operation(client.open_file(path, version))).allow_retained()
            except OSError as error:
                return [error] * len(ranges[path])
            reads = (read_content(reader.fetch_range(*bounds)) for _, *bounds in ranges[path])
            return await asyncio.gather(*reads, return_exceptions=True)

        results_by_path = await self._map_concurrently(read_ranges, list(ranges), batch_size)
        for path_ranges, path_results in zip(ranges.values(), results_by_path, strict=True):
            for (index, *_), result in zip(path_ranges, path_results, strict=True):
                results[index] = result
        for result in results:
            if on_error != "return" and isinstance(result, BaseException):
                raise result
        return results

    async def _pipe_file(
        self, path: Path, value: Any, mode: str = "overwrite", **options: Any
    ) -> None:
        check_keywords(options)
        data = value if isinstance(value, bytes) else memoryview(value).tobytes()
        path = self._strip_protocol(path)
        await run_operation(self.get_client().put_bytes(path, data, parse_write_mode(mode)))

    async def _put_file(
        self,
        lpath: Path,
        rpath: Path,
        callback: Any = DEFAULT_CALLBACK,
        mode: str = "overwrite",
        **options: Any,
    ) -> None:
        check_keywords(options)
        if os.path.isdir(lpath):
            return await self._makedirs(rpath, exist_ok=True)
        size, rpath = os.path.getsize(lpath), self._strip_protocol(rpath)
        callback.set_size(size)
        client = self.get_client()
        await run_operation(client.put_file(rpath, os.fspath(lpath), parse_write_mode(mode)))
        callback.relative_update(size)

    async def _get_file(
        self,
        rpath: Path,
        lpath: Any,
        callback: Any = DEFAULT_CALLBACK,
        version: int | None = None,
        **options: Any,
    ) -> None:
        """Download one version. A failure leaves no partial file, and keeps an older one."""
        check_keywords(options)
        rpath = self._strip_protocol(rpath)
        local_path = None if isfilelike(lpath) else os.path.join(os.getcwd(), lpath)
        try:
            start = self.get_client().start_download(rpath, version, local_path)
            download = await run_operation(start)
        except IsADirectoryError:
            return os.makedirs(lpath, exist_ok=True)
        except OSError as error:
            # The native module reserves this number for a remote path.
            if error.errno == errno.EIO and local_path and os.path.isdir(local_path):
                raise OSError(errno.EISDIR, os.strerror(errno.EISDIR), local_path) from error
            raise
        with closing(download):
            callback.set_size(download.size)
            while batch := await run_operation(download.transfer_batch()):
                if isinstance(batch, bytes):
                    await asyncio.to_thread(write_completely, lpath, batch)
                callback.relative_update(len(batch) if isinstance(batch, bytes) else batch)

    async def _cp_file(
        self,
        path1: Path,
        path2: Path,
        version: int | None = None,
        mode: str = "overwrite",
        **options: Any,
    ) -> None:
        check_keywords(options)
        source, destination = self._strip_protocol([path1, path2])
        source_mode = await self._tree.find_mode(source) if version is None else None
        if source_mode is not None and stat.S_ISDIR(source_mode):
            return await self._ensure_directory(destination, source_mode & 0o777)
        copy = self.get_client().copy_file(source, version, destination, parse_write_mode(mode))
        await run_operation(copy)

    async def _mv_file(self, path1: Path, path2: Path) -> None:
        await run_operation(self.get_client().rename_entry(*self._strip_protocol([path1, path2])))

    async def _mkdir(
        self, path: Path, create_parents: bool = True, mode: int | None = None, **options: Any
    ) -> None:
        check_keywords(options)
        # Callers pass `pathlib`'s default of 0o777, and expect a umask to reduce it.
        path, mode = self._strip_protocol(path), mode and mode & 0o755
        await run_operation(self.get_client().create_directory(path, True, create_parents, mode))

    async def _makedirs(self, path: Path, exist_ok: bool = False) -> None:
        await (self._ensure_directory(path) if exist_ok else self._mkdir(path))

    async def _ensure_directory(self, path: Path, mode: int | None = None) -> None:
        # fsspec calls this before each write, and a read of the index costs less than a commit.
        if not await self._isdir(path):
            path = self._strip_protocol(path)
            await run_operation(self.get_client().create_directory(path, False, True, mode))

    async def _remove_entry(self, path: str, scope: Literal["single", "directory", "tree"]) -> None:
        await run_operation(self.get_client().remove_entry(path, scope))

    def rmdir(self, path: Path) -> None:
        self.get_client().remove_entry(self._strip_protocol(path), "directory").wait()

    async def _rm_file(self, path: Path, **options: Any) -> None:
        check_keywords(options)
        await self._remove_entry(self._strip_protocol(path), "single")

    def touch(self, path: Path, truncate: bool = True, **options: Any) -> None:
        """Without `truncate`, fsspec would empty a file that appears after its check."""
        try:
            self.open(path, "wb" if truncate else "xb", **options).__exit__(None, None, None)
        except FileExistsError as error:
            raise NotImplementedError("touch cannot change the time of an existing file") from error

    def open(
        self,
        path: Path,
        mode: str = "rb",
        block_size: object = None,
        cache_options: object = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        name = get_compression(stringify_path(path), compression)
        text_options = {
            k: options.pop(k) for k in ["encoding", "errors", "newline"] if k in options
        }
        binary_mode = mode if "b" in mode else mode.replace("t", "") + "b"
        transaction = self.transaction if self.transaction.includes_caller() else None
        autocommit = options.pop("autocommit", transaction is None)
        # fsspec leaves the file under a compressor to the garbage collector, which discards it.
        compressor = compr[name] if name else None
        file = self._open(path, binary_mode, autocommit, compressor=compressor, **options)
        if isinstance(file, FileWriter):
            if transaction and not autocommit:
                transaction.files.append(file)
            return file if "b" in mode else TextWriter(file, **text_options)  # type: ignore[arg-type]
        if compressor:
            stream = compressor(file, mode="r")
            return stream if "b" in mode else io.TextIOWrapper(stream, **text_options)
        return file if "b" in mode else TextReader(file, text_options)

    def _open(
        self,
        path: Path,
        mode: str = "rb",
        autocommit: bool = True,
        version: int | None = None,
        compressor: Any = None,
        **options: Any,
    ) -> FileReader | FileWriter:
        path = self._strip_protocol(path)
        check_keywords(options if mode == "rb" else options | {"version": version})
        if mode == "rb":
            return FileReader(self, path, version)
        if mode not in ("wb", "xb", "ab"):
            raise NotImplementedError(f"mode is {mode!r}, expected 'rb', 'wb', 'xb' or 'ab'")
        return FileWriter(self, path, mode, autocommit, compressor)
