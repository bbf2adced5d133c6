//! Edited credential files, capabilities and signed revocations are refused, or grant no more than the originals.

#![no_main]

use std::fs;
use std::sync::LazyLock;
use std::time::SystemTime;

use heronfs_fuzz::cluster::PARAMETERS;
use heronfs_fuzz::samples::build_blob_id;
use heronfs_fuzz::{Edit, decode_sequence, encode_sequence, write_seeds};
use heronfs_net::{Credential, Network, create_cluster};
use heronfs_proto::codec::encode_message;
use heronfs_proto::{Access, Capability, CapabilityTerms, FeatureLevel, Revocations, Role};
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Corruption {
    /// Edits the text of a credential.
    Text(u8, Vec<Edit>),
    /// Edits the bytes of one PEM block of a credential.
    Block(u8, u8, Vec<Edit>),
    Capability(Vec<Edit>),
    /// Edits a user's delegation to a storage peer.
    Delegation(Vec<Edit>),
    /// A user signs these bytes as a delegation.
    DelegationContent(Vec<u8>),
    /// Edits a list of revocations that an index peer has signed.
    SignedList(Vec<Edit>),
    /// An index peer and a storage peer sign this level and this encoded list.
    ListContent(u32, Vec<u8>),
}

/// The user, admin and fleet credentials, and the network of a peer.
static CLUSTER: LazyLock<([Credential; 3], Network)> = LazyLock::new(|| {
    let cluster = create_cluster(PARAMETERS).unwrap();
    let network = Network::new(&cluster.peer).unwrap();
    ([cluster.admin.issue(Role::User, "user").unwrap(), cluster.admin, cluster.peer], network)
});

static MACHINE: LazyLock<Credential> =
    LazyLock::new(|| CLUSTER.0[2].derive_ephemeral_machine(1).unwrap());

fn apply_edits(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    bytes
}

fn check_credential(original: &Credential, text: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    let Ok(credential) = Credential::load(&file) else { return };
    drop((credential.get_expiry_warning(SystemTime::now()), credential.format_expiry_date()));
    let Ok(network) = Network::new(&credential) else { return };
    if let Ok((identity, ())) = CLUSTER.1.verify("fuzz", &network.sign("fuzz", &())) {
        assert_eq!((identity.role, identity.name.as_str()), (original.role(), original.name()));
    }
}

/// Returns the user's capability to read blob 1.
fn issue_capability() -> Capability {
    let (blob_ids, access) = (vec![build_blob_id(1)], Access::Read);
    let terms =
        CapabilityTerms { blob_ids, access, sequence: 1, limit_bytes: 0, restrictions: Vec::new() };
    CLUSTER.1.issue_capability(CLUSTER.0[0].identity(), &terms)
}

fn check_delegation(bytes: Vec<u8>) {
    let capability = Capability(bytes.into());
    for (sequence, access) in [(1, Access::Write), (2, Access::Read)] {
        let blob_id = build_blob_id(sequence);
        assert!(
            CLUSTER.1.verify_capability(&capability, MACHINE.identity(), blob_id, access).is_err()
        );
    }
}

/// Returns the level and the revocations of a new storage peer that receives `signed_list` twice.
fn apply_signed_list(signed_list: Vec<u8>) -> (FeatureLevel, Revocations) {
    let network = Network::new(&MACHINE).unwrap();
    network.add_signed_revocations(&[signed_list.clone().into(), signed_list.into()]);
    (network.get_feature_level(), network.list_revocations())
}

fn apply_corruption(corruption: Corruption) {
    let (credentials, peer) = &*CLUSTER;
    let get_credential = |index: u8| &credentials[usize::from(index) % credentials.len()];
    match corruption {
        Corruption::Text(index, edits) => {
            let credential = get_credential(index);
            check_credential(credential, &apply_edits(credential.to_pem().into_bytes(), &edits));
        }
        Corruption::Block(index, block_index, edits) => {
            let credential = get_credential(index);
            let mut blocks = pem::parse_many(credential.to_pem()).unwrap();
            let Some(block) = blocks.get_mut(usize::from(block_index)) else { return };
            *block = pem::Pem::new(block.tag(), apply_edits(block.contents().to_vec(), &edits));
            check_credential(credential, pem::encode_many(&blocks).as_bytes());
        }
        Corruption::Capability(edits) => {
            let user = credentials[0].identity();
            let capability = Capability(apply_edits(issue_capability().0.to_vec(), &edits).into());
            assert!(
                peer.verify_capability(&capability, user, build_blob_id(1), Access::Write).is_err()
            );
            assert!(
                peer.verify_capability(&capability, user, build_blob_id(2), Access::Read).is_err()
            );
        }
        Corruption::Delegation(edits) => {
            let (user, delegate_id) =
                (Network::new(&credentials[0]).unwrap(), MACHINE.identity().key_id);
            let delegation =
                user.delegate_capability(issue_capability(), delegate_id, build_blob_id(1));
            check_delegation(apply_edits(delegation.0.to_vec(), &edits));
        }
        Corruption::DelegationContent(bytes) => {
            let content = (MACHINE.identity().key_id, build_blob_id(2), bytes);
            let statement = Network::new(&credentials[0]).unwrap().sign("delegation", &content);
            check_delegation([&[0], &statement[..]].concat());
        }
        Corruption::SignedList(edits) => {
            let list = Revocations::from_names(["analyst"]);
            let signed = peer.sign("revocations", &(FeatureLevel::LEVEL_3, encode_message(&list)));
            let (level, applied) = apply_signed_list(apply_edits(signed.to_vec(), &edits));
            assert!(level == FeatureLevel::LEVEL_3 && (applied.is_empty() || applied == list));
        }
        Corruption::ListContent(level, list) => {
            let statement = (FeatureLevel(level), list);
            apply_signed_list(peer.sign("revocations", &statement).into());
            let forged = Network::new(&MACHINE).unwrap().sign("revocations", &statement);
            assert_eq!(
                apply_signed_list(forged.into()),
                (FeatureLevel::LEVEL_3, Revocations::default())
            );
        }
    }
}

fn build_seeds() -> [Vec<u8>; 7] {
    let build_edits = || vec![Edit::Overwrite(90, vec![b'A'])];
    let corruptions = [
        Corruption::Text(0, build_edits()),
        Corruption::Block(2, 1, build_edits()),
        Corruption::Capability(build_edits()),
        Corruption::Delegation(build_edits()),
        Corruption::DelegationContent(issue_capability().0.into()),
        Corruption::SignedList(build_edits()),
        Corruption::ListContent(4, encode_message(&Revocations::from_names(["user", "machine#2"]))),
    ];
    corruptions.map(|corruption| encode_sequence([corruption]))
}

fuzz_target!(
    init: write_seeds(build_seeds()),
    |input: &[u8]| decode_sequence(input).into_iter().take(1).for_each(apply_corruption)
);
