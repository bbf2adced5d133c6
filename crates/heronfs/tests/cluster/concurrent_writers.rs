//! Concurrent writers to one path.

use std::thread;

use crate::fixture::{CHUNK_BYTES, Finished, TestCluster, generate_content};

const WRITER_COUNT: usize = 8;

fn run_writers(cluster: &TestCluster, options: &[&str]) -> Vec<(Vec<u8>, Finished)> {
    let arguments = [&["put", "--json", "-", "/data/file"], options].concat();
    let run_writer = |index| {
        let content = generate_content(&format!("{options:?} {index}"), 5 * CHUNK_BYTES);
        let finished = cluster.run_with_input(&arguments, &content);
        (content, finished)
    };
    thread::scope(|scope| {
        let writers =
            Vec::from_iter((0..WRITER_COUNT).map(|index| scope.spawn(move || run_writer(index))));
        writers.into_iter().map(|writer| writer.join().unwrap()).collect()
    })
}

#[test]
fn each_unconditional_writer_stores_a_whole_version_and_the_last_is_current() {
    let cluster = TestCluster::start(4);
    let results = run_writers(&cluster, &[]).into_iter();
    let mut versions =
        Vec::from_iter(results.map(|(content, finished)| {
            (finished.expect_json()["version"].as_u64().unwrap(), content)
        }));
    versions.sort();
    for (version, content) in &versions {
        let actual = cluster.run(&["cat", "/data/file", "--version", &version.to_string()]);
        assert!(actual.expect_success() == *content, "version {version}");
    }
    cluster.assert_content("/data/file", &versions[WRITER_COUNT - 1].1);
    assert_eq!(
        cluster.run(&["versions", "--json", "/data/file"]).expect_json_lines().len(),
        WRITER_COUNT
    );
}

#[test]
fn exactly_one_conditional_writer_succeeds() {
    let cluster = TestCluster::start(4);
    let mut condition = "--if-absent".to_owned();
    for _ in 0..3 {
        let results = run_writers(&cluster, &[&condition]).into_iter();
        let (mut winners, losers): (Vec<_>, Vec<_>) =
            results.partition(|(_, finished)| finished.exit_code() == Some(0));
        losers.into_iter().for_each(|(_, finished)| finished.expect_failure(7, "/data/file"));
        assert_eq!(winners.len(), 1, "{condition}");
        let (content, finished) = winners.remove(0);
        cluster.assert_content("/data/file", &content);
        condition = format!("--if-version={}", finished.expect_json()["version"]);
    }
}
