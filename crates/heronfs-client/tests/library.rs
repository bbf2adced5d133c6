//! The library against real peers.

mod support;

use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use heronfs_client::{
    Client, Condition, ErrorKind, OpenOptions, PutItem, PutSource, RemotePath, TreePath,
    WriteOptions,
};
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::{Mutation, NAME_LEASE_DURATION, Protection, RemoveMode};
use support::EmbeddedCluster;

fn parse_path(text: &str) -> RemotePath {
    text.parse().unwrap()
}

async fn read_file(client: &Client, path: &RemotePath) -> Bytes {
    let file = client.open(path, OpenOptions::default()).await.unwrap();
    file.read_at(0, file.entry().size as usize).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_of_any_size_give_the_same_content_and_hash() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    for length in [0, 1, 65_536, 65_537, 262_144, 262_145, 900_000] {
        let content: Vec<u8> = (0..length).map(|_| rand::random()).collect();
        let mut upload = client.start_upload(&path.volume, 0);
        let (head, tail) = content.split_at(length / 3);
        for piece in head.chunks(7001) {
            upload.write(piece).await.unwrap();
        }
        upload.write_from(tail).await.unwrap();
        let stored = upload.finish().await.unwrap();
        let entry = client.commit(&path, stored, WriteOptions::default()).await.unwrap();
        assert_eq!(entry.blake3, Some(hash_content(&content)), "{length} bytes");
        assert!(read_file(&client, &path).await == content, "{length} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_scans_with_holes_steps_back_and_a_pause_read_the_right_bytes() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    let mut content = vec![0; (24 << 20) + 77];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    client.put(&path, &content[..], WriteOptions::default()).await.unwrap();
    // Without a cache of its own, every byte comes from a stream.
    client.expect_single_pass();
    let file = client.open(&path, OpenOptions::default()).await.unwrap();
    let scan_file = async |max_gap: usize, pause_offset: usize| {
        let (file, mut offset) = (file.duplicate(), 0);
        let check_range = async |start: usize, end: usize| {
            let range = start as u64..end as u64;
            let query = file.start_hole_query(&range, range.start);
            let pieces = file.read_missing_pieces(range).await;
            if let Some(query) = query {
                // Later reads are within these holes, between them, or span several.
                let starts = (end as u64..query.range.end).step_by(3_000_000);
                let holes = starts.map(|start| start..start + rand::random_range(1..2_500_000));
                file.finish_hole_query(query, Some(holes.collect()));
            }
            let expected = content.get(start..end.min(content.len())).unwrap_or_default();
            assert!(pieces.unwrap().concat() == expected, "wrong bytes in {start}..{end}");
        };
        while offset < content.len() {
            let [middle, end] = [0, 300_000].map(|it| offset + it + rand::random_range(1..300_000));
            tokio::join!(check_range(middle, end), check_range(offset, middle));
            if (offset..end).contains(&pause_offset) {
                // The stream closes meanwhile.
                tokio::time::sleep(std::time::Duration::from_millis(3200)).await;
            }
            offset = end + rand::random_range(0..=max_gap) - rand::random_range(0..100_000);
        }
    };
    tokio::join!(scan_file(0, 5 << 20), scan_file(100_000, usize::MAX), scan_file(1 << 20, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn items_of_a_batch_fail_independently_and_a_listing_spans_pages() {
    let cluster = EmbeddedCluster::start().await;
    let client = cluster.create_client();
    let options = WriteOptions { condition: Condition::Absent, ..WriteOptions::default() };
    client.put(&parse_path("/data/existing"), &b"old"[..], options.clone()).await.unwrap();
    let root = File::open(cluster.directory.path()).unwrap().into();
    let mut items = vec![
        ("/data/existing".to_owned(), PutSource::Bytes("new".into())),
        (
            "/data/unreadable".to_owned(),
            PutSource::File(TreePath { root, relative_path: "missing".into() }),
        ),
        ("/missing/file".to_owned(), PutSource::Bytes("new".into())),
    ];
    items.extend(
        (0..40)
            .map(|index| (format!("/data/d/{index}"), PutSource::Bytes(index.to_string().into()))),
    );
    items.extend(
        (0..1100).map(|index| (format!("/data/d/empty-{index}"), PutSource::Bytes(Bytes::new()))),
    );
    let build_item = |(path, source): (String, _)| PutItem {
        path: parse_path(&path),
        source,
        options: options.clone(),
    };
    let results: Vec<_> = client.put_batch(stream::iter(items).map(build_item)).collect().await;

    let mut failures = Vec::from_iter(
        results.into_iter().filter_map(|(path, result)| Some((path, result.err()?.kind()))),
    );
    failures.sort_by_key(|(path, _)| path.clone());
    let kinds = Vec::from_iter(failures.into_iter().map(|(_, kind)| kind));
    assert_eq!(kinds, [ErrorKind::Conflict, ErrorKind::Other, ErrorKind::NotFound]);
    assert_eq!(read_file(&client, &parse_path("/data/d/39")).await, "39");
    let listing: Vec<_> = client.list(&parse_path("/data/d"), false).try_collect().await.unwrap();
    assert_eq!(listing.len(), 1140);
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_content_is_abandoned_and_founding_is_not_repeated() {
    let cluster = EmbeddedCluster::start().await;
    let (client, volume) = (cluster.create_client(), "data".parse().unwrap());
    let count_pending =
        async || client.get_volume_info(&volume).await.unwrap().usage.pending_upload_count;
    let mut upload = client.start_upload(&volume, 0);
    upload.write(b"content").await.unwrap();
    let stored = upload.finish().await.unwrap();
    let pending_count = count_pending().await;
    drop(stored);
    let wait_for_abandonment = async { while count_pending().await == pending_count {} };
    tokio::time::timeout(Duration::from_secs(30), wait_for_abandonment).await.unwrap();

    for genesis_name in ["genesis", "another-genesis"] {
        assert!(!client.bootstrap(&cluster.directory.path().join(genesis_name), 3).await.unwrap());
    }
    assert_eq!(client.create_volume(&volume).await.unwrap_err().kind(), ErrorKind::Conflict);
}

#[tokio::test(flavor = "multi_thread")]
async fn close_abandons_the_blob_of_an_upload_that_was_just_dropped() {
    let cluster = EmbeddedCluster::start().await;
    let (observer, volume) = (cluster.create_client(), "data".parse().unwrap());
    let count_pending =
        async || observer.get_volume_info(&volume).await.unwrap().usage.pending_upload_count;
    let drop_upload_and_close = async |pending_count| {
        let client = cluster.create_client();
        // An upload of this length takes no spare blob, whose release `close` would wait for.
        let mut upload = client.start_upload(&volume, 16 << 20);
        upload.write(&vec![0; 1 << 20]).await.unwrap();
        while count_pending().await == pending_count {}
        // This reply follows that of the allocation.
        client.get_volume_info(&volume).await.unwrap();
        drop(upload);
        client.close().await;
    };
    // `close` has a short timeout, which a loaded machine can exceed in some attempts.
    for _ in 0..20 {
        let pending_count = count_pending().await;
        // The runtime ends after `close`, as in a process that exits.
        let run_client = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(drop_upload_and_close(pending_count));
        };
        tokio::task::block_in_place(|| std::thread::scope(|scope| drop(scope.spawn(run_client))));
        if count_pending().await == pending_count {
            return;
        }
    }
    panic!("each dropped upload stayed pending");
}

#[tokio::test(flavor = "multi_thread")]
async fn splice_reuses_a_base_only_if_its_copies_are_confirmed() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    let mut content: Vec<u8> = (0..900_000).map(|_| rand::random()).collect();
    let mut base = client.put(&path, &content[..], WriteOptions::default()).await.unwrap();
    let unchanged_ranges = [0..70_000, 70_004..900_000];
    let splice = client.prepare_splice(&base, &unchanged_ranges, 900_002).await.unwrap();
    assert_eq!(splice.upload_ranges, [65_536..131_072, 900_000..900_002]);
    let mut upload = client.start_upload(&path.volume, 0);
    content[70_000..70_004].copy_from_slice(b"abcd");
    content.extend(b"ef");
    upload.write(&[&content[65_536..131_072], b"ef"].concat()).await.unwrap();
    let mut stored = upload.finish().await.unwrap();
    stored.set_splice(splice);
    let entry = client.commit(&path, stored, WriteOptions::default()).await.unwrap();
    assert_eq!(
        (&entry.blobs[0], entry.blobs[1].length, entry.blake3),
        (&base.blobs[0], 65_538, None)
    );
    for source in ["holders", "cache"] {
        assert!(read_file(&client, &path).await == content, "from the {source}");
    }

    base.blobs[0].blob_id.sequence += 1000;
    let client = client.with_timeout(Duration::from_millis(500));
    assert!(client.prepare_splice(&base, &unchanged_ranges, 900_000).await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn check_of_a_truncated_file_counts_only_its_remaining_chunks() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    let chunk_bytes = client.parameters().chunk_size.bytes();
    let content = vec![1; 12 * chunk_bytes as usize];
    let base = client.put(&path, &content[..], WriteOptions::default()).await.unwrap();
    let remaining = 0..8 * chunk_bytes;
    let splice = client.prepare_splice(&base, std::slice::from_ref(&remaining), remaining.end);
    let mut stored = client.start_upload(&path.volume, 0).finish().await.unwrap();
    stored.set_splice(splice.await.unwrap());
    let entry = client.commit(&path, stored, WriteOptions::default()).await.unwrap();
    assert_eq!(entry.blobs, base.blobs);
    let health = client.check_files(&path).try_next().await.unwrap().unwrap();
    assert_eq!(health.copy_histogram.iter().sum::<u64>(), 8);
}

#[tokio::test(flavor = "multi_thread")]
async fn mutation_that_shares_a_blob_without_holders_is_refused() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    let mut entry = client.put(&path, &b"content"[..], WriteOptions::default()).await.unwrap();
    entry.blobs[0].blob_id.sequence += 1000;
    let mutation = Mutation::Copy {
        source: path.path.clone(),
        source_version: None,
        destination: path.path.clone().into(),
        attributes: Default::default(),
        reader_level: None,
    };
    let short_timeout_client = client.with_timeout(Duration::from_millis(500));
    let result = short_timeout_client.mutate_with_blobs(&path.volume, mutation, &entry.blobs).await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::Unavailable);
    assert_eq!(client.stat(&path).await.unwrap().version, entry.version);
}

async fn append_bytes(client: &Client, path: &RemotePath, bytes: Bytes) {
    let read_range = |range: std::ops::Range<u64>| {
        std::future::ready(Ok(bytes.slice(range.start as usize..range.end as usize)))
    };
    client.append(path, bytes.len() as u64, read_range, Default::default()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_appends_land_once_and_a_reader_follows_them() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/log"));
    for (base_bytes, retention) in [(400_000, Duration::from_hours(1)), (1, Duration::ZERO)] {
        client.mutate(&path.volume, Mutation::SetRetention(retention)).await.unwrap();
        client.put(&path, &vec![0; base_bytes][..], WriteOptions::default()).await.unwrap();
        let file = client.open(&path, OpenOptions::default()).await.unwrap();
        let run_writer = async |first_byte: u8| {
            let client = cluster.create_client();
            for byte in first_byte..first_byte + 10 {
                append_bytes(&client, &path, vec![byte].into()).await;
            }
        };
        futures::future::join_all([0, 10, 20, 30].map(run_writer)).await;
        let file = file.open_successor().await.unwrap();
        let mut appended = file.read_at(base_bytes as u64, 100).await.unwrap().to_vec();
        appended.sort();
        assert_eq!(appended, Vec::from_iter(0..40));

        client.put(&path, &b"other"[..], WriteOptions::default()).await.unwrap();
        assert_eq!(file.open_successor().await.err().unwrap().kind(), ErrorKind::Stale);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn append_lands_if_its_base_is_reclaimed_during_its_upload() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/log"));
    client.mutate(&path.volume, Mutation::SetRetention(Duration::ZERO)).await.unwrap();
    let base = client.put(&path, &vec![0; 400_000][..], WriteOptions::default()).await.unwrap();
    let reclaim = tokio::sync::OnceCell::new();
    let reclaim_base = async || {
        client.put(&path, &b"new "[..], WriteOptions::default()).await.unwrap();
        let base_range = 0..base.size;
        let base_ranges = std::slice::from_ref(&base_range);
        while client.prepare_splice(&base, base_ranges, base.size).await.is_some() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let read_range = async |_| {
        reclaim.get_or_init(reclaim_base).await;
        Ok(Bytes::from("line"))
    };
    client.append(&path, 4, read_range, Default::default()).await.unwrap();
    assert_eq!(read_file(&client, &path).await, "new line");
}

#[tokio::test(flavor = "multi_thread")]
async fn held_file_stays_readable_after_its_removal_without_retention() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    client.mutate(&path.volume, Mutation::SetRetention(Duration::ZERO)).await.unwrap();
    client.put(&path, &b"content"[..], WriteOptions::default()).await.unwrap();
    let file = client.open(&path, OpenOptions::default()).await.unwrap();
    let held_file = file.hold().await.unwrap();
    client.remove(&path, RemoveMode::File, Condition::Always).await.unwrap();
    tokio::time::sleep(heronfs_client::LEASE_DURATION).await;
    assert_eq!(held_file.read_at(0, 100).await.unwrap(), "content");
    assert_eq!(file.read_at(0, 100).await.unwrap_err().kind(), ErrorKind::Stale);
}

#[tokio::test(flavor = "multi_thread")]
async fn file_that_changes_during_its_upload_is_refused_even_if_its_mtime_is_restored() {
    let cluster = EmbeddedCluster::start().await;
    let (client, volume) = (cluster.create_client(), "data".parse().unwrap());
    let file = tempfile::tempfile().unwrap();
    file.set_len(16 << 20).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    let upload = client.start_upload(&volume, 0).finish_with_file(file.try_clone().unwrap());
    let mut upload = std::pin::pin!(upload);
    assert!(futures::poll!(&mut upload).is_pending());
    // The kernel's file timestamps advance once in a timer tick.
    tokio::time::sleep(Duration::from_millis(30)).await;
    std::os::unix::fs::FileExt::write_at(&file, b"changed", 0).unwrap();
    file.set_modified(modified).unwrap();
    assert!(upload.await.err().unwrap().to_string().contains("changed while it was read"));
}

#[tokio::test(flavor = "multi_thread")]
#[expect(unsafe_code, reason = "the test writes through a shared mapping")]
async fn file_that_changes_through_a_shared_mapping_during_its_upload_is_refused() {
    const LENGTH: usize = 16 << 20;
    let cluster = EmbeddedCluster::start().await;
    let (client, volume) = (cluster.create_client(), "data".parse().unwrap());
    for directory in [env!("CARGO_TARGET_TMPDIR"), "/dev/shm"] {
        for (is_mapped_before, increment) in [(true, 1), (false, 1), (true, 0)] {
            let path = tempfile::NamedTempFile::new_in(directory).unwrap().into_temp_path();
            std::fs::write(&path, vec![0; LENGTH]).unwrap();
            let map_and_add = |increment| {
                // With `O_NONBLOCK`, this fails if the upload holds a lease.
                let mut options = File::options();
                let file =
                    options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open(&path);
                // SAFETY: nothing else writes to the file or truncates it.
                let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file.unwrap()) }.unwrap();
                add_to_both_ends(&mut mapping, increment);
                mapping
            };
            let mut mapping = is_mapped_before.then(|| map_and_add(1));
            let mut file = File::open(&path).unwrap();
            file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            let upload =
                client.start_upload(&volume, 0).finish_with_file(file.try_clone().unwrap());
            let mut upload = std::pin::pin!(upload);
            // The upload reads no further chunk until it is polled again.
            assert!(futures::poll!(&mut upload).is_pending());
            while file.stream_position().unwrap() == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            match &mut mapping {
                Some(mapping) if increment > 0 => add_to_both_ends(mapping, increment),
                Some(_) => {}
                None => drop(map_and_add(increment)),
            }
            let result =
                upload.await.map(|content| content.length()).map_err(|error| error.to_string());
            assert!(
                match &result {
                    Ok(_) => increment == 0,
                    Err(error) => increment > 0 && error.contains("changed while it was read"),
                },
                "{directory}, is_mapped_before {is_mapped_before}, increment {increment}: {result:?}"
            );
        }
    }
}

/// Each load precedes its store, so on tmpfs the store causes no page fault.
fn add_to_both_ends(content: &mut [u8], increment: u8) {
    for index in [0, content.len() - 1] {
        content[index] = std::hint::black_box(content[index]) + increment;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rename_or_removal_of_a_directory_outlasts_the_leases_on_its_name() {
    let cluster = EmbeddedCluster::start().await;
    let client = cluster.create_client();
    let [directory, file, renamed] = ["/data/old", "/data/old/file", "/data/new"].map(parse_path);
    let check_duration = async |mutation: BoxFuture<'_, bool>| {
        let started_at = Instant::now();
        assert!(mutation.await && started_at.elapsed() >= NAME_LEASE_DURATION);
    };
    for mode in [RemoveMode::EmptyDirectory, RemoveMode::Single, RemoveMode::Recursive] {
        client.create_directory(&directory, WriteOptions::default()).await.unwrap();
        let rename = client.rename(&directory, &renamed, WriteOptions::default());
        check_duration(rename.map(|result| result.is_ok()).boxed()).await;
        let removal = client.remove(&renamed, mode, Condition::Always);
        check_duration(removal.map(|result| result.unwrap() == 1).boxed()).await;
    }
    // The removal of an object also removes its implicit directory.
    client.put(&file, &b""[..], WriteOptions::default()).await.unwrap();
    let mode = RemoveMode::Object { is_directory: false };
    let removal = client.remove(&file, mode, Condition::Always);
    check_duration(removal.map(|result| result.unwrap() == 2).boxed()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recursive_removal_does_not_continue_in_a_tree_that_takes_its_path() {
    let cluster = EmbeddedCluster::start().await;
    let (client, run) = (cluster.create_client(), parse_path("/data/run"));
    let links = (0..4000).map(|index| PutItem {
        path: run.join(&format!("{index:04}")).unwrap(),
        source: PutSource::Symlink("target".to_owned()),
        options: WriteOptions::default(),
    });
    assert!(client.put_batch(stream::iter(links)).all(async |(_, result)| result.is_ok()).await);
    client
        .put(&parse_path("/data/next/file"), &b"next"[..], WriteOptions::default())
        .await
        .unwrap();

    // Each poll starts at most one of the four steps.
    let mut removal = client.remove(&run, RemoveMode::Recursive, Condition::Always).boxed();
    while client.stat(&parse_path("/data/run/0000")).await.is_ok() {
        assert!(futures::poll!(&mut removal).is_pending());
    }
    for (source, destination) in [("/data/run", "/data/previous"), ("/data/next", "/data/run")] {
        let (source, destination) = (parse_path(source), parse_path(destination));
        client.rename(&source, &destination, WriteOptions::default()).await.unwrap();
    }
    assert_eq!(removal.await.unwrap_err().kind(), ErrorKind::Conflict);
    assert_eq!(read_file(&client, &parse_path("/data/run/file")).await, "next");
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_of_a_removed_file_starts_only_within_its_lease_or_by_version() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    let entry = client.put(&path, &b"content"[..], WriteOptions::default()).await.unwrap();
    let file = client.open(&path, OpenOptions::default()).await.unwrap();
    let options = OpenOptions { version: Some(entry.version), ..OpenOptions::default() };
    let pinned_file = client.open(&path, options).await.unwrap();
    let early_stream = file.read_range(0..7);
    client.remove(&path, RemoveMode::File, Condition::Always).await.unwrap();
    tokio::time::sleep(heronfs_client::LEASE_DURATION).await;
    for range in [0..7, 7..8] {
        assert_eq!(file.read_range(range).next().await.unwrap_err().kind(), ErrorKind::Stale);
    }
    assert_eq!(pinned_file.read_at(0, 7).await.unwrap_err().kind(), ErrorKind::Stale);
    assert_eq!(pinned_file.allow_retained_at_offsets().read_at(0, 7).await.unwrap(), "content");
    for mut stream in [early_stream, pinned_file.read_range(0..7)] {
        assert_eq!(stream.next().await.unwrap().unwrap(), "content");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_needs_no_chunk_that_an_edit_has_cut_off() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/file"));
    let chunk_bytes = client.parameters().chunk_size.bytes();
    let content = vec![1; 4 * chunk_bytes as usize];
    let base = client.put(&path, &content[..], WriteOptions::default()).await.unwrap();
    let kept_range = 0..3 * chunk_bytes;
    let splice = client.prepare_splice(&base, std::slice::from_ref(&kept_range), kept_range.end);
    let mut stored = client.start_upload(&path.volume, 0).finish().await.unwrap();
    stored.set_splice(splice.await.unwrap());
    client.commit(&path, stored, WriteOptions::default()).await.unwrap();
    for index in 0..3 {
        let chunks = std::fs::read_dir(cluster.directory.path().join(format!("{index}/chunks")));
        let last_path = chunks.unwrap().map(|chunk| chunk.unwrap().path()).max().unwrap();
        std::fs::remove_file(last_path).unwrap();
    }
    client.copy(&path, None, &parse_path("/data/copy"), WriteOptions::default()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn write_that_reuses_the_name_of_a_directory_outlasts_the_leases_on_it() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/queue"));
    client.create_directory(&path, WriteOptions::default()).await.unwrap();
    for index in 0..20 {
        let moved_path = parse_path(&format!("/data/moved-{index}"));
        let (source, condition) = (path.path.clone(), Condition::Always);
        let destination = WriteOptions::default().build_destination(&moved_path);
        let mutation = match index % 2 {
            0 => Mutation::Rename { source, destination },
            _ => Mutation::Remove {
                path: source,
                condition,
                mode: RemoveMode::EmptyDirectory,
                command_id: None,
            },
        };
        // Unlike `rename` and `remove`, this does not wait for the leases.
        let started_at = Instant::now();
        client.mutate(&path.volume, mutation).await.unwrap();
        client.create_directory(&path, WriteOptions::default()).await.unwrap();
        assert!(started_at.elapsed() >= NAME_LEASE_DURATION, "round {index}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reservation_of_a_removed_directory_fails() {
    let cluster = EmbeddedCluster::start().await;
    let (client, path) = (cluster.create_client(), parse_path("/data/directory"));
    let entry = client.create_directory(&path, WriteOptions::default()).await.unwrap();
    client.remove(&path, RemoveMode::EmptyTree, Condition::Always).await.unwrap();
    let directory = RemotePath::from_node(path.volume, entry.node_id());
    // An attempt that takes over 1 s is not awaited.
    for _ in 0..20 {
        if let Err(error) = cluster.create_client().reserve_directory(&directory).await {
            return assert_eq!(error.kind(), ErrorKind::NotFound);
        }
    }
    panic!("the removed directory was reserved");
}

#[tokio::test(flavor = "multi_thread")]
async fn exclusive_creation_that_loses_a_race_in_a_protected_directory_is_a_conflict() {
    let cluster = EmbeddedCluster::start().await;
    let (client, directory) = (cluster.create_client(), parse_path("/data/protected"));
    client.create_directory(&directory, WriteOptions::default()).await.unwrap();
    let protection = Protection { after: Duration::ZERO, until: None };
    client.set_protection(&directory, Some(protection)).await.unwrap();
    for index in 0..20 {
        let path = parse_path(&format!("/data/protected/{index}"));
        // Some of these are between their two queries when the file appears.
        let checks = futures::future::join_all((0..4).map(async |_| {
            loop {
                if let Err(error) = client.check_destination(&path, Condition::Absent).await {
                    return error.kind();
                }
            }
        }));
        let (kinds, result) =
            tokio::join!(checks, client.put(&path, &b""[..], WriteOptions::default()));
        result.unwrap();
        let expected = client.check_destination(&path, Condition::Absent).await.unwrap_err().kind();
        assert_eq!(kinds, [expected; 4]);
    }
}
