#!/usr/bin/env python3
"""Build an imitation of the next release for the rolling upgrade test, and print its path.

It is a copy of the source with one more message field, stored field, request, log command and
feature level. It shares the target directory, so only the workspace's own crates are compiled.
"""

import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parent.parent
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve()
SOURCE_COPY = TARGET_DIRECTORY / "next-release"
BINARY_NAME = "heronfs-next"


class Edit(NamedTuple):
    """Replaces each match of `pattern` in the files whose paths start with `path_prefix`."""

    path_prefix: str
    pattern: str
    replacement: str


def append_item(declaration: str, item: str) -> Edit:
    pattern = rf"(?ms)^(pub {declaration} \{{.*?)^\}}"
    return Edit("crates/heronfs-proto/src", pattern, rf"\1{item},\n}}")


EDITS = [
    Edit("Cargo.toml", r'(?m)^version = "(.*)"', r'version = "\1-next"'),
    # The test moves little data, so the build time matters more than the speed.
    Edit("Cargo.toml", r"(?m)^opt-level = 1$", "opt-level = 0"),
    Edit(
        "crates/heronfs/Cargo.toml",
        r"(?m)^\[dependencies\]",
        f'[[bin]]\nname = "{BINARY_NAME}"\npath = "src/main.rs"\n\n[dependencies]',
    ),
    # A field in every ring message.
    append_item("struct PeerInfo", "#[serde(default)] pub rack: String"),
    Edit("crates/heronfs-proto/src/ring.rs", r"revision: 0,", r'\g<0> rack: "rack 7".into(),'),
    # A field of the next level in the header of each index state, which every command stores.
    Edit(
        "crates/heronfs-namespace/src/records.rs",
        r"(?ms)^(pub\(crate\) struct Header \{.*?)^\}",
        r"""\1#[serde(default, with = "Since::<{ heronfs_proto::FeatureLevel::MAX.0 }>")]
            pub owner: Option<String>,\n}""",
    ),
    Edit("crates/heronfs-namespace/src/records.rs", r"outcome_bytes: 0,", r"\g<0> owner: None,"),
    # A request, which `heronfs scrub` uses.
    append_item("enum Request", "StartNextScrub"),
    Edit("crates/heronfs-client/src", r"Request::StartScrub\b", "Request::StartNextScrub"),
    Edit("crates/heronfs-peer/src", r"Request::StartScrub\b", r"\g<0> | Request::StartNextScrub"),
    # A log command, which `heronfs volume quota` uses.
    append_item("enum Mutation", "SetNextQuota(Option<u64>)"),
    Edit("crates/heronfs-client/src", r"Mutation::SetQuota\b", "Mutation::SetNextQuota"),
    Edit(
        "crates/heronfs-namespace/src",
        r"Mutation::SetQuota(\(\w+\))",
        r"\g<0> | Mutation::SetNextQuota\1",
    ),
    Edit("crates/heronfs-proto/src/feature_level.rs", r"MAX: Self = Self\(", r"\g<0>1 + "),
    Edit(
        "crates/heronfs-proto/src/feature_level.rs",
        r"RequestPredicate\)\] =\s+&\[",
        r"""\g<0>(FeatureLevel::MAX, |request| {
            matches!(request, IndexRequest::Mutate { mutations, .. }
                if matches!(mutations[..], [crate::index::Mutation::SetNextQuota(_)]))
        }),""",
    ),
]


def read_sources() -> dict[str, bytes]:
    patterns = ["Cargo.*", "*.md", ".cargo/*", "crates/**/*", "harness/**/*"]
    patterns += ["python/Cargo.toml", "python/src/*"]
    paths = (path for pattern in patterns for path in REPOSITORY.glob(pattern) if path.is_file())
    return {str(path.relative_to(REPOSITORY)): path.read_bytes() for path in paths}


def apply_edit(sources: dict[str, bytes], edit: Edit) -> None:
    pattern, total_count = re.compile(edit.pattern.encode()), 0
    for name, content in sources.items():
        if name.startswith(edit.path_prefix):
            sources[name], match_count = pattern.subn(edit.replacement.encode(), content)
            total_count += match_count
    assert total_count > 0, f"nothing in {edit.path_prefix} matches {edit.pattern}"


def write_changed_sources(sources: dict[str, bytes]) -> None:
    """Unchanged files keep their modification times, so that cargo does not compile them again."""
    for path in list(SOURCE_COPY.rglob("*")):
        if path.is_file() and str(path.relative_to(SOURCE_COPY)) not in sources:
            path.unlink()
            with suppress(OSError):
                os.removedirs(path.parent)
    for name, content in sources.items():
        path = SOURCE_COPY / name
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def build_next_release() -> Path:
    sources = read_sources()
    for edit in EDITS:
        apply_edit(sources, edit)
    write_changed_sources(sources)
    command = ["cargo", "build", "--quiet", "--offline", "--target-dir", str(TARGET_DIRECTORY)]
    result = subprocess.run(command, cwd=SOURCE_COPY, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return TARGET_DIRECTORY / "debug" / BINARY_NAME


if __name__ == "__main__":
    print(build_next_release())
