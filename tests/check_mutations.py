#!/usr/bin/env python3
"""Removes one safety mechanism at a time from the source, and checks that a test then fails.

Each mutation edits the working tree and is reverted afterwards. Arguments select mutations by name.
"""

import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent


@dataclass(frozen=True)
class Mutation:
    """Replaces the first match of `pattern` in `path`. A test of `packages` must then fail."""

    name: str
    path: str
    pattern: str
    replacement: str
    packages: tuple[str, ...]


MUTATIONS = [
    Mutation(
        "witness",
        "heronfs-replica/src/drop.rs",
        r"#\[cfg.*\s+if self\.config\.policy == crate::Policy::Naive && plan\.required_count == 0",
        "if true",
        ("heronfs-sim", "heronfs-replica"),
    ),
    Mutation(
        "chunk-fsync",
        "heronfs-store/src/writer.rs",
        r'file\.sync_data\(\)\.with_context\("fsync", &partial\.path\)\?;',
        "",
        ("heronfs-store",),
    ),
    Mutation(
        "index-fsync",
        "heronfs-index/src/instance.rs",
        r"durable_index = self\.node\.store\(\)\.durability\.log_index",
        "durable_index = u64::MAX",
        ("heronfs-sim", "heronfs-index"),
    ),
    Mutation(
        "leader-fsync",
        "heronfs-index/src/node.rs",
        r"self\.store\(\)\.durability\.log_index",
        "self.raft.raft_log.last_index()",
        ("heronfs-sim", "heronfs-index"),
    ),
    Mutation(
        "seal-fsync",
        "heronfs-index/src/group/lifecycle.rs",
        r"if \(self\.store\(\)\.durability\.is_complete\(\) \|\|",
        "if (true ||",
        ("heronfs-sim", "heronfs-index"),
    ),
    Mutation(
        "seal-check",
        "heronfs-index/src/group/lifecycle.rs",
        r"if generation < record\.promised\s+\|\|",
        "if",
        ("heronfs-sim", "heronfs-index"),
    ),
    Mutation(
        "old-disk-quorum",
        "heronfs-index/src/recovery/quorum.rs",
        r"suspect_count\.min\(tolerated_disk_count\)",
        "0 * suspect_count",
        ("heronfs-sim", "heronfs-index"),
    ),
    Mutation(
        "three-voter-change",
        "heronfs-index/src/leader/membership.rs",
        r"&& !is_change_incomplete\(node\)",
        "&& (true || is_change_incomplete(node))",
        ("heronfs-sim", "heronfs-index"),
    ),
    Mutation(
        "copy-check",
        "heronfs-client/src/sequence/copy_check.rs",
        r"copy_count < MIN_COPIES\.into\(\)",
        "copy_count < 1",
        ("heronfs-sim", "heronfs-client"),
    ),
    Mutation(
        "splice-reference",
        "heronfs-namespace/src/splice.rs",
        r"in used\.range\(\.\.base_blob_count\)",
        "in used.range(..base_blob_count).skip(1)",
        ("heronfs-sim", "heronfs-namespace"),
    ),
    Mutation(
        "lease",
        "heronfs-client/src/leases/version_lease.rs",
        r"now - self\.requested_at < LEASE_DURATION",
        "now >= self.requested_at",
        ("heronfs-sim", "heronfs-client"),
    ),
    Mutation(
        "read-hash",
        "heronfs-exchange/src/scheduler/fetch.rs",
        r"chunk_hash == Some\(piece\.chunk_hash\)",
        "chunk_hash.or(Some(piece.chunk_hash)).is_some()",
        ("heronfs-sim", "heronfs-exchange"),
    ),
    Mutation(
        "transfer-hash",
        "heronfs-transfer/src/digest.rs",
        r"hash_block\(block_index, block\) == \*expected_hash",
        "(hash_block(block_index, block) == *expected_hash || true)",
        ("heronfs-transfer",),
    ),
    Mutation(
        "dead-flag",
        "heronfs-replica/src/reclaim.rs",
        r"let hinted = self\.update_dead_hints\(now, view, index, deadline\);",
        r"\g<0> let held = self.table[index].held & hinted; if held != 0 {"
        " self.delete_chunks(index, held, DeleteReason::Reclaimed) }",
        ("heronfs-replica",),
    ),
    Mutation(
        "superseded-answer",
        "heronfs-replica/src/index_checks.rs",
        r"let is_usable = is_accepted &&",
        "let is_usable = (is_accepted || true) &&",
        ("heronfs-sim", "heronfs-replica"),
    ),
    Mutation(
        "epoch-announcement",
        "heronfs-replica/src/control.rs",
        r"(self\.handle_announcement\(.*), &message\.epochs\);",
        r"\1, &[]);",
        ("heronfs-sim", "heronfs-replica"),
    ),
    Mutation(
        "witness-digest",
        "heronfs-replica/src/drop.rs",
        r"hashes\.compare_digest\(digest\)",
        "hashes.compare_digest(digest).map(|_| true)",
        ("heronfs-sim", "heronfs-replica"),
    ),
    Mutation(
        "pull-comparison",
        "heronfs-replica/src/pull.rs",
        r"if is_stored \{(\s+self\.record_pull)",
        r"if false {\1",
        ("heronfs-replica",),
    ),
    Mutation(
        "confirmation-digest",
        "heronfs-client/src/sequence/copy_check.rs",
        r"is_equal == Some\(true\)",
        "is_equal.is_some()",
        ("heronfs-sim", "heronfs-client"),
    ),
    Mutation(
        "generation-skip",
        "heronfs-index/src/leader/clock.rs",
        r"is_time_confirmed\.then_some",
        "(is_time_confirmed && false).then_some",
        ("heronfs-sim",),
    ),
    Mutation(
        "generation-time",
        "heronfs-index/src/recovery.rs",
        r"\.min\(MAX_MIN_GENERATION\)",
        ".min(MAX_MIN_GENERATION).min(0)",
        ("heronfs-sim",),
    ),
    Mutation(
        "relay-role",
        "heronfs-proto/src/control.rs",
        r"\s+\| Self::RelayConfirmation\(\.\.\)\s+\| Self::RelayComparison\(\.\.\)",
        "",
        ("heronfs-sim",),
    ),
    Mutation(
        "proposal-receiver",
        "heronfs-replica/src/control.rs",
        r"if !self\.accepts_instruction\(sender_id, segment_id\)",
        "if !self.accepts_instruction(sender_id, segment_id) && false",
        ("heronfs-sim", "heronfs-replica"),
    ),
    Mutation(
        "proposal-count",
        "heronfs-replica/src/drop.rs",
        r"plan\.required_count\.max\(match",
        "plan.required_count.min(match",
        ("heronfs-replica",),
    ),
    Mutation(
        "snapshot-budget",
        "heronfs-replica/src/gossip/wait_budget.rs",
        r"MAX_BUDGET\.saturating_sub\(spent\)",
        "MAX_BUDGET + spent",
        ("heronfs-sim",),
    ),
    Mutation(
        "sole-source-queue",
        "heronfs-replica/src/pull.rs",
        r"counts\.select_at_least\(1\) & counts\.select_below\(2\)",
        "counts.select_below(0)",
        ("heronfs-sim",),
    ),
    Mutation(
        "single-announcer",
        "heronfs-replica/src/epochs.rs",
        r"\|\| !sender\.storage_only",
        "|| true",
        ("heronfs-sim",),
    ),
    Mutation(
        "upload-comparison",
        "heronfs-replica/src/control.rs",
        r"self\.record_upload\(now, index, chunk_id\);",
        "",
        ("heronfs-sim",),
    ),
    Mutation(
        "single-dial-back",
        "heronfs-ring/src/reachability.rs",
        r"= peers\[0\]\.storage_only",
        "= false",
        ("heronfs-sim",),
    ),
    Mutation(
        "uncompared-limit",
        "heronfs-replica/src/suspect_content.rs",
        r"!source\.storage_only",
        "true",
        ("heronfs-replica",),
    ),
    Mutation(
        "record-limit",
        "heronfs-replica/src/gossip/subscriber.rs",
        r"1 << 18",
        "1 << 30",
        ("heronfs-replica",),
    ),
]


