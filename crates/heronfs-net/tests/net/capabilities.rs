use std::time::{Duration, SystemTime};

use heronfs_net::{CapabilityError, Network, SignatureError};
use heronfs_proto::{
    Access, BlobId, Capability, CapabilityTerms, ChunkId, GrantRemoval, Revocations, VolumeId,
};

use crate::Cluster;

fn build_blob_id(sequence: u64) -> BlobId {
    BlobId { volume_id: VolumeId::new("data", 1), epoch: 0, sequence }
}

fn build_terms(blob_ids: &[BlobId], access: Access) -> CapabilityTerms {
    CapabilityTerms {
        blob_ids: blob_ids.to_vec(),
        access,
        sequence: 10,
        limit_bytes: u64::MAX,
        restrictions: Vec::new(),
    }
}

pub fn build_grant_removal(user: &str, remaining_access: Access, sequence: u64) -> GrantRemoval {
    let (volume_id, time) = (build_blob_id(0).volume_id, SystemTime::now().into());
    GrantRemoval { user: user.to_owned(), volume_id, remaining_access, sequence, time }
}

#[test]
fn grant_removal_invalidates_only_earlier_capabilities_of_its_user_volume_and_access() {
    let cluster = Cluster::new();
    let (user, blob_id) = (cluster.create_user("analyst"), build_blob_id(1));
    let removal = build_grant_removal("analyst", Access::None, 11);
    let old_time = (SystemTime::now() - Duration::from_hours(15 * 24)).into();
    for (grant_removals, expected_read_and_write) in [
        (vec![removal.clone()], [false, false]),
        (vec![removal.clone(), GrantRemoval { sequence: 3, ..removal.clone() }], [false, false]),
        (vec![GrantRemoval { remaining_access: Access::Read, ..removal.clone() }], [true, false]),
        (vec![GrantRemoval { sequence: 10, ..removal.clone() }], [true, true]),
        (vec![GrantRemoval { user: "other".into(), ..removal.clone() }], [true, true]),
        (vec![GrantRemoval { volume_id: VolumeId(2), ..removal.clone() }], [true, true]),
        (vec![GrantRemoval { time: old_time, ..removal.clone() }], [false, false]),
        (
            vec![GrantRemoval { time: old_time, user: "other".into(), ..removal.clone() }],
            [false, false],
        ),
        (vec![GrantRemoval { time: old_time, sequence: 10, ..removal.clone() }], [true, true]),
    ] {
        let (peer, list) =
            (cluster.create_peer(), Revocations { grant_removals, ..Revocations::default() });
        let capability =
            peer.issue_capability(user.identity(), &build_terms(&[blob_id], Access::Write));
        peer.add_revocations(list.clone());
        let is_permitted =
            |access| peer.verify_capability(&capability, user.identity(), blob_id, access).is_ok();
        assert_eq!(
            [Access::Read, Access::Write].map(is_permitted),
            expected_read_and_write,
            "{list:?}"
        );
    }
}

#[test]
fn upload_capability_ends_at_its_limit() {
    let cluster = Cluster::new();
    let (peer, user, blob_id) =
        (cluster.create_peer(), cluster.create_user("analyst"), build_blob_id(1));
    let limit_bytes = peer.parameters().chunk_size.bytes() + 7;
    let terms = CapabilityTerms { limit_bytes, ..build_terms(&[blob_id], Access::Write) };
    let capability = peer.issue_capability(user.identity(), &terms);
    let is_permitted = |(index, length)| {
        let chunk_id = ChunkId { blob_id, index };
        peer.verify_upload_capability(&capability, user.identity(), chunk_id, length).is_ok()
    };
    assert_eq!(
        [(1, 7), (1, 8), (2, 1), (1, u64::MAX)].map(is_permitted),
        [true, false, false, false]
    );
}

#[test]
fn capability_grants_only_its_blobs_access_and_key() {
    let cluster = Cluster::new();
    let (issuer, verifier) = (cluster.create_peer(), cluster.create_user("sharing-reader"));
    let user = cluster.create_user("analyst");
    let blob_ids = [7, 3, 4, 5].map(build_blob_id);
    let capability =
        issuer.issue_capability(user.identity(), &build_terms(&blob_ids, Access::Read));
    let verify = |remote: &Network, blob_id, access| {
        verifier.verify_capability(&capability, remote.identity(), blob_id, access)
    };
    for blob_id in (0..10).map(build_blob_id) {
        assert_eq!(verify(&user, blob_id, Access::Read).is_ok(), blob_ids.contains(&blob_id));
        assert!(verify(&user, blob_id, Access::Write).is_err());
        assert!(verify(&user, BlobId { epoch: 1, ..blob_id }, Access::Read).is_err());
    }
    let same_name = cluster.create_user("analyst");
    let result = verify(&same_name, blob_ids[0], Access::Read);
    assert!(matches!(result, Err(CapabilityError::WrongKey)));
    verifier.add_revocations(Revocations::from_names(["analyst"]));
    assert!(matches!(verify(&user, blob_ids[0], Access::Read), Err(CapabilityError::Revoked(_))));
}

