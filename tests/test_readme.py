"""The README's `sh` block, run as written. `cargo test` runs its `console` block."""

import os
import re
import shlex
import signal
import subprocess

from local_cluster import REPOSITORY, wait_until

COMMAND_TIMEOUT_S = 3600


def list_readme_commands() -> list[list[str]]:
    blocks = re.findall(r"^```sh\n(.*?)^```", (REPOSITORY / "README.md").read_text(), re.M | re.S)
    return [shlex.split(line, comments=True) for block in blocks for line in block.splitlines()]


def test_commands_build_install_and_start_a_cluster(tmp_path):
    environment = os.environ | {
        "CARGO_INSTALL_ROOT": str(tmp_path),
        "HERONFS_CONFIG": os.devnull,
        "PATH": f"{tmp_path / 'bin'}{os.pathsep}{os.environ['PATH']}",
    }
    *commands, last_command = list_readme_commands()
    for command in commands:
        # .ci/run runs the suite itself, and a second run would double its time.
        suffix = ["--no-run"] if command[:2] == ["cargo", "test"] else []
        subprocess.run(
            command + suffix, cwd=REPOSITORY, env=environment, check=True, timeout=COMMAND_TIMEOUT_S
        )
    assert (tmp_path / "bin/heronfs").exists()

    with subprocess.Popen(last_command, cwd=tmp_path, env=environment) as cluster:
        try:
            wait_until((tmp_path / "heronfs-dev/env").exists, f"{last_command} is ready")
            script = ". heronfs-dev/env && heronfs ls /"
            listing = subprocess.check_output(["sh", "-c", script], cwd=tmp_path, env=environment)
        finally:
            cluster.send_signal(signal.SIGINT)
    assert (listing, cluster.returncode) == (b"data\n", 0)
