//! Generates `docs/reference/commands.md` from the definition of the command line, and checks that the file is current.

use std::{env, fs};

use clap::{Arg, CommandFactory};
use itertools::Itertools;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/commands.md");

const INTRODUCTION: &str = "# Commands

This page lists every command and flag of the `deltaflow` program, as `deltaflow COMMAND --help` does.
It is generated from the program: after changing a flag, run `cargo xtask bless command_reference`.
";

/// The arguments whose defaults depend on the machine, each with its command. The page must be the same everywhere.
const MACHINE_DEFAULTS: [(&str, &str); 3] = [("serve", "workers"), ("demo", "rate"), ("bench", "scratch")];

#[test]
fn the_page_is_current() {
    let mut program = crate::CommandLine::command();
    program.build();
    let mut page = INTRODUCTION.to_owned();
    describe_subcommands(&program, &mut page);
    if env::var_os("BLESS").is_some() {
        fs::write(PAGE, &page).unwrap();
    }
    assert!(fs::read_to_string(PAGE).unwrap() == page, "run `cargo xtask bless command_reference` to update {PAGE}");
}

/// Appends a section to `page` for each command under `parent`, and for the commands under those.
fn describe_subcommands(parent: &clap::Command, page: &mut String) {
    for command in parent.get_subcommands().filter(|command| command.get_name() != "help" && !command.is_hide_set()) {
        let about = command.get_long_about().or(command.get_about()).expect("every command has a doc comment");
        let usage = command.clone().render_usage().to_string();
        *page += &format!("\n## `{}`\n\n{}\n\n", command.get_bin_name().unwrap(), as_sentence(about));
        *page += &format!("```text\n{}\n```\n", usage.trim_start_matches("Usage: "));

        let arguments =
            command.get_arguments().filter(|argument| argument.get_id() != "help" && !argument.is_hide_set());
        let rows = arguments.map(|argument| table_row(command, argument)).join("");
        if !rows.is_empty() {
            *page += &format!("\n| argument | meaning |\n| --- | --- |\n{rows}");
        }
        describe_subcommands(command, page);
    }
}

fn table_row(command: &clap::Command, argument: &Arg) -> String {
    let mut sentences = Vec::from_iter(argument.get_long_help().or(argument.get_help()).map(as_sentence));
    if argument.get_action().takes_values() {
        let choices = argument.get_possible_values().iter().map(|choice| format!("`{}`", choice.get_name())).join(", ");
        if !choices.is_empty() {
            sentences.push(format!("The choices are {choices}."));
        }
        let default = argument.get_default_values().iter().map(|value| value.display()).join(",");
        if MACHINE_DEFAULTS.contains(&(command.get_name(), argument.get_id().as_str())) {
            sentences.push("The default depends on the machine.".to_owned());
        } else if !default.is_empty() && !argument.is_hide_default_value_set() {
            sentences.push(format!("The default is `{default}`."));
        }
    }
    sentences.extend(argument.get_env().map(|name| format!("It can also be set by `{}`.", name.display())));
    let meaning = sentences.join(" ").replace('|', "\\|").split_whitespace().join(" ");
    format!("| `{argument}` | {meaning} |\n")
}

/// Restores the full stop that clap removes from the end of a doc comment.
fn as_sentence(help: impl ToString) -> String {
    format!("{}.", help.to_string().trim_end_matches('.'))
}
