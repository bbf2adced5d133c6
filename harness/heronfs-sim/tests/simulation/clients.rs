//! Leases, concurrent writers and lost replies.

use std::time::Duration;

use heronfs_client::{Error, ErrorKind};
use heronfs_proto::ChunkId;
use heronfs_proto::index::{Attributes, Destination, IndexError, Mutation};
use heronfs_sim::CachedFile;

use crate::fixture::{Cluster, SECOND, build_path};

#[test]
fn client_paused_across_an_overwrite_revalidates_before_it_serves_its_cache() {
    // The pause begins between reads, or while the reply that grants the lease is on its way.
    for pause_delay in (0..12).map(|step| Duration::from_micros(300 * step)).chain([SECOND]) {
        let mut cluster = Cluster::start(1, 3);
        cluster.put("file", 1).unwrap();
        let (reader, peers) = (cluster.add_client(), cluster.list_peers());
        cluster.set_clock_error(peers[0], 3600 * SECOND, true);
        cluster.set_clock_error(peers[1], 3600 * SECOND, false);
        let last_read = cluster.start_operation(reader, async |mut io| {
            io.timeout = 120 * SECOND;
            let mut file = CachedFile::new(build_path("file"));
            file.read(&io).await.unwrap();
            io.sleep(2 * SECOND).await;
            file.read(&io).await.unwrap()
        });
        cluster.advance_time(pause_delay);
        cluster.pause_host(reader);
        cluster.advance_time(SECOND);
        let new_version = cluster.put("file", 1).unwrap();
        cluster.advance_time(60 * SECOND);
        cluster.resume_host(reader);
        assert_eq!(cluster.wait_for_operation(last_read), Some(new_version));
    }
}

#[test]
fn all_concurrent_writers_succeed_without_a_condition_and_one_with_it() {
    let mut cluster = Cluster::start(2, 10);
    let clients: Vec<_> = (0..8).map(|_| cluster.add_client()).collect();
    for (has_condition, expected_count) in [(false, 8), (true, 1)] {
        let condition = Some(cluster.read("file").unwrap()).filter(|_| has_condition);
        let writes: Vec<_> = (clients.iter())
            .map(|&client| {
                cluster.start_operation(client, async move |io| {
                    let path = build_path("file");
                    io.commit_blob(&path, io.upload_blob(&path.volume, 1).await?, condition).await
                })
            })
            .collect();
        let results: Vec<_> =
            writes.into_iter().map(|write| cluster.wait_for_operation(write)).collect();
        assert!(results.iter().all(|result| {
            result.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::Conflict)
        }));
        let versions: Vec<_> = results.into_iter().flatten().collect();
        assert_eq!(versions.len(), expected_count);
        assert_eq!(
            cluster.read("file").unwrap(),
            versions.into_iter().max_by_key(|file| file.version)
        );
    }
}

#[test]
fn conditional_commit_whose_reply_is_lost_succeeds_once() {
    let mut cluster = Cluster::start(3, 5);
    let (writer, observer) = (cluster.client, cluster.add_client());
    let write = cluster.start_operation(writer, async |io| {
        let path = build_path("file");
        io.commit_blob(&path, io.upload_blob(&path.volume, 1).await?, Some(None)).await
    });
    // Every reply is lost from the moment that a voter has the commit.
    let (deadline, mutation_count) = (cluster.now() + SECOND, cluster.counters().mutation_count);
    while cluster.counters().mutation_count == mutation_count {
        assert!(cluster.handle_next_event(deadline));
    }
    for peer in cluster.list_peers() {
        cluster.cut_link(peer, writer);
    }
    cluster.advance_time(8 * SECOND);
    cluster.client = observer;
    let visible_version = cluster.read("file").unwrap();
    assert!(visible_version.is_some() && !write.is_finished());
    cluster.heal_network();
    assert_eq!(cluster.wait_for_operation(write).ok(), visible_version);
}

