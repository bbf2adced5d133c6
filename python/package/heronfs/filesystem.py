"""The fsspec file system."""

from __future__ import annotations

import asyncio
import errno
import inspect
import os
import secrets
import shutil
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from glob import has_magic
from typing import TYPE_CHECKING, Any

from fsspec.asyn import AsyncFileSystem, _run_coros_in_chunks, get_loop
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.spec import AbstractFileSystem
from fsspec.transaction import Transaction
from fsspec.utils import isfilelike, stringify_path

from heronfs import _process
from heronfs._event_loop import build_blocking_method, read_content, run_operation
from heronfs.files import FileReader, FileWriter

if TYPE_CHECKING:
    from heronfs._native import Client, Reader

Info = dict[str, Any]
Path = str | os.PathLike[str]

COPY_BYTES = 4 << 20
# The number of paths that one call reads or removes concurrently.
MAX_CONCURRENT_PATHS = 128
# Only these mean that a path does not exist. fsspec takes any `OSError` for that, an outage too.
ABSENCE_ERRORS = (FileNotFoundError, NotADirectoryError)
# The coroutines that have a blocking twin, such as `_ls` for `ls`.
ASYNC_METHOD_NAMES = [
    name
    for name, method in vars(AsyncFileSystem).items()
    if inspect.iscoroutinefunction(method) and hasattr(AbstractFileSystem, name[1:])
]


def describe_directory(path: str) -> Info:
    return {"name": path, "type": "directory", "size": 0}


def get_volume(path: str) -> str:
    return path.partition("/")[0]


def raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, ABSENCE_ERRORS):
        raise error


def parse_write_mode(mode: str) -> bool:
    """Return whether `mode` forbids replacing a file."""
    if mode not in ("overwrite", "create"):
        raise ValueError(f"mode is {mode!r}, expected 'overwrite' or 'create'")
    return mode == "create"


async def iterate_content(reader: Reader) -> AsyncIterator[bytes]:
    """Yield a whole version. As one read, it continues if the file is replaced meanwhile."""
    reader, offset = reader.allow_retained(), 0
    while data := await run_operation(reader.read(offset, COPY_BYTES)):
        offset += len(data)
        yield data


class HeronTransaction(Transaction):
    def complete(self, commit: bool = True) -> None:
        """Store no file if one is still open, because a wrapper can have buffered its end."""
        open_paths = [file.path for file in self.files if commit and not file.closed]
        super().complete(commit and not open_paths)
        if open_paths:
            cause = "the file is open at the end of its transaction, so nothing was stored"
            raise OSError(errno.ECANCELED, cause, open_paths[0])


