//! What every subcommand receives: the common settings, the client and the output.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use futures::future::select_ok;
use futures::{FutureExt, TryFutureExt};
use heronfs_client::{Client, ClientConfig, Sharing};
use heronfs_config::{GlobalArguments, Settings, create_seed_resolver};
use heronfs_net::Credential;
use heronfs_proto::index::Entry;
use heronfs_proto::path::RemotePath;
use serde::Serialize;

use crate::output::{Output, OutputError, describe_entry, print_message};
use crate::units::HostPort;

/// A mount or a gateway waits this long for the name server before it starts without seeds.
const DAEMON_RESOLVE_TIMEOUT: Duration = Duration::from_secs(2);

/// The common options, after the environment and the configuration file are applied.
pub struct Context {
    /// The settings.
    pub settings: Settings,
    /// Whether `--json` was given.
    pub is_json: bool,
    client: OnceLock<Client>,
}

impl Context {
    /// Reads the configuration file.
    pub fn load(arguments: GlobalArguments) -> anyhow::Result<Self> {
        Ok(Self {
            is_json: arguments.json,
            settings: arguments.resolve_settings()?,
            client: OnceLock::new(),
        })
    }

    /// Reads the credential, and warns if it expires soon.
    pub fn load_credential(&self) -> anyhow::Result<Credential> {
        let credential = Credential::load(self.settings.get_credential_path()?)?;
        if let Some(warning) = credential.get_expiry_warning(SystemTime::now()) {
            print_message(format_args!("warning: {warning}"));
        }
        Ok(credential)
    }

    /// Returns the value of `--timeout`.
    pub fn get_timeout(&self) -> Duration {
        self.settings.get_timeout()
    }

    /// Returns the unresolved seeds.
    pub fn list_seeds(&self) -> Vec<String> {
        self.settings.seeds.iter().map(|seed| seed.0.clone()).collect()
    }

    /// Creates a client. It opens no connection until its first operation.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        let client = self.connect_with(&self.load_credential()?, &self.settings.seeds).await?;
        Ok(self.client.get_or_init(|| client).clone())
    }

    /// Like [`Self::connect`], for a client that leaves no copy of what it reads, and serves nobody.
    pub async fn connect_without_caches(&self) -> anyhow::Result<Client> {
        let (credential, mut resolver) =
            (self.load_credential()?, create_seed_resolver(&self.settings.seeds)?);
        resolver.resolve_names(self.get_timeout()).await?;
        let config = ClientConfig {
            cache_size: Some(0),
            sharing: Sharing::Disabled,
            ..self.settings.build_client_config()
        };
        let client = Client::with_seed_resolver(&credential, config, resolver)?;
        client.expect_single_pass();
        Ok(self.client.get_or_init(|| client).clone())
    }

    /// Creates a client for calls to `peer`, which needs no seeds, and resolves its address.
    pub async fn connect_to_peer(&self, peer: HostPort) -> anyhow::Result<(Client, SocketAddr)> {
        let client = self.connect_with(&self.load_credential()?, &[peer]).await?;
        let seeds = &client.config().seeds;
        // A name such as localhost has several addresses, and the peer listens on one of them.
        let reach_address =
            |address| client.get_peer_status(address).map_ok(move |_| address).boxed();
        let address = select_ok(seeds.iter().copied().map(reach_address)).await?.0;
        Ok((client, address))
    }

    /// Lets the client report its discarded uploads. Returns at once if it has none.
    pub async fn close(&self) {
        if let Some(client) = self.client.get() {
            client.close().await;
        }
    }

    /// Creates a client with another `credential` or other `seeds`.
    pub async fn connect_with(
        &self,
        credential: &Credential,
        seeds: &[HostPort],
    ) -> anyhow::Result<Client> {
        let mut resolver = create_seed_resolver(seeds)?;
        resolver.resolve_names(self.get_timeout()).await?;
        Ok(Client::with_seed_resolver(credential, self.settings.build_client_config(), resolver)?)
    }

    /// Creates the client of a mount or a gateway, which starts also if no seed name resolves yet.
    pub async fn connect_daemon(&self, credential: &Credential) -> anyhow::Result<Client> {
        let mut resolver = create_seed_resolver(&self.settings.seeds)?;
        if let Err(error) = resolver.resolve_names(DAEMON_RESOLVE_TIMEOUT).await {
            tracing::warn!(%error, "starting without a seed; the names are resolved again");
        }
        let client =
            Client::with_seed_resolver(credential, self.settings.build_client_config(), resolver)?;
        self.client.get_or_init(|| client.clone());
        Ok(client)
    }

    /// Opens standard output for many records.
    pub fn open_output(&self) -> Output {
        Output::open(self.is_json)
    }

    /// Prints `record` as one JSON line with `--json`, and otherwise `text`.
    pub fn print_record(
        &self,
        record: &impl Serialize,
        text: impl Display,
    ) -> Result<(), OutputError> {
        let mut output = self.open_output();
        output.write_record(record, text)?;
        output.finish()
    }

    /// Like [`Self::print_record`], for a server, which also runs without a standard output.
    pub fn print_banner(&self, record: &impl Serialize, text: impl Display) {
        if let Err(error) = self.print_record(record, &text) {
            print_message(format_args!("{text} ({error})"));
        }
    }

    /// Prints `record` with `--json`, and otherwise nothing.
    pub fn print_json(&self, record: &impl Serialize) -> Result<(), OutputError> {
        if self.is_json { self.print_record(record, "") } else { Ok(()) }
    }

    /// Prints the `entry` that a command wrote or read with `--json`, and otherwise nothing.
    pub fn print_entry(&self, path: &RemotePath, entry: &Entry) -> anyhow::Result<()> {
        Ok(self.print_json(&describe_entry(path, entry))?)
    }
}
