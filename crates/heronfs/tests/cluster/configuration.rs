//! The configuration file.

use std::fs;

use crate::fixture::{TestCluster, build_bare_command, run_command};

#[test]
fn windows_file_with_relative_paths_is_read_and_yields_to_variables_and_arguments() {
    let cluster = TestCluster::start(3);
    let seed = cluster.seeds()[0];
    let text = format!(
        "\u{feff}# Lab\r\ncredential = 'cluster/credentials/admin.pem'\r\nseeds = [\"{seed}\"]\r\ntimeout = 20\r\n"
    );
    let path = cluster.get_local_path("config.toml");
    fs::write(&path, text).unwrap();
    let mut command = build_bare_command(&["stat", "/data", "--config", path.to_str().unwrap()]);
    run_command(command.env("HERONFS_SEEDS", ""), &[]).expect_success();
    run_command(command.env("HERONFS_CREDENTIAL", "variable.pem"), &[])
        .expect_failure(1, "variable.pem");
    run_command(command.arg("--credential=argument.pem"), &[]).expect_failure(1, "argument.pem");
}

#[test]
fn unknown_keys_and_bad_values_are_reported_with_their_name_and_line() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("config.toml");
    let cases = [
        ("zone = 'a'\r\n\r\nzoon = 'b'\r\n", "line 3: `zoon`: unknown field"),
        ("\u{feff}timeout = 'soon'", "line 1: `timeout`: \"soon\" is not a duration"),
        (
            "[peer]\ncapacity = '90 gallons'",
            "line 2: `peer.capacity`: \"90 gallons\" is not a size",
        ),
        ("[peer]\nlisten = 7400", "line 2: `peer.listen`"),
        ("seeds = [\n'a:1',\n'b',\n]", "`seeds`: \"b\" is not an address"),
        ("\nzone = north", "line 2: `zone`: "),
        (&format!("zone = '{}'", "z".repeat(65)), "line 1: `zone`: the zone has 65 bytes"),
        ("log = 'verbose'", "line 1: `log`: \"verbose\""),
        ("[peer]\nbandwidth-limit = 0", "line 2: `peer.bandwidth-limit`: a limit of 0"),
    ];
    for (text, cause) in cases {
        fs::write(&path, text).unwrap();
        let mut command = build_bare_command(&["ls", "/data"]);
        run_command(command.env("HERONFS_CONFIG", &path), &[]).expect_failure(2, cause);
    }
}

#[test]
fn error_in_an_s3_key_file_names_the_key_and_the_line_but_not_the_secret() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys.toml");
    for (assignment, expected_cause) in [
        (" = 73519", "secret-key`: "),
        (" = 73519x", "secret-key`: "),
        (" = '73519", "secret-key`: "),
        (" = ''", "secret-key`: "),
        (": '73519=='", "line 3: "),
    ] {
        let text = format!("\u{feff}[[key]]\r\naccess-key = 'a'\r\nsecret-key{assignment}\r\n");
        fs::write(&path, text).unwrap();
        let mut command = build_bare_command(&["s3", "--listen=127.0.0.1:0", "--keys=keys.toml"]);
        let finished = run_command(command.current_dir(&directory), &[]);
        assert!(!finished.get_stderr().contains("73519"), "{}", finished.get_stderr());
        assert!(finished.get_stderr().contains("line 3"), "{}", finished.get_stderr());
        finished.expect_failure(2, expected_cause);
    }
}

#[test]
fn access_key_that_no_request_can_name_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for key in ["analyst\u{e9}", "lab/analyst", "an analyst", "a,b"] {
        let text = format!("[[key]]\naccess-key = '{key}'\nsecret-key = 's'\ncredential = 'c'\n");
        fs::write(directory.path().join("keys.toml"), text).unwrap();
        for options in [&[][..], &["--keys=keys.toml"]] {
            let mut command = build_bare_command(&["s3", "--listen=127.0.0.1:0"]);
            command.args(options).current_dir(&directory);
            command.env("HERONFS_S3_ACCESS_KEY", key).env("HERONFS_S3_SECRET_KEY", "s");
            run_command(&mut command, &[]).expect_failure(2, "expected printable ASCII");
        }
    }
}

#[test]
fn endless_file_is_refused() {
    let mut command = build_bare_command(&["ls", "/data", "--config", "/dev/zero"]);
    run_command(&mut command, &[]).expect_failure(2, "longer than 4194304 bytes");
}
