"""Reads the call stack, where the interfaces of fsspec and `io` omit what a caller means."""

from __future__ import annotations

import dis
import sys
import threading
from collections.abc import Iterator
from types import CodeType, FrameType

# They pass the name of one entry to `rm`, `cat`, `copy` or `mv`, and never a pattern.
LITERAL_PATH_MODULES = {"fsspec.mapping", "pyarrow.fs", "zarr.storage"}
# These methods of Zarr 2 take any `OSError` for an absent chunk or an empty group.
ERROR_HIDING_METHODS = {
    ("zarr.storage", "FSStore.__getitem__"),
    ("zarr.storage", "FSStore.listdir"),
}


def iterate_frames() -> Iterator[FrameType]:
    """Yield the frames of this thread that are outside this package, innermost first."""
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_globals.get("__package__") != __package__:
            yield frame
        frame = frame.f_back


def has_literal_path_caller() -> bool:
    return any(it.f_globals.get("__name__") in LITERAL_PATH_MODULES for it in iterate_frames())


def has_error_hiding_caller() -> bool:
    methods = ((it.f_globals.get("__name__"), it.f_code.co_qualname) for it in iterate_frames())
    return not ERROR_HIDING_METHODS.isdisjoint(methods)


def identify_call_site() -> object:
    """Identify this thread, and the instruction that has called into the package."""
    frame = next(iterate_frames(), None)
    return threading.get_ident(), frame and (frame.f_code, frame.f_lasti)


def find_active_handlers() -> set[tuple[CodeType, int]]:
    """Identify each `except`, `finally` and `__exit__` that is running for an exception.

    A bare `raise` changes neither the exception nor its traceback, but it enters another handler.
    In the exception table, a handler starts with `PUSH_EXC_INFO`, and is itself covered by a
    cleanup that starts with `COPY`. So a cleanup that is reached without its handler is active.
    """
    handlers = set()
    for frame in iterate_frames():
        code, offset, is_pending = frame.f_code, frame.f_lasti, False
        entries = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
        while entry := next((it for it in entries if it.start <= offset < it.end), None):
            offset = entry.target
            instruction = dis.opname[code.co_code[offset]]
            if instruction == "COPY" and not is_pending:
                handlers.add((code, offset))
            is_pending = instruction == "PUSH_EXC_INFO"
    return handlers
