//! `heronfs salvage`

use std::fs::File;
use std::path::PathBuf;

use anyhow::Context as _;
use clap::Args;
use serde_json::json;

use crate::context::Context;

#[derive(Args)]
pub struct Arguments {
    /// The data directory of a stopped peer
    data_dir: PathBuf,
}

pub fn run(Arguments { data_dir }: Arguments, context: &Context) -> anyhow::Result<()> {
    let directory = File::open(&data_dir).with_context(|| format!("cannot open {data_dir:?}"))?;
    directory.try_lock().with_context(|| format!("cannot lock {data_dir:?}; stop its peer"))?;
    let defect = heronfs_peer::salvage_index(&data_dir)?;
    let text = match defect {
        Some(defect) => format!("restored the index without its latest writes: {defect}"),
        None => "restored the index; start this peer before those that lack writes".to_owned(),
    };
    let mut output = context.open_output();
    output.write_record(&json!({ "is_complete": defect.is_none() }), text)?;
    output.finish()?;
    Ok(())
}
