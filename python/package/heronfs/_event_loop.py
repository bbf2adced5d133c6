"""Runs native operations in asyncio, and coroutines for callers that block."""

from __future__ import annotations

import asyncio
import functools
import itertools
import os
import weakref
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, TypeVar

from fsspec.asyn import get_loop, iothread
from fsspec.exceptions import FSTimeoutError

from heronfs import _process

if TYPE_CHECKING:
    from heronfs._native import CompletionQueue, Operation

T = TypeVar("T")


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
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._futures[token] = future
        try:
            return await future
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


def build_blocking_method(method: Callable[..., Coroutine[Any, Any, T]]) -> Callable[..., T]:
    """Like `fsspec.asyn.sync_wrapper`, whose coroutine keeps running after Ctrl-C."""

    @functools.wraps(method)
    def call_method(*arguments: Any, timeout: float | None = None, **options: Any) -> T:
        loop = get_loop()
        if asyncio._get_running_loop() is loop:
            raise RuntimeError(f"await {method.__name__} in the event loop of fsspec")
        coroutine = method(*arguments, **options)
        # fsspec stops its thread at exit, before the `atexit` handlers that precede its import.
        if iothread[0] is not None and not iothread[0].is_alive():
            return asyncio.run(asyncio.wait_for(coroutine, timeout or None))
        future = asyncio.run_coroutine_threadsafe(coroutine, loop)
        try:
            return future.result(timeout or None)
        except TimeoutError as error:
            raise FSTimeoutError(f"{method.__name__} took over {timeout} s") from error
        finally:
            future.cancel()

    return call_method
