"""Turns the arguments of `rm`, `mv`, `cat`, `copy`, `get` and `put` into paths.

fsspec's own expansion takes each `[`, `?` and `*` for a pattern, and omits what it cannot list.
"""

from __future__ import annotations

import asyncio
import errno
import os
import posixpath
import re
import stat
from collections import Counter
from collections.abc import Iterable
from glob import has_magic
from typing import Any, NamedTuple, Protocol

from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import glob_translate, stringify_path

# Only these mean that a path does not exist. fsspec takes any `OSError` for that, an outage too.
ABSENCE_ERRORS = (FileNotFoundError, NotADirectoryError)

# The value of `st_mode` by path. A remote link has the type of a file.
Modes = dict[str, int]


class Tree(Protocol):
    """The local or the remote side of a call."""

    def normalize_path(self, path: Any) -> str: ...

    async def find_mode(self, path: str) -> int | None:
        """Return `None` if `path` does not exist."""

    async def list_descendants(self, directory: str, max_depth: int | None) -> Modes: ...


class LocalTree:
    """It follows symbolic links."""

    def normalize_path(self, path: Any) -> str:
        return str(LocalFileSystem._strip_protocol(path))

    async def find_mode(self, path: str) -> int | None:
        try:
            return os.stat(path).st_mode
        except ABSENCE_ERRORS:
            return None

    async def list_descendants(self, directory: str, max_depth: int | None) -> Modes:
        return await asyncio.to_thread(self._walk_directory, directory, max_depth)

    def _walk_directory(self, root: str, max_depth: int | None) -> Modes:
        modes: Modes = {}
        directories: list[tuple[str, tuple[os.stat_result, ...]]] = [(root, (os.stat(root),))]
        while directories:
            directory, ancestors = directories.pop()
            for name in os.listdir(directory):
                path = posixpath.join(directory, name)
                try:
                    status = os.stat(path)
                except OSError as error:
                    if error.errno != errno.ENOENT and not os.path.islink(path):
                        raise
                    # A broken link, or an entry that has vanished, fails if it is transferred.
                    modes[path] = stat.S_IFREG
                    continue
                modes[path] = status.st_mode
                if stat.S_ISDIR(status.st_mode) and len(ancestors) != max_depth:
                    if any(os.path.samestat(status, it) for it in ancestors):
                        raise OSError(errno.ELOOP, "the link leads to a directory above it", path)
                    directories.append((path, (*ancestors, status)))
        return modes


class RemoteTree:
    """The volumes of a `HeronFileSystem`."""

    def __init__(self, fs: Any) -> None:
        self._fs = fs

    @staticmethod
    def _get_mode(info: dict[str, Any]) -> int:
        file_type = stat.S_IFDIR if info["type"] == "directory" else stat.S_IFREG
        return file_type | int(info.get("mode", 0o755))

    def normalize_path(self, path: Any) -> str:
        return str(self._fs._strip_protocol(path))

    async def find_mode(self, path: Any) -> int | None:
        try:
            return self._get_mode(await self._fs._info(path))
        except ABSENCE_ERRORS:
            return None

    async def list_descendants(self, directory: str, max_depth: int | None) -> Modes:
        """Unlike `find`, it fails if a directory has vanished."""
        is_recursive = max_depth is None and directory != ""
        entries = await self._fs._list_entries(directory, is_recursive)
        modes = {entry["name"]: self._get_mode(entry) for entry in entries}
        if not is_recursive and max_depth != 1:
            for path in [path for path, mode in modes.items() if stat.S_ISDIR(mode)]:
                modes |= await self.list_descendants(path, max_depth and max_depth - 1)
        return modes


class Pattern(NamedTuple):
    directory: str
    # The first has a wildcard.
    components: list[str]
    is_directory_only: bool


class Transfer(NamedTuple):
    source: str
    destination: str
    # That of the source, or 0 for a file that was not looked up.
    mode: int


def is_sequence(paths: Any) -> bool:
    return not isinstance(paths, str | os.PathLike) and isinstance(paths, Iterable)


def has_trailing_slash(path: Any) -> bool:
    """As for `cp`, a final `.` or `..` is equivalent: it gives a directory no name to copy."""
    return posixpath.basename(stringify_path(path)) in ("", ".", "..")


def build_absence_error(path: Any) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)


def check_depth(max_depth: int | None) -> None:
    if max_depth is not None and max_depth < 1:
        raise ValueError(f"maxdepth is {max_depth}, expected at least 1")


def get_relative_path(path: str, directory: str) -> str:
    return path.removeprefix(directory).lstrip("/")


def join_paths(directory: str, relative_path: str) -> str:
    return posixpath.join(directory, relative_path) if relative_path else directory


