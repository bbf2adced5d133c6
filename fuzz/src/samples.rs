//! Valid messages with small identifiers, from which mutation reaches the handlers.

use heronfs_proto::control::{Request, Subject};
use heronfs_proto::index::*;
use heronfs_proto::path::VolumePath;
use heronfs_proto::*;

pub const VOLUME: &str = "data";

pub fn build_contact(index: u8) -> Contact {
    let peer_id = PeerId((u128::from(index) * 0x1d) << 120 | 1);
    Contact { peer_id, address: ([127, 0, 0, index], 1).into() }
}

/// The roles are admin, peer, user, and from 3 on users of other names.
pub fn build_identity(index: u8) -> Identity {
    let role = *[Role::Admin, Role::Peer].get(usize::from(index)).unwrap_or(&Role::User);
    Identity { key_id: PeerId(index.into()), role, name: format!("u{index}") }
}

pub fn build_blob_id(sequence: u64) -> BlobId {
    BlobId { volume_id: VolumeId::new(VOLUME, 1), epoch: 0, sequence }
}

fn parse_path(text: &str) -> VolumePath {
    text.parse().unwrap()
}

fn build_content(sequence: u64) -> Content {
    let chunk_hashes = ChunkHashes {
        blob_id: build_blob_id(sequence),
        first_chunk_index: 0,
        hashes: vec![Hash([1; 32])],
    };
    Content {
        blobs: vec![BlobManifest {
            chunk_hashes,
            length: 100,
            striping: Default::default(),
            key: None,
        }],
        etag: Some("e".into()),
        ..Content::default()
    }
}

/// Returns a session that uses every kind of index request.
pub fn list_index_requests() -> Vec<IndexRequest> {
    let (attributes, condition) = (Attributes::default, Condition::Always);
    let (file, upload_id) = (|| parse_path("a/b"), MultipartId(2));
    let mutations = [
        Mutation::CreateMultipart { path: file(), attributes: attributes() },
        Mutation::CommitPart { path: file(), upload_id, part_number: 1, content: build_content(0) },
        Mutation::CompleteMultipart {
            destination: file().into(),
            upload_id,
            parts: vec![(1, "e".into())],
            etag: "e-1".into(),
        },
        Mutation::Commit {
            destination: file().into(),
            content: build_content(1),
            attributes: attributes(),
        },
        Mutation::Splice {
            destination: file().into(),
            base: Some(VersionId(5)),
            content: Content::default(),
            slices: vec![BlobSlice { blob_index: 0, offset: 1, length: 2 }],
            attributes: attributes(),
            reader_level: None,
        },
        Mutation::Copy {
            source: file(),
            source_version: None,
            destination: parse_path("c").into(),
            attributes: attributes(),
            reader_level: None,
        },
        Mutation::CreateSnapshot { directory: VolumePath::ROOT, name: "s".parse().unwrap() },
        Mutation::Rename { source: parse_path("c"), destination: parse_path("d/e").into() },
        Mutation::CreateSymlink {
            destination: parse_path("l").into(),
            target: "a".into(),
            attributes: attributes(),
        },
        Mutation::Remove {
            path: parse_path("d"),
            condition,
            mode: RemoveMode::Recursive,
            command_id: None,
        },
        Mutation::ReplaceBlob {
            blob_id: build_blob_id(1),
            manifest: BlobManifest {
                key: Some(heronfs_proto::index::BlobKey([1; 32])),
                ..build_content(3).blobs.remove(0)
            },
        },
        Mutation::Grant { user: "u2".into(), access: Access::Write },
        Mutation::GrantOwnership { user: "u3".into() },
        Mutation::SetProtection {
            directory: VolumePath::ROOT,
            protection: Some(heronfs_proto::index::Protection {
                after: std::time::Duration::from_secs(50),
                until: None,
            }),
        },
        Mutation::Purge { path: parse_path("d"), start_after: None },
        Mutation::CreateSnapshot { directory: VolumePath::ROOT, name: "t".parse().unwrap() },
        Mutation::DeleteSnapshot { directory: VolumePath::ROOT, name: "t".parse().unwrap() },
        Mutation::SetQuota(Some(250)),
        Mutation::SetRetention(std::time::Duration::from_secs(100)),
    ];
    let queries = [
        Query::build_open(file(), None, 1..99),
        Query::GetChunkHashes { blob_id: build_blob_id(1), chunk_range: 0..2 },
        Query::List {
            directory: VolumePath::ROOT,
            name_prefix: "a".into(),
            start_after: "a/".into(),
            is_recursive: true,
            limit: 2,
        },
        Query::ListVersions { path: file(), is_recursive: true, start_after: None, limit: 2 },
        Query::Stat { path: parse_path(".snap/s/c"), version: None },
        Query::ListPreservedFiles { directory: VolumePath::ROOT, start_after: None, limit: 2 },
        Query::ListPlaintextBlobs { start_after: None, includes_pending: true },
        Query::GetBlobStatuses(vec![build_blob_id(2)]),
    ];
    let uploads = [
        UploadRequest::Begin { blob_count: 4, expected_bytes: 1, nonce: None },
        UploadRequest::KeepAlive(vec![build_blob_id(2)]),
        UploadRequest::Reserve { blob_id: build_blob_id(2), length: 100 },
    ];
    let mutations = mutations.into_iter().zip(0..).map(|(mutation, nonce)| IndexRequest::Mutate {
        request_id: RequestId { sequence: 1, nonce },
        mutations: vec![mutation],
    });
    uploads
        .map(IndexRequest::Upload)
        .into_iter()
        .chain(mutations)
        .chain(queries.map(IndexRequest::from_query))
        .collect()
}

pub fn list_requests() -> Vec<Request> {
    let segment_id = SegmentId { blob_id: build_blob_id(0), index: 0 };
    let group = RingKey::from_volume_name(VOLUME);
    let subjects = [
        Subject::Swarm(group),
        Subject::Voters(group),
        Subject::Peer(group),
        Subject::IndexSwarm(group),
        Subject::Holders(segment_id),
        Subject::Placement(segment_id),
    ];
    let others =
        [Request::ConfirmCopies(vec![segment_id]), Request::GetStatus, Request::ListIndexPeers];
    let index_requests = list_index_requests().into_iter().map(|request| Request::Index {
        group,
        request,
        timeout: std::time::Duration::from_secs(30),
    });
    let lookups =
        [Request::Locate, Request::Resolve, Request::Forward].map(|kind| subjects.map(kind));
    lookups.into_iter().flatten().chain(others).chain(index_requests).collect()
}
