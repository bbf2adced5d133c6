"""Transactions. All threads share a file system, so each has its own."""

from __future__ import annotations

import asyncio
import errno
import threading
from typing import Any

from fsspec.transaction import Transaction

from heronfs import _process
from heronfs.files import FileWriter


def find_current_task() -> asyncio.Task[Any] | None:
    loop = asyncio._get_running_loop()
    return asyncio.current_task(loop) if loop else None


class HeronTransaction(Transaction):
    """Defers the files that are opened by the thread, or the asyncio task, that has started it."""

    def __init__(self, fs: Any) -> None:
        self.fs = fs
        self.files: list[FileWriter] = []
        self.process, self.is_running = _process.current, False
        self._task: asyncio.Task[Any] | None = None
        self._is_entered = False

    def includes_caller(self) -> bool:
        # The cells of a notebook can be consecutive tasks.
        is_own_task = self._task is None or self._task.done() or self._task is find_current_task()
        return self.is_running and is_own_task

    def __enter__(self) -> HeronTransaction:
        if self._is_entered or not self.is_running:
            self.start()
        self._is_entered = True
        return self

    def __exit__(self, _type: object, exception: BaseException | None, _traceback: object) -> None:
        files = self.files
        self.complete(commit=exception is None)
        if exception is not None:
            for file in files:
                file.__exit__(_type, exception, _traceback)

    def start(self) -> None:
        slot = self.fs._transaction_slot
        if slot.get_transaction(self.fs).is_running or self.is_running:
            raise RuntimeError("this thread already has a transaction, and they cannot be nested")
        slot.transaction, self._task = self, find_current_task()
        self.process, self.is_running = _process.current, True

    def complete(self, commit: bool = True) -> None:
        """Store no file if one has failed or is open, because a wrapper can buffer its end."""
        if commit and not self.is_running:
            raise RuntimeError(
                "the transaction is not running in this thread, so nothing was stored"
            )
        files, self.files, self.is_running, self._is_entered = self.files, [], False, False
        try:
            if not commit:
                return
            for file in files:
                if not file.closed:
                    cause = "the file is open or discarded at the end of its transaction"
                    raise OSError(errno.ECANCELED, f"{cause}, so nothing was stored", file.path)
            for file in files:
                file.commit()
        finally:
            for file in files:
                file.discard()


class TransactionSlot(threading.local):
    """The transaction of each thread. A forked child starts without one."""

    transaction: HeronTransaction | None = None

    def get_transaction(self, fs: Any) -> HeronTransaction:
        if self.transaction is None or self.transaction.process is not _process.current:
            self.transaction = HeronTransaction(fs)
        return self.transaction
