"""The assignment of hosts to machines, which every machine derives from the same inputs."""

import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from harness.workload import Workload, load_workload, require

FIRST_PORT = 7400
MAX_HOSTS_PER_MACHINE = 250
SUBNET_PREFIX = "10.202.0"
GATEWAY = f"{SUBNET_PREFIX}.254"


@dataclass(frozen=True)
class PlannedHost:
    """`slot` numbers the hosts of one machine. Other hosts connect to `machine_address`."""

    index: int
    slot: int
    machine_index: int
    machine_address: str
    directory: Path

    @property
    def namespace(self) -> str:
        return f"campus-{self.index}"

    @property
    def device(self) -> str:
        return f"campus{self.slot}"

    @property
    def private_address(self) -> str:
        return f"{SUBNET_PREFIX}.{self.slot + 1}"

    @property
    def port(self) -> int:
        """The peer's port. The next one serves plain TCP."""
        return FIRST_PORT + 2 * self.slot

    @property
    def disk_directory(self) -> Path:
        return self.directory / "disk"


@dataclass(frozen=True)
class Plan:
    """Readers run on the first `reader_machine_count` machines, and other hosts on the rest."""

    workload: Workload
    addresses: list[str]
    reader_machine_count: int
    credential_directory: Path
    state_directory: Path
    mtu: int

    @cached_property
    def reader_indexes(self) -> list[int]:
        return self.workload.client_indexes[: self.workload.readers.count]

    @cached_property
    def writer_indexes(self) -> list[int]:
        return self.workload.client_indexes[self.workload.readers.count :]

    @cached_property
    def hosts(self) -> list[PlannedHost]:
        """All hosts, by index."""
        readers = self.reader_indexes
        others = sorted(set(range(self.workload.cluster.peer_count)) - set(readers))
        machines = range(len(self.addresses))
        hosts = []
        for indexes, group in (
            (readers, machines[: self.reader_machine_count]),
            (others, machines[self.reader_machine_count :]),
        ):
            require(
                len(indexes) <= len(group) * MAX_HOSTS_PER_MACHINE,
                f"{len(indexes)} hosts do not fit on {len(group)} machines",
            )
            for position, index in enumerate(indexes):
                slot, machine = position // len(group), group[position % len(group)]
                directory = self.state_directory / f"host{index}"
                hosts.append(PlannedHost(index, slot, machine, self.addresses[machine], directory))
        return sorted(hosts, key=lambda host: host.index)

    def list_hosts(self, machine_index: int) -> list[PlannedHost]:
        return [host for host in self.hosts if host.machine_index == machine_index]

    def get_interface_name(self, host_index: int) -> str:
        """Every third reader uses a mount."""
        return "mount" if self.reader_indexes.index(host_index) % 3 == 2 else "cat"


def load_plan(path: Path, overrides: list[str]) -> Plan:
    """Relative paths in the settings file start at its directory."""
    table = tomllib.loads(path.read_text())
    base = path.resolve().parent
    return Plan(
        load_workload(base / table["workload"], overrides),
        (base / table["addresses_file"]).read_text().split(),
        table["reader_machine_count"],
        base / table["credential_directory"],
        base / table["state_directory"],
        table.get("mtu", 1500),
    )
