//! `heronfs s3`

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::Context as _;
use clap::Args;
use heronfs_net::Credential;
use heronfs_s3::{Account, Server, load_tls_config};
use serde::Deserialize;
use serde_json::json;
use tokio::net::TcpListener;

use crate::context::Context;
use crate::exit::UsageError;
use crate::signals::StopSignals;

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
    access_key: String,
    secret_key: String,
    credential: PathBuf,
}

/// Reads the file at `path`. Its relative paths start at its own directory.
fn load_key_file(path: &Path) -> Result<Vec<KeyPair>, UsageError> {
    let text = fs::read_to_string(path).map_err(|error| {
        UsageError(format!("cannot read the key file {}: {error}", path.display()))
    })?;
    // The line itself is not quoted, because it may contain a secret.
    let KeyFile { key: mut pairs } = toml::from_str(&text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let line_number = before.matches('\n').count() + 1;
        UsageError(format!("{}, line {line_number}: {}", path.display(), error.message()))
    })?;
    let mut access_keys = BTreeSet::new();
    for pair in &mut pairs {
        if pair.access_key.is_empty()
            || pair.secret_key.is_empty()
            || !access_keys.insert(pair.access_key.clone())
        {
            let (path, access_key) = (path.display(), &pair.access_key);
            return Err(UsageError(format!(
                "{path}: access-key {access_key:?} is empty, repeated or has an empty secret-key"
            )));
        }
        pair.credential = path.parent().unwrap_or(path).join(&pair.credential);
    }
    Ok(pairs)
}

fn read_key_variables(context: &Context) -> Result<KeyPair, UsageError> {
    let read_variable = |name| {
        let value = env::var(name).ok().filter(|value| !value.is_empty());
        value.ok_or_else(|| UsageError(format!("{name} is not set, and --keys is not given")))
    };
    Ok(KeyPair {
        access_key: read_variable(ACCESS_KEY_VARIABLE)?,
        secret_key: read_variable(SECRET_KEY_VARIABLE)?,
        credential: context.get_credential_path()?.to_owned(),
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
        let client =
            context.connect_with(&Credential::load(&credential)?, &context.settings.seeds).await?;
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
    context
        .print_record(&json!({"url": url}), format_args!("The S3 endpoint is ready at {url}"))?;
    Server::new(accounts, tls_config).serve(listener, stop_signals.receive()).await;
    Ok(())
}
