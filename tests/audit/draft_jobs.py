"""The program of one step of `audit drafts`: `draft_jobs.py KIND NAME [MOUNT_POINT]`.

It fills the existing file NAME, and exits without a `close`, so that no call reports its commit.
With MOUNT_POINT, it first syncs that, and fails if the sync does.
"""

import ctypes
import hashlib
import mmap
import os
import sys

OUTPUT_BYTES = 96 << 10
WRITER_KINDS = ["write", "mapping", "mapping_without_descriptor", "forked_worker"]


def build_output(name: str) -> bytes:
    return hashlib.shake_128(name.encode()).digest(OUTPUT_BYTES)


def map_file(descriptor: int) -> int:
    """Return the address. Unlike `mmap.mmap`, this keeps no duplicate of `descriptor`."""
    libc, access = ctypes.CDLL(None), mmap.PROT_READ | mmap.PROT_WRITE
    libc.mmap.restype = ctypes.c_void_p
    size, offset = ctypes.c_size_t(OUTPUT_BYTES), ctypes.c_long(0)
    return int(libc.mmap(None, size, access, mmap.MAP_SHARED, descriptor, offset))


def fill_output(kind: str, name: str) -> None:
    descriptor, content = os.open(name, os.O_RDWR), build_output(name)
    if kind == "write":
        assert os.write(descriptor, content) == len(content)
        return
    address = map_file(descriptor)
    if kind != "mapping":
        os.close(descriptor)
    if kind == "forked_worker" and os.fork():
        if os.wait()[1]:
            sys.exit("the worker has failed")
        return
    ctypes.memmove(address, content, len(content))
    if kind == "forked_worker":
        os._exit(0)


def main(kind: str, name: str, mount_point: str | None = None) -> None:
    # A later daemon at that path would know nothing of this job.
    root = os.open(mount_point, os.O_RDONLY) if mount_point else None
    if root is not None and os.fstat(root).st_dev != os.stat(".").st_dev:
        sys.exit("the working directory is on an earlier mount")
    fill_output(kind, name)
    if root is not None:
        os.fsync(root)
    elif kind == "forked_worker":
        os.mkdir(f"{name}.early")
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
