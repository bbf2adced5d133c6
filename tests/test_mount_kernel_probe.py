"""The check of the kernel at the start of a mount."""

import ctypes
import os
import platform
import struct
import subprocess
from pathlib import Path

from local_cluster import BINARY, TIMEOUT_S, wait_until
from mount_helpers import find_watchdog

WRITEV_NUMBERS = {"x86_64": 20, "aarch64": 66}
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
RETURN_EFAULT, RETURN_ALLOW = 0x5000E, 0x7FFF0000


def fail_vectored_writes(descriptor):
    """Imitate a kernel that checks the buffer of a FUSE_NOTIFY_STORE before it sets the length."""
    instructions = [
        (LOAD, 0, 0, 0),
        (JUMP_IF_EQUAL, 0, 3, WRITEV_NUMBERS[platform.machine()]),
        (LOAD, 0, 0, 16),
        (JUMP_IF_EQUAL, 0, 1, descriptor),
        (RETURN, 0, 0, RETURN_EFAULT),
        (RETURN, 0, 0, RETURN_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    assert prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program, 0, 0) == 0


def list_devices(process_id):
    links = Path(f"/proc/{process_id}/fd").iterdir()
    return [int(link.name) for link in links if os.path.realpath(link) == "/dev/fuse"]


def test_mount_fails_on_a_kernel_that_does_not_raise_the_length(cluster, tmp_path):
    mount_point = tmp_path / "mount"
    with cluster.start_mount(mount_point) as daemon:
        assert "data" in os.listdir(mount_point)
        watchdog_id = find_watchdog(daemon)
        wait_until(lambda: len(list_devices(watchdog_id)) == 2, "the watchdog's own descriptor")
        descriptor = max(list_devices(watchdog_id))
    result = subprocess.run(
        [BINARY, "mount", mount_point],
        env=cluster.environment,
        preexec_fn=lambda: fail_vectored_writes(descriptor),
        capture_output=True,
        timeout=TIMEOUT_S,
    )
    assert result.returncode != 0 and b"FUSE_NOTIFY_STORE" in result.stderr
    assert not mount_point.is_mount()
