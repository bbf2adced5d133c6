//! `heronfs volume encrypt`

use std::future::ready;

use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, TryStreamExt};
use heronfs_client::{Error, ErrorKind};
use heronfs_proto::path::Name;
use serde_json::json;

use super::parse_volume_name;
use crate::commands::volume_index::report_suspended_reclaim;
use crate::context::Context;
use crate::exit::print_error;
use crate::progress::TransferProgress;

#[derive(Args)]
pub struct EncryptArguments {
    /// The volume
    #[arg(value_parser = parse_volume_name)]
    volume: Name,
    /// Only count the data that is stored as plaintext
    #[arg(long)]
    dry_run: bool,
}

pub async fn encrypt_volume(arguments: EncryptArguments, context: &Context) -> anyhow::Result<()> {
    let EncryptArguments { volume, dry_run } = arguments;
    let client = context.connect_without_caches().await?;
    let count_plaintext = async || {
        let blobs = client.list_plaintext_blobs(&volume).await?;
        blobs
            .try_fold((0_u64, 0), |(count, bytes), it| ready(Ok((count + 1, bytes + it.length))))
            .await
    };
    let (mut plaintext_count, mut plaintext_bytes) = count_plaintext().await?;
    let (mut encrypted_count, mut encrypted_bytes, mut first_error) = (0_u64, 0, None::<Error>);
    if !dry_run && plaintext_count > 0 {
        let _progress = TransferProgress::start(&client, Some(plaintext_bytes));
        let mut listing_error = None;
        let blobs = client.list_plaintext_blobs(&volume).await?;
        let blobs = blobs.scan((), |(), it| ready(it.map_err(|it| listing_error = Some(it)).ok()));
        let mut conversions = client.encrypt_blobs(&volume, blobs);
        while let Some((blob, result)) = conversions.next().await {
            match result {
                Ok(true) => {
                    (encrypted_count, encrypted_bytes) =
                        (encrypted_count + 1, encrypted_bytes + blob.length)
                }
                Ok(false) => {}
                // Every later blob would fail too.
                Err(error)
                    if matches!(error.kind(), ErrorKind::NoSpace | ErrorKind::PermissionDenied) =>
                {
                    first_error = Some(error);
                    break;
                }
                Err(error) => {
                    let message = format!("cannot encrypt blob {}", blob.blob_id);
                    print_error(&anyhow::Error::from(error.clone()).context(message));
                    first_error.get_or_insert(error);
                }
            }
        }
        drop(conversions);
        first_error = first_error.or(listing_error);
        (plaintext_count, plaintext_bytes) = count_plaintext().await?;
    }
    let record = json!({
        "volume": volume,
        "encrypted_blob_count": encrypted_count,
        "encrypted_bytes": encrypted_bytes,
        "plaintext_blob_count": plaintext_count,
        "plaintext_bytes": plaintext_bytes,
    });
    let mut text =
        format!("/{volume} has {plaintext_count} plaintext blobs, {}.", ByteSize(plaintext_bytes));
    if encrypted_count > 0 {
        text = format!(
            "Encrypted {encrypted_count} blobs, {}. {text}\n\
             The old copies are reclaimed after at most an hour, so earlier exports of the index are \
             obsolete.",
            ByteSize(encrypted_bytes)
        );
    }
    context.print_record(&record, text)?;
    report_suspended_reclaim(&client, &volume).await;
    let message = "some data is still plaintext; repeat the command to continue";
    match first_error {
        _ if dry_run || plaintext_count == 0 => Ok(()),
        Some(error) => Err(anyhow::Error::from(error).context(message)),
        None => anyhow::bail!(
            "{message}, once the uploads that began before `upgrade finalize` have ended, and no \
             client of release 0.2.0 writes to /{volume}"
        ),
    }
}
