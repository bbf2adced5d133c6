"""The time table on a synthetic result."""

from dataclasses import asdict

from harness.history import Operation
from harness.time_table import format_shares, load_reads


def test_reads_get_the_fetches_of_their_own_host_and_time() -> None:
    reads = [
        Operation("cat", "load", 0, "a", start_s, start_s + 2, "ok", byte_count=1000)
        for start_s in (100, 102)
    ]
    result = {
        "workload": {"seed": 1, "faults": [{"at_s": 3}]},
        "load_start_s": 100,
        "roofline_mbit": 1000 * 8 / 1e6,
        "history": [asdict(read) for read in reads],
        "fetch_profiles": [
            {"host_index": 0, "end_s": 102.01, "total_ms": 2000, "link_ms": 2000},
            {"host_index": 1, "end_s": 102, "total_ms": 2000, "disk_ms": 2000},
            {"host_index": 0, "end_s": 104, "total_ms": 2000, "link_ms": 500, "head_ms": 1500},
        ],
    }
    assert [
        (read.slowdown, read.is_first, read.is_after_fault, format_shares([read]))
        for read in load_reads(result)
    ] == [(2, True, False, "link=100.0%"), (2, False, True, "link=25.0% head=75.0%")]
