//! `heronfs credential`

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Context as _;
use clap::{Args, Subcommand, ValueEnum};
use heronfs_client::Error;
use heronfs_net::{ADMIN_NAME, Credential, CredentialError, FLEET_NAME, validate_credential_name};
use heronfs_proto::Role;
use heronfs_proto::index::IndexError;
use serde_json::{Value, json};

use crate::context::Context;
use crate::exit::UsageError;
use crate::output::{format_fields, print_message};
use crate::units::TimeSpan;

/// `create` works offline. It waits this long for a cluster to say that a name is revoked.
const REVOCATION_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum Command {
    /// Issue a credential; requires the admin.pem that `heronfs init` wrote, and works offline
    Create(CreateArguments),
    /// Refuse every credential with this name from now on; this cannot be undone
    Revoke {
        /// The name that the credential was created with
        #[arg(value_parser = parse_credential_name)]
        name: String,
        /// Revoke a fleet credential although live peers use it, which excludes those peers
        #[arg(long)]
        force: bool,
    },
    /// List the revoked names
    Revoked,
    /// Show the role, name and expiry of a credential, offline
    Show {
        /// The credential file [default: the value of --credential]
        file: Option<PathBuf>,
    },
}

#[derive(Args)]
pub struct CreateArguments {
    /// What the credential may do
    #[arg(long)]
    role: RoleArgument,
    /// The name that grants and revocations refer to
    #[arg(long, value_parser = parse_credential_name)]
    name: String,
    /// The file to create, with mode 0600
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Time until the credential expires, such as 180d [default: 10 years]
    #[arg(long, value_name = "DURATION")]
    valid_for: Option<TimeSpan>,
}

#[derive(Clone, Copy, ValueEnum)]
enum RoleArgument {
    /// Access to the volumes that grant it
    User,
    /// A fleet credential, which any number of peers share
    Peer,
    /// Access to all volumes, and administration except the creation of credentials
    Admin,
}

/// Accepts the names that a credential can have.
pub fn parse_credential_name(text: &str) -> Result<String, CredentialError> {
    validate_credential_name(text).map(|()| text.to_owned())
}

pub async fn run(command: Command, context: &Context) -> anyhow::Result<()> {
    match command {
        Command::Create(arguments) => create_credential(arguments, context).await,
        Command::Revoke { name, force } => revoke_credential(&name, force, context).await,
        Command::Revoked => {
            let mut output = context.open_output();
            for name in context.connect().await?.list_revocations().await? {
                output.write_record(&json!({"name": name}), &name)?;
            }
            Ok(output.finish()?)
        }
        Command::Show { file } => {
            let credential = match file {
                Some(path) => Credential::load(path)?,
                None => context.load_credential()?,
            };
            let record = describe_credential(&credential);
            Ok(context.print_record(&record, format_fields(&record))?)
        }
    }
}

fn describe_credential(credential: &Credential) -> Value {
    let parameters = credential.parameters();
    json!({
        "name": credential.name(),
        "role": format!("{:?}", credential.role()).to_lowercase(),
        "expires": credential.format_expiry_date(),
        "has_ca_key": credential.has_authority_key(),
        "cluster_id": credential.cluster_id(),
        "chunk_size": parameters.chunk_size.bytes(),
        "target_copies": parameters.target_copies,
    })
}

async fn create_credential(arguments: CreateArguments, context: &Context) -> anyhow::Result<()> {
    let CreateArguments { role, name, output, valid_for } = arguments;
    let role = match role {
        RoleArgument::User => Role::User,
        RoleArgument::Peer => Role::Peer,
        RoleArgument::Admin => Role::Admin,
    };
    // Revoking such a name would also revoke the credential that `init` wrote.
    if (name == ADMIN_NAME && role != Role::Admin) || (name == FLEET_NAME && role != Role::Peer) {
        return Err(UsageError(format!("the name {name:?} is reserved for --role {name}")).into());
    }
    let validity = valid_for.map_or(heronfs_net::DEFAULT_VALIDITY, |span| span.0);
    let credential = context.load_credential()?.issue_with_validity(role, &name, validity)?;
    if output.exists() {
        return Err(Error::from(IndexError::AlreadyExists(output.display().to_string())).into());
    }
    if is_known_as_revoked(&name, context).await {
        let cause =
            format!("the name {name:?} is revoked for good; choose another, such as {name}-2");
        return Err(UsageError(cause).into());
    }
    credential.save(&output)?;
    if let Some(warning) = credential.get_expiry_warning(SystemTime::now()) {
        print_message(format_args!("warning: {warning}"));
    }
    let (path, expiry) = (output.display(), credential.format_expiry_date());
    let text = format_args!("Wrote {path}: credential {name}, valid until {expiry}.");
    Ok(context.print_record(&describe_credential(&credential), text)?)
}

async fn is_known_as_revoked(name: &str, context: &Context) -> bool {
    let list_revocations = async { anyhow::Ok(context.connect().await?.list_revocations().await?) };
    let result = tokio::time::timeout(REVOCATION_CHECK_TIMEOUT, list_revocations).await;
    matches!(result, Ok(Ok(names)) if names.iter().any(|revoked_name| revoked_name == name))
}

async fn revoke_credential(name: &str, is_forced: bool, context: &Context) -> anyhow::Result<()> {
    let client = context.connect().await?;
    if !is_forced
        && client.network().identity().role == Role::Admin
        && let peer_count @ 1.. = (client.count_peers_with_credential(name).await)
            .context("cannot check the peers; --force revokes without that")?
    {
        return Err(UsageError(format!(
            "{peer_count} live peers use the fleet credential {name:?} and would be excluded; \
             give them a new one first, or pass --force"
        ))
        .into());
    }
    client.revoke_credential(name).await?;
    Ok(context.print_record(&json!({"name": name}), format_args!("Revoked {name}."))?)
}
