"""A campus under load: an upgrade, enrollment, tiers, a mass shutdown and disk faults."""

import itertools
import multiprocessing
import os
import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from audit import disk_audit
from audit.archive import (
    ARCHIVE_NAME,
    ARCHIVE_PATH,
    PLAINTEXT_MARKER,
    Archive,
    run_archive_reader,
    run_archivist,
)
from audit.campus import ABSENCE_TIMEOUT_S, Campus
from audit.check import load_history
from audit.clients import append_record, record_read
from audit.cluster import Record, get_peer_address, wait_until
from audit.disk_audit import TARGET_COPY_COUNT, record_features, record_fsck
from audit.faults import wait_for_recovery
from audit.host_faults import (
    cut_power,
    freeze_disk,
    run_concurrent_faults,
    run_host_fault,
    throttle_link,
)
from audit.hosts import CLIENT_HOST_COUNT
from audit.record import (
    create_large_file,
    list_clients,
    list_files,
    record_faults,
    record_final_state,
    run_clients,
    start_front_ends,
)
from audit.uploads import find_holders

FIRST_DATASET_COUNT = 3
LARGE_READER_COUNT = 2
ARCHIVE_READER_COUNT = 3
# These lose no copy.
TRANSIENT_KINDS = ["kill", "pause", "power_cut", "no_inbound", "no_outbound", "one_way"]
ERASING_KINDS = ["wipe", "rollback", "corrupt"]
DISK_KINDS = [
    *("failed_disk", "frozen_disk", "full_disk", "read_only_disk"),
    *("missing_disk", "replaced_disk", "restored_disk"),
]
# A storage peer with clients and three disks. It takes a disk for failed after 120 s.
HUNG_PEER_INDEX = 1
HANG_DURATION_S = 135
SHUTDOWN_SHARE = 0.43
SHUTDOWN_PERIODS_S = [5, 20, 55]
# Longer than the detection of a silent peer.
ABSENCE_DURATION_S = 25
GOSSIP_DELAY_S = 5
# Moves start 30 s after the last join.
MOVE_DELAY_S = 30
SETTLING_TIMEOUT_S = 300


