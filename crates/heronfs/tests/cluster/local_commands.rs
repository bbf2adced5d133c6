//! `dev`, `demo`, and the README's commands.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use procfs::process::Process;
use rustix::process::Signal;
use tempfile::tempdir;

use crate::fixture::{Finished, KillOnDrop, PROGRAM, build_bare_command, run_command, wait_until};

/// Starts `heronfs dev` with `arguments`, and waits for its first line of output.
fn start_dev(directory: &Path, arguments: &[&str]) -> KillOnDrop {
    let mut command = build_bare_command(&[&["dev"], arguments].concat());
    let mut dev =
        KillOnDrop(command.current_dir(directory).stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines().next();
    assert!(line.unwrap().unwrap().contains("ready"));
    dev
}

fn run_script(directory: &Path, script: &str) -> Finished {
    let binary_directory = Path::new(PROGRAM).parent().unwrap().display();
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(directory).env("HERONFS_CONFIG", "/dev/null");
    run_command(command.env("PATH", format!("{binary_directory}:/usr/bin:/bin")), &[])
}

fn wait_for_exit(pid_path: &Path) {
    let process_id = fs::read_to_string(pid_path).unwrap().trim().parse().unwrap();
    let has_exited = || !Process::new(process_id).is_ok_and(|process| process.is_alive());
    wait_until(|| has_exited().then_some(()).ok_or_else(|| format!("{pid_path:?} is running")));
}

#[test]
fn dev_reopens_its_directory_and_its_peers_end_with_it() {
    let directory = tempdir().unwrap();
    let (directory, name) = (directory.path(), "analyst's cluster");
    let run_client = |script: &str| run_script(directory, &format!(". \"./{name}/env\"; {script}"));
    let wait_for_peer_exits = || {
        (0..4).for_each(|index| wait_for_exit(&directory.join(format!("{name}/peers/{index}/pid"))))
    };

    let dev = start_dev(directory, &["--peers=4", "--directory", name]);
    run_client("echo content | heronfs put - /data/file").expect_success();
    run_client(&format!("heronfs dev --directory \"{name}\"")).expect_failure(1, "is running");
    assert_eq!(dev.stop_with(Signal::INT), Some(0));
    wait_for_peer_exits();
    assert!(!directory.join(name).join("env").exists());

    let dev = start_dev(directory, &["--directory", name]);
    assert_eq!(run_client("heronfs cat /data/file").expect_success(), b"content\n");
    assert!(!directory.join(name).join("peers/4").exists());
    dev.stop_with(Signal::KILL);
    wait_for_peer_exits();
}

#[test]
fn demo_reports_verified_reads_in_every_phase_and_cleans_up() {
    let directory = tempdir().unwrap();
    let mut command = build_bare_command(&["demo", "--json", "--peers=10", "--phase-duration=2s"]);
    let report = run_command(command.env("TMPDIR", directory.path()), &[]).expect_json();
    for phase in &report["phases"].as_array().unwrap()[1..5] {
        assert!(phase["operations"]["read"]["count"].as_u64() > Some(0), "{phase}");
    }
    assert_eq!(report["censuses"][3]["peer_count"], 8);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn interrupted_demo_cleans_up() {
    let directory = tempdir().unwrap();
    let mut command = build_bare_command(&["demo", "--peers=5"]);
    let mut demo =
        KillOnDrop(command.env("TMPDIR", directory.path()).stderr(Stdio::piped()).spawn().unwrap());
    let mut lines = BufReader::new(demo.0.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("quiet")));
    assert_eq!(demo.stop_with(Signal::INT), Some(130));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn readme_transcript_is_reproduced() {
    check_transcript(include_str!("../../../../README.md"));
}

#[test]
fn transcript_of_common_tasks_is_reproduced() {
    check_transcript(include_str!("../../../../docs/tasks.md"));
}

/// Runs each `console` block of `page` against `heronfs dev`. A line that starts with `$ ` is
/// a command, and the other lines are the expected output.
fn check_transcript(page: &str) {
    let blocks = page.split("```console\n").skip(1);
    let lines = blocks.flat_map(|block| block.lines().take_while(|line| *line != "```"));
    let (commands, expected): (Vec<_>, Vec<_>) = lines.partition(|line| line.starts_with("$ "));
    assert!(!commands.is_empty() && !expected.is_empty());
    let directory = tempdir().unwrap();
    let _dev = start_dev(directory.path(), &[]);
    let script = Vec::from_iter(commands.iter().map(|line| &line[2..])).join("\n");
    let actual = String::from_utf8(run_script(directory.path(), &script).expect_success()).unwrap();
    assert_eq!(Vec::from_iter(actual.lines()), expected);
}

#[test]
fn dev_keeps_a_file_that_no_cluster_has_written() {
    for name in ["env", "env.tmp", "port"] {
        let directory = tempdir().unwrap();
        fs::write(directory.path().join(name), "NAME=value").unwrap();
        run_script(directory.path(), "timeout 20 heronfs dev --directory .")
            .expect_failure(1, "is not part of a cluster");
        assert_eq!(fs::read(directory.path().join(name)).unwrap(), b"NAME=value");
    }
}
