use heronfs_net::{CapabilityError, Network, SignatureError};
use heronfs_proto::{Access, BlobId, Capability, Role, VolumeId};

use crate::Cluster;

fn build_blob_id(sequence: u64) -> BlobId {
    BlobId { volume_id: VolumeId::new("data", 1), epoch: 0, sequence }
}

#[test]
fn capability_grants_only_its_blobs_access_and_key() {
    let cluster = Cluster::new();
    let (issuer, verifier) = (cluster.create_peer(), cluster.create_user("sharing-reader"));
    let user = cluster.create_user("analyst");
    let blob_ids = [7, 3, 4, 5].map(build_blob_id);
    let capability = issuer.issue_capability(user.identity(), &blob_ids, Access::Read);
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
    verifier.add_revocations(["analyst".to_owned()]);
    assert!(matches!(verify(&user, blob_ids[0], Access::Read), Err(CapabilityError::Revoked(_))));
}

#[test]
fn capability_needs_a_valid_peer_as_its_signer() {
    let cluster = Cluster::new();
    let (holder, user) = (cluster.create_peer(), cluster.create_user("analyst"));
    let blob_id = build_blob_id(1);
    let issue =
        |signer: &Network| signer.issue_capability(user.identity(), &[blob_id], Access::Write);
    let verify = |capability: &Capability| {
        holder.verify_capability(capability, user.identity(), blob_id, Access::Read)
    };
    assert!(matches!(verify(&Capability::default()), Err(CapabilityError::Missing)));
    assert!(matches!(verify(&issue(&user)), Err(CapabilityError::WrongIssuer(Role::User))));
    let foreign = issue(&Cluster::new().create_peer());
    assert!(matches!(verify(&foreign), Err(CapabilityError::Invalid(_))));

    let valid = issue(&holder);
    verify(&valid).unwrap();
    for index in 0..valid.0.len() {
        let mut damaged = valid.0.to_vec();
        damaged[index] ^= 1;
        assert!(verify(&Capability(damaged.into())).is_err(), "byte {index} is not protected");
    }
    holder.add_revocations(["peer".to_owned()]);
    assert!(verify(&valid).is_err(), "the signature cache must not hide a revocation");
}

#[test]
fn peers_and_administrators_need_no_capability() {
    let cluster = Cluster::new();
    let (peer, blob_id) = (cluster.create_peer(), build_blob_id(1));
    for identity in [peer.identity(), cluster.admin.identity()] {
        let capability = peer.issue_capability(identity, &[blob_id], Access::Write);
        assert!(capability.0.is_empty());
        peer.verify_capability(&capability, identity, blob_id, Access::Write).unwrap();
    }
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
