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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::{Arg, Command};

    use super::*;

    const REFERENCE: &str = include_str!("../../../../docs/cli.md");

    /// Returns the visible commands below `command` that have no subcommands, with their full names.
    fn list_leaf_commands<'a>(command: &'a Command, prefix: &str) -> Vec<(String, &'a Command)> {
        let visible = command.get_subcommands().filter(|command| !command.is_hide_set());
        let list_leaves = |command: &'a Command| {
            let name = format!("{prefix}{}", command.get_name());
            if command.has_subcommands() {
                list_leaf_commands(command, &format!("{name} "))
            } else {
                vec![(name, command)]
            }
        };
        visible.flat_map(list_leaves).collect()
    }

    /// Returns the first code span of each row of the tables whose header starts with `header`.
    fn list_row_heads(header: &str) -> impl Iterator<Item = &'static str> {
        let tables = REFERENCE.split("\n\n").filter(move |table| table.starts_with(header));
        tables.flat_map(|table| table.lines().filter_map(|row| row.split('`').nth(1)))
    }

    #[test]
    fn reference_lists_exactly_the_commands_and_their_options() {
        let mut root = CommandLine::command().disable_help_subcommand(true).disable_help_flag(true);
        root.build();
        let mut synopses = Vec::from_iter(list_row_heads("| command | effect |"));
        // The header of the table of peer keys has a code span too.
        let peer_keys = list_row_heads("| key in `[peer]`").skip(1);
        let peer_synopsis = peer_keys.fold("peer".to_owned(), |text, key| text + " --" + key);
        synopses.push(&peer_synopsis);

        let is_own_option = |it: &&Arg| !it.is_positional() && !it.is_global_set();
        for (name, command) in list_leaf_commands(&root, "") {
            let is_synopsis = |text: &mut &str| format!("{text} ").starts_with(&format!("{name} "));
            let rows = Vec::from_iter(synopses.extract_if(.., is_synopsis));
            assert!(!rows.is_empty(), "docs/cli.md has no row for `{name}`");
            let words = rows.iter().flat_map(|row| row.split([' ', '[', ']']));
            let mut documented = BTreeSet::from_iter(words.filter(|word| word.starts_with('-')));
            if command.get_arguments().any(Arg::is_last_set) {
                assert!(documented.remove("--"), "docs/cli.md omits `{name} --`");
            }
            for option in command.get_arguments().filter(is_own_option) {
                let long = option.get_long().map(|long| format!("--{long}"));
                let forms =
                    long.into_iter().chain(option.get_short().map(|short| format!("-{short}")));
                let listed_count = forms.filter(|form| documented.remove(form.as_str())).count();
                assert!(listed_count > 0, "docs/cli.md omits `{name} {}`", option.get_id());
            }
            assert!(documented.is_empty(), "`{name}` has no options {documented:?}");
        }
        assert!(synopses.is_empty(), "docs/cli.md lists unknown commands: {synopses:?}");
    }
}
