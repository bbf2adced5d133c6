//! The repair of protected files from their backup.

use std::fs;
use std::time::Duration;

use tokio::runtime::Runtime;

use crate::access_control::{DENIED, create_user, run_as};
use crate::administration::create_admin_client;
use crate::fixture::{CHUNK_BYTES, TestCluster, generate_content};

#[test]
fn backup_repairs_protected_files_only_for_an_owner_and_with_their_recorded_content() {
    let cluster = TestCluster::start_with(7, |options| {
        options.certificate_lifetime = Some(Duration::from_secs(86_400));
        options.peer_arguments = vec!["--cache-size=0".to_owned()];
    });
    create_user(&cluster, "helga", "owner");
    create_user(&cluster, "instrument", "write");
    let files = [("small", 100), ("striped", 70 * CHUNK_BYTES + 5)]
        .map(|(name, length)| (name, generate_content(name, length)));
    fs::create_dir(cluster.get_local_path("backup")).unwrap();
    for (name, content) in &files {
        fs::write(cluster.get_local_path("backup").join(name), content).unwrap();
    }
    let arguments = ["sync", "--checksum", "backup", "heronfs:/data/raw"];
    cluster.run(&arguments).expect_success();
    cluster.run(&["snapshot", "create", "/data/raw", "s"]).expect_success();
    cluster.run(&["protect", "/data/raw", "--after=0s", "--until=3650d"]).expect_success();
    let list_entries = || cluster.run(&["ls", "/data/raw", "--json"]).expect_json_lines();
    let (entries, indexes) = (list_entries(), Vec::from_iter(0..7));
    cluster.kill_peers(&indexes);
    let chunks = cluster.peers().iter().flat_map(|peer| peer.list_chunks().unwrap());
    for chunk in chunks.filter(|chunk| [0, 3, 64, 70].contains(&chunk.chunk_id.index)) {
        fs::remove_file(chunk.path).unwrap();
    }
    cluster.restart_peers(&indexes).unwrap();

    let (runtime, other_path) = (Runtime::new().unwrap(), cluster.get_local_path("other"));
    fs::write(&other_path, generate_content("other", 100)).unwrap();
    let (client, path) =
        (create_admin_client(&cluster, &runtime), "/data/raw/small".parse().unwrap());
    let result = runtime.block_on(client.repair_file(&path, fs::File::open(other_path).unwrap()));
    assert!(result.unwrap_err().to_string().contains("does not have the recorded content"));
    let finished = run_as(&cluster, "instrument", &arguments);
    assert_eq!(finished.exit_code(), Some(DENIED));
    assert_eq!(finished.get_stderr().matches("only an owner").count(), 2);
    cluster.run(&["fsck", "/data"]).expect_failure(4, "2 files are unreadable");

    run_as(&cluster, "helga", &arguments).expect_success();
    assert_eq!(list_entries(), entries);
    for (name, content) in &files {
        cluster.assert_content(&format!("/data/raw/{name}"), content);
        cluster.assert_content(&format!("/data/raw/.snap/s/{name}"), content);
    }
    assert_eq!(cluster.run(&["fsck", "--json"]).expect_json()["at_risk_file_count"], 0);
}
