//! The files of the Debian package agree with the binary.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixDatagram;
use std::process::Stdio;
use std::time::Duration;

use crate::fixture::{KillOnDrop, build_bare_command, run_command};

const CONFIGURATION: &str = include_str!("../../../../packaging/config.toml");
const ALERT_RULES: &str = include_str!("../../../../packaging/prometheus-alerts.yml");

#[test]
fn peer_accepts_every_example_key_notifies_systemd_and_exports_the_alerted_metrics() {
    let directory = tempfile::tempdir().unwrap();
    run_command(build_bare_command(&["init", "."]).current_dir(&directory), &[]).expect_success();
    let uncomment_key = |line: &'static str| {
        line.strip_prefix('#').filter(|rest| rest.starts_with(char::is_alphabetic)).unwrap_or(line)
    };
    let configuration = Vec::from_iter(CONFIGURATION.lines().map(uncomment_key)).join("\n");
    fs::write(directory.path().join("config.toml"), configuration).unwrap();
    let socket_path = directory.path().join("notify");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();

    // The arguments override every example address and directory, so the peer contacts nothing.
    let mut command = build_bare_command(&[
        "peer",
        "--json",
        "--config=config.toml",
        "--credential=peer.pem",
        "--data-dir=data",
        "--storage-dirs=second-disk",
        "--listen=127.0.0.1:0",
        "--metrics-listen=127.0.0.1:0",
    ]);
    let seed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let seed_address = seed.local_addr().unwrap().to_string();
    command.args(["--seed", &seed_address, "--advertise", &seed_address]);
    command.env("NOTIFY_SOCKET", socket_path);
    command
        .env("DBUS_SYSTEM_BUS_ADDRESS", format!("unix:path={}/absent", directory.path().display()));
    let mut peer =
        KillOnDrop(command.current_dir(&directory).stderr(Stdio::piped()).spawn().unwrap());
    let mut log_lines = BufReader::new(peer.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let metrics_line = log_lines.find(|line| line.contains("serving metrics")).unwrap();

    let mut notification = [0; 256];
    socket.recv(&mut notification).unwrap();
    assert!(notification.starts_with(b"READY=1\n"));

    let record: serde_json::Value = serde_json::from_str(&metrics_line).unwrap();
    let mut stream = TcpStream::connect(record["fields"]["address"].as_str().unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    let words =
        ALERT_RULES.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("heronfs_")));
    assert!(!names.is_empty());
    for name in names {
        let is_sample = |line: &str| line.split([' ', '{']).next() == Some(name);
        assert!(metrics.lines().any(is_sample), "{name} is not in {metrics}");
    }
}

#[test]
fn man_pages_and_completions_cover_nested_subcommands() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_bare_command(&["man-pages", "."]);
    run_command(command.current_dir(&directory), &[]).expect_success();
    let page = fs::read_to_string(directory.path().join("heronfs-volume-grant.1")).unwrap();
    assert!(page.contains("access"));
    for shell in ["bash", "fish", "zsh"] {
        let script = run_command(&mut build_bare_command(&["completions", shell]), &[]);
        assert!(
            String::from_utf8(script.expect_success()).unwrap().contains("valid-for"),
            "{shell}"
        );
    }
}
