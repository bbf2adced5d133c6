//! `heronfs du`

use std::collections::BTreeMap;

use clap::Args;
use futures::TryStreamExt;
use heronfs_proto::index::ListedEntry;
use heronfs_proto::path::RemotePath;
use serde_json::json;

use crate::context::Context;
use crate::output::escape_text;
use crate::units::Size;

#[derive(Args)]
pub struct Arguments {
    /// A directory or a file, as /VOLUME/path
    remote: RemotePath,
    /// Show only the total
    #[arg(short, long)]
    summarize: bool,
}

#[derive(Clone, Copy, Default)]
struct Total {
    bytes: u64,
    file_count: u64,
}

impl Total {
    fn add_file(&mut self, bytes: u64) {
        *self = Self { bytes: self.bytes + bytes, file_count: self.file_count + 1 };
    }
}

pub async fn run(
    Arguments { remote, summarize }: Arguments,
    context: &Context,
) -> anyhow::Result<()> {
    let client = context.connect().await?;
    let (mut total, mut snapshots) = (Total::default(), Total::default());
    let mut subdirectories: BTreeMap<String, Total> = BTreeMap::new();
    let root = client.stat(&remote).await?;
    if root.is_directory() {
        let mut entries = client.list(&remote, true);
        while let Some(ListedEntry { path, entry }) = entries.try_next().await? {
            let relative_path = path.strip_prefix(&remote.path).unwrap_or_default();
            let top_name = relative_path.split('/').next().unwrap_or_default();
            if entry.is_directory() {
                subdirectories.entry(top_name.to_owned()).or_default();
                continue;
            }
            total.add_file(entry.size);
            if let Some(subdirectory) = subdirectories.get_mut(top_name) {
                subdirectory.add_file(entry.size);
            }
        }
        let mut files = client.list_preserved_files(&remote);
        while let Some(ListedEntry { entry, .. }) = files.try_next().await? {
            snapshots.add_file(entry.size);
        }
    } else {
        total.add_file(root.size);
    }

    let mut output = context.open_output();
    let rows = subdirectories.into_iter().filter(|_| !summarize).chain([(String::new(), total)]);
    for (name, Total { bytes, file_count }) in rows {
        let path = remote.join(&name)?.to_string();
        let mut record = json!({"path": path, "size": bytes, "file_count": file_count});
        let mut text = format!("{:>10} {file_count:>9} files  {}", Size(bytes), escape_text(&path));
        if let Total { bytes, file_count: file_count @ 1.. } = snapshots
            && name.is_empty()
        {
            (record["snapshot_size"], record["snapshot_file_count"]) =
                (bytes.into(), file_count.into());
            text +=
                &format!("  (and {} in {file_count} earlier versions in snapshots)", Size(bytes));
        }
        output.write_record(&record, text)?;
    }
    Ok(output.finish()?)
}
