//! `heronfs enroll`

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use clap::Args;
use heronfs_client::Error;
use heronfs_net::{EnrollmentError, Token, validate_credential_name};
use heronfs_peer::{Enrollment, EnrollmentConfig, PeerError, enroll_machine};
use heronfs_proto::enrollment::MachineProfile;
use serde_json::json;

use super::credential::parse_credential_name;
use crate::context::Context;
use crate::exit::UsageError;
use crate::output::print_message;

const MAX_TOKEN_FILE_BYTES: u64 = 4096;

#[derive(Args)]
pub struct Arguments {
    /// The token from `heronfs credential token`; other users can see an argument with `ps`
    #[arg(long, env = "HERONFS_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    token: Option<String>,
    /// A file that contains the token, or - for standard input; overrides --token
    #[arg(long, env = "HERONFS_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The name by which this machine is listed and revoked [default: its host name]
    #[arg(long, value_parser = parse_credential_name)]
    name: Option<String>,
    /// Directory of the peer's identity, chunks and index
    #[arg(long, env = "HERONFS_DATA_DIR", value_name = "DIR")]
    data_dir: Option<PathBuf>,
}

pub fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let config = build_config(arguments, context)?;
    let Enrollment { credential, is_new, has_index_database } =
        enroll_machine(&config).map_err(convert_error)?;
    let (name, peer_id) = (credential.name(), credential.identity().key_id);
    if credential.machine_claims().is_some_and(|it| it.profile.name != config.profile.name) {
        print_message(format_args!(
            "warning: the key of this host is enrolled as {name}; if the data directory was copied \
             from that machine, empty it and enroll again"
        ));
    }
    let text = match is_new {
        true if has_index_database => format!(
            "Enrolled peer {peer_id} as {name}. The peer hands over its index roles while it runs \
             with peer.pem. Once `heronfs peers` shows the role `storage`, remove that file and \
             restart the peer."
        ),
        true => format!("Enrolled peer {peer_id} as {name}. Start or restart the peer."),
        false => format!("Peer {peer_id} is already enrolled as {name}."),
    };
    let record = json!({
        "name": name,
        "peer_id": peer_id.to_string(),
        "expires": credential.format_expiry_date(),
        "is_new": is_new,
        "has_index_database": has_index_database,
    });
    Ok(context.print_record(&record, text)?)
}

fn build_config(arguments: Arguments, context: &Context) -> anyhow::Result<EnrollmentConfig> {
    let text = match (arguments.token_file, arguments.token) {
        (Some(path), _) => {
            read_token_file(&path).with_context(|| format!("cannot read {}", path.display()))?
        }
        (None, token) => token.ok_or_else(|| {
            UsageError("no token; pass --token or --token-file, or set HERONFS_TOKEN".to_owned())
        })?,
    };
    let token = text.parse::<Token>().map_err(|error| UsageError(error.to_string()))?;
    let data_directory = (arguments.data_dir.or_else(|| context.settings.peer.data_dir.clone()))
        .ok_or_else(|| UsageError::for_missing("--data-dir", "HERONFS_DATA_DIR"))?;
    let seeds = context.list_seeds();
    anyhow::ensure!(!seeds.is_empty(), UsageError::for_missing("--seed", "HERONFS_SEEDS"));
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let name = arguments.name.unwrap_or_else(|| host.clone());
    validate_credential_name(&name).map_err(|error| UsageError(format!("{error}; pass --name")))?;
    let zone = context.settings.zone.clone().unwrap_or_default().0;
    let profile = MachineProfile { name, host, zone };
    Ok(EnrollmentConfig { data_directory, seeds, token, profile, timeout: context.get_timeout() })
}

fn read_token_file(path: &Path) -> io::Result<String> {
    let input: Box<dyn Read> =
        if path == Path::new("-") { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    io::read_to_string(input.take(MAX_TOKEN_FILE_BYTES))
}

fn convert_error(error: PeerError) -> anyhow::Error {
    match error {
        PeerError::Enrollment(EnrollmentError::Unavailable(cause)) => {
            Error::Unavailable(cause).into()
        }
        PeerError::Enrollment(error) => Error::Denied(error.to_string()).into(),
        error => error.into(),
    }
}
