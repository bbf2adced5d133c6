"""One ext4 file system on a loop device for each host."""

import os
import subprocess
from pathlib import Path

IMAGE_BYTES = 16 << 30
# The defaults of Linux for a SATA disk.
QUEUE_SETTINGS = {"read_ahead_kb": "128", "max_sectors_kb": "1280", "rotational": "1"}


def mount_disk(directory: Path) -> None:
    """Mount a new file system on `directory`. Unmounting it releases the loop device."""
    directory.mkdir(parents=True)
    image = directory.with_suffix(".img")
    with image.open("wb") as file:
        file.truncate(IMAGE_BYTES)
    subprocess.run(["mkfs.ext4", "-q", "-J", "size=16", image], check=True)
    subprocess.run(["mount", "-o", "loop,noatime,discard", image, directory], check=True)
    for name, value in QUEUE_SETTINGS.items():
        Path("/sys/dev/block", get_device_number(directory), "queue", name).write_text(value)


def get_device_number(directory: Path) -> str:
    device = directory.stat().st_dev
    return f"{os.major(device)}:{os.minor(device)}"
