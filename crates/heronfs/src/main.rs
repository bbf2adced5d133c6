//! The `heronfs` binary: argument parsing and output.

mod commands;
mod configuration;
mod context;
mod exit;
mod logging;
mod output;
mod progress;
mod remote_target;
mod seeds;
mod signals;
mod systemd;
mod toml_file;
mod transfer;
mod units;

use clap::Parser;

use crate::commands::Command;
use crate::configuration::GlobalArguments;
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

fn main() {
    let CommandLine { command, global_arguments } =
        CommandLine::try_parse().unwrap_or_else(|error| exit::exit_with_usage_error(&error));
    let result = Context::load(global_arguments).and_then(|context| {
        logging::install_logger(&context, command.is_daemon());
        command.run(&context)
    });
    exit::exit_with_result(result)
}
