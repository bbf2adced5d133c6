//! The local side of `get`: special destinations and the limit on open files.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use crate::fixture::{PROGRAM, TestCluster, generate_content, run_command};

/// Runs `script` in the cluster's directory, with `heronfs` as `$0`.
fn run_script(cluster: &TestCluster, script: &str) -> Vec<u8> {
    let mut command = Command::new("sh");
    command.args(["-ec", script, PROGRAM]).envs(cluster.build_client_environment());
    command.env("HERONFS_CONFIG", "/dev/null").current_dir(cluster.get_local_path(""));
    run_command(&mut command, &[]).expect_success()
}

#[test]
fn get_writes_through_a_link_to_a_descriptor_or_a_file() {
    let cluster = TestCluster::start(3);
    cluster.put("/data/file", b"content\n");
    // Private links stand for /dev/stdout and /dev/fd/3, so that a failure replaces neither.
    let links = [("stdout", "/proc/self/fd/1"), ("fd3", "/proc/self/fd/3"), ("link", "output")];
    for (name, target) in links {
        symlink(target, cluster.get_local_path(name)).unwrap();
    }
    cluster.run(&["get", "/data/file", "link"]).expect_failure(1, "cannot write link");
    for (script, expected) in [
        (r#"{ echo a; "$0" get /data/file stdout; echo b; } > output"#, "a\ncontent\nb\n"),
        (r#"echo a > output; "$0" get /data/file fd3 3>> output"#, "a\ncontent\n"),
        (r#""$0" get /data/file stdout | cat > output"#, "content\n"),
        (r#"echo a longer text > output; "$0" get /data/file link"#, "content\n"),
    ] {
        run_script(&cluster, script);
        assert_eq!(
            fs::read_to_string(cluster.get_local_path("output")).unwrap(),
            expected,
            "{script}"
        );
    }
    assert!(links.iter().all(|(name, _)| cluster.get_local_path(name).is_symlink()));
}

#[test]
fn commands_work_with_fewer_descriptors_than_peers() {
    let cluster = TestCluster::start(70);
    for index in 0..150 {
        let directory = cluster.get_local_path(format!("source/{}", index % 20));
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join(index.to_string()), generate_content("small", index)).unwrap();
    }
    cluster.run(&["put", "-r", "source", "/data/tree"]).expect_success();
    run_script(
        &cluster,
        r#"ulimit -n 80; "$0" get -r /data/tree new/copy; diff -r source new/copy"#,
    );
    run_script(&cluster, r#"ulimit -n 128; "$0" put -r source /data/second"#);
    let output = run_script(&cluster, r#"ulimit -n 64; "$0" peers; "$0" fsck"#);
    let text = String::from_utf8(output).unwrap();
    assert!(text.contains("70 peers answered") && text.contains("\n0 files below 3"), "{text}");
}