def select_roots(paths: Iterable[str]) -> list[str]:
    """Return the `paths` that are not below another one."""
    roots: list[str] = []
    for path in sorted(set(paths), key=lambda it: it.split("/")):
        if not (roots and path.startswith(f"{roots[-1]}/")):
            roots.append(path)
    return roots


async def parse_pattern(tree: Tree, argument: Any, is_in_list: bool) -> Pattern | None:
    """Return `None` if `argument` is literal. A component that exists is never a pattern."""
    path = tree.normalize_path(argument)
    components = path.split("/")
    for index, component in enumerate(components):
        if not has_magic(component):
            continue
        prefix = "/".join(components[: index + 1])
        try:
            mode = await tree.find_mode(prefix)
        except OSError as error:
            # A pattern need not be a valid name.
            if error.errno not in (errno.EINVAL, errno.ENAMETOOLONG):
                raise
            mode = None
        if mode is None:
            return Pattern(
                posixpath.dirname(prefix), components[index:], has_trailing_slash(argument)
            )
        if component in ("*", "**") and not is_in_list:
            cause = f"{component!r} is a pattern and the name of an entry; pass a list of paths"
            raise OSError(errno.EINVAL, cause, prefix)
    return None


async def match_pattern(tree: Tree, pattern: Pattern, max_depth: int | None) -> Modes:
    """`max_depth` limits the levels from the first `**` on."""
    mode = await tree.find_mode(pattern.directory)
    matches = {} if mode is None else {pattern.directory: mode}
    for index, component in enumerate(pattern.components):
        is_deep = component == "**"
        text = "/".join(pattern.components[index:]) if is_deep else component
        expression = re.compile(glob_translate(text))
        directories = {path: mode for path, mode in matches.items() if stat.S_ISDIR(mode)}
        matches = dict(directories) if text == "**" else {}
        for directory in directories:
            entries = await tree.list_descendants(directory, max_depth if is_deep else 1)
            for path, mode in entries.items():
                if expression.match(get_relative_path(path, directory)):
                    matches[path] = mode
        if is_deep:
            break
    return {k: v for k, v in matches.items() if stat.S_ISDIR(v) or not pattern.is_directory_only}


async def add_descendants(tree: Tree, modes: Modes, max_depth: int | None) -> Modes:
    directories = [path for path, mode in modes.items() if stat.S_ISDIR(mode)]
    result = dict(modes)
    if max_depth != 0:
        for directory in select_roots(directories) if max_depth is None else directories:
            result |= await tree.list_descendants(directory, max_depth)
    return result


async def expand_source(
    tree: Tree, path: str, pattern: Pattern | None, is_recursive: bool, max_depth: int | None
) -> Modes:
    """Return the entries that `pattern`, or else `path`, selects. There is none if it is absent."""
    check_depth(max_depth)
    if pattern:
        modes = await match_pattern(tree, pattern, max_depth)
        max_depth = max_depth and max_depth - 1
    else:
        mode = await tree.find_mode(path)
        modes = {} if mode is None else {path: mode}
    return await add_descendants(tree, modes, max_depth) if is_recursive else modes


async def expand_paths(
    tree: Tree,
    arguments: Any,
    *,
    is_recursive: bool = False,
    max_depth: int | None = None,
    is_literal: bool = False,
    is_removal: bool = False,
) -> Modes:
    """Expand one argument or a list. An absent literal path stays, so that its use fails.

    With `is_removal`, only `*` is a wildcard: `[` and `?` are common in names.
    """
    check_depth(max_depth)
    modes: Modes = {}
    is_list = is_sequence(arguments)
    arguments = list(arguments) if is_list else [arguments]
    for argument in arguments:
        path = tree.normalize_path(argument)
        pattern = None if is_literal else await parse_pattern(tree, argument, is_list)
        matches = {}
        if pattern or is_recursive:
            matches = await expand_source(tree, path, pattern, is_recursive, max_depth)
        if pattern and matches and is_removal and re.search(r"[\[?]", "/".join(pattern.components)):
            cause = (
                f"no such entry, but as a pattern it matches {min(matches)!r}; use glob for that"
            )
            raise OSError(errno.EINVAL, cause, path)
        modes |= matches if pattern else matches or {path: 0}
    if arguments and not modes:
        raise build_absence_error(tree.normalize_path(arguments[0]))
    return dict(sorted(modes.items()))


