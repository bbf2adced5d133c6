"""The calls that take patterns, lists or trees."""

from __future__ import annotations

import errno
import os
import stat
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from glob import has_magic
from itertools import groupby
from typing import Any, TypeVar

from fsspec.asyn import AsyncFileSystem
from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.utils import stringify_path

from heronfs._callers import has_literal_path_caller
from heronfs._event_loop import (
    MISSING_KEY_ERRORS,
    build_blocking_method,
    map_concurrently,
)
from heronfs._paths import (
    LocalTree,
    RemoteTree,
    Transfer,
    build_absence_error,
    expand_paths,
    is_sequence,
    plan_moves,
    plan_transfers,
    select_roots,
)

T = TypeVar("T")

# The number of paths that one call transfers or removes concurrently, without a `batch_size`.
MAX_CONCURRENT_PATHS = 128
# Libraries pass keywords for other file systems, such as `refresh`, which are ignored. These select
# the data or guard it, so a method that does not honor one refuses it.
BINDING_KEYWORDS = {"version", "version_id", "mode", "start", "end", "outfile"}


def get_volume(path: str) -> str:
    return path.partition("/")[0]


def check_keywords(options: dict[str, Any]) -> None:
    for name in BINDING_KEYWORDS.intersection(options):
        if options[name] is not None:
            raise TypeError(f"this call does not take the keyword {name}={options[name]!r}")


def is_from_literal_path_caller(paths: Any) -> bool:
    """The stack is read only if a path can be a pattern."""
    can_be_pattern = is_sequence(paths) or has_magic(stringify_path(paths))
    return can_be_pattern and has_literal_path_caller()


