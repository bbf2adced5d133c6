"""Hosts with zones, limited links, always-on peers, storage peers and several disks."""

import multiprocessing
import random
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from audit.cluster import PEER_SEED_COUNT
from audit.hosts import CLIENT_HOST_COUNT, DISK_BYTES, HostCluster, run_hosts

ZONE_COUNT = 4
INDEX_PEER_COUNT = 9
# So at most 2 index peers power off in a mass shutdown of 28 peers.
MAX_ALWAYS_ON_INDEX_PEER_COUNT = 7
# Its disks are large enough for several ring positions.
LARGE_PEER_INDEX = 10
# Short enough that a run refills the copies of wiped peers.
ABSENCE_TIMEOUT_S = 45


def create_shared_number() -> Any:
    """Return a number that client processes read after their fork."""
    return multiprocessing.get_context("fork").Value("d", 0, lock=False)


@dataclass
class Campus(HostCluster):
    # The peers in `previous_indexes`, and this share of the commands, run `previous_program`.
    previous_program: Path | None = None
    previous_indexes: set[int] = field(default_factory=set)
    previous_client_share: Any = field(default_factory=create_shared_number)
    # These apply to each peer that is started from now on.
    enrolled_indexes: set[int] = field(default_factory=set)
    sets_always_on: bool = False
    # It is 1 once every peer knows the tiers of its neighbors.
    has_tiers: Any = field(default_factory=create_shared_number)

    def is_always_on(self, index: int) -> bool:
        """Among 28 peers these are 12, so each swarm of 20 has at least 4."""
        return index % 7 in (0, 4, 5)

    def list_always_on_indexes(self) -> set[int]:
        indexes = range(self.peer_count) if self.has_tiers.value else ()
        return set(filter(self.is_always_on, indexes))

    def get_zone(self, index: int) -> str:
        return f"building-{index * ZONE_COUNT // self.peer_count}"

    def list_index_peers(self) -> list[int]:
        indexes = range(self.peer_count - 1, CLIENT_HOST_COUNT - 1, -1)
        always_on = list(filter(self.is_always_on, indexes))[:MAX_ALWAYS_ON_INDEX_PEER_COUNT]
        return [*always_on, *(it for it in indexes if not self.is_always_on(it))][:INDEX_PEER_COUNT]

    def list_storage_peers(self) -> list[int]:
        return sorted(set(range(self.peer_count)) - set(self.list_index_peers()))

    def list_peer_seeds(self) -> list[int]:
        return self.list_index_peers()[:PEER_SEED_COUNT]

    def list_disk_sizes(self, index: int) -> list[int]:
        further_bytes = DISK_BYTES * (5 if index == LARGE_PEER_INDEX else 1)
        return [DISK_BYTES, *[further_bytes] * (2 if index % 3 == 1 else 0)]

    def list_peer_options(self, index: int) -> list[str]:
        options = [*self.peer_options, "--zone", self.get_zone(index)]
        options += ["--absence-timeout", f"{ABSENCE_TIMEOUT_S}s"]
        if index not in self.previous_indexes:
            options += [f"--storage-dirs={it}" for it in self.list_storage_directories(index)[1:]]
        return options

    def build_peer_environment(self, index: int) -> dict[str, str]:
        environment = super().build_peer_environment(index)
        if index in self.enrolled_indexes:
            del environment["HERONFS_CREDENTIAL"]
        if self.sets_always_on and self.is_always_on(index):
            environment["HERONFS_ALWAYS_ON"] = "true"
        return environment

    def build_command(self, peer_index: int | None) -> list[str]:
        *prefix, program = super().build_command(peer_index)
        is_previous = peer_index in self.previous_indexes
        if peer_index is None:
            is_previous = random.random() < self.previous_client_share.value
        return [*prefix, str(self.previous_program) if is_previous else program]


@contextmanager
def start_campus(
    program: Path, previous_program: Path | None, directory: Path, peer_count: int, chunk_bytes: int
) -> Iterator[Campus]:
    """With `previous_program`, that release founds the cluster and runs every peer."""
    campus = Campus(program, directory, peer_count, chunk_bytes)
    directory.mkdir(parents=True, exist_ok=True)
    if previous_program:
        # The path of this copy identifies the processes of that release in this run.
        campus.previous_program = Path(shutil.copy2(previous_program, directory / "previous"))
        campus.previous_indexes = set(range(peer_count))
        campus.previous_client_share.value = 1
    with run_hosts(campus):
        campus.previous_client_share.value = 0
        for index in range(peer_count):
            campus.limit_link(index, campus.get_link_mbit(index))
        yield campus
