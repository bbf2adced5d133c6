"""Count the heronfs volumes and files that a simultaneous failure of peers makes unavailable."""

import argparse
import json
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from adapters.heronfs import HeronfsAdapter
from harness.adapter import wait_until
from harness.cli import ADAPTER_DIRECTORY, prepare_process
from harness.cluster import create_cluster
from harness.experiment import log_phase
from harness.fault_plan import plan_faults
from harness.faults import FaultInjector
from harness.settle import MAX_COPIES
from harness.workload import MIB, load_workload

CREATION_THREAD_COUNT = 2
CHECK_THREAD_COUNT = 25
COMMAND_TIMEOUT_S = 300
FIGURE_NAMES = ("unreadable_volumes", "unwritable_volumes", "unreadable_files", "wrong_files")


class VolumeSet:
    """Volumes with the workload's dataset in each, and the client that checks them."""

    def __init__(self, adapter: HeronfsAdapter, volume_count: int) -> None:
        self._adapter = adapter
        self._host = adapter.cluster.readers[0]
        workload = adapter.cluster.workload
        rng = random.Random(f"{workload.seed}/contents")
        self._contents = {
            f"volume{index}": [
                rng.randbytes(round(rng.uniform(sizes.min_mib, sizes.max_mib) * MIB))
                for sizes in workload.dataset
                for _ in range(sizes.file_count)
            ]
            for index in range(volume_count)
        }

    def create_volumes(self) -> None:
        """Create and fill the volumes, and wait until every chunk has all its copies."""
        with ThreadPoolExecutor(CREATION_THREAD_COUNT) as pool:
            list(pool.map(self._create_volume, self._contents))
        peers = self._adapter.cluster.peers
        wait_until(
            lambda: min(self._adapter.count_stored_copies(peers).values()) >= MAX_COPIES,
            f"{MAX_COPIES} copies of every chunk",
            COMMAND_TIMEOUT_S,
        )

    def count_failures(self, phase: str) -> dict[str, int]:
        """List, read and write each volume. The files of an unreadable volume are unreadable."""
        with ThreadPoolExecutor(CHECK_THREAD_COUNT) as pool:
            results = pool.map(partial(self._check_volume, phase), self._contents)
            totals: Counter[str] = sum(results, Counter())
        return {name: totals[name] for name in FIGURE_NAMES}

    def _create_volume(self, volume: str) -> None:
        source = self._adapter.cluster.directory / volume
        source.mkdir()
        for index, content in enumerate(self._contents[volume]):
            (source / str(index)).write_bytes(content)
        for command in (
            ["volume", "create", volume],
            ["put", "-r", str(source), f"/{volume}/files"],
        ):
            argv = self._adapter.build_client_argv(self._host, *command)
            self._host.run_command(argv, COMMAND_TIMEOUT_S)

    def _check_volume(self, phase: str, volume: str) -> Counter[str]:
        contents = self._contents[volume]
        if self._try_command("ls", f"/{volume}") is None:
            return Counter(
                unreadable_volumes=1, unwritable_volumes=1, unreadable_files=len(contents)
            )
        failures = Counter[str]()
        for index, content in enumerate(contents):
            output = self._try_command("cat", f"/{volume}/files/{index}")
            failures["unreadable_files"] += output is None
            failures["wrong_files"] += output not in (None, content)
        failures["unwritable_volumes"] += self._try_command("mkdir", f"/{volume}/{phase}") is None
        return failures

    def _try_command(self, *arguments: str) -> bytes | None:
        """Return the standard output of a heronfs command, or None if it fails."""
        output, argv = bytearray(), self._adapter.build_client_argv(self._host, *arguments)
        result = self._host.stream_command(argv, COMMAND_TIMEOUT_S, output.extend)
        if not result.is_success:
            log_phase(f"{' '.join(arguments)}: {result.error.strip()}")
            return None
        return bytes(output)


def run_phases(adapter: HeronfsAdapter, volume_count: int) -> dict[str, dict[str, int]]:
    cluster = adapter.cluster
    workload, volumes = cluster.workload, VolumeSet(adapter, volume_count)
    plan = plan_faults(workload, set(workload.client_indexes))
    log_phase(f"starting {len(cluster.peers)} peers and creating {volume_count} volumes")
    adapter.start_cluster()
    volumes.create_volumes()
    results = {"before": volumes.count_failures("before")}

    injector = FaultInjector(cluster, adapter)
    injector.run_plan(plan, time.monotonic())
    failed_hosts = [host for host in cluster.peers if not host.is_powered_on]
    log_phase(f"{len(failed_hosts)} peers are off")
    time.sleep(workload.duration_s)
    results["during"] = volumes.count_failures("during")

    injector.power_on(failed_hosts, 0)
    log_phase("all peers are on")
    time.sleep(workload.duration_s)
    results["after"] = volumes.count_failures("after")
    return results


def main() -> int:
    parser = argparse.ArgumentParser(prog="mass-failure", description=__doc__)
    parser.add_argument("--binary", type=Path, help="executable of heronfs")
    parser.add_argument("--volume-count", type=int, default=100)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--set", action="append", default=[], help="overrides a key, as in cluster.peer_count=60"
    )
    parser.add_argument("--state-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--log-dir", type=Path, help="directory that receives the daemon logs")
    arguments = parser.parse_args()
    if arguments.volume_count < 1:
        parser.error(f"--volume-count={arguments.volume_count} is not positive")
    prepare_process()
    path = ADAPTER_DIRECTORY.parent / "workloads/mass_failure.toml"
    workload = replace(load_workload(path, arguments.set), seed=arguments.seed)
    adapter = HeronfsAdapter(arguments.binary and arguments.binary.resolve())
    version = adapter.check_installation()
    with create_cluster(workload, 0, arguments.state_dir, arguments.log_dir) as adapter.cluster:
        results = run_phases(adapter, arguments.volume_count)
    print(json.dumps({"system": version, "seed": workload.seed, **results}))
    return int(any(count for figures in results.values() for count in figures.values()))
