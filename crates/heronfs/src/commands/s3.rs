//! `heronfs s3`

use std::collections::BTreeSet;
use std::env;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use clap::Args;
use heronfs_net::Credential;
use heronfs_s3::{Account, Server, load_tls_config};
use serde::{Deserialize, Deserializer, de};
use serde_json::json;
use tokio::net::TcpListener;

use crate::context::Context;
use crate::exit::UsageError;
use crate::signals::StopSignals;
use crate::toml_file::{load_toml_file, resolve_path};

const ACCESS_KEY_VARIABLE: &str = "HERONFS_S3_ACCESS_KEY";
const SECRET_KEY_VARIABLE: &str = "HERONFS_S3_SECRET_KEY";

#[derive(Args)]
#[command(after_help = "Without --keys, the key pair in HERONFS_S3_ACCESS_KEY and \
    HERONFS_S3_SECRET_KEY acts as --credential.")]
pub struct Arguments {
    /// Address to listen on; port 0 selects a free port
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// TOML file of [[key]] tables, each with access-key, secret-key and credential
    #[arg(long, env = "HERONFS_S3_KEYS", value_name = "FILE")]
    keys: Option<PathBuf>,
    /// Serve HTTPS with this PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// PEM private key of --tls-certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    key: Vec<KeyPair>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
struct KeyPair {
    #[serde(deserialize_with = "deserialize_access_key")]
    access_key: String,
    #[serde(deserialize_with = "deserialize_key")]
    secret_key: String,
    credential: PathBuf,
}

/// No error quotes the value, which is probably the secret without its quotation marks.
fn deserialize_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let key = String::deserialize(deserializer).ok().filter(|key| !key.is_empty());
    key.ok_or_else(|| de::Error::custom("expected a string that is not empty"))
}

/// The `Authorization` header is ASCII. `/` ends the key in it, and a space or `,` ends a field.
fn validate_access_key(key: &str) -> Result<(), String> {
    match key.chars().find(|character| !character.is_ascii_graphic() || "/,".contains(*character)) {
        None => Ok(()),
        Some(character) => Err(format!(
            "the access key contains {character:?}, expected printable ASCII without space, / or ,"
        )),
    }
}

fn deserialize_access_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let key = deserialize_key(deserializer)?;
    validate_access_key(&key).map_err(de::Error::custom)?;
    Ok(key)
}

fn load_key_file(path: &Path) -> Result<Vec<KeyPair>, UsageError> {
    let KeyFile { key: mut pairs } = load_toml_file(path)?;
    let mut access_keys = BTreeSet::new();
    for KeyPair { access_key, credential, .. } in &mut pairs {
        if !access_keys.insert(access_key.clone()) {
            let path = path.display();
            return Err(UsageError(format!("{path}: access-key {access_key:?} is repeated")));
        }
        *credential = resolve_path(path, credential);
    }
    Ok(pairs)
}

fn read_key_variables(context: &Context) -> Result<KeyPair, UsageError> {
    let read_variable = |name| {
        let value = env::var(name).ok().filter(|value| !value.is_empty());
        value.ok_or_else(|| UsageError(format!("{name} is not set, and --keys is not given")))
    };
    let access_key = read_variable(ACCESS_KEY_VARIABLE)?;
    validate_access_key(&access_key)
        .map_err(|cause| UsageError(format!("{ACCESS_KEY_VARIABLE}: {cause}")))?;
    Ok(KeyPair {
        access_key,
        secret_key: read_variable(SECRET_KEY_VARIABLE)?,
        credential: context.settings.get_credential_path()?.to_owned(),
    })
}

pub async fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut stop_signals = StopSignals::install()?;
    let pairs = match &arguments.keys {
        Some(path) => load_key_file(path)?,
        None => vec![read_key_variables(context)?],
    };
    let mut accounts = Vec::new();
    for KeyPair { access_key, secret_key, credential } in pairs {
        let client = context.connect_daemon(&Credential::load(&credential)?).await?;
        accounts.push(Account { access_key, secret_key, client });
    }
    let tls_paths = arguments.tls_certificate.zip(arguments.tls_key);
    let tls_config =
        tls_paths.map(|(certificate, key)| load_tls_config(&certificate, &key)).transpose()?;

    let listener = TcpListener::bind(arguments.listen)
        .await
        .with_context(|| format!("cannot listen on {}", arguments.listen))?;
    let scheme = if tls_config.is_some() { "https" } else { "http" };
    let url = format!("{scheme}://{}", listener.local_addr()?);
    context.print_banner(&json!({"url": url}), format_args!("The S3 endpoint is ready at {url}"));
    Server::new(accounts, tls_config).serve(listener, stop_signals.receive()).await;
    Ok(())
}
