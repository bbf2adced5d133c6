use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, SystemTime};

use heronfs_net::{Credential, CredentialError, Network, create_cluster};
use heronfs_proto::{ChunkSize, ClusterParameters, Role};

use crate::{ANY_PORT, Cluster, connect_pair};

#[test]
fn saved_credential_is_private_and_keeps_identity_and_parameters() {
    let parameters = ClusterParameters { chunk_size: ChunkSize::MIN, target_copies: 4 };
    let cluster = create_cluster(parameters).unwrap();
    let user = cluster.admin.issue(Role::User, "imaging.analyst@lab").unwrap();
    let directory = tempfile::tempdir().unwrap();
    for credential in [&cluster.admin, &cluster.peer, &user] {
        let path = directory.path().join(credential.name());
        credential.save(&path).unwrap();
        let loaded = Credential::load(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(loaded.identity(), credential.identity());
        assert_eq!(loaded.parameters(), parameters);
        assert_eq!(loaded.has_authority_key(), credential.role() == Role::Admin);
        assert!(credential.save(&path).is_err(), "save must not replace a file");
    }
}

#[test]
fn crlf_line_ends_and_byte_order_mark_are_accepted() {
    let admin = Cluster::new().admin;
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = admin.to_pem();
    let without_comment = &text[text.find("-----BEGIN").unwrap()..];
    for text in [text.as_str(), without_comment] {
        fs::write(&file, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        assert_eq!(Credential::load(&file).unwrap().to_pem(), admin.to_pem());
    }
}

#[test]
fn damaged_file_is_refused_with_its_path() {
    let text = Cluster::new().fleet.to_pem();
    let file = tempfile::NamedTempFile::new().unwrap();
    let truncations = (0..text.len() - 10).step_by(37).map(|length| text[..length].to_owned());
    for damaged_text in truncations.chain(["x".repeat(1 << 20)]) {
        fs::write(&file, damaged_text).unwrap();
        let message = Credential::load(&file).unwrap_err().to_string();
        assert!(message.contains(file.path().to_str().unwrap()), "{message}");
    }
}

#[test]
fn peer_id_depends_on_identity_file_and_survives_fleet_rotation() {
    let cluster = Cluster::new();
    let directory = tempfile::tempdir().unwrap();
    let derive_identity = |fleet: &Credential, name: &str| {
        fleet.derive_peer(&directory.path().join(name)).unwrap().identity().clone()
    };
    let first = derive_identity(&cluster.fleet, "a");
    assert_eq!(first, derive_identity(&cluster.fleet, "a"));
    assert_ne!(first.key_id, derive_identity(&cluster.fleet, "b").key_id);
    let rotated = derive_identity(&cluster.admin.issue(Role::Peer, "fleet-2").unwrap(), "a");
    assert_eq!((rotated.key_id, rotated.name.as_str()), (first.key_id, "fleet-2"));
}

#[test]
fn peers_of_one_credential_take_independent_ring_positions() {
    let fleet = Cluster::new().fleet;
    let derive_key = |_| fleet.derive_ephemeral_peer().unwrap().identity().key_id.ring_key();
    // 256 uniform keys miss one of 8 arcs with a probability of 1e-14.
    let arcs: BTreeSet<_> = (0..256).map(derive_key).map(|key| key.0 >> 61).collect();
    assert_eq!(arcs.len(), 8);
}

#[test]
fn only_the_authority_key_issues_credentials() {
    let cluster = Cluster::new();
    let second_admin = cluster.admin.issue(Role::Admin, "second").unwrap();
    for credential in [&cluster.fleet, &second_admin] {
        let result = credential.issue(Role::User, "analyst");
        assert!(matches!(result, Err(CredentialError::NoAuthorityKey)));
    }
    assert!(matches!(cluster.admin.derive_ephemeral_peer(), Err(CredentialError::NotFleet(_))));
}

#[test]
fn invalid_names_are_refused() {
    let admin = Cluster::new().admin;
    for name in ["", "a b", "a/b", "a\n", &"x".repeat(65)] {
        let result = admin.issue(Role::User, name);
        assert!(matches!(result, Err(CredentialError::InvalidName(_))), "{name:?}");
    }
    assert_eq!(admin.issue(Role::User, "Jürgen_2").unwrap().name(), "Jürgen_2");
}

#[test]
fn expiry_is_announced_ninety_days_ahead() {
    let day = Duration::from_secs(86_400);
    let fleet = Cluster::new().admin.issue_with_validity(Role::Peer, "fleet", 100 * day).unwrap();
    let peer = fleet.derive_ephemeral_peer().unwrap();
    let now = SystemTime::now();
    assert_eq!(peer.get_expiry_warning(now + 9 * day), None);
    assert!(peer.get_expiry_warning(now + 11 * day).unwrap().contains("expires on"));
    assert!(peer.get_expiry_warning(now + 101 * day).unwrap().contains("expired on"));
}

#[tokio::test]
async fn process_keeps_its_identity_after_the_expiry_of_a_replaced_credential() {
    let cluster = Cluster::new();
    let first = cluster.admin.issue_with_validity(Role::User, "analyst", Duration::ZERO).unwrap();
    let user = Network::new(&first).unwrap();
    for (issuer, role, name, cause) in [
        (&Cluster::new().admin, Role::User, "analyst", "another cluster"),
        (&cluster.admin, Role::Admin, "analyst", "needs a restart"),
        (&cluster.admin, Role::User, "other", "needs a restart"),
    ] {
        let error = user.replace_credential(&issuer.issue(role, name).unwrap()).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
    let replacement = cluster.admin.issue(Role::User, "analyst").unwrap();
    assert!(user.replace_credential(&replacement).unwrap());
    assert_eq!(user.credential().expires_at(), replacement.expires_at());
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(user.replace_credential(&first).unwrap_err().to_string().contains("not valid"));

    let peer = cluster.create_peer();
    let (mut client, mut server) = connect_pair(&user, &mut peer.listen(ANY_PORT).unwrap()).await;
    client.write_frame(&1).await.unwrap();
    assert_eq!(server.read_frame::<i32>().await.unwrap(), 1);
    assert_eq!(server.remote_identity(), first.identity());
    assert_eq!(peer.verify("test", &user.sign("test", &2)).unwrap(), (first.identity().clone(), 2));
}
