//! Roles, grants and the root group.

use heronfs_namespace::Genesis;
use heronfs_namespace::{Operation, ReplayRules};
use heronfs_proto::index::*;
use heronfs_proto::path::Name;
use heronfs_proto::{Access, Role, VolumeId};

use crate::fixture::*;

fn build_grant(user: &str, access: Access) -> Mutation {
    Mutation::Grant { user: user.into(), access }
}

#[test]
fn each_identity_has_exactly_its_granted_access() {
    let mut group = Group::create_volume();
    let entry = group.put_file("file", 1).unwrap();
    group.apply_batch(vec![
        build_grant("reader", Access::Read),
        build_grant("writer", Access::Write),
        build_grant("former", Access::Write),
        build_grant("former", Access::None),
    ]);
    for (role, name, access) in [
        (Role::User, "reader", Access::Read),
        (Role::User, "writer", Access::Write),
        (Role::User, "former", Access::None),
        (Role::User, "admin", Access::None),
        (Role::Peer, "writer", Access::None),
    ] {
        group.identity = build_identity(role, name);
        let path = parse_path("file");
        for query in [
            Query::build_open(path.clone(), None, 0..1),
            Query::ListVersions { path, is_recursive: false, start_after: None, limit: 1 },
            Query::Renew(entry.version),
            Query::GetChunkHashes { blob_id: entry.blobs[0].blob_id, chunk_range: 0..1 },
        ] {
            assert_eq!(group.run_query(query).is_ok(), access >= Access::Read, "{role:?} {name}");
        }
        let begin = IndexRequest::Upload(UploadRequest::Begin {
            blob_count: 1,
            expected_bytes: 0,
            nonce: None,
        });
        assert_eq!(group.apply_request(begin).is_ok(), access == Access::Write);
        assert_eq!(
            group.apply_mutation(build_commit("new", Content::default())).is_ok(),
            access == Access::Write
        );
        let expected = match (role, access) {
            (Role::User, Access::None) => IndexError::NoGrant(name.into()),
            _ => IndexError::RoleDenied(name.into()),
        };
        assert_eq!(group.apply_mutation(Mutation::SetQuota(None)), Err(expected.clone()));
        let error = group.apply_mutation(build_grant(name, Access::Write)).unwrap_err();
        match access {
            Access::None => assert_eq!(error, expected),
            _ => assert_eq!(error.get_restriction(), Some(&WriteRestriction::OwnerRequired)),
        }
        assert_eq!(group.run_query(Query::GetBlobStatuses(Vec::new())).is_ok(), role == Role::Peer);
    }
}

#[test]
fn upload_belongs_to_the_key_that_began_it() {
    let mut group = Group::create_volume();
    let blob_id = group.begin_upload();
    group.identity = build_identity(Role::Admin, "other");
    let result = group.apply_request(IndexRequest::Upload(UploadRequest::KeepAlive(vec![blob_id])));
    assert!(matches!(result, Ok(Reply::Uploads { blob_ids, .. }) if blob_ids.is_empty()));
    group.apply_request(IndexRequest::Upload(UploadRequest::Abandon(vec![blob_id]))).unwrap();
    group.apply_mutation(build_commit("file", build_content(blob_id, 1))).unwrap_err();
    assert_eq!(group.get_blob_status(blob_id), BlobStatus::Pending);
}

#[test]
fn duplicate_of_a_denied_write_stays_denied_after_a_grant() {
    let mut group = Group::create_volume();
    group.apply_mutation(build_grant("analyst", Access::Read)).unwrap();
    let request_id = group.create_request_id();
    let request = IndexRequest::Mutate {
        request_id,
        mutations: vec![build_commit("file", Content::default())],
    };
    let operation = Operation::Request { identity: build_identity(Role::User, "analyst"), request };
    let denial = group.apply_operation(operation.clone());
    group.apply_mutation(build_grant("analyst", Access::Write)).unwrap();
    assert_eq!(group.apply_operation(operation), denial);
    assert!(group.get_entry("file").is_err());
}

#[test]
fn stored_reply_gives_no_capability_after_the_grant_is_removed() {
    let mut group = Group::create_volume();
    let (admin, user) = (group.identity.clone(), build_identity(Role::User, "analyst"));
    group.apply_mutation(build_grant("analyst", Access::Write)).unwrap();
    let request_id = group.create_request_id();
    let nonce = Some(request_id.nonce);
    let begin =
        IndexRequest::Upload(UploadRequest::Begin { blob_count: 1, expected_bytes: 0, nonce });
    group.identity = user.clone();
    group.apply_request(begin.clone()).unwrap();
    group.identity = admin;
    group.apply_mutation(build_grant("analyst", Access::Read)).unwrap();
    group.identity = user;
    for result in [group.apply_request(begin), group.apply_request(IndexRequest::Abort(request_id))]
    {
        assert!(matches!(result, Err(IndexError::AccessDenied { .. })), "{result:?}");
    }
}

