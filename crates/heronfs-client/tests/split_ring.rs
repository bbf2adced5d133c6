//! A client whose seeds are in two rings.

mod support;

use std::fs;
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use heronfs_client::{Client, ClientConfig, Credential, RemotePath, WriteOptions};
use support::EmbeddedCluster;

#[tokio::test(flavor = "multi_thread")]
async fn fsck_counts_the_copies_in_both_parts_of_a_split_ring() {
    let cluster = EmbeddedCluster::start().await;
    let (client, root) = (cluster.create_client(), "/data".parse::<RemotePath>().unwrap());
    // The key of a file decides which peers a lookup asks first.
    for index in 0..32 {
        let path = format!("/data/{index}").parse().unwrap();
        let mut upload = client.start_upload(&root.volume, 0);
        upload.write(&[7; 1000]).await.unwrap();
        client
            .commit(&path, upload.finish().await.unwrap(), WriteOptions::default())
            .await
            .unwrap();
    }

    // A peer without seeds has a fourth copy, which is the third without zone 0.
    let [source, target] = ["0/chunks", "3/chunks"].map(|name| cluster.directory.path().join(name));
    fs::create_dir_all(&target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
    let seeds = [cluster.seeds.clone(), vec![cluster.start_peer(3, &[]).await]].concat();
    let credential = Credential::load(&cluster.credential_path).unwrap();
    let client = Client::new(&credential, ClientConfig::new(seeds)).unwrap();
    let (deadline, mut healthy_count) = (Instant::now() + Duration::from_secs(30), 0);
    // A file is at risk until its chunk is gossiped, and one check can find all copies by chance.
    while healthy_count < 10 {
        assert!(Instant::now() < deadline, "fsck misses the copy in the other part");
        let files = client.check_files_without_zones(&root, &["0".to_owned()]);
        let is_at_risk = files.try_any(async |file| file.is_at_risk()).await.unwrap();
        healthy_count = if is_at_risk { 0 } else { healthy_count + 1 };
    }
}
