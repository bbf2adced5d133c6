import json
import math
from pathlib import Path

import pytest

from harness.campus.plan import Plan
from harness.campus.report import load_reads
from harness.workload import load_workload

WORKLOAD = load_workload(Path(__file__).parent.parent / "workloads/campus.toml")
PLAN = Plan(WORKLOAD, [f"192.0.2.{index}" for index in range(255)], 75, Path(), Path(), 1500)
LINK_BYTES_PER_S = 62_500_000


def test_each_reader_has_a_machine_and_each_host_its_own_port() -> None:
    assert [host.index for host in PLAN.hosts] == list(range(4000))
    assert len({(host.machine_address, host.port) for host in PLAN.hosts}) == 4000
    readers = [[host.index for host in PLAN.list_hosts(index)] for index in range(75)]
    assert readers == [[index] for index in WORKLOAD.client_indexes[:75]]


def test_slowdown_counts_the_jobs_that_share_the_link_and_a_failure_is_infinite(
    tmp_path: Path,
) -> None:
    def format_read(path: str, start: float, seconds: float, link_s: float, **rest: object) -> str:
        read = {"path": path, "start": start, "seconds": seconds, **rest}
        read["bytes"] = link_s * LINK_BYTES_PER_S
        return json.dumps({"host": 3 * 4000 + WORKLOAD.client_indexes[0], "read": read})

    lines = [
        format_read("a", 100, 20, 15),
        format_read("b", 110, 10, 2.5),
        format_read("a", 130, 1, 1, outcome="not_found"),
    ]
    (tmp_path / "reads-0.jsonl").write_text("\n".join(lines))
    reads = load_reads(PLAN, 100, tmp_path)
    assert [read.slowdown for read in reads] == pytest.approx([1, 2, math.inf])
    assert [read.is_reread for read in reads] == [False, False, True]