#[test]
fn root_group_assigns_one_uuid_to_a_name() {
    let mut root = Group::from_genesis(&Genesis::Root);
    let name: Name = "data".parse().unwrap();
    let build_creation = |nonce| Mutation::CreateVolume {
        name: name.clone(),
        volume_id: VolumeId::new("data", nonce),
        voters: Vec::new(),
    };
    assert_eq!(
        root.run_query(Query::GetVolume(name.clone())),
        Err(IndexError::NoSuchVolume(name.clone()))
    );
    let first_outcome = root.apply_mutation(build_creation(1)).unwrap();
    assert_eq!(root.apply_mutation(build_creation(2)), Ok(first_outcome));
    root.apply_mutation(Mutation::MarkVolumeFounded { name: name.clone() }).unwrap();
    assert_eq!(
        root.apply_mutation(build_creation(3)),
        Err(IndexError::AlreadyExists("/data".into()))
    );
    root.apply_mutation(Mutation::Revoke { name: "analyst".into(), ignores_machine: true })
        .unwrap();

    root.identity = build_identity(Role::Peer, "fleet");
    assert_eq!(
        root.run_query(Query::ListRevocations),
        Ok(Reply::Revocations(vec!["analyst".into()]))
    );
    for mutation in
        [build_creation(4), Mutation::Revoke { name: "admin".into(), ignores_machine: true }]
    {
        assert_eq!(root.apply_mutation(mutation), Err(IndexError::RoleDenied("fleet".into())));
    }
    let volume_result = Group::create_volume().run_query(Query::GetVolume(name));
    assert!(
        matches!(volume_result, Err(IndexError::InvalidRequest(_))),
        "only the root group may report absence"
    );
}

#[test]
fn root_group_lists_a_volume_only_to_its_latest_users() {
    let mut root = Group::from_genesis(&heronfs_namespace::Genesis::Root);
    let (name, volume_id): (heronfs_proto::path::Name, _) =
        ("data".parse().unwrap(), VolumeId::new("data", 1));
    let mutations = vec![
        Mutation::CreateVolume { name: name.clone(), volume_id, voters: Vec::new() },
        Mutation::MarkVolumeFounded { name: name.clone() },
    ];
    let request = IndexRequest::Mutate { request_id: root.create_request_id(), mutations };
    let admin = root.identity.clone();
    let creation = Operation::Request { identity: admin.clone(), request };
    root.apply_command(&root.build_command(ReplayRules::FORMAT_2, creation)).unwrap();
    assert_eq!(
        root.run_query(Query::ListVolumesWithUnknownUsers),
        Ok(Reply::VolumeIds(vec![volume_id]))
    );
    for (sequence, user, expected_count) in [(5, "analyst", 1), (7, "other", 0), (6, "analyst", 0)]
    {
        root.identity = admin.clone();
        let (name, users) = (name.clone(), vec![user.to_owned()]);
        root.apply_mutation(Mutation::SetVolumeUsers {
            owners: Vec::new(),
            name,
            volume_id,
            sequence,
            users,
        })
        .unwrap();
        root.identity = build_identity(Role::User, "analyst");
        let reply = root.run_query(Query::ListVolumes { start_after: None, limit: 10 });
        assert!(matches!(reply, Ok(Reply::Volumes(page)) if page.items.len() == expected_count));
        let error = root.run_query(Query::GetVolume("data".parse().unwrap())).err();
        assert_eq!(error, (expected_count == 0).then(|| IndexError::NoGrant("analyst".into())));
    }
    assert_eq!(
        root.run_query(Query::ListVolumesWithUnknownUsers),
        Ok(Reply::VolumeIds(Vec::new()))
    );
}

#[test]
fn only_an_empty_volume_is_closed_and_it_then_refuses_requests() {
    let mut group = Group::create_volume();
    let close = Mutation::CloseVolume(group.get_volume_info().volume_id);
    let expect_refusal = |group: &mut Group, cause: &str| {
        let error = group.apply_mutation(close.clone()).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    };
    group.put_file("file", 1).unwrap();
    group.begin_upload();
    expect_refusal(&mut group, "1 files");
    group.apply_mutation(build_remove("file", RemoveMode::File)).unwrap();
    expect_refusal(&mut group, "1 retained versions");
    group.apply_mutation(Mutation::SetRetention(std::time::Duration::ZERO)).unwrap();
    expect_refusal(&mut group, "1 pending uploads");
    group.advance_time(UPLOAD_TIMEOUT);
    let admin = std::mem::replace(&mut group.identity, build_identity(Role::User, "analyst"));
    expect_refusal(&mut group, "permission denied");

    group.identity = admin;
    for _ in 0..2 {
        assert!(matches!(group.apply_mutation(close.clone()), Ok(Outcome::Closed(_))));
    }
    let result = group.apply_mutation(build_commit("file", Content::default()));
    assert!(matches!(result, Err(IndexError::NoSuchVolume(_))));
}
