"""`heronfs put REMOTE -- COMMAND` stores an output only after exit code 0."""

import json
import os
import signal
import subprocess
import sys

import pytest

from local_cluster import BINARY, TIMEOUT_S, pause_processes, wait_until

# More than one chunk, so that holders have data when the command ends.
WRITE_OUTPUT = "head -c 5M /dev/zero"


def put_script(cluster, remote, script, *options, **keywords):
    return cluster.run("put", *options, remote, "--", "sh", "-c", script, check=False, **keywords)


def test_command_has_the_standard_input_and_error_of_put(cluster, prefix):
    result = put_script(cluster, f"/data/{prefix}", "cat; echo log >&2", "--json", input=b"input")
    assert (result.returncode, result.stderr) == (0, b"log\n")
    assert json.loads(result.stdout) == cluster.get_entry(f"/data/{prefix}")
    assert cluster.run("cat", f"/data/{prefix}").stdout == b"input"


def test_arguments_of_the_command_are_not_options_of_put(cluster, prefix):
    result = cluster.run("put", f"/data/{prefix}", "--", "echo", "--json", "--", "$HOME", "-r")
    assert result.stdout == b""
    assert cluster.run("cat", f"/data/{prefix}").stdout == b"--json -- $HOME -r\n"


@pytest.mark.parametrize(
    ("ending", "expected_code"),
    [
        ("exit 1", 1),
        ("exit 42", 42),
        ("kill -KILL $$", 137),
        ("kill -TERM $$", 143),
        ("exec >&-; sleep 0.5; exit 3", 3),
    ],
)
def test_failed_command_keeps_the_current_version(cluster, prefix, ending, expected_code):
    remote = f"/data/{prefix}"
    cluster.run("put", "-", remote, input=b"old")
    expected = cluster.run("versions", remote).stdout
    result = put_script(cluster, remote, f"{WRITE_OUTPUT}; {ending}")
    assert result.returncode == expected_code
    assert result.stderr.endswith(b"nothing was stored\n")
    assert cluster.run("versions", remote).stdout == expected


@pytest.mark.parametrize(
    ("script", "expected"),
    [("true", b""), ("echo a; exec >&-", b"a\n"), ("echo a; (sleep 0.5; echo b) &", b"a\nb\n")],
)
def test_output_lasts_until_its_last_writer_closes_it(cluster, prefix, script, expected):
    assert put_script(cluster, f"/data/{prefix}", script).returncode == 0
    assert cluster.run("cat", f"/data/{prefix}").stdout == expected


@pytest.mark.parametrize(("program", "expected_code"), [("/missing", 127), ("/dev/null", 126)])
def test_command_that_cannot_start_has_the_code_of_a_shell(cluster, prefix, program, expected_code):
    result = cluster.run("put", f"/data/{prefix}", "--", program, check=False)
    assert result.returncode == expected_code
    assert cluster.run("stat", f"/data/{prefix}", check=False).returncode == 3


def test_command_does_not_start_for_a_destination_that_is_refused(cluster, prefix, tmp_path):
    cluster.run("put", "-", f"/data/{prefix}/file")
    credential = tmp_path / "reader.pem"
    cluster.run("credential", "create", "--role", "user", "--name", prefix, "--output", credential)
    cluster.run("volume", "grant", "data", prefix, "--access", "read")
    for remote, options, expected_code in [
        (f"/data/{prefix}/file", ["--if-absent"], 7),
        (f"/data/{prefix}/file", ["--credential", credential], 6),
        (f"/data/{prefix}/file", ["-r"], 2),
        (f"/data/{prefix}", [], 7),
        (f"/data/{prefix}/", [], 2),
        (f"/{prefix}/file", [], 3),
    ]:
        result = put_script(cluster, remote, f"touch {tmp_path}/started", *options)
        assert result.returncode == expected_code, (remote, options, result.stderr)
    assert not (tmp_path / "started").exists()