async def plan_transfers(
    source_tree: Tree,
    sources: Any,
    destination_tree: Tree,
    destinations: Any,
    *,
    is_recursive: bool,
    max_depth: int | None,
    is_literal: bool = False,
    is_file: bool = False,
    ignores_absence: bool = False,
) -> list[Transfer]:
    """Pair sources with destinations, by the rules of fsspec's "Copying files and directories".

    With `is_file`, the sources are literal and are not looked up, as for a removed version.
    """
    is_list, has_destination_list = is_sequence(sources), is_sequence(destinations)
    has_pairs = is_list and has_destination_list
    sources = list(sources) if is_list else [sources]
    if has_destination_list:
        targets = [destination_tree.normalize_path(it) for it in destinations]
        if has_pairs and len(targets) != len(sources):
            raise ValueError(f"there are {len(sources)} sources and {len(targets)} destinations")
        is_into_directory = False
    else:
        targets = [destination_tree.normalize_path(destinations)] * len(sources)
        is_into_directory = (
            is_list
            or has_trailing_slash(destinations)
            or stat.S_ISDIR(await destination_tree.find_mode(targets[0]) or 0)
        )
    transfers: dict[Transfer, None] = {}
    for argument, target in zip(sources, targets or [""], strict=False):
        path, pattern = source_tree.normalize_path(argument), None
        if not (is_literal or is_file or has_pairs):
            pattern = await parse_pattern(source_tree, argument, is_list)
        modes = {path: 0}
        if not is_file and (pattern or is_recursive or not is_list):
            modes = await expand_source(source_tree, path, pattern, is_recursive, max_depth)
        if not modes:
            if ignores_absence:
                continue
            raise build_absence_error(path)
        # This path corresponds to `target`.
        base = path
        if pattern:
            is_listing = pattern.components == ["*"]
            base = pattern.directory if is_listing else posixpath.commonpath(list(modes))
            base = posixpath.dirname(base) if list(modes) == [base] else base
        elif is_into_directory and not (has_trailing_slash(argument) and stat.S_ISDIR(modes[path])):
            base = posixpath.dirname(path)
        for source, mode in sorted(modes.items()):
            if not stat.S_ISDIR(mode) or (is_recursive and max_depth is None):
                destination = join_paths(target, get_relative_path(source, base))
                transfers[Transfer(source, destination, mode)] = None
    if has_destination_list and not is_list:
        pairs = zip(transfers, targets, strict=True)
        return [transfer._replace(destination=target) for transfer, target in pairs]
    if not has_pairs:
        check_distinct(it.destination for it in transfers if not stat.S_ISDIR(it.mode))
    return list(transfers)


def check_distinct(destinations: Iterable[str]) -> None:
    for destination, source_count in Counter(destinations).items():
        if source_count > 1:
            raise FileExistsError(errno.EEXIST, "two sources have the same name", destination)


async def plan_moves(
    tree: Tree, sources: Any, destinations: Any, is_literal: bool
) -> dict[str, str]:
    """Return the destination of each source, in the order of the moves."""
    if is_sequence(sources) and is_sequence(destinations):
        paths = [list(map(tree.normalize_path, it)) for it in (sources, destinations)]
        moves = list(zip(*paths, strict=True))
    else:
        moves = await _plan_moves_to_path(tree, sources, destinations, is_literal)
    check_distinct(destination for _, destination in moves)
    indexes = {source: index for index, (source, _) in enumerate(moves)}
    if len(indexes) < len(moves):
        raise ValueError("a source of mv is given twice")
    for index, (_, destination) in enumerate(moves):
        if indexes.get(destination, index) > index:
            raise FileExistsError(errno.EEXIST, "it would be replaced before its move", destination)
    return dict(moves)


async def _plan_moves_to_path(
    tree: Tree, sources: Any, destination: Any, is_literal: bool
) -> list[tuple[str, str]]:
    target = tree.normalize_path(destination)
    pattern = None
    if not (is_sequence(sources) or is_literal):
        pattern = await parse_pattern(tree, sources, is_in_list=False)
    if pattern or is_sequence(sources):
        # A final `**` also matches its directory. The descendants move with the children.
        if pattern and pattern.components[-1] == "**":
            sources = tree.normalize_path(sources).removesuffix("*")
        modes = await expand_paths(tree, sources, is_literal=is_literal, is_removal=True)
        paths = select_roots(modes)
    else:
        path = tree.normalize_path(sources)
        if has_trailing_slash(sources) and stat.S_ISDIR(await tree.find_mode(path) or 0):
            paths = list(await tree.list_descendants(path, 1))
        elif path != target and (
            has_trailing_slash(destination) or stat.S_ISDIR(await tree.find_mode(target) or 0)
        ):
            paths = [path]
        else:
            return [(path, target)]
    return [(path, posixpath.join(target, posixpath.basename(path))) for path in paths]
