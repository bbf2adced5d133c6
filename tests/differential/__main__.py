"""Runs seeded sequences of system calls on a local directory and on a mount, and compares them.

HERONFS_BINARY selects the program. Exits 1 if any sequence differs.
"""

import argparse
import multiprocessing
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from differential.compare import Failure, minimize_failure, replay_trace
from differential.generate import generate_trace
from local_cluster import start_cluster

# A new cluster after this many sequences bounds the space that retained versions take.
SEQUENCES_PER_CLUSTER = 1000


@contextmanager
def mount_volume_twice(mount_options: list[str]) -> Iterator[list[Path]]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(start_cluster(directory, 3, "--chunk-size", "64KiB"))
        for name in ("first", "second"):
            stack.enter_context(cluster.start_mount(directory / name, *mount_options))
        yield [directory / "first/data", directory / "second/data"]


def check_seed(
    options: argparse.Namespace, volumes: list[Path], seed: int
) -> tuple[int, int, Failure | None]:
    """Return `seed`, the number of acknowledgements in its sequence, and its failure."""
    trace = generate_trace(seed, options.steps)
    failure = replay_trace(trace, volumes)
    acknowledgement_count = sum(bool(step.saved_path) for step in trace.steps)
    return (
        seed,
        acknowledgement_count,
        failure and minimize_failure(failure, volumes, options.minimize_s),
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--sequences", type=int, default=200)
    parser.add_argument("--steps", type=int, default=60, help="operations in each sequence")
    parser.add_argument("--jobs", type=int, default=4, help="concurrent sequences on the mount")
    parser.add_argument("--minimize-s", type=float, default=20, help="timeout for each failure")
    parser.add_argument("mount_options", nargs="*", help="options of `heronfs mount`, after --")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.sequences)
    failure_counts, acknowledgement_count = Counter[str](), 0
    with multiprocessing.get_context("fork").Pool(options.jobs) as pool:
        for start in range(0, len(seeds), SEQUENCES_PER_CLUSTER):
            with mount_volume_twice(options.mount_options) as volumes:
                batch = seeds[start : start + SEQUENCES_PER_CLUSTER]
                results = pool.imap_unordered(partial(check_seed, options, volumes), batch)
                for seed, count, failure in results:
                    acknowledgement_count += count
                    if failure:
                        failure_counts[failure.kind] += 1
                        print(f"seed {seed}: {failure}", flush=True)
    print(
        f"{len(seeds)} sequences with {acknowledgement_count} acknowledgements: "
        f"{failure_counts.total()} failed {dict(failure_counts)}"
    )
    return int(bool(failure_counts))


if __name__ == "__main__":
    sys.exit(main())
