"""The client library. A path is `VOLUME/path`, and a write returns the version that it made."""

from typing import Any, Generic, Literal, Self, TypeAlias, TypeVar, final

_T_co = TypeVar("_T_co", covariant=True)
# Long content needs a second operation, whose destination is allocated with the GIL.
_Content: TypeAlias = bytes | Operation[bytes]

__all__ = ["Client", "CompletionQueue", "Download", "Operation", "Reader", "Task", "Upload"]

@final
class Operation(Generic[_T_co]):
    """A call that has not started. It can run once."""

    def wait(self) -> _T_co:
        """Run it without the GIL. An exception from a signal handler cancels it."""
    def start(self, queue: CompletionQueue, token: int) -> Task:
        """Run it in the background, and then add `token` and its result to `queue`."""

@final
class Task:
    def cancel(self) -> None:
        """Stop it. No write of it is applied after a write that follows this call."""

@final
class CompletionQueue:
    def fileno(self) -> int:
        """Return a descriptor that is readable while there are results."""
    def take_results(self) -> list[tuple[int, object]]:
        """Return the token of each finished task, with its value or its exception."""

@final
class Reader:
    """One version of a file. Reads fail with `ESTALE` once a lease shows that it was replaced."""

    def get_info(self) -> dict[str, Any]: ...
    def allow_retained(self) -> Reader:
        """Return a reader that works for as long as the volume retains this version."""
    def read(self, offset: int, max_length: int) -> Operation[bytes]: ...
    def read_into(self, offset: int, buffer: memoryview) -> int: ...
    def read_line(self, offset: int, max_length: int) -> bytes: ...
    def fetch_range(self, start: int | None, end: int | None) -> Operation[_Content]:
        """Read the slice `[start:end]`, without a read-ahead."""

@final
class Upload:
    """A new version of a file. It is discarded with this object, or when a write fails."""

    def write(self, data: bytes) -> Operation[int]: ...
    def commit(self) -> Operation[int]: ...

@final
class Download:
    """One version of a file on its way to a local path, or to the caller."""

    @property
    def size(self) -> int: ...
    def transfer_batch(self) -> Operation[int | bytes]:
        """Return the next bytes, or their number if they went to the local path. 0 is the end."""
    def close(self) -> None:
        """Release the permits, and discard the local file unless the end was reached."""

@final
class Client:
    def __new__(cls, arguments: list[str]) -> Self:
        """`arguments` are common options of the command, such as `--timeout=1h`."""
    @property
    def expiry_warning(self) -> str | None: ...
    def close(self) -> None: ...
    def list_volumes(self) -> Operation[list[str]]: ...
    def get_info(self, path: str, version: int | None) -> Operation[dict[str, Any]]: ...
    def list_directory(self, path: str, is_recursive: bool) -> Operation[list[dict[str, Any]]]: ...
    def open_file(self, path: str, version: int | None) -> Operation[Reader]: ...
    def read_file(
        self, path: str, start: int, end: int | None, version: int | None
    ) -> Operation[_Content]: ...
    def start_download(
        self, path: str, version: int | None, local_path: str | None
    ) -> Operation[Download]: ...
    def start_upload(self, path: str, is_exclusive: bool) -> Operation[Upload]: ...
    def start_append(self, path: str) -> Operation[Upload]: ...
    def put_bytes(self, path: str, data: bytes, is_exclusive: bool) -> Operation[int]: ...
    def put_file(self, path: str, local_path: str, is_exclusive: bool) -> Operation[int]: ...
    def copy_file(
        self, source: str, version: int | None, path: str, is_exclusive: bool
    ) -> Operation[int]: ...
    def create_directory(
        self, path: str, is_exclusive: bool, create_parents: bool, mode: int | None
    ) -> Operation[int]: ...
    def rename_entry(self, path: str, destination: str) -> Operation[int]: ...
    def remove_entry(
        self, path: str, scope: Literal["single", "directory", "tree"]
    ) -> Operation[int]: ...
