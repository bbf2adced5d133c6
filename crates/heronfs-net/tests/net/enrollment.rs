//! The enrollment protocol, against a registry in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use heronfs_net::{
    Applicant, Credential, EnrollmentError, FrameError, Listener, MachineRegistry, Network,
    RegistryError, Token,
};
use heronfs_proto::enrollment::{
    MachineClaims, MachineProfile, MachineRecord, MachineTerms, TokenId,
};
use heronfs_proto::index::UnixTime;
use heronfs_proto::{PeerId, Revocations, Role};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::{ANY_PORT, Cluster, await_with_timeout, connect_pair};

#[derive(Default)]
struct RegistryState {
    machines: BTreeMap<PeerId, MachineRecord>,
    terms: MachineTerms,
    is_unavailable: bool,
}

/// It accepts every token.
#[derive(Clone, Default)]
struct TestRegistry(Arc<Mutex<RegistryState>>);

impl MachineRegistry for TestRegistry {
    fn get_machine(
        &self,
        peer_id: PeerId,
    ) -> BoxFuture<'_, Result<Option<MachineRecord>, RegistryError>> {
        let state = self.0.lock();
        Box::pin(std::future::ready(match state.is_unavailable {
            true => Err(RegistryError::Unavailable("no quorum".to_owned())),
            false => Ok(state.machines.get(&peer_id).cloned()),
        }))
    }

    fn enroll_machine(
        &self,
        token_id: TokenId,
        peer_id: PeerId,
        profile: MachineProfile,
    ) -> BoxFuture<'_, Result<MachineRecord, RegistryError>> {
        let mut state = self.0.lock();
        let (serial, terms) = (state.machines.len() as u32 + 1, state.terms.clone());
        let claims = MachineClaims { serial, profile, terms };
        let record =
            MachineRecord { peer_id, claims, token_id, enrolled: UnixTime(0), revoked: None };
        Box::pin(std::future::ready(Ok(state.machines.entry(peer_id).or_insert(record).clone())))
    }
}

struct TestIssuer {
    network: Network,
    listener: Listener,
    registry: TestRegistry,
    token: Token,
}

impl TestIssuer {
    fn start(credential: &Credential, registry: &TestRegistry) -> Self {
        let network = Network::new(credential).unwrap();
        let listener = network.listen(ANY_PORT).unwrap();
        listener.issue_certificates(registry.clone());
        let token = Token::generate(credential).unwrap();
        Self { network, listener, registry: registry.clone(), token }
    }

