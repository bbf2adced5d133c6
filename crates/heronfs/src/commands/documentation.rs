//! `heronfs completions` and `heronfs man-pages`

use std::io::{self, Write};
use std::path::PathBuf;

use clap::{Args, CommandFactory};
use clap_complete::Shell;

use crate::CommandLine;
use crate::output::OutputError;

#[derive(Args)]
pub struct CompletionArguments {
    /// The shell
    shell: Shell,
}

#[derive(Args)]
pub struct ManPageArguments {
    /// An existing directory for the pages
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
}

pub fn print_completions(CompletionArguments { shell }: CompletionArguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "heronfs", &mut script);
    Ok(io::stdout().write_all(&script).map_err(OutputError::from)?)
}

pub fn write_man_pages(arguments: ManPageArguments) -> anyhow::Result<()> {
    Ok(clap_mangen::generate_to(CommandLine::command(), arguments.output_directory)?)
}
