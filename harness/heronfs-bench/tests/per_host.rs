//! The per-host subcommands against a local cluster. They need the `heronfs` binary of the same
//! build, as `cargo test --workspace` provides.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use heronfs_local::{ClusterOptions, LocalCluster};
use serde_json::{Value, json};

fn get_program() -> PathBuf {
    std::env::var_os("CARGO_BIN_EXE_heronfs-bench").expect("cargo sets the variable").into()
}

fn run_bench(cluster: &LocalCluster, arguments: &str) -> Output {
    let mut command = Command::new(get_program());
    command.args(arguments.split(' ')).envs(cluster.build_client_environment());
    command.envs([("BENCH_FILES", "4"), ("BENCH_MIN_SIZE", "100KB"), ("BENCH_MAX_SIZE", "300KB")]);
    command.env("BENCH_OUTPUT", "records.jsonl").env("HERONFS_CONFIG", "/dev/null");
    command.current_dir(cluster.directory()).output().unwrap()
}

#[track_caller]
fn run_successfully(cluster: &LocalCluster, arguments: &str) -> Vec<u8> {
    let output = run_bench(cluster, arguments);
    assert!(output.status.success(), "{arguments}: {output:?}");
    output.stdout
}

#[test]
fn records_of_several_hosts_merge_into_a_report_that_detects_a_lost_file() {
    let directory = tempfile::tempdir().unwrap();
    let program = get_program().with_file_name("heronfs");
    let cluster =
        LocalCluster::start(ClusterOptions::new(program, directory.path().into(), 3)).unwrap();
    let mut server = Command::new(get_program());
    server.args(["tcp-serve", "--listen=127.0.0.1:0", "--duration=2m"]).stderr(Stdio::piped());
    let mut server = server.spawn().unwrap();
    let address = BufReader::new(server.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    run_successfully(&cluster, &format!("tcp-read --from={address} --size=1MB --count=2"));
    server.kill().and_then(|()| server.wait()).unwrap();
    for arguments in [
        "preload --host-index=0 --host-count=2",
        "preload --host-index=1 --host-count=2",
        "read --file-index=3 --readers=3",
        "write --directory=/data/changing --duration=1s --interval=10ms",
        "audit",
        "verify --directory=/data/changing records.jsonl",
        "census --label=end --data-dir peers/0/data peers/1/data peers/2/data peers/absent",
        &format!("sample --duration=200ms --data-dir=peers/0/data --peer={}", cluster.seeds()[0]),
    ] {
        run_successfully(&cluster, arguments);
    }
    let report = run_successfully(&cluster, "report --json --link-rate=200 --settled=end .");
    let report: Value = serde_json::from_slice(&report).unwrap();
    let phase = &report["phases"][0];
    assert_eq!(
        [&phase["operations"]["read"]["count"], &phase["operations"]["tcp"]["count"]],
        [3, 2]
    );
    assert!(phase["samples"]["max_peer_rss_kib"]["max"].as_f64() > Some(0.0));
    assert_eq!(phase["samples"]["max_neighbors"]["max"], 2.0);
    assert_eq!(report["censuses"][0]["chunks_by_copy_count"], json!({"3": 4}));

    assert!(
        cluster.build_client_command().args(["rm", "/data/files/2"]).status().unwrap().success()
    );
    let records = fs::read_to_string(directory.path().join("records.jsonl")).unwrap();
    fs::write(directory.path().join("records.jsonl"), records + "{\"host\":0,\"wri").unwrap();
    let output = run_bench(&cluster, "verify records.jsonl");
    assert!(!output.status.success());
    let is_expected = |line: &str| {
        line.starts_with("violation: host 0: /data/files/2") && line.contains("NotFound")
    };
    assert!(String::from_utf8_lossy(&output.stderr).lines().any(is_expected), "{output:?}");
}

#[test]
fn microbenchmarks_print_every_figure() {
    let arguments =
        "loopback --json --peers=3 --size=5MB --repeats=1 --range-reads=3 --small-files=5";
    let output = Command::new(get_program()).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let figures = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    assert_eq!(figures.filter(|figure| figure.as_ref().unwrap()["p50"].is_number()).count(), 24);
}