class BulkFileSystem(AsyncFileSystem):
    """Replaces each of fsspec's bulk calls, on top of the calls for one path.

    Those of fsspec expand literal paths, omit what they cannot list, drop keywords, and leave tasks
    running after an error or a cancellation.
    """

    _tree: RemoteTree

    async def _map_concurrently(
        self, function: Callable[[Any], Awaitable[T]], items: Sequence[Any], batch_size: int | None
    ) -> list[T]:
        task_count = batch_size or self.batch_size or MAX_CONCURRENT_PATHS
        return await map_concurrently(function, items, task_count if task_count > 0 else len(items))

    async def _sizes(self, paths: Iterable[Any], batch_size: int | None = None) -> list[int]:
        return await self._map_concurrently(self._size, list(paths), batch_size)

    async def _expand_path(
        self,
        path: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        assume_literal: bool = False,
        withdirs: bool = True,
    ) -> list[str]:
        modes = await expand_paths(
            self._tree, path, is_recursive=recursive, max_depth=maxdepth, is_literal=assume_literal
        )
        paths = [it for it, mode in modes.items() if mode or not recursive]
        if not paths:
            raise build_absence_error(path)
        return [it for it in paths if withdirs or not stat.S_ISDIR(modes[it])]

    def cat(self, path: Any, *arguments: Any, **options: Any) -> Any:
        options.setdefault("assume_literal", is_from_literal_path_caller(path))
        return build_blocking_method(self._cat)(path, *arguments, **options)

    async def _cat(
        self,
        path: Any,
        recursive: bool = False,
        on_error: str = "raise",
        batch_size: int | None = None,
        assume_literal: bool = False,
        **options: Any,
    ) -> Any:
        """`on_error` applies only to absent files, because libraries fill in what it hides."""
        is_literal = assume_literal or options.get("version") is not None
        modes = await expand_paths(self._tree, path, is_recursive=recursive, is_literal=is_literal)
        paths = [it for it, mode in modes.items() if not (recursive and stat.S_ISDIR(mode))]

        async def read_file(path: str) -> bytes | OSError:
            try:
                content: bytes = await self._cat_file(path, **options)
                return content
            except MISSING_KEY_ERRORS as error:
                if on_error not in ("return", "omit"):
                    raise
                return error

        results = await self._map_concurrently(read_file, paths, batch_size)
        if not is_sequence(path) and paths == [self._strip_protocol(path)]:
            return results[0]
        pairs = zip(paths, results, strict=True)
        return {k: v for k, v in pairs if on_error != "omit" or isinstance(v, bytes)}

    async def _pipe(
        self, path: Any, value: Any = None, batch_size: int | None = None, **options: Any
    ) -> None:
        items = list(path.items()) if is_sequence(path) else [(path, value)]
        await self._map_concurrently(lambda it: self._pipe_file(*it, **options), items, batch_size)

    async def _run_transfers(
        self,
        transfers: list[Transfer],
        create_directory: Callable[[str, int], Awaitable[None]],
        transfer_file: Callable[..., Awaitable[None]],
        callback: Any,
        batch_size: int | None,
        options: dict[str, Any],
    ) -> None:
        """Create the directories, from the top and with their modes, and then the files."""
        directories = [
            (it.destination, it.mode & 0o777) for it in transfers if stat.S_ISDIR(it.mode)
        ]
        directories.sort(key=lambda it: it[0].count("/"))
        for _, level in groupby(directories, lambda it: it[0].count("/")):
            await self._map_concurrently(lambda it: create_directory(*it), list(level), batch_size)
        files = [it for it in transfers if not stat.S_ISDIR(it.mode)]
        callback.set_size(len(files))

        async def run_transfer(it: Transfer) -> None:
            with callback.branched(it.source, it.destination) as child:
                await transfer_file(it.source, it.destination, callback=child, **options)
            callback.relative_update(1)

        await self._map_concurrently(run_transfer, files, batch_size)

    async def _put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        batch_size: int | None = None,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        transfers = await plan_transfers(
            LocalTree(), lpath, self._tree, rpath, is_recursive=recursive, max_depth=maxdepth
        )
        await self._run_transfers(
            transfers, self._ensure_directory, self._put_file, callback, batch_size, options
        )

    async def _get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        batch_size: int | None = None,
        **options: Any,
    ) -> None:
        async def create_directory(path: str, mode: int) -> None:
            os.makedirs(path, mode | stat.S_IRWXU, exist_ok=True)

        transfers = await plan_transfers(
            self._tree,
            rpath,
            LocalTree(),
            lpath,
            is_recursive=recursive,
            max_depth=maxdepth,
            is_file=options.get("version") is not None,
        )
        await self._run_transfers(
            transfers, create_directory, self._get_file, callback, batch_size, options
        )

    def copy(self, path1: Any, *arguments: Any, **options: Any) -> None:
        options.setdefault("assume_literal", is_from_literal_path_caller(path1))
        build_blocking_method(self._copy)(path1, *arguments, **options)

    async def _copy(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        on_error: str | None = None,
        maxdepth: int | None = None,
        batch_size: int | None = None,
        assume_literal: bool = False,
        callback: Any = DEFAULT_CALLBACK,
        **options: Any,
    ) -> None:
        """By default fsspec ignores `FileNotFoundError` in a tree, also for an absent volume."""

        async def copy_file(source: str, destination: str, **options: Any) -> None:
            with suppress(*[FileNotFoundError] * (on_error == "ignore")):
                await self._cp_file(source, destination, **options)

        transfers = await plan_transfers(
            self._tree,
            path1,
            self._tree,
            path2,
            is_recursive=recursive,
            max_depth=maxdepth,
            is_literal=assume_literal,
            is_file=options.get("version") is not None,
            ignores_absence=on_error == "ignore",
        )
        await self._run_transfers(
            transfers, self._ensure_directory, copy_file, callback, batch_size, options
        )

    def mv(self, path1: Any, *arguments: Any, **options: Any) -> None:
        """Rename each file or directory atomically, within its volume."""
        options.setdefault("assume_literal", is_from_literal_path_caller(path1))
        build_blocking_method(self._mv)(path1, *arguments, **options)

    async def _mv(
        self,
        path1: Any,
        path2: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        assume_literal: bool = True,
        **options: Any,
    ) -> None:
        check_keywords(options)
        if maxdepth is not None:
            raise NotImplementedError("mv moves whole directories, so it takes no maxdepth")
        moves = await plan_moves(self._tree, path1, path2, assume_literal)
        for source, destination in moves.items():
            if get_volume(source) != get_volume(destination):
                raise OSError(errno.EXDEV, f"cannot move to another volume: {destination}", source)
        for source, destination in moves.items():
            await self._mv_file(source, destination)

    def rm(self, path: Any, *arguments: Any, **options: Any) -> None:
        options.setdefault("assume_literal", is_from_literal_path_caller(path))
        build_blocking_method(self._rm)(path, *arguments, **options)

    async def _rm(
        self,
        path: Any,
        recursive: bool = False,
        maxdepth: int | None = None,
        batch_size: int | None = None,
        assume_literal: bool = True,
        **options: Any,
    ) -> None:
        """Unlike `rm`, it expands no pattern: Zarr passes it paths that may not exist."""
        check_keywords(options)
        is_tree = recursive and maxdepth is None
        modes = await expand_paths(
            self._tree,
            path,
            is_recursive=recursive and not is_tree,
            max_depth=maxdepth,
            is_literal=assume_literal,
            is_removal=True,
        )
        # `VOLUME/**` also matches the root of the volume, which cannot be removed.
        paths = [it for it, mode in modes.items() if "/" in it or not mode or len(modes) == 1]
        paths = select_roots(paths) if is_tree else paths
        absence_errors: list[OSError] = []

        async def remove_entry(path: str) -> None:
            try:
                await self._remove_entry(path, "tree" if is_tree else "single")
            except FileNotFoundError as error:
                # Callers ignore this error, so it must not cancel the other removals.
                absence_errors.append(error)
            except OSError as error:
                if maxdepth is None or error.errno != errno.ENOTEMPTY:
                    raise

        # The deepest are first, so that a directory follows its entries.
        for depth in sorted({path.count("/") for path in paths}, reverse=True):
            level = [path for path in paths if path.count("/") == depth]
            await self._map_concurrently(remove_entry, level, batch_size)
        if absence_errors:
            raise absence_errors[0]
