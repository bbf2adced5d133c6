//! `heronfs credential`

mod machines;
mod revoke;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use clap::{Args, Subcommand, ValueEnum};
use heronfs_client::Error;
use heronfs_net::{
    ADMIN_NAME, Credential, CredentialError, FLEET_NAME, MACHINE_CERTIFICATE_FILE_NAME,
    validate_credential_name,
};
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
    /// Print a token with which machines can run `heronfs enroll`
    Token(machines::TokenArguments),
    /// List the tokens that have uses left
    Tokens,
    /// Refuse a token from now on; the machines that have used it stay enrolled
    CancelToken {
        /// The token, or its ID
        token: String,
    },
    /// List the enrolled machines, revoked ones included
    Machines,
    /// Refuse one machine, or every credential with this name, from now on; this cannot be undone
    Revoke(revoke::Arguments),
    /// List the revoked names, and for an administrator also the revoked machines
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
    /// A fleet credential, which any number of peers share, and with which they enroll machines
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
        Command::Token(arguments) => machines::create_token(arguments, context).await,
        Command::Tokens => machines::list_tokens(context).await,
        Command::CancelToken { token } => machines::cancel_token(&token, context).await,
        Command::Machines => machines::list_machines(context).await,
        Command::Revoke(arguments) => revoke::revoke_name(arguments, context).await,
        Command::Revoked => revoke::list_revoked_names(context).await,
        Command::Show { file } => {
            let credential = match file {
                Some(path) => load_credential_file(&path)?,
                None => context.load_credential()?,
            };
            let record = describe_credential(&credential);
            Ok(context.print_record(&record, format_fields(&record))?)
        }
    }
}

/// The key of a machine's certificate is in another file.
fn load_credential_file(path: &Path) -> Result<Credential, CredentialError> {
    let directory = path.parent().filter(|_| path.ends_with(MACHINE_CERTIFICATE_FILE_NAME));
    let machine = directory.and_then(|directory| Credential::load_machine(directory).transpose());
    machine.unwrap_or_else(|| Credential::load(path))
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