def test_output_must_have_the_given_size(cluster, prefix):
    assert put_script(cluster, f"/data/{prefix}", "printf abc", "--size", 4).returncode == 1
    assert put_script(cluster, f"/data/{prefix}", "printf abc", "--size", 3).returncode == 0


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_signal_reaches_the_command_and_stores_nothing(cluster, prefix, tmp_path, stop_signal):
    trap = f"trap 'touch stopped; exit 0' {stop_signal.name.removeprefix('SIG')}"
    script = f"{trap}; {WRITE_OUTPUT}; touch started; while sleep 0.05; do :; done"
    argv = [BINARY, "put", f"/data/{prefix}", "--", "sh", "-c", script]
    with subprocess.Popen(argv, env=cluster.environment, cwd=tmp_path) as put:
        wait_until((tmp_path / "started").exists, "the output of the command")
        put.send_signal(stop_signal)
        assert put.wait(TIMEOUT_S) == 128 + stop_signal
    assert (tmp_path / "stopped").exists()
    assert cluster.run("stat", f"/data/{prefix}", check=False).returncode == 3


COUNT_INTERRUPTS = """
import os, pathlib, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
if sys.argv[1] == "own":
    os.setpgid(0, 0)
pathlib.Path("started").touch()
signal.sigwait([signal.SIGINT])
pathlib.Path("first").touch()
if signal.sigtimedwait([signal.SIGINT], 2):
    pathlib.Path("second").touch()
"""


@pytest.mark.parametrize("process_group", ["shared", "own"])
def test_interrupt_from_a_terminal_reaches_the_command_once(
    cluster, prefix, tmp_path, process_group
):
    command = [sys.executable, "-c", COUNT_INTERRUPTS, process_group]
    argv = ["setsid", "--ctty", BINARY, "put", f"/data/{prefix}", "--", *command]
    controller, terminal = os.openpty()
    with (
        open(controller, "wb", 0) as keyboard,
        subprocess.Popen(argv, env=cluster.environment, cwd=tmp_path, stdin=terminal) as put,
    ):
        os.close(terminal)
        wait_until((tmp_path / "started").exists, "the start of the command")
        # Two pending signals would merge.
        with pause_processes([put.pid]):
            keyboard.write(b"\x03")
            if process_group == "shared":
                wait_until((tmp_path / "first").exists, "the terminal's signal")
        assert put.wait(TIMEOUT_S) == 128 + signal.SIGINT
    assert sorted(path.name for path in tmp_path.iterdir()) == ["first", "started"]


@pytest.mark.parametrize("form", ["{} -- echo", "- {}"])
def test_output_keeps_the_mode_of_the_file_that_it_replaces(cluster, prefix, tmp_path, form):
    (tmp_path / "file").touch(0o600)
    cluster.run("put", tmp_path / "file", f"/data/{prefix}")
    cluster.run("put", *form.format(f"/data/{prefix}").split())
    assert cluster.get_entry(f"/data/{prefix}")["mode"] == "0600"


def test_failed_upload_ends_the_command(cluster, prefix):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "quota", prefix, "1MiB")
    # `cluster.run` waits for the standard error, which the command shares.
    result = cluster.run("put", f"/{prefix}/file", "--", "cat", "/dev/zero", check=False)
    assert result.returncode == 6, result.stderr


def test_double_dash_before_both_paths_only_ends_the_options(cluster, prefix, tmp_path):
    (tmp_path / "file").write_bytes(b"content")
    cluster.run("put", "-r", "--", tmp_path, f"/data/{prefix}")
    assert cluster.run("cat", f"/data/{prefix}/file").stdout == b"content"


def test_standard_input_is_stored_up_to_its_end(cluster, prefix):
    script = f'sh -c "{WRITE_OUTPUT}; kill -9 \\$\\$" | "$@"'
    argv = ["sh", "-c", script, "sh", BINARY, "put", "-", f"/data/{prefix}"]
    subprocess.run(argv, env=cluster.environment, check=True, timeout=TIMEOUT_S)
    assert cluster.get_entry(f"/data/{prefix}")["size"] == 5 << 20
