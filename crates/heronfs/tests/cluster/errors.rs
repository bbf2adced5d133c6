//! Each failure has its exit code and a one-line cause, and leaves nothing half done.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use crate::fixture::{CHUNK_BYTES, TestCluster, build_bare_command, generate_content, run_command};

#[test]
fn bad_arguments_exit_2() {
    let cases: [(&[&str], &str); 12] = [
        (&["frobnicate"], "frobnicate"),
        (&["cat"], "<REMOTE>"),
        (&["cat", "data/file"], "must start with /VOLUME"),
        (&["cat", "/data/../file"], "not valid names"),
        (&["cat", "/data/file", "--offset", "many"], "not a size"),
        (&["cat", "/data/file", "--seed", "host"], "HOST:PORT"),
        (&["cat", "/data/file"], "--credential"),
        (&["ls", "/data", "--recursiv"], "--recursive"),
        (&["init", "unused", "--chunk-size", "3MiB"], "power of two"),
        (&["init", "unused", "--target-copies", "2"], "3..=6"),
        (&["dev", "--peers", "2"], "from 3"),
        (&["volume", "retention", "data", "forever"], "not a duration"),
    ];
    for (arguments, cause) in cases {
        run_command(&mut build_bare_command(arguments), &[]).expect_failure(2, cause);
    }
}

#[test]
fn missing_paths_exit_3_and_conflicts_exit_7() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/directory/file", b"content");
    for subcommand in ["cat", "ls", "stat", "rm", "du", "versions", "fsck", "restore", "undelete"] {
        cluster.run(&[subcommand, "/data/missing"]).expect_failure(3, "/data/missing");
    }
    cluster.run(&["ls", "/no-volume"]).expect_failure(3, "no-volume");
    cluster.run(&["get", "/data/missing", "local"]).expect_failure(3, "not found");
    assert!(!cluster.get_local_path("local").exists());
    cluster.run(&["put", "local", "/data/new"]).expect_failure(1, "cannot open local");

    cluster.run(&["mkdir", "/data/directory"]).expect_failure(7, "already exists");
    cluster.run(&["rm", "/data/directory"]).expect_failure(7, "not empty");
    cluster.run(&["put", "-", "/data/directory/file/child"]).expect_failure(7, "not a directory");
    cluster.run(&["put", "-", "/data/directory"]).expect_failure(7, "is a directory");
    cluster.run(&["init", "cluster/credentials"]).expect_failure(7, "already exists");
    assert_eq!(cluster.list_paths("/data"), ["/data/directory", "/data/directory/file"]);
}

#[test]
fn credential_of_another_cluster_exits_6() {
    let cluster = TestCluster::start(3);
    cluster.run(&["init", "other"]).expect_success();
    for arguments in [&["ls", "/data"][..], &["put", "-", "/data/file"], &["status"]] {
        let arguments = [arguments, &["--credential", "other/admin.pem"]].concat();
        cluster.run(&arguments).expect_failure(6, "permission denied");
    }
    cluster
        .run(&["peer", "--data-dir=unused", "--listen=127.0.0.1:0"])
        .expect_failure(6, "peer.pem");
    fs::write(cluster.get_local_path("damaged.pem"), "text").unwrap();
    cluster
        .run(&["ls", "/data", "--credential", "damaged.pem"])
        .expect_failure(1, "not a valid credential");
    cluster.run(&["ls", "/data", "--credential", "absent.pem"]).expect_failure(1, "absent.pem");
}

#[test]
fn silent_or_stopped_cluster_exits_4() {
    let cluster = TestCluster::start(3);
    let expect_unavailable = || {
        for arguments in [&["cat", "/data/missing"][..], &["put", "-", "/data/file"], &["status"]] {
            let arguments = [arguments, &["--timeout=1s"]].concat();
            cluster.run_with_input(&arguments, b"content").expect_failure(4, "unavailable");
        }
    };
    cluster.peers().iter().for_each(|peer| peer.pause());
    expect_unavailable();
    cluster.kill_peers(&[0, 1, 2]);
    expect_unavailable();
}

#[test]
fn garbage_on_a_port_closes_only_that_connection() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    let tls_record_prefix =
        [&[0x16, 0x03, 0x01, 0xff, 0xff], &generate_content("tls", 70_000)[..]].concat();
    for garbage in [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        generate_content("garbage", 1 << 20),
        tls_record_prefix,
    ] {
        for peer in cluster.peers() {
            let mut stream = TcpStream::connect(peer.address()).unwrap();
            stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            let result =
                stream.write_all(&garbage).and_then(|()| stream.read_to_end(&mut Vec::new()));
            assert_ne!(result.err().map(|error| error.kind()), Some(ErrorKind::WouldBlock));
        }
    }
    assert!(cluster.peers().iter().all(|peer| peer.is_running()));
    cluster.assert_content("/data/file", b"content");
    cluster.put("/data/later", b"content");
}

#[test]
fn failed_get_keeps_the_old_file_and_leaves_no_partial_one() {
    let cluster = TestCluster::start(3);
    let content = generate_content("partial", 20 * CHUNK_BYTES);
    cluster.put("/data/file", &content);
    for peer in cluster.peers() {
        let last_chunk = peer.list_chunks().unwrap().pop().unwrap();
        File::options().write(true).open(last_chunk.path).unwrap().write_all(b"corrupt").unwrap();
    }
    fs::create_dir(cluster.get_local_path("target")).unwrap();
    fs::write(cluster.get_local_path("target/old"), "old").unwrap();
    for local in ["target/new", "target/old"] {
        cluster.run(&["get", "--timeout=2s", "/data/file", local]).expect_failure(4, "unavailable");
    }
    assert_eq!(fs::read_dir(cluster.get_local_path("target")).unwrap().count(), 1);
    assert_eq!(fs::read(cluster.get_local_path("target/old")).unwrap(), b"old");

    let cat = cluster.run(&["cat", "--timeout=2s", "/data/file"]);
    assert!(content.starts_with(&cat.output.stdout), "cat wrote unverified bytes");
    cat.expect_failure(4, "unavailable");
}

#[test]
fn closed_or_full_output_ends_cat() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", &generate_content("output", 40 * CHUNK_BYTES));
    let mut command = cluster.build_command(&["cat", "/data/file"]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    drop(child.stdout.take());
    let output = child.wait_with_output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(141), Vec::new()));

    let output = command.stdout(File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("No space left"));
}

#[test]
fn second_peer_on_one_data_directory_is_refused() {
    let cluster = TestCluster::start(3);
    let arguments = [
        "peer",
        "--credential=cluster/credentials/peer.pem",
        "--listen=127.0.0.1:0",
        "--data-dir=cluster/peers/0/data",
    ];
    cluster.run(&arguments).expect_failure(1, "in use");
}

#[test]
fn closed_standard_stream_is_not_an_empty_one() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content");
    for (arguments, message) in [
        ("put - /data/file <&-", "cannot read the input"),
        ("put /dev/stdin /data/file <&-", "cannot open /dev/stdin"),
        ("cat /data/file >&-", "cannot write to standard output"),
    ] {
        let mut command = std::process::Command::new("sh");
        command.args(["-c", &format!("exec \"$0\" {arguments}"), crate::fixture::PROGRAM]);
        run_command(command.envs(cluster.build_client_environment()), &[])
            .expect_failure(1, message);
    }
    cluster.assert_content("/data/file", b"content");
}