    /// Repeats the request while it is at the rate limit.
    async fn request_certificate(
        &self,
        applicant: Applicant,
    ) -> Result<Credential, EnrollmentError> {
        await_with_timeout(async {
            loop {
                match applicant.request_certificate(&[self.listener.local_address()]).await {
                    Err(EnrollmentError::Unavailable(cause)) if !cause.contains("no quorum") => {}
                    result => return result.map(|issued| issued.credential),
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        })
        .await
    }

    async fn enroll_with(&self, token: &Token, name: &str) -> Result<Credential, EnrollmentError> {
        let profile =
            MachineProfile { name: name.into(), host: "host".into(), zone: "zone".into() };
        let applicant = Applicant::with_token(TempDir::new().unwrap().path(), token, profile);
        self.request_certificate(applicant.unwrap()).await
    }

    async fn enroll_machine(&self, name: &str) -> Network {
        Network::new(&self.enroll_with(&self.token, name).await.unwrap()).unwrap()
    }

    async fn renew_certificate(&self, machine: &Network) -> Result<Credential, EnrollmentError> {
        self.request_certificate(Applicant::for_renewal(machine)).await
    }

    /// Returns the cause if the issuer refuses a statement that `machine` signs.
    fn find_refusal(&self, machine: &Network) -> Option<String> {
        self.network.verify::<()>("test", &machine.sign("test", &())).err().map(|it| it.to_string())
    }
}

fn start_issuer(cluster: &Cluster) -> TestIssuer {
    TestIssuer::start(&cluster.fleet, &TestRegistry::default())
}

#[tokio::test]
async fn certificate_has_the_claims_and_the_existing_peer_id_and_its_file_has_no_key() {
    let (cluster, directory) = (Cluster::new(), TempDir::new().unwrap());
    let (mut issuer, directory) = (start_issuer(&cluster), directory.path());
    issuer.registry.0.lock().terms.max_ring_positions = 7;
    let peer_id = cluster.fleet.derive_peer(directory).unwrap().identity().key_id;
    let profile = MachineProfile { name: "ws".into(), host: "ws.lab".into(), zone: "east".into() };
    let applicant = Applicant::with_token(directory, &issuer.token, profile.clone()).unwrap();
    let issued = issuer.request_certificate(applicant).await.unwrap();
    issued.store_machine_certificate(directory).unwrap();
    assert!(!std::fs::read_to_string(directory.join("machine.pem")).unwrap().contains("KEY"));

    let machine = Credential::load_machine(directory).unwrap().unwrap();
    let claims = machine.machine_claims().unwrap();
    assert_eq!((&claims.profile, claims.terms.max_ring_positions), (&profile, 7));
    assert_eq!(machine.get_expiry_warning(std::time::SystemTime::now()), None);
    let (_client, server) =
        connect_pair(&Network::new(&machine).unwrap(), &mut issuer.listener).await;
    let identity = server.remote_identity();
    assert_eq!((identity.key_id, identity.role, &*identity.name), (peer_id, Role::Peer, "ws#1"));
}

#[tokio::test]
async fn machine_sends_its_request_only_to_a_fleet_peer_of_the_cluster_in_its_token() {
    let (cluster, registry) = (Cluster::new(), TestRegistry::default());
    let issuer = start_issuer(&cluster);
    let machine = issuer.enroll_machine("ws").await.credential();
    assert!(machine.issue(Role::User, "user").is_err() && machine.derive_ephemeral_peer().is_err());
    for (credential, expected_cause) in [
        (&Cluster::new().fleet, "another cluster"),
        (&machine, "issues no certificates"),
        (&cluster.admin, "issues no certificates"),
    ] {
        let result = TestIssuer::start(credential, &registry).enroll_with(&issuer.token, "a").await;
        assert!(
            matches!(&result, Err(EnrollmentError::NotIssuer(cause)) if cause.contains(expected_cause)),
            "{result:?}"
        );
    }
    assert!(registry.0.lock().machines.is_empty());
}

#[tokio::test]
async fn revocation_ends_the_connections_and_every_certificate_of_one_machine() {
    let mut issuer = start_issuer(&Cluster::new());
    let (stolen, other) = (issuer.enroll_machine("a").await, issuer.enroll_machine("b").await);
    let renewed = Network::new(&issuer.renew_certificate(&stolen).await.unwrap()).unwrap();
    let (_client, mut stolen_end) = connect_pair(&stolen, &mut issuer.listener).await;
    let (_client, mut other_end) = connect_pair(&other, &mut issuer.listener).await;

    // The issuer learns of the revocation from the record alone.
    let peer_id = stolen.identity().key_id;
    issuer.registry.0.lock().machines.get_mut(&peer_id).unwrap().revoked = Some(UnixTime(1));
    for is_unavailable in [false, true] {
        issuer.registry.0.lock().is_unavailable = is_unavailable;
        let error = issuer.renew_certificate(&stolen).await.unwrap_err();
        assert_eq!(error, EnrollmentError::Revoked("a#1".to_owned()));
    }
    assert!(matches!(stolen_end.write_frame(&1).await, Err(FrameError::Rejected(_))));
    other_end.write_frame(&1).await.unwrap();
    assert!(issuer.find_refusal(&stolen).is_some() && issuer.find_refusal(&renewed).is_some());
    assert_eq!(issuer.find_refusal(&other), None);
}

#[tokio::test]
async fn expired_certificate_is_renewed_also_without_the_root_group() {
    let issuer = start_issuer(&Cluster::new());
    issuer.registry.0.lock().terms.certificate_lifetime = Duration::from_secs(4);
    let machine = issuer.enroll_machine("ws").await;
    let foreign = start_issuer(&Cluster::new()).enroll_machine("ws").await;
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(issuer.find_refusal(&machine).is_some());
    assert!(issuer.renew_certificate(&foreign).await.is_err());
    for is_unavailable in [false, true] {
        issuer.registry.0.lock().is_unavailable = is_unavailable;
        let renewed = issuer.renew_certificate(&machine).await.unwrap();
        assert_eq!(renewed.identity(), machine.identity());
        assert_eq!(issuer.find_refusal(&Network::new(&renewed).unwrap()), None);
    }
}

#[tokio::test]
async fn certificate_of_a_revoked_fleet_is_refused_and_only_the_root_group_renews_it() {
    let cluster = Cluster::new();
    let old_issuer = start_issuer(&cluster);
    let machine = old_issuer.enroll_machine("ws").await;
    let new_fleet = cluster.admin.issue(Role::Peer, "fleet-2").unwrap();
    let issuer = TestIssuer::start(&new_fleet, &old_issuer.registry);
    for network in [&issuer.network, &machine] {
        network.add_revocations(Revocations::from_names(["peer"]));
    }
    assert!(issuer.find_refusal(&machine).is_some());
    assert!(matches!(
        old_issuer.renew_certificate(&machine).await,
        Err(EnrollmentError::NotIssuer(_))
    ));
    issuer.registry.0.lock().is_unavailable = true;
    assert!(matches!(
        issuer.renew_certificate(&machine).await,
        Err(EnrollmentError::Unavailable(_))
    ));
    issuer.registry.0.lock().is_unavailable = false;
    assert!(
        machine.replace_credential(&issuer.renew_certificate(&machine).await.unwrap()).unwrap()
    );
    assert_eq!(issuer.find_refusal(&machine), None);
}

#[tokio::test]
async fn key_without_a_record_is_not_renewed() {
    let cluster = Cluster::new();
    let issuer = start_issuer(&cluster);
    let result = issuer.renew_certificate(&cluster.create_peer()).await;
    assert!(matches!(result, Err(EnrollmentError::Refused(cause)) if cause.contains("no record")));
    issuer.registry.0.lock().is_unavailable = true;
    for applicant in [cluster.create_peer(), cluster.create_user("user")] {
        assert!(issuer.renew_certificate(&applicant).await.is_err());
    }
}

#[tokio::test]
async fn invalid_requests_and_silent_sessions_exclude_no_other_connection() {
    let cluster = Cluster::new();
    let mut issuer = start_issuer(&cluster);
    let (address, directory) = (issuer.listener.local_address(), TempDir::new().unwrap());
    let profile = MachineProfile { name: "ws".into(), host: "h".repeat(5000), zone: String::new() };
    let applicant = Applicant::with_token(directory.path(), &issuer.token, profile).unwrap();
    assert!(applicant.request_certificate(&[address]).await.is_err());
    assert!(matches!(
        issuer.enroll_with(&issuer.token, "a\nb").await,
        Err(EnrollmentError::Refused(_))
    ));
    assert!(issuer.registry.0.lock().machines.is_empty());

    let mut sockets = Vec::new();
    for _ in 0..100 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.write_all(b"\x16\x03\x01\x01\x00heronfs/5/enroll").await.unwrap();
        sockets.push(socket);
    }
    connect_pair(&cluster.create_user("user"), &mut issuer.listener).await;
    issuer.enroll_machine("ws").await;
}
