//! The `heronfs` binary: argument parsing and output.

mod background;
mod commands;
mod context;
mod exit;
mod history;
mod output;
mod progress;
mod remote_target;
mod signals;
mod spill;
mod standard_streams;
mod systemd;
mod transfer;
mod tree;

use std::env;

use clap::{Args, FromArgMatches, Parser, Subcommand};
use heronfs_config::{GlobalArguments, LogFilter, toml_file, units};

use crate::commands::Command;
use crate::context::Context;

/// A peer-to-peer file system for campus workstations.
///
/// A remote path is /VOLUME/path. To try it on this machine, run `heronfs demo` or `heronfs dev`.
#[derive(Parser)]
#[command(name = "heronfs", version, after_long_help = exit::EXIT_CODE_HELP)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = "Common options")]
    global_arguments: GlobalArguments,
}

impl CommandLine {
    /// Parses a valid command line that starts with its subcommand. The full parser copies every
    /// common option to every subcommand, which is a tenth of the time of a short read.
    fn parse_selected_subcommand() -> Option<Self> {
        let root = clap::Command::new("heronfs");
        let all_subcommands = Command::augment_subcommands(root.clone());
        let subcommand = all_subcommands.find_subcommand(env::args_os().nth(1)?)?.clone();
        let matches = GlobalArguments::augment_args(root).subcommand(subcommand).try_get_matches();
        Self::from_arg_matches_mut(&mut matches.ok()?).ok()
    }
}

fn main() {
    let CommandLine { command, global_arguments } = CommandLine::parse_selected_subcommand()
        .map_or_else(CommandLine::try_parse, Ok)
        .unwrap_or_else(|error| exit::exit_with_usage_error(&error));
    let result = Context::load(global_arguments).and_then(|context| {
        let default_filter = || command.is_daemon().then(LogFilter::for_daemon);
        if let Some(filter) = context.settings.log.clone().or_else(default_filter) {
            filter.install_logger(context.is_json);
        }
        if let Some(directory) = &context.settings.cache_dir {
            spill::set_directory(directory.clone());
        }
        command.run(&context)
    });
    exit::exit_with_result(result)
}