class CampusRun:
    def __init__(self, campus: Campus, generator: random.Random) -> None:
        self.campus, self.generator = campus, generator
        self.indexes = list(range(campus.peer_count))
        self.is_final = multiprocessing.get_context("fork").Event()
        self.archive_blobs: set[str] = set()
        # These peers have a fault that outlasts a round.
        self.failed_indexes: list[int] = []

    def record_result(self, promise: str, actual: object, expected: object) -> None:
        record = {"type": "result", "promise": promise, "start": time.monotonic()}
        append_record(self.campus, record | {"actual": actual, "expected": expected})
        print(f"{time.monotonic():.0f}: {promise}: {actual}", flush=True)

    def wait_for_no_problems(
        self, promise: str, list_problems: Callable[[], Iterable[str]]
    ) -> None:
        deadline = time.monotonic() + SETTLING_TIMEOUT_S
        while (problems := sorted(list_problems())[:10]) and time.monotonic() < deadline:
            time.sleep(2)
        self.record_result(promise, problems, [])

    def finish_faults(self, faults: list[Record]) -> None:
        recovery = wait_for_recovery(self.campus)
        record_faults(self.campus, [fault | recovery for fault in faults])
        files = list_files(self.campus, ARCHIVE_PATH)
        self.archive_blobs |= {entry["blobs"][0] for entry in files}
        if self.is_final.is_set():
            served_bytes = disk_audit.count_cache_bytes_served(self.campus)
            record_features(self.campus, {"caches_serving_hosts": int(served_bytes > 0)})
            # A peer that has just returned may not count yet.
            self.compare_fsck(self.indexes, TARGET_COPY_COUNT)

    def compare_fsck(self, live_indexes: list[int], max_undercount: int) -> None:
        zone = self.campus.get_zone(self.generator.choice(live_indexes))
        outages = {
            f"--without-zone={zone}": {
                it for it in live_indexes if self.campus.get_zone(it) != zone
            },
            "--only-always-on": self.campus.list_always_on_indexes(),
        }
        option = self.generator.choice([option for option, it in outages.items() if it])
        with ThreadPoolExecutor() as pool:
            outage = pool.submit(
                record_fsck, self.campus, outages[option], [option], max_undercount
            )
            record_fsck(self.campus, live_indexes, [], max_undercount)
        outage.result()

    def inject_faults(self, kinds: list[str]) -> list[Record]:
        """Run the failures `kinds` beside a slow link and a corrupt cache."""
        kinds, targets = ["corrupt_cache", *kinds, "slow_link"], list(self.failed_indexes)
        for kind in kinds:
            candidates = self.indexes[:CLIENT_HOST_COUNT] if kind == kinds[0] else self.indexes
            if kind in DISK_KINDS:
                candidates = [it for it in candidates if self.campus.list_disk_sizes(it)[1:]]
            elif kind == "slow_link":
                candidates = candidates[CLIENT_HOST_COUNT:]
            targets.append(self.generator.choice([it for it in candidates if it not in targets]))
        del targets[: len(self.failed_indexes)]
        return run_concurrent_faults(self.campus, self.generator, kinds, targets)

    def run_round(self, kinds: list[str]) -> None:
        self.finish_faults(
            self.inject_faults(self.generator.sample(kinds, 2 - len(self.failed_indexes)))
        )

    def restart_peers(self, kind: str, indexes: list[int], change: Callable[[int], object]) -> None:
        """Restart one peer at a time, and call `change` while it is stopped."""
        faults = []
        for index in self.generator.sample(indexes, len(indexes)):
            fault = {"type": "fault", "kind": kind, "targets": [index], "start": time.monotonic()}
            self.campus.stop_peer(index, signal.SIGTERM)
            change(index)
            self.campus.start_peer(index)
            wait_until(partial(self.campus.list_statuses, [index]), 30)
            faults.append(fault | {"end": time.monotonic()})
        self.finish_faults(faults)

    def has_previous_process(self) -> bool:
        for link in Path("/proc").glob("[0-9]*/exe"):
            with suppress(OSError):
                if link.readlink() == self.campus.previous_program:
                    return True
        return False

    def upgrade_cluster(self) -> None:
        campus, previous = self.campus, self.campus.previous_indexes
        campus.previous_client_share.value = 0.5
        kinds = TRANSIENT_KINDS + ERASING_KINDS
        self.restart_peers("upgrade", self.indexes, previous.discard)
        self.run_round(kinds)
        self.restart_peers("downgrade", self.indexes, previous.add)
        self.run_round(TRANSIENT_KINDS)
        self.restart_peers("upgrade", self.indexes[::2], previous.discard)
        self.run_round(kinds)
        campus.previous_client_share.value = 0
        refusal = campus.run_command("upgrade", "finalize")
        self.record_result("finalize beside old peers", refusal.returncode, 4)
        self.restart_peers("upgrade", self.indexes[1::2], previous.discard)
        assert wait_until(lambda: not self.has_previous_process(), 150), "an old client still runs"
        self.run_beside_faults("upgrade", "finalize")
        self.is_final.set()
        time.sleep(2 * GOSSIP_DELAY_S)
        plaintext_files = disk_audit.find_files_containing(PLAINTEXT_MARKER, self.list_stores())
        [plan] = campus.query_records("volume", "encrypt", "data", "--dry-run")
        with campus.start_process("encrypt", "volume", "encrypt", "data") as interrupted:
            time.sleep(self.generator.uniform(0.5, 3))
            interrupted.kill()
        self.run_beside_faults("volume", "encrypt", "data")
        counts = {"plaintext_files": len(plaintext_files), "finalizations": 1}
        record_features(campus, counts | {"converted_blobs": plan["plaintext_blob_count"]})

    def run_beside_faults(self, *arguments: str) -> None:
        """The command is safe to repeat, and may fail while a peer does not answer."""
        with ThreadPoolExecutor() as pool:
            faults = pool.submit(self.inject_faults, ["kill", "power_cut"])
            time.sleep(self.generator.uniform(0, 3))
            first = self.campus.run_command(*arguments)
        self.finish_faults(faults.result())
        results = [first, self.campus.run_command(*arguments)]
        errors = [it.stderr.decode() for it in results if it.returncode not in (0, 4, 5)]
        self.record_result(" ".join(arguments), [errors, results[-1].returncode], [[], 0])

    def configure_peers(self) -> None:
        """Enroll the storage peers and set `always-on`, as the deployment guide describes."""
        campus, storage_peers = self.campus, self.campus.list_storage_peers()
        options = ("--uses", len(storage_peers), "--max-ring-positions", 64)
        [token] = campus.query_records("credential", "token", *options)
        seeds = ",".join(map(get_peer_address, campus.list_peer_seeds()))
        for index in storage_peers:
            machine = ("--name", f"host-{index}", "--data-dir", campus.get_data_directory(index))
            campus.run_checked("enroll", "--token", token["token"], *machine, "--seed", seeds)

        def list_demoting_peers() -> list[str]:
            roles = Counter(peer.get("role") for peer in campus.query_records("peers"))
            return [] if roles["storage"] == len(storage_peers) else [str(roles)]

        self.wait_for_no_problems("demotion", list_demoting_peers)
        campus.sets_always_on = True
        changed = sorted({*storage_peers, *filter(campus.is_always_on, self.indexes)})
        campus_update = campus.enrolled_indexes.update
        self.restart_peers("configure", changed, lambda it: campus_update({it} & {*storage_peers}))
        time.sleep(GOSSIP_DELAY_S)
        campus.has_tiers.value = 1
        totals = campus.query_records("peers")[-1]
        record_features(campus, {"storage_peers": totals["peers_by_role"]["storage"]})

    def list_urgent_chunks(self) -> list[str]:
        counts = disk_audit.count_always_on_copies(self.campus)
        return [f"{counts[it]} chunks with {it} always-on copies" for it in (0, 1) if counts[it]]

    def wait_for_moves(self) -> None:
        """A slow link scatters uploads until the moves start, and failures then interrupt those."""
        with throttle_link(self.campus, self.generator.choice(self.indexes[CLIENT_HOST_COUNT:])):
            time.sleep(MOVE_DELAY_S)
        self.run_round(TRANSIENT_KINDS)
        self.wait_for_no_problems("urgent moves", self.list_urgent_chunks)

        def list_weekend_losses() -> list[str]:
            result = self.campus.run_command("fsck", "/data", "--only-always-on")
            return [result.stderr.decode()] if result.returncode else []

        self.wait_for_no_problems("fsck --only-always-on", list_weekend_losses)

    def shut_down_peers(self) -> None:
        """`fsck --only-always-on` has passed, so no request may fail."""
        candidates = [index for index in self.indexes if not self.campus.is_always_on(index)]
        targets = self.generator.sample(candidates, round(SHUTDOWN_SHARE * len(self.indexes)))
        period_s, start = self.generator.choice(SHUTDOWN_PERIODS_S), time.monotonic()
        with ExitStack() as faults:
            for index in targets:
                faults.enter_context(cut_power(self.campus, index))
                time.sleep(period_s / len(targets))
            time.sleep(ABSENCE_DURATION_S)
            # A peer does not confirm a copy while it tries to drop it.
            self.compare_fsck([index for index in self.indexes if index not in targets], 1)
        fault = {"type": "fault", "kind": "mass_shutdown", "targets": targets, "start": start}
        self.finish_faults([fault | {"end": time.monotonic()}])

    def hang_disk(self, kinds: Iterator[str]) -> None:
        """Freeze a disk for longer than its peer's timeout, beside one other failure at a time."""
        self.failed_indexes, start = [HUNG_PEER_INDEX], time.monotonic()
        with freeze_disk(self.campus, HUNG_PEER_INDEX):
            while time.monotonic() < start + HANG_DURATION_S:
                self.run_round([next(kinds)])
        fault = {"type": "fault", "kind": "hung_disk", "targets": [HUNG_PEER_INDEX], "start": start}
        self.failed_indexes = []
        self.finish_faults([fault | {"end": time.monotonic()}])

    def run_faults(self, duration_s: float, has_shutdown: bool) -> None:
        deadline = time.monotonic() + duration_s
        if self.campus.previous_program:
            self.upgrade_cluster()
        self.configure_peers()
        if has_shutdown:
            self.wait_for_moves()
            self.shut_down_peers()
        disk_kinds = itertools.cycle(self.generator.sample(DISK_KINDS, len(DISK_KINDS)))
        if not has_shutdown and not self.campus.previous_program:
            self.hang_disk(disk_kinds)
        while True:
            other_kind = self.generator.choice(DISK_KINDS + ERASING_KINDS * 2 + TRANSIENT_KINDS)
            self.run_round([next(disk_kinds), other_kind])
            if time.monotonic() > deadline:
                break
        self.finish_faults([run_host_fault(self.campus, "power_cut", self.indexes, 0, 1)])

    def list_stores(self) -> list[Path]:
        """Return the directories of all chunks and caches."""
        directories = (it for i in self.indexes for it in self.campus.list_storage_directories(i))
        return [directory / name for directory in directories for name in ("chunks", "cache")]

    def list_dead_chunks(self) -> set[str]:
        dead_blobs = self.archive_blobs - {
            entry["blobs"][0] for entry in list_files(self.campus, ARCHIVE_PATH)
        }
        return {
            it for it in find_holders(self.campus, self.indexes) if it.split(".")[0] in dead_blobs
        }

    def check_disks(self) -> None:
        campus, find_files = self.campus, disk_audit.find_files_containing
        self.wait_for_no_problems("reclaim", self.list_dead_chunks)
        self.wait_for_no_problems("duplicates", partial(disk_audit.find_duplicates, campus))
        self.wait_for_no_problems(
            "plaintext", partial(find_files, PLAINTEXT_MARKER, self.list_stores())
        )
        directories = [
            it for i in campus.list_storage_peers() for it in campus.list_storage_directories(i)
        ]
        self.record_result("names", find_files(ARCHIVE_NAME.encode(), directories), [])
        self.wait_for_no_problems("urgent moves", self.list_urgent_chunks)
        print("chunks by always-on copies:", dict(disk_audit.count_always_on_copies(campus)))
        self.compare_fsck(self.indexes, 1)
        files = list_files(campus, ARCHIVE_PATH)
        further = (it for i in self.indexes for it in campus.list_storage_directories(i)[1:])
        reads = (it for it in load_history(campus.directory) if "reader" in it.get("sources", ()))
        logs = map(Path.read_bytes, campus.directory.glob("peer-*.log"))
        counts = {
            "striped_files": sum("stripe_width" in entry for entry in files),
            "packed_files": sum(disk_audit.is_packed(entry["blobs"][0]) for entry in files),
            "snapshot_files": sum("/.snap/" in entry["path"] for entry in files),
            "reclaimed_blobs": len(self.archive_blobs - {entry["blobs"][0] for entry in files}),
            "chunks_on_further_disks": sum(len(os.listdir(it / "chunks")) for it in further),
            "large_peers": sum(
                it["position_count"] > 1 for it in campus.list_statuses(self.indexes)
            ),
            "detected_disk_failures": sum(it.count(b"a disk has failed") for it in logs),
            "reads_from_other_readers": sum(1 for _ in reads),
        }
        record_features(campus, counts)

    def check_lost_chunks(self) -> None:
        """Remove every copy of one packed file and of one chunk of a striped file."""
        campus, archive = self.campus, Archive(self.campus, self.generator)
        # The name of the new dataset differs from those of the archivist.
        archive.directory += "/lost"
        directory = archive.add_dataset("cli")
        for name, chunk_index in (("7", 0), ("large", 65)):
            [entry] = campus.query_records("stat", f"{directory}/{name}")
            for store in self.list_stores()[::2]:
                for path in store.glob(f"{entry['blobs'][0]}.{chunk_index}.*"):
                    path.unlink()
        record_fsck(campus, self.indexes, [], 1)
        lines = campus.query_records("fsck", directory)
        paths = sorted(it["path"] for it in lines if it.get("state") == "unreadable")
        self.record_result("fsck of lost chunks", paths, [f"{directory}/7", f"{directory}/large"])
        for path in paths:
            result = campus.run_command("cat", path, "--timeout=3s")
            is_prefix = (archive.contents[path] or b"").startswith(result.stdout)
            self.record_result("read of a lost chunk", [result.returncode, is_prefix], [4, True])
        record_read(campus, "cli", f"{directory}/8")


def record_campus_history(campus: Campus, seed: int, duration_s: float, has_shutdown: bool) -> None:
    """Each stage runs even if `duration_s` has passed."""
    generator = random.Random(seed)
    run, archive = CampusRun(campus, generator), Archive(campus, random.Random(f"{seed}/archive"))
    if not campus.previous_program:
        run.is_final.set()
    start_front_ends(campus)
    clients = list_clients(create_large_file(campus, generator), LARGE_READER_COUNT)
    campus.previous_client_share.value = 1 if campus.previous_program else 0
    for _ in range(FIRST_DATASET_COUNT):
        archive.add_dataset("cli")
    clients += [partial(run_archivist, archive=archive, is_final=run.is_final)]
    clients += [run_archive_reader] * ARCHIVE_READER_COUNT
    with run_clients(campus, seed, [disk_audit.run_move_monitor]):
        with run_clients(campus, seed, clients):
            run.run_faults(duration_s, has_shutdown)
        print(f"{time.monotonic():.0f}: the clients have stopped", flush=True)
        # A period without changes proves nothing before the refills and the moves have started.
        time.sleep(ABSENCE_TIMEOUT_S)
        record_final_state(campus)
        run.check_disks()
    run.check_lost_chunks()