#[test]
fn directories_cannot_be_moved_into_each_other_concurrently() {
    let mut cluster = Cluster::start(4, 3);
    let client = cluster.client;
    let mut start_mutation = |mutation| {
        cluster.start_operation(client, async move |io| {
            io.mutate(&build_path("a").volume, mutation).await
        })
    };
    let create = |name| Mutation::CreateDirectory {
        destination: build_path(name).path.into(),
        attributes: Attributes::default(),
    };
    let creations = ["a", "b"].map(|name| start_mutation(create(name)));
    creations.into_iter().for_each(|creation| drop(cluster.wait_for_operation(creation).unwrap()));
    let renames = [("a", "a/a"), ("a", "b/a"), ("b", "a/b")].map(|(source, destination)| {
        let destination =
            Destination { create_parents: false, ..build_path(destination).path.into() };
        let mutation = Mutation::Rename { source: build_path(source).path, destination };
        cluster.start_operation(client, async move |io| {
            io.mutate(&build_path("a").volume, mutation).await
        })
    });
    let [into_itself, first, second] = renames.map(|rename| cluster.wait_for_operation(rename));
    assert!(matches!(
        into_itself,
        Err(Error::Index(IndexError::MoveIntoItself(_) | IndexError::NotFound(_)))
    ));
    assert!(first.is_ok() != second.is_ok(), "{first:?}, {second:?}");
}

#[test]
fn names_come_back_byte_for_byte_after_a_recovery() {
    let mut cluster = Cluster::start(5, 3);
    let mut names =
        ["caf\u{e9}", "cafe\u{301}", " a b ", "*?\"'\\:%", &"x".repeat(255)].map(str::to_owned);
    for name in &names {
        cluster.put(name, 1).unwrap();
    }
    for peer in cluster.list_peers() {
        cluster.power_off(peer);
        cluster.start_peer(peer);
    }
    names.sort();
    assert_eq!(cluster.list_names(), names);
}

#[test]
fn write_succeeds_if_one_of_three_copies_has_other_content_before_the_commit() {
    for (is_packed, chunk_count, is_partial) in
        [(false, 2, false), (false, 2, true), (true, 1, false)]
    {
        let mut config = heronfs_sim::SimulationConfig::new(3);
        config.parameters.target_copies = 3;
        let (mut cluster, path) = (Cluster::start_with_config(config, 9), build_path("file"));
        let (client, volume) = (cluster.client, path.volume.clone());
        let blob = cluster.run_operation(client, async move |mut io| {
            io.packs_files = is_packed;
            io.upload_blob(&volume, chunk_count).await.unwrap()
        });
        cluster.advance_time(SECOND);
        let chunk_id = ChunkId { blob_id: blob.manifest.chunk_hashes.blob_id, index: 0 };
        let holders = cluster.list_holders(chunk_id);
        assert_eq!((holders.len(), chunk_id.blob_id.is_packed()), (3, is_packed));
        cluster.replace_chunk(holders[0], chunk_id);
        if is_partial {
            cluster.remove_chunk_file(holders[0], ChunkId { index: 1, ..chunk_id });
        }
        let file = cluster
            .run_operation(client, async move |io| io.commit_blob(&path, blob, None).await)
            .unwrap();
        assert_eq!(cluster.read("file").unwrap(), Some(file));
    }
}

#[test]
fn packed_file_is_confirmed_by_its_direct_upload_unless_its_commit_is_delayed() {
    let mut cluster = Cluster::start(3, 9);
    for (delay, has_copies) in [(0, true), (3, true), (3, false)] {
        let (client, path) = (cluster.client, build_path("file"));
        let volume = path.volume.clone();
        let blob = cluster.run_operation(client, async move |mut io| {
            io.packs_files = true;
            io.upload_blob(&volume, 1).await.unwrap()
        });
        let chunk_id = ChunkId { blob_id: blob.manifest.chunk_hashes.blob_id, index: 0 };
        for &holder in cluster.list_holders(chunk_id).iter().filter(|_| !has_copies) {
            cluster.remove_chunk_file(holder, chunk_id);
        }
        cluster.advance_time(delay * SECOND);
        let earlier_count = cluster.counters().confirmation_count;
        let result =
            cluster.run_operation(client, async move |io| io.commit_blob(&path, blob, None).await);
        assert_eq!(result.is_ok(), has_copies);
        assert_eq!(cluster.counters().confirmation_count > earlier_count, delay > 0);
    }
}
