//! `heronfs credential token`, `tokens`, `cancel-token` and `machines`

use std::pin::pin;

use clap::{Args, value_parser};
use futures::TryStreamExt;
use heronfs_net::Token;
use heronfs_proto::MAX_POSITION_COUNT;
use heronfs_proto::enrollment::{MachineClaims, MachineRecord, MachineTerms, TokenId, TokenRecord};
use heronfs_proto::index::UnixTime;
use serde_json::{Value, json};

use crate::context::Context;
use crate::exit::UsageError;
use crate::output::{escape_text, format_time, print_message};
use crate::units::TimeSpan;

#[derive(Args)]
pub struct TokenArguments {
    /// Number of machines that can enroll with the token
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    uses: u32,
    /// Time until the token expires; enrolled machines stay enrolled
    #[arg(long, value_name = "DURATION", default_value = "24h")]
    valid_for: TimeSpan,
    /// Validity of each certificate of these machines, which renew it themselves [default: 90d]
    #[arg(long, value_name = "DURATION")]
    certificate_lifetime: Option<TimeSpan>,
    /// Most ring positions that each machine may take; a server needs up to 64 to fill its disks
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u16).range(1..=i64::from(MAX_POSITION_COUNT)))]
    max_ring_positions: u16,
}

fn describe_token(record: &TokenRecord) -> Value {
    json!({
        "token_id": record.token_id.to_string(),
        "remaining_uses": record.remaining_use_count,
        "expires": format_time(record.expires),
        "creator": record.creator,
        "certificate_lifetime_seconds": record.terms.certificate_lifetime.as_secs(),
        "max_ring_positions": record.terms.max_ring_positions,
    })
}

/// Standard output has only the token, so that a script can capture it.
pub async fn create_token(arguments: TokenArguments, context: &Context) -> anyhow::Result<()> {
    let TokenArguments { uses, valid_for, certificate_lifetime, max_ring_positions } = arguments;
    let mut terms = MachineTerms { max_ring_positions, ..MachineTerms::default() };
    if let Some(TimeSpan(lifetime)) = certificate_lifetime {
        terms.certificate_lifetime = lifetime;
    }
    let (token, record) = context.connect().await?.create_token(uses, valid_for.0, terms).await?;
    let mut description = describe_token(&record);
    description["token"] = token.to_text().into();
    context.print_record(&description, token.to_text())?;
    if !context.is_json {
        let (token_id, expiry) = (record.token_id, format_time(record.expires));
        print_message(format_args!(
            "token {token_id}: {uses} use(s) until {expiry}; keep it private"
        ));
    }
    Ok(())
}

pub async fn list_tokens(context: &Context) -> anyhow::Result<()> {
    let (mut tokens, mut output) =
        (pin!(context.connect().await?.list_tokens()), context.open_output());
    while let Some(record) = tokens.try_next().await? {
        let TokenRecord { token_id, remaining_use_count, expires, creator, .. } = &record;
        let verb = if *expires <= UnixTime::now() { "expired" } else { "expires" };
        let expiry = format_time(*expires);
        let text = format!("{token_id}  {remaining_use_count:>5} left  {verb} {expiry}  {creator}");
        output.write_record(&describe_token(&record), text)?;
    }
    Ok(output.finish()?)
}

pub async fn cancel_token(text: &str, context: &Context) -> anyhow::Result<()> {
    let token_id = match (text.parse::<Token>(), u128::from_str_radix(text, 16)) {
        (Ok(token), _) => token.get_id(),
        (_, Ok(number)) => TokenId(number),
        _ => {
            let cause = "expected a token, or its ID from `heronfs credential tokens`";
            return Err(UsageError(cause.to_owned()).into());
        }
    };
    context.connect().await?.cancel_token(token_id).await?;
    let record = json!({"token_id": token_id.to_string()});
    Ok(context.print_record(&record, format_args!("Cancelled token {token_id}."))?)
}

pub async fn list_machines(context: &Context) -> anyhow::Result<()> {
    let (mut machines, mut output) =
        (pin!(context.connect().await?.list_machines()), context.open_output());
    while let Some(machine) = machines.try_next().await? {
        let MachineRecord { peer_id, claims, token_id, enrolled, revoked } = machine;
        let name = claims.get_name().to_string();
        let MachineClaims { profile, terms, .. } = claims;
        let record = json!({
            "name": name,
            "peer_id": peer_id.to_string(),
            "host": profile.host,
            "zone": profile.zone,
            "role": format!("{:?}", terms.role).to_lowercase(),
            "max_ring_positions": terms.max_ring_positions,
            "token_id": token_id.to_string(),
            "enrolled": format_time(enrolled),
            "revoked": revoked.map(format_time),
        });
        let (state, time) = revoked.map_or(("enrolled", enrolled), |time| ("revoked", time));
        let (time, host, zone) =
            (format_time(time), escape_text(&profile.host), escape_text(&profile.zone));
        let text = format!("{name:24}  {peer_id}  {state:8} {time}  {host}  {zone}");
        output.write_record(&record, text.trim_end())?;
    }
    Ok(output.finish()?)
}

#[cfg(test)]
mod tests {
    use clap::Command;

    use super::*;

    #[test]
    fn token_permits_no_more_ring_positions_than_a_peer_can_take() {
        for (position_count, expected) in [("0", false), ("1", true), ("64", true), ("65", false)] {
            let result = TokenArguments::augment_args(Command::new("token"))
                .try_get_matches_from(["token", "--max-ring-positions", position_count]);
            assert_eq!(result.is_ok(), expected, "--max-ring-positions {position_count}");
        }
    }
}
