//! Tokens, requests to an issuer, and the certificate chains of machines and of replaced credentials.

#![no_main]

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use heronfs_fuzz::cluster::Cluster;
use heronfs_fuzz::{Edit, decode_sequence, encode_sequence, write_seeds};
use heronfs_net::{Applicant, Credential, Network, Token};
use heronfs_proto::Role;
use heronfs_proto::codec::{PROTOCOL_VERSION, encode_message};
use heronfs_proto::enrollment::{MachineProfile, MachineTerms};
use libfuzzer_sys::fuzz_target;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio_rustls::TlsConnector;

#[derive(Serialize, Deserialize)]
enum Input {
    /// Edits the text of a token.
    Token(Vec<Edit>),
    /// Edits a statement that the machine or the user has signed, which contains the chain.
    Statement(bool, Vec<Edit>),
    /// Edits one PEM block of the machine's credential.
    Block(u8, Vec<Edit>),
    /// Sends bytes to an issuer, from the source address with this index and an unknown key.
    Request(u16, Vec<u8>),
}

struct Fixture {
    cluster: Cluster,
    token: Token,
    verifier: Network,
    machine: Network,
    /// It presents an expired certificate and its extension.
    user: Network,
    connector: TlsConnector,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let (cluster, directory) = (Cluster::start(), tempfile::tempdir().unwrap());
    let (token, machine) = cluster.runtime.block_on(async {
        let create_token = cluster.client.create_token(9, Duration::MAX, MachineTerms::default());
        let token = create_token.await.unwrap().0;
        let profile = MachineProfile { name: "machine".to_owned(), ..MachineProfile::default() };
        let applicant = Applicant::with_token(directory.path(), &token, profile).unwrap();
        (token, applicant.request_certificate(&[cluster.peers[0].address]).await.unwrap())
    });
    let first = cluster.admin.issue_with_validity(Role::User, "user", Duration::ZERO).unwrap();
    let user = Network::new(&first).unwrap();
    user.replace_credential(&cluster.admin.issue(Role::User, "user").unwrap()).unwrap();
    Fixture {
        verifier: Network::new(&cluster.fleet).unwrap(),
        machine: Network::new(&machine.credential).unwrap(),
        connector: create_connector(&first),
        cluster,
        token,
        user,
    }
});

#[derive(Debug)]
struct AnyServerVerifier;

impl ServerCertVerifier for AnyServerVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::HandshakeNotComplete)
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

fn create_connector(credential: &Credential) -> TlsConnector {
    let blocks = pem::parse_many(credential.to_pem()).unwrap();
    let key = PrivatePkcs8KeyDer::from(blocks[0].contents());
    let key = rustls::crypto::aws_lc_rs::sign::any_eddsa_type(&key).unwrap();
    let key = CertifiedKey::new(vec![blocks[1].contents().to_vec().into()], key);
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyServerVerifier))
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
    config.alpn_protocols = vec![format!("heronfs/{PROTOCOL_VERSION}/enroll").into_bytes()];
    Arc::new(config).into()
}

/// Returns the reply. The source address varies, because the issuer limits the rate of each.
async fn send_request(source_index: u16, request: &[u8]) -> std::io::Result<Vec<u8>> {
    let peers = &FIXTURE.cluster.peers;
    let address = peers[usize::from(source_index) % peers.len()].address;
    let (socket, [high, low]) = (TcpSocket::new_v4()?, source_index.to_be_bytes());
    socket.bind(SocketAddr::from(([127, 1, high, low], 0)))?;
    let socket = socket.connect(address).await?;
    let mut stream = FIXTURE.connector.connect(address.ip().into(), socket).await?;
    stream.write_all(request).await?;
    stream.shutdown().await?;
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).await.map(|_| reply)
}

fn apply_edits(mut bytes: Vec<u8>, edits: &[Edit]) -> Vec<u8> {
    edits.iter().for_each(|edit| edit.apply(&mut bytes));
    bytes
}

fn check_statement(original: &Network, statement: &[u8]) {
    if let Ok((identity, ())) = FIXTURE.verifier.verify("fuzz", statement) {
        assert_eq!(&identity, original.identity());
    }
}

fn check_input(input: Input) {
    let Fixture { cluster, token, machine, user, .. } = &*FIXTURE;
    match input {
        Input::Token(edits) => {
            let text = apply_edits(token.to_text().into_bytes(), &edits);
            if let Ok(parsed) = String::from_utf8_lossy(&text).parse::<Token>() {
                assert_eq!(parsed.to_text().parse::<Token>().unwrap().get_id(), parsed.get_id());
            }
        }
        Input::Statement(is_machine, edits) => {
            let signer = if is_machine { machine } else { user };
            check_statement(signer, &apply_edits(signer.sign("fuzz", &()).to_vec(), &edits));
        }
        Input::Block(index, edits) => {
            let mut blocks = pem::parse_many(machine.credential().to_pem()).unwrap();
            let Some(block) = blocks.get_mut(usize::from(index)) else { return };
            *block = pem::Pem::new(block.tag(), apply_edits(block.contents().to_vec(), &edits));
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, pem::encode_many(&blocks)).unwrap();
            let Ok(credential) = Credential::load(&file) else { return };
            drop((credential.get_expiry_warning(SystemTime::now()), credential.get_fleet_expiry()));
            if let Ok(network) = Network::new(&credential) {
                check_statement(machine, &network.sign("fuzz", &()));
            }
        }
        Input::Request(source_index, request) => {
            let reply = cluster.runtime.block_on(send_request(source_index, &request));
            let dns_name = b"peer.heronfs.internal";
            let has_certificate =
                reply.unwrap_or_default().windows(dns_name.len()).any(|bytes| bytes == dns_name);
            assert!(!has_certificate, "a request without the token got a certificate");
        }
    }
}

/// It has the encoding of a request.
#[derive(Serialize)]
struct Request {
    application: Option<Application>,
}

#[derive(Serialize)]
struct Application {
    profile: MachineProfile,
    token_public_key: Vec<u8>,
    signature: Vec<u8>,
}

fn build_seeds() -> [Vec<u8>; 6] {
    let build_edits = |offset| vec![Edit::Overwrite(offset, vec![b'0'])];
    let profile = MachineProfile::default();
    let application =
        Application { profile, token_public_key: vec![1; 32], signature: vec![2; 64] };
    let inputs = [
        Input::Token(build_edits(20)),
        Input::Statement(true, build_edits(280)),
        Input::Statement(false, build_edits(500)),
        Input::Block(1, build_edits(220)),
        Input::Request(1, encode_message(&Request { application: None })),
        Input::Request(2, encode_message(&Request { application: Some(application) })),
    ];
    inputs.map(|input| encode_sequence([input]))
}

fuzz_target!(
    init: write_seeds(build_seeds()),
    |input: &[u8]| decode_sequence(input).into_iter().take(1).for_each(check_input)
);