class HeronFileSystem(AsyncFileSystem):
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
            if name[1:] not in vars(HeronFileSystem):
                setattr(self, name[1:], build_blocking_method(getattr(self, name)))

    @property
    def loop(self) -> Any:
        """The event loop of fsspec, which is another one after a fork."""
        return get_loop()

    def get_client(self) -> Client:
        return _process.current.get_client(self._arguments)

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        if isinstance(path, list):
            return [cls._strip_protocol(item) for item in path]
        return "/".join(filter(None, super()._strip_protocol(path).split("/")))

    async def _info(self, path: Path, version: int | None = None, **options: Any) -> Info:
        path = self._strip_protocol(path)
        if not path:
            return describe_directory(path)
        return await run_operation(self.get_client().get_info(path, version))

    async def _find_type(self, path: Path) -> str | None:
        try:
            return str((await self._info(path))["type"])
        except ABSENCE_ERRORS:
            return None

    async def _exists(self, path: Path, **options: Any) -> bool:
        return await self._find_type(path) is not None

    async def _isfile(self, path: Path) -> bool:
        return await self._find_type(path) == "file"

    async def _isdir(self, path: Path) -> bool:
        return await self._find_type(path) == "directory"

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
            return [await self._info(path)]

    async def _ls(self, path: Path, detail: bool = True, **options: Any) -> list[Any]:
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
        **options: Any,
    ) -> list[Any]:
        """Read all ranges concurrently. Those of one path are from one version."""
        if not isinstance(paths, list):
            raise TypeError(f"paths is a {type(paths).__name__}, expected a list")
        starts, ends = (
            it if isinstance(it, Iterable) else [it] * len(paths) for it in (starts, ends)
        )
        ranges: dict[str, list[tuple[int, int | None, int | None]]] = {}
        for index, (path, start, end) in enumerate(zip(paths, starts, ends, strict=True)):
            ranges.setdefault(self._strip_protocol(path), []).append((index, start, end))
        client, remaining_paths = self.get_client(), iter(ranges)
        results: list[Any] = [None] * len(paths)

        async def read_ranges(path: str) -> list[Any]:
            try:
                reader = (await run_operation(client.open_file(path, None))).allow_retained()
            except OSError as error:
                return [error] * len(ranges[path])
            reads = (read_content(reader.fetch_range(*bounds)) for _, *bounds in ranges[path])
            return await asyncio.gather(*reads, return_exceptions=True)

        async def read_remaining_paths() -> None:
            for path in remaining_paths:
                for (index, *_), result in zip(ranges[path], await read_ranges(path), strict=True):
                    results[index] = result

        task_count = min(len(ranges), MAX_CONCURRENT_PATHS)
        await asyncio.gather(*(read_remaining_paths() for _ in range(task_count)))
        for result in results:
            if on_error != "return" and isinstance(result, BaseException):
                raise result
        return results

    async def _pipe_file(
        self, path: Path, value: Any, mode: str = "overwrite", **options: Any
    ) -> None:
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
        rpath = self._strip_protocol(rpath)
        try:
            reader = await run_operation(self.get_client().open_file(rpath, version))
        except IsADirectoryError:
            return os.makedirs(lpath, exist_ok=True)
        callback.set_size(reader.get_info()["size"])

        async def write_content(file: Any) -> None:
            async for data in iterate_content(reader):
                await asyncio.to_thread(file.write, data)
                callback.relative_update(len(data))

        if isfilelike(lpath):
            return await write_content(lpath)
        # A rename would replace a device such as /dev/null, or a symbolic link.
        is_special = os.path.exists(lpath) and not os.path.isfile(lpath)
        lpath = os.path.abspath(lpath) if is_special else os.path.realpath(lpath)
        staged_path = os.path.join(os.path.dirname(lpath), f".heronfs-{secrets.token_hex(8)}")
        os.makedirs(os.path.dirname(lpath), exist_ok=True)
        try:
            with open(lpath if is_special else staged_path, "wb") as file:
                if os.path.isfile(lpath):
                    shutil.copymode(lpath, staged_path)
                await write_content(file)
            if not is_special:
                os.replace(staged_path, lpath)
        finally:
            with suppress(FileNotFoundError):
                os.unlink(staged_path)

    async def _copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        on_error: str | None = None,
        *arguments: Any,
        **options: Any,
    ) -> None:
        """By default fsspec ignores `FileNotFoundError` in a tree, also for an absent volume."""
        await super()._copy(path1, path2, recursive, on_error or "raise", *arguments, **options)

    async def _cp_file(self, path1: Path, path2: Path, **options: Any) -> None:
        client = self.get_client()
        source, destination = self._strip_protocol([path1, path2])
        if await self._isdir(source):
            return await self._makedirs(destination, exist_ok=True)
        if get_volume(source) == get_volume(destination):
            await run_operation(client.copy_file(source, destination))
            return
        reader = await run_operation(client.open_file(source, None))
        size = reader.get_info()["size"]
        upload = await run_operation(client.start_upload(destination, False, size))
        async for data in iterate_content(reader):
            await run_operation(upload.write(data))
        await run_operation(upload.commit())

    def mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Rename each file or directory atomically, within its volume."""
        if isinstance(path1, list) and isinstance(path2, list):
            moves = list(zip(*map(self._strip_protocol, (path1, path2)), strict=True))
        else:
            moves = self._plan_moves(path1, stringify_path(path2))
        if maxdepth is not None:
            raise NotImplementedError("mv moves whole directories, so it takes no maxdepth")
        for source, destination in moves:
            if get_volume(source) != get_volume(destination):
                raise OSError(errno.EXDEV, f"cannot move to another volume: {destination}", source)
        for source, destination in moves:
            self.get_client().rename_entry(source, destination).wait()

    def _plan_moves(self, sources: Any, destination: str) -> list[tuple[str, str]]:
        """Return the pairs of source and destination, by the rules of `copy`."""
        is_single = False
        # This pattern also matches its directory and all descendants, which move with the children.
        if isinstance(sources, str) and sources.endswith("/**"):
            sources = sources.removesuffix("*")
        if isinstance(sources, list) or has_magic(sources := stringify_path(sources)):
            paths = self.expand_path(sources)
        elif sources.endswith("/") and self.isdir(sources):
            paths = self.ls(sources, detail=False)
        else:
            paths, is_single = [self._strip_protocol(sources)], True
        directory = self._strip_protocol(destination)
        if is_single and (
            paths[0] == directory or not (destination.endswith("/") or self.isdir(directory))
        ):
            return [(paths[0], directory)]
        moves = {f"{directory}/{path.rpartition('/')[2]}": path for path in paths}
        if len(moves) < len(paths):
            raise FileExistsError(errno.EEXIST, "two sources have the same name", directory)
        return [(source, path) for path, source in moves.items()]

    async def _mv_file(self, path1: Path, path2: Path) -> None:
        await run_operation(self.get_client().rename_entry(*self._strip_protocol([path1, path2])))

    async def _mkdir(self, path: Path, create_parents: bool = True, **options: Any) -> None:
        path = self._strip_protocol(path)
        await run_operation(self.get_client().create_directory(path, True, create_parents))

    async def _makedirs(self, path: Path, exist_ok: bool = False) -> None:
        # fsspec calls this before each write, and a read of the index costs less than a commit.
        if not (exist_ok and await self._isdir(path)):
            path = self._strip_protocol(path)
            await run_operation(self.get_client().create_directory(path, not exist_ok, True))

    def rmdir(self, path: Path) -> None:
        self.get_client().remove_entry(self._strip_protocol(path), "directory").wait()

    async def _rm_file(self, path: Path, **options: Any) -> None:
        await run_operation(self.get_client().remove_entry(self._strip_protocol(path), "single"))

    async def _rm(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> None:
        is_tree = recursive and maxdepth is None
        paths = await self._expand_path(path, recursive and not is_tree, maxdepth)
        client = self.get_client()

        async def remove_entry(path: str) -> None:
            try:
                await run_operation(client.remove_entry(path, "tree" if is_tree else "single"))
            except OSError as error:
                if maxdepth is None or error.errno != errno.ENOTEMPTY:
                    raise

        # The deepest are first, so that a directory follows its entries.
        for depth in sorted({path.count("/") for path in paths}, reverse=True):
            removals = [remove_entry(path) for path in paths if path.count("/") == depth]
            await _run_coros_in_chunks(removals, batch_size=MAX_CONCURRENT_PATHS)

    def open(
        self,
        path: Path,
        mode: str = "rb",
        block_size: object = None,
        cache_options: object = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        # fsspec leaves the file under a compressor to the garbage collector, which discards it.
        if "b" in mode and "r" not in mode:
            name = get_compression(stringify_path(path), compression)
            options["compressor"], compression = compr[name] if name else None, None
        return super().open(path, mode, compression=compression, **options)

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
        if mode == "rb":
            return FileReader(self, path, version)
        if mode not in ("wb", "xb", "ab"):
            raise NotImplementedError(f"mode is {mode!r}, expected 'rb', 'wb', 'xb' or 'ab'")
        return FileWriter(self, path, mode, autocommit, compressor)