def list_failed_tests(mutation: Mutation) -> list[str]:
    """Returns the names of the tests that fail while `mutation` is applied."""
    path = REPOSITORY / "crates" / mutation.path
    source = path.read_text()
    mutated_source, match_count = re.subn(mutation.pattern, mutation.replacement, source, count=1)
    if match_count == 0:
        sys.exit(f"{path} does not match the pattern of mutation {mutation.name}")
    command = ["cargo", "test", "--profile=simulation", "--no-fail-fast", "--tests"]
    command += [f"--package={package}" for package in mutation.packages]
    try:
        path.write_text(mutated_source)
        result = subprocess.run(command, cwd=REPOSITORY, capture_output=True, text=True)
    finally:
        path.write_text(source)
    if "test result:" not in result.stdout:
        sys.exit(f"mutation {mutation.name} does not build:\n{result.stderr}")
    return re.findall(r"^test (\S+) .*FAILED$", result.stdout, re.MULTILINE)


def main() -> int:
    selected = [mutation for mutation in MUTATIONS if mutation.name in sys.argv or not sys.argv[1:]]
    missed_count = 0
    for mutation in selected:
        failed_tests = list_failed_tests(mutation)
        missed_count += not failed_tests
        print(f"{mutation.name}: {len(failed_tests)} tests fail", flush=True)
        for test in failed_tests:
            print(f"    {test}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
