//! The order of a lock in one volume with the mutations of another, against real peers.

mod support;

use std::sync::Arc;
use std::time::Duration;

use heronfs_client::{Client, Error, LockMode, NodeId, NodeLock, VolumeFence, WriteOptions};
use support::EmbeddedCluster;

#[tokio::test(flavor = "multi_thread")]
async fn next_holder_waits_for_a_delayed_mutation_in_another_volume() {
    let cluster = EmbeddedCluster::start().await;
    let (first, second, volume) =
        (cluster.create_client(), cluster.create_client(), "other".parse().unwrap());
    first.create_volume(&volume).await.unwrap();
    let create_lock = |client: &Client| {
        Arc::new(NodeLock::new(client.clone(), "data".parse().unwrap(), NodeId(9)))
    };
    let (first_lock, second_lock) = (create_lock(&first), create_lock(&second));
    first_lock.set_mode(Some(LockMode::Exclusive)).await.unwrap();
    let _first_fence = VolumeFence::new(first_lock);
    let wait_as_next_holder = async |timeout| {
        let _fence = VolumeFence::new(second_lock.clone());
        second.with_timeout(timeout).wait_for_earlier_holders(&volume).await
    };

    let path = "/other/new".parse().unwrap();
    let create_directory = || Box::pin(first.create_directory(&path, WriteOptions::default()));
    let (mut creation, mut completed_count) = (create_directory(), 0);
    // A mutation usually advances by one request at a time, until it blocks the next holder.
    loop {
        if futures::poll!(&mut creation).is_ready() {
            (creation, completed_count) = (create_directory(), completed_count + 1);
            assert!(completed_count < 20, "no holder would have waited");
        }
        let result = wait_as_next_holder(Duration::from_millis(500)).await;
        if matches!(result, Err(Error::Unavailable(cause)) if cause.contains("earlier holder")) {
            break;
        }
    }
    creation.await.unwrap();
    wait_as_next_holder(second.timeout()).await.unwrap();
}
