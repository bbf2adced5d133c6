#!/usr/bin/env python3
"""Run a command as root on another Linux kernel, in QEMU, and exit as it does.

    run_on_kernel.py KERNEL_ROOT -- pytest -q test_mount_*.py

KERNEL_ROOT has `boot/vmlinuz-RELEASE` and `lib/modules/RELEASE`, as `dpkg-deb -x` of a kernel's
package and `depmod -b` leave them. The guest has the host's files read-only, its working directory
and environment, empty temporary directories, and only a loopback network. This needs the packages
qemu-system-x86, busybox-static and cpio.
"""

import argparse
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import BINARY

BOOT_MODULES = ["virtio_pci", "9pnet_virtio", "9p"]
TEST_MODULES = ["crc32c_generic", "fuse", "loop", "ext4", "btrfs", "veth", "nf_tables"]
TEMPORARY_DIRECTORIES = ["/tmp", "/var/tmp", "/run", "/dev/shm"]
SHARE_OPTIONS = "trans=virtio,version=9p2000.L,msize=524288"


def list_module_paths(kernel_root: Path, release: str) -> list[Path]:
    """Return the modules that the guest needs, each after its dependencies."""
    argv = ["modprobe", "--dirname", str(kernel_root), "--set-version", release, "--show-depends"]
    output = subprocess.check_output([*argv, "--all", *BOOT_MODULES, *TEST_MODULES], text=True)
    commands = (line.split() for line in output.splitlines())
    return list(dict.fromkeys(Path(words[1]) for words in commands if words[0] == "insmod"))


def build_init_script(module_paths: list[Path]) -> str:
    commands = [
        *(f"insmod /{path.name}" for path in module_paths),
        "mkdir /new",
        f"mount -t 9p -o {SHARE_OPTIONS},cache=loose,ro root /new",
        "mount -t proc proc /new/proc",
        "mount -t sysfs sysfs /new/sys",
        "mount -t devtmpfs devtmpfs /new/dev",
        "mkdir /new/dev/shm",
        "ln -s /proc/self/fd /new/dev/fd",
        *(f"mount -t tmpfs -o size=90% tmpfs /new{path}" for path in TEMPORARY_DIRECTORIES),
        "mkdir /new/run/exchange",
        f"mount -t 9p -o {SHARE_OPTIONS} exchange /new/run/exchange",
    ]
    lines = [f"/busybox {command}" for command in commands]
    last_line = "exec /busybox switch_root /new /bin/sh /run/exchange/command.sh"
    return "\n".join(["#!/busybox sh", *lines, last_line, ""])


def build_command_script(command: list[str]) -> str:
    environment = os.environ | {"HERONFS_BINARY": "/dev/shm/heronfs", "TMPDIR": "/tmp"}
    argv = ["env", *(f"{name}={value}" for name, value in environment.items()), *command]
    return f"""export PATH=/usr/sbin:/usr/bin:/sbin:/bin
ip link set lo up
chmod 666 /dev/fuse
cp /run/exchange/heronfs /dev/shm
cd {shlex.quote(os.getcwd())} && setsid --wait {shlex.join(argv)} </dev/null
echo $? > /run/exchange/exit_code
echo o > /proc/sysrq-trigger
while :; do :; done
"""


def write_initramfs(path: Path, module_paths: list[Path]) -> None:
    with tempfile.TemporaryDirectory() as directory:
        for source in [shutil.which("busybox") or "/bin/busybox", *module_paths]:
            shutil.copy(source, directory)
        init_path = Path(directory, "init")
        init_path.write_text(build_init_script(module_paths))
        init_path.chmod(0o755)
        names = "\n".join(os.listdir(directory)).encode()
        argv = ["cpio", "--create", "--quiet", "--format=newc"]
        path.write_bytes(subprocess.check_output(argv, input=names, cwd=directory))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kernel_root", type=Path)
    parser.add_argument("command", nargs="+")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--memory", default="6G")
    parser.add_argument("--accelerator", default="tcg", help="kvm is faster than the default")
    arguments = parser.parse_args()
    kernel_paths = sorted(arguments.kernel_root.glob("boot/vmlinuz-*"))
    if len(kernel_paths) != 1:
        parser.error(f"kernel_root has {len(kernel_paths)} files boot/vmlinuz-*, expected 1")
    release = kernel_paths[0].name.removeprefix("vmlinuz-")
    with tempfile.TemporaryDirectory() as directory:
        exchange = Path(directory)
        write_initramfs(exchange / "initramfs", list_module_paths(arguments.kernel_root, release))
        shutil.copy(BINARY, exchange / "heronfs")
        (exchange / "command.sh").write_text(build_command_script(arguments.command))
        share = "local,security_model=none,multidevs=remap"
        options = {
            "-accel": arguments.accelerator,
            "-cpu": "max",
            "-smp": arguments.cores,
            "-m": arguments.memory,
            "-nic": "none",
            "-display": "none",
            "-serial": "stdio",
            "-kernel": kernel_paths[0],
            "-initrd": exchange / "initramfs",
            "-append": "console=ttyS0 loglevel=3 panic=-1 mitigations=off",
        }
        argv = ["qemu-system-x86_64", "-no-reboot"]
        argv += [str(word) for option in options.items() for word in option]
        argv += ["-virtfs", f"{share},path=/,mount_tag=root,readonly=on"]
        argv += ["-virtfs", f"{share},path={exchange},mount_tag=exchange"]
        subprocess.run(argv, stdin=subprocess.DEVNULL, check=True)
        if not (exchange / "exit_code").exists():
            sys.exit("the guest has ended before the command")
        return int((exchange / "exit_code").read_text())


if __name__ == "__main__":
    sys.exit(main())
