//! Edited credential files and capabilities are refused, or grant no more than the originals.

#![no_main]

use std::fs;
use std::sync::LazyLock;
use std::time::SystemTime;

use heronfs_fuzz::cluster::PARAMETERS;
use heronfs_fuzz::samples::build_blob_id;
use heronfs_fuzz::{Edit, decode_sequence, encode_sequence, write_seeds};
use heronfs_net::{Credential, Network, create_cluster};
use heronfs_proto::{Access, Capability, CapabilityTerms, Role};
use libfuzzer_sys::fuzz_target;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
enum Corruption {
    /// Edits the text of a credential.
    Text(u8, Vec<Edit>),
    /// Edits the bytes of one PEM block of a credential.
    Block(u8, u8, Vec<Edit>),
    Capability(Vec<Edit>),
}

/// The user, admin and fleet credentials, and the network of a peer.
static CLUSTER: LazyLock<([Credential; 3], Network)> = LazyLock::new(|| {
    let cluster = create_cluster(PARAMETERS).unwrap();
    let network = Network::new(&cluster.peer).unwrap();
    ([cluster.admin.issue(Role::User, "user").unwrap(), cluster.admin, cluster.peer], network)
});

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
            let (blob_ids, access) = (vec![build_blob_id(1)], Access::Read);
            let terms = CapabilityTerms {
                blob_ids,
                access,
                sequence: 1,
                limit_bytes: 0,
                restrictions: Vec::new(),
            };
            let capability = peer.issue_capability(user, &terms);
            let capability = Capability(apply_edits(capability.0.to_vec(), &edits).into());
            assert!(
                peer.verify_capability(&capability, user, build_blob_id(1), Access::Write).is_err()
            );
            assert!(
                peer.verify_capability(&capability, user, build_blob_id(2), Access::Read).is_err()
            );
        }
    }
}

fn build_seeds() -> [Vec<u8>; 3] {
    let build_edits = || vec![Edit::Overwrite(90, vec![b'A'])];
    let corruptions = [
        Corruption::Text(0, build_edits()),
        Corruption::Block(2, 1, build_edits()),
        Corruption::Capability(build_edits()),
    ];
    corruptions.map(|corruption| encode_sequence([corruption]))
}

fuzz_target!(
    init: write_seeds(build_seeds()),
    |input: &[u8]| decode_sequence(input).into_iter().take(1).for_each(apply_corruption)
);