#[test]
fn capability_needs_a_valid_index_peer_as_its_signer() {
    let cluster = Cluster::new();
    let (holder, user) = (cluster.create_peer(), cluster.create_user("analyst"));
    let blob_id = build_blob_id(1);
    let issue = |signer: &Network| {
        signer.issue_capability(user.identity(), &build_terms(&[blob_id], Access::Write))
    };
    let verify = |capability: &Capability| {
        holder.verify_capability(capability, user.identity(), blob_id, Access::Read)
    };
    assert!(matches!(verify(&Capability::default()), Err(CapabilityError::Missing)));
    for signer in [&user, &cluster.create_storage_peer(1)] {
        assert!(matches!(verify(&issue(signer)), Err(CapabilityError::WrongIssuer(_))));
    }
    let foreign = issue(&Cluster::new().create_peer());
    assert!(matches!(verify(&foreign), Err(CapabilityError::Invalid(_))));

    let valid = issue(&holder);
    verify(&valid).unwrap();
    for index in 0..valid.0.len() {
        let mut damaged = valid.0.to_vec();
        damaged[index] ^= 1;
        assert!(verify(&Capability(damaged.into())).is_err(), "byte {index} is not protected");
    }
    holder.add_revocations(Revocations::from_names(["peer"]));
    assert!(verify(&valid).is_err(), "the signature cache must not hide a revocation");
}

#[test]
fn index_peers_and_administrators_need_no_capability() {
    let cluster = Cluster::new();
    let (peer, blob_id) = (cluster.create_peer(), build_blob_id(1));
    for identity in [peer.identity(), cluster.admin.identity()] {
        let capability = peer.issue_capability(identity, &build_terms(&[blob_id], Access::Read));
        assert!(capability.0.is_empty());
        peer.verify_capability(&capability, identity, blob_id, Access::Write).unwrap();
    }
}

#[test]
fn storage_peer_uploads_only_with_the_capability_of_a_writer() {
    let cluster = Cluster::new();
    let (holder, forwarder) = (cluster.create_peer(), cluster.create_storage_peer(1));
    let is_permitted = |capability: &Capability, sequence, access| {
        let blob_id = build_blob_id(sequence);
        holder.verify_capability(capability, forwarder.identity(), blob_id, access).is_ok()
    };
    assert!(!is_permitted(&Capability::default(), 1, Access::Write));
    assert!(!is_permitted(&Capability::default(), 1, Access::Read));
    for writer in [cluster.create_user("analyst").identity(), cluster.admin.identity()] {
        let [read, write] = [Access::Read, Access::Write]
            .map(|it| holder.issue_capability(writer, &build_terms(&[build_blob_id(1)], it)));
        assert!(is_permitted(&write, 1, Access::Write));
        assert!(!is_permitted(&write, 2, Access::Write) && !is_permitted(&read, 1, Access::Write));
        assert!(!is_permitted(&write, 1, Access::Read) && !is_permitted(&read, 1, Access::Read));
    }
}

#[test]
fn delegation_permits_one_peer_to_read_one_blob_while_its_signer_may() {
    let cluster = Cluster::new();
    let (holder, user) = (cluster.create_peer(), cluster.create_user("analyst"));
    let [cache, other] = [1, 2].map(|serial| cluster.create_storage_peer(serial));
    let (blob_ids, cache_id) = ([1, 2].map(build_blob_id), cache.identity().key_id);
    let issued = holder.issue_capability(user.identity(), &build_terms(&blob_ids, Access::Write));
    let delegated = user.delegate_capability(issued.clone(), cache_id, blob_ids[0]);
    let is_permitted = |capability: &Capability, remote: &Network, index: usize, access| {
        holder.verify_capability(capability, remote.identity(), blob_ids[index], access).is_ok()
    };
    let may_read = |capability: &_, remote| is_permitted(capability, remote, 0, Access::Read);
    assert_eq!([&cache, &user, &other].map(|it| may_read(&delegated, it)), [true, true, false]);
    assert!(!is_permitted(&delegated, &cache, 1, Access::Read));
    assert!(!is_permitted(&delegated, &cache, 0, Access::Write));
    for capability in [Capability::default(), issued, delegated.clone()] {
        let forged = cache.delegate_capability(capability, other.identity().key_id, blob_ids[0]);
        assert!(!may_read(&forged, &cache) && !may_read(&forged, &other));
    }
    let admin = Network::new(&cluster.admin).unwrap();
    let of_admin = admin.delegate_capability(Capability::default(), cache_id, blob_ids[0]);
    assert!(may_read(&of_admin, &cache) && !is_permitted(&of_admin, &cache, 1, Access::Read));

    let grant_removals = vec![build_grant_removal("analyst", Access::None, 11)];
    holder.add_revocations(Revocations { grant_removals, ..Revocations::from_names(["admin"]) });
    assert!(!may_read(&delegated, &cache) && !may_read(&of_admin, &cache));
}

#[test]
fn signed_statement_is_bound_to_its_context() {
    let cluster = Cluster::new();
    let signed = Network::new(&cluster.admin).unwrap().sign("genesis", &42_u64);
    let peer = cluster.create_peer();
    let (signer, value) = peer.verify::<u64>("genesis", &signed).unwrap();
    assert_eq!((&signer, value), (cluster.admin.identity(), 42));
    assert!(matches!(peer.verify::<u64>("other", &signed), Err(SignatureError::Mismatch)));
}
