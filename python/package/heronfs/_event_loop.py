"""Runs native operations in asyncio, and coroutines for callers that block."""

from __future__ import annotations

import asyncio
import functools
import itertools
import os
import threading
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import TYPE_CHECKING, Any, TypeVar, cast

from fsspec.asyn import get_loop, iothread
from fsspec.exceptions import FSTimeoutError

from heronfs import _process
from heronfs._callers import has_error_hiding_caller

if TYPE_CHECKING:
    from heronfs._native import CompletionQueue, Operation

T = TypeVar("T")
Item = TypeVar("Item")

# A mapping takes these for an absent key.
MISSING_KEY_ERRORS = (FileNotFoundError, NotADirectoryError, IsADirectoryError)


class Dispatcher:
    """Passes the results of native tasks to the futures of one event loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._queue: CompletionQueue = _process.current.get_library().CompletionQueue()
        self._futures: dict[int, asyncio.Future[Any]] = {}
        self._tokens = itertools.count()
        loop.add_reader(self._queue.fileno(), self._deliver_results)

    async def run_operation(self, operation: Operation[T]) -> T:
        token = next(self._tokens)
        task = operation.start(self._queue, token)
        # A traceback would keep a local variable, and so the permits of an undelivered result.
        self._futures[token] = asyncio.get_running_loop().create_future()
        try:
            return cast(T, await self._futures[token])
        finally:
            task.cancel()
            del self._futures[token]

    def _deliver_results(self) -> None:
        for token, result in self._queue.take_results():
            future = self._futures.get(token)
            if future is None or future.cancelled():
                continue
            if isinstance(result, BaseException):
                future.set_exception(result)
            else:
                future.set_result(result)


dispatchers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, Dispatcher]
dispatchers = weakref.WeakKeyDictionary()
os.register_at_fork(after_in_child=dispatchers.clear)


def run_operation(operation: Operation[T]) -> Coroutine[Any, Any, T]:
    loop = asyncio.get_running_loop()
    dispatcher = dispatchers.get(loop) or dispatchers.setdefault(loop, Dispatcher(loop))
    return dispatcher.run_operation(operation)


async def read_content(operation: Operation[bytes | Operation[bytes]]) -> bytes:
    content = await run_operation(operation)
    return content if isinstance(content, bytes) else await run_operation(content)


async def map_concurrently(
    function: Callable[[Item], Awaitable[T]], items: Sequence[Item], max_task_count: int
) -> list[T]:
    """Await `function` for each item. Unlike in fsspec, no task outlives the call."""
    if len(items) == 1:
        return [await function(items[0])]
    results: list[Any] = [None] * len(items)
    remaining_items = enumerate(items)

    async def process_items() -> None:
        for index, item in remaining_items:
            results[index] = await function(item)

    try:
        async with asyncio.TaskGroup() as group:
            for _ in range(min(len(items), max_task_count)):
                group.create_task(process_items())
    except ExceptionGroup as errors:
        first_error = errors.exceptions[0]
    else:
        return results
    raise first_error


def wait_for_coroutine(coroutine: Coroutine[Any, Any, T], timeout: float | None) -> T:
    """Run `coroutine` in fsspec's thread. It has ended when this returns or raises."""
    loop, tasks, has_ended = get_loop(), list[asyncio.Task[T]](), threading.Event()
    # fsspec stops its thread at exit, before the `atexit` handlers that precede its import. Its
    # older releases also start none after a fork.
    if iothread[0] is not None and not iothread[0].is_alive():
        try:
            return asyncio.run(asyncio.wait_for(coroutine, timeout))
        except TimeoutError as error:
            raise FSTimeoutError(f"the call took over {timeout} s") from error

    def start_task() -> None:
        tasks.append(loop.create_task(coroutine))
        tasks[0].add_done_callback(lambda _: has_ended.set())

    try:
        loop.call_soon_threadsafe(start_task)
        if not has_ended.wait(timeout):
            raise FSTimeoutError(f"the call took over {timeout} s")
    finally:
        if not has_ended.is_set():
            loop.call_soon_threadsafe(lambda: tasks[0].cancel() if tasks else has_ended.set())
            has_ended.wait()
    return tasks.pop().result()


def build_blocking_method(method: Callable[..., Coroutine[Any, Any, T]]) -> Callable[..., T]:
    """Like `fsspec.asyn.sync_wrapper`, whose coroutine keeps running after Ctrl-C."""

    @functools.wraps(method)
    def call_method(*arguments: Any, timeout: float | None = None, **options: Any) -> T:
        if asyncio._get_running_loop() is get_loop():
            raise RuntimeError(f"await {method.__name__} in the event loop of fsspec")
        try:
            return wait_for_coroutine(method(*arguments, **options), timeout or None)
        except OSError as error:
            if isinstance(error, MISSING_KEY_ERRORS) or not has_error_hiding_caller():
                raise
            raise RuntimeError(f"heronfs cannot read from the Zarr store: {error}") from error

    return call_method
