"""The processes and disks of one machine's hosts."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any

from harness.campus import network
from harness.campus.plan import Plan, PlannedHost
from harness.disks import BLKIO_ROOT, evict_page_cache, limit_disk
from harness.loop_devices import mount_disk

VOLUME = "data"


class Machine:
    """Daemons outlive this process. Each host's `processes` file lists their IDs."""

    def __init__(self, plan: Plan, index: int) -> None:
        self.plan = plan
        self.index = index
        self.hosts = plan.list_hosts(index)
        self.readers = [host for host in self.hosts if host.index in plan.reader_indexes]
        self._disk_group = BLKIO_ROOT / f"campus-{index}"

    def create_hosts(self) -> None:
        network.forward_ports(self.hosts)
        for host in self.hosts:
            mount_disk(host.disk_directory)
            network.attach_host(self.plan, host)
            if self._is_index_peer(host):
                self.start_peer(host)

    def found_cluster(self) -> str:
        """Found the index and the volume, and return a token for all storage peers."""
        index_peer_count = len(self.plan.workload.index_peer_indexes)
        for arguments in (
            ["bootstrap", f"--min-peers={index_peer_count}"],
            ["volume", "create", VOLUME],
            ["volume", "grant", VOLUME, "user", "--access=write"],
        ):
            self.run_as_admin(*arguments)
        return self.run_as_admin("credential", "token", f"--uses={len(self.plan.hosts)}").strip()

    def enroll_hosts(self, token: str) -> None:
        for host in self.hosts:
            if not self._is_index_peer(host):
                options = [f"--token={token}", f"--name=host-{host.index}"]
                self._run_to_end(host, ["heronfs", "enroll", *options])
                self.start_peer(host)

    def start_peer(self, host: PlannedHost) -> None:
        argv = ["heronfs", "peer", f"--listen=0.0.0.0:{host.port}"]
        argv += [f"--advertise={host.machine_address}:{host.port}"]
        if self._is_index_peer(host):
            argv += [f"--credential={self.plan.credential_directory / 'peer.pem'}"]
        if host.index in self.plan.workload.always_on_indexes:
            argv += ["--always-on"]
        self.start_daemon(host, argv)

    def start_daemon(self, host: PlannedHost, argv: list[str]) -> None:
        with (host.directory / "daemon.log").open("ab") as log:
            daemon = self.spawn(host, argv, stdout=log, stderr=log, start_new_session=True)
        with (host.directory / "processes").open("a") as file:
            print(daemon.pid, file=file)

    def list_daemons(self, host: PlannedHost) -> list[int]:
        """The peer is first. A host that is powered off has none."""
        path = host.directory / "processes"
        return [int(line) for line in path.read_text().split()] if path.exists() else []

    def power_off(self, host: PlannedHost) -> None:
        network.cut_link(host)
        for process_id in self.list_daemons(host):
            with suppress(ProcessLookupError):
                os.killpg(process_id, signal.SIGKILL)
        (host.directory / "processes").unlink(missing_ok=True)

    def power_on(self, host: PlannedHost) -> None:
        """A new namespace discards the sockets, as a reboot does."""
        network.detach_host(host)
        network.attach_host(self.plan, host)
        self.start_peer(host)
        if self._disk_group.exists():
            self._limit_daemons(host)

    def power_on_hosts(self) -> None:
        for host in self.hosts:
            if not self.list_daemons(host):
                self.power_on(host)

    def limit_disks(self) -> None:
        self._disk_group.mkdir(exist_ok=True)
        for host in self.hosts:
            subprocess.run(["sync", "--file-system", host.disk_directory], check=True)
            evict_page_cache(host.disk_directory)
            spec = self.plan.workload.cluster
            limit_disk(self._disk_group, spec, host.index, host.disk_directory, 1)
            self._limit_daemons(host)

    def get_mount_point(self, host: PlannedHost) -> Path:
        return host.directory / "mount"

    def run_as_admin(self, *arguments: str) -> str:
        credential = f"--credential={self.plan.credential_directory / 'admin.pem'}"
        return self._run_to_end(self.hosts[0], ["heronfs", *arguments, credential])

    def spawn(self, host: PlannedHost, argv: list[str], **options: Any) -> subprocess.Popen[bytes]:
        workload = self.plan.workload
        seeds = [self.plan.hosts[index] for index in workload.index_peer_indexes[:9]]
        files = workload.dataset[0]
        environment = os.environ | {
            "HERONFS_CREDENTIAL": str(self.plan.credential_directory / "user.pem"),
            "HERONFS_SEEDS": ",".join(f"{seed.machine_address}:{seed.port}" for seed in seeds),
            "HERONFS_ZONE": f"zone-{host.index % workload.cluster.zone_count}",
            "HERONFS_DATA_DIR": str(host.disk_directory / "data"),
            "HERONFS_CACHE_DIR": str(host.directory),
            "BENCH_HOST_ADDRESS": host.machine_address,
            "BENCH_CONTENT_SEED": str(workload.seed),
            "BENCH_DIRECTORY": f"/{VOLUME}/files",
            "BENCH_FILES": str(files.file_count),
            "BENCH_MIN_SIZE": f"{files.min_mib}MiB",
            "BENCH_MAX_SIZE": f"{files.max_mib}MiB",
        }
        argv = ["nsenter", f"--net=/run/netns/{host.namespace}", "--", *argv]
        return subprocess.Popen(argv, stdin=subprocess.DEVNULL, env=environment, **options)

    def _run_to_end(self, host: PlannedHost, argv: list[str]) -> str:
        process = self.spawn(host, argv, stdout=subprocess.PIPE)
        output = process.communicate()[0].decode()
        if process.returncode != 0:
            raise RuntimeError(f"{argv[:2]} exited with {process.returncode}: {output}")
        return output

    def _limit_daemons(self, host: PlannedHost) -> None:
        for process_id in self.list_daemons(host):
            (self._disk_group / "cgroup.procs").write_text(str(process_id))

    def _is_index_peer(self, host: PlannedHost) -> bool:
        return host.index in self.plan.workload.index_peer_indexes
