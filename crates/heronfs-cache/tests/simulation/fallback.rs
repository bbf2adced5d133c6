//! When a client leaves the cache, and what it holds afterwards.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use heronfs_cache::CachedEvent;
use heronfs_exchange::{Locator, MAX_READ_AHEAD_BLOCKS, Origin, StreamEvent};
use heronfs_proto::{Access, BootTime, GrantRemoval, Revocations};
use tokio::time::{sleep, timeout};

use crate::cluster::{READ_TIMEOUT, ReadResult, open_stream};
use crate::start_with_long_file;
use crate::volume::VOLUME_ID;

#[test]
fn paused_stream_takes_only_its_window_after_a_fallback() {
    let (mut scenario, blob) = start_with_long_file(Duration::ZERO);
    let (read, volume) = (scenario.describe_whole_read(blob), scenario.cluster.volume.clone());
    scenario.cluster.is_peer_paused = true;
    let handle = scenario.cluster.readers.runtime.spawn(async move {
        let mut stream = open_stream(&read, heronfs_cache::Host::create_locator(&volume));
        stream.advance(0, MAX_READ_AHEAD_BLOCKS);
        sleep(Duration::from_secs(10)).await;
        let mut origins = Vec::new();
        while let Some(event) = stream.receive_event().now_or_never() {
            if let Some(StreamEvent::Blocks(blocks)) = event.map(|it| it.event) {
                origins.extend(blocks.iter().map(|delivered| delivered.origin));
            }
        }
        ReadResult { origins, is_complete: false }
    });
    // The window has 128 of the 176 blocks, and its last batch can exceed it.
    let block_count = scenario.cluster.finish_read(handle).origins.len();
    assert!((128..144).contains(&block_count), "the stream has taken {block_count} blocks");
}

#[test]
fn client_leaves_a_peer_that_reaches_no_holder() {
    let (mut scenario, blob) = start_with_long_file(Duration::ZERO);
    let holders = std::mem::take(&mut scenario.cluster.volume.0.lock().holders);
    let locator: Locator = Arc::new(move |_, _| std::future::ready(holders.clone()).boxed());
    let read = scenario.describe_whole_read(blob);
    let handle = scenario.cluster.readers.runtime.spawn(async move {
        let mut stream = open_stream(&read, locator);
        stream.advance(0, MAX_READ_AHEAD_BLOCKS);
        let event = timeout(Duration::from_secs(3), stream.receive_event()).await;
        let is_complete =
            matches!(event, Ok(Some(CachedEvent { event: StreamEvent::Blocks(_), .. })));
        ReadResult { origins: Vec::new(), is_complete }
    });
    assert!(scenario.cluster.finish_read(handle).is_complete, "no block has arrived in 3 s");
}

#[test]
fn read_through_the_cache_outlasts_its_timeout_while_later_blocks_arrive() {
    let (mut scenario, blob) = start_with_long_file(Duration::from_millis(700));
    scenario.cluster.volume.0.lock().first_chunk_at = BootTime::now() + READ_TIMEOUT * 3 / 2;
    let handle = scenario.cluster.start_read(scenario.describe_whole_read(blob.clone()));
    assert!(scenario.cluster.finish_read(handle).is_complete);
    assert!(scenario.is_read_from_cache(&blob));
}

#[test]
fn slow_stream_keeps_the_cache_after_the_end_of_its_first_capability() {
    let (mut scenario, blob) = start_with_long_file(Duration::ZERO);
    assert!((0..3).any(|_| scenario.is_read_from_cache(&blob)));
    let sequence = scenario.sequence + 1;
    let renewed = scenario.cluster.issue_capability(&scenario.user, &blob, sequence + 1);
    let (read, volume) = (scenario.describe_whole_read(blob), scenario.cluster.volume.clone());
    let handle = scenario.cluster.readers.runtime.spawn(async move {
        let mut stream = open_stream(&read, heronfs_cache::Host::create_locator(&volume));
        // The window has 128 of the 176 blocks, so the connection stays in use.
        for consumed_count in 0..=48 {
            stream.advance(consumed_count, MAX_READ_AHEAD_BLOCKS);
            sleep(Duration::from_secs(3)).await;
            stream.update_capability(&renewed);
        }
        let mut origins = Vec::new();
        while let Ok(Some(CachedEvent { event: StreamEvent::Blocks(blocks), .. })) =
            timeout(Duration::from_secs(1), stream.receive_event()).await
        {
            origins.extend(blocks.iter().map(|delivered| delivered.origin));
        }
        ReadResult { origins, is_complete: true }
    });
    let expired_at = BootTime::now() + Duration::from_secs(120);
    scenario.cluster.run_until("the capability expires", |_| BootTime::now() >= expired_at);
    // Like an expiry, this refuses the capabilities below `sequence`.
    let (user, time) = (scenario.user.identity().name.clone(), SystemTime::now().into());
    let (volume_id, remaining_access) = (VOLUME_ID, Access::None);
    let grant_removals = vec![GrantRemoval { user, volume_id, remaining_access, sequence, time }];
    let revocations = Revocations { grant_removals, ..Revocations::default() };
    scenario.cluster.network.add_revocations(revocations);
    scenario.cluster.run_until("the read ends", |_| handle.is_finished());
    let origins = scenario.cluster.finish_read(handle).origins;
    assert_eq!(origins, [Origin::Cache; 176]);
}
