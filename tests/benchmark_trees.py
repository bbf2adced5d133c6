"""Time and peak memory of the commands on a large tree. See docs/benchmarks.md."""

import argparse
import os
import shutil
import subprocess
import tempfile
import time
from datetime import UTC, datetime
from pathlib import Path

from local_cluster import ACCESS_KEY, BINARY, SECRET_KEY, Cluster, start_cluster

REMOTE = "/data/tree"
# The other files are empty, which keeps a million of them within a few GB.
CONTENT_INTERVAL = 50


def create_tree(root: Path, file_count: int, directory_length: int) -> None:
    for index in range(file_count):
        directory = f"{root}/run-{index // directory_length:06}"
        if index % directory_length == 0:
            os.makedirs(directory)
        with open(f"{directory}/FoilHole_{index * 7919 % file_count:09}_Data.tiff", "wb") as file:
            file.write(os.urandom(100) if index % CONTENT_INTERVAL == 0 else b"")


def measure_command(label: str, file_count: int, argv: list, environment: dict[str, str]) -> None:
    start = time.monotonic()
    process = subprocess.Popen(argv, env=environment, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    assert process.returncode == 0, f"{argv} exited with {process.returncode}"
    elapsed_s = time.monotonic() - start
    print(
        f"{label:34} {elapsed_s:7.1f} s {file_count / elapsed_s:9,.0f} files/s"
        f" {usage.ru_utime + usage.ru_stime:7.1f} s of CPU {usage.ru_maxrss / 1024:6.0f} MiB",
        flush=True,
    )


def run_benchmark(cluster: Cluster, directory: Path, options: argparse.Namespace) -> None:
    source, copy, remote = directory / "source", directory / "copy", f"heronfs:{REMOTE}"

    def measure(label: str, *arguments: object) -> None:
        if not options.only or arguments[0] in ["put", "rm", *options.only]:
            measure_command(label, options.files, [BINARY, *arguments], cluster.environment)

    create_tree(source, options.files, options.directory_length)
    measure("put -r", "put", "-r", source, REMOTE)
    measure("get -r", "get", "-r", REMOTE, copy)
    for _ in range(3):
        measure("sync up, nothing to do", "sync", source, remote)
        measure("sync down, nothing to do", "sync", remote, copy)
        if options.rclone:
            argv = ["rclone", "--config=", "--quiet", "sync", source, copy]
            measure_command("rclone, local to local", options.files, argv, cluster.environment)
    if options.rclone:
        with cluster.start_s3() as url:
            destination = f":s3,provider=Other,endpoint='{url}':{REMOTE[1:]}"
            argv = ["rclone", "--config=", "--quiet", "sync", "--size-only", source, destination]
            argv += [f"--s3-access-key-id={ACCESS_KEY}", f"--s3-secret-access-key={SECRET_KEY}"]
            for _ in range(3):
                measure_command("rclone --size-only, S3", options.files, argv, cluster.environment)
    measure("check", "check", source, remote)
    measure("checksum -r", "checksum", "-r", REMOTE)
    shutil.rmtree(copy, ignore_errors=True)
    before_removal = datetime.now(UTC).isoformat()
    measure("rm -r", "rm", "-r", REMOTE)
    measure("undelete -r", "undelete", "-r", REMOTE)
    cluster.run("mv", REMOTE, f"{REMOTE}-moved")
    measure("restore -r", "restore", "-r", REMOTE, "--at", before_removal)
    measure("check", "check", source, remote)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--directory-length", type=int, default=1000)
    parser.add_argument("--rclone", action="store_true", help="also time rclone sync")
    parser.add_argument("--only", nargs="+", metavar="COMMAND", help="beside put and rm")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, start_cluster(Path(name, "cluster"), 3) as cluster:
        run_benchmark(cluster, Path(name), options)


if __name__ == "__main__":
    main()
