//! docs/cli.md, from the argument parser.

use clap::{Arg, Command, CommandFactory};

use super::{check_page, format_table};

const TABLE_HEADER: [&str; 2] = ["Argument", "Meaning"];

fn is_connection_option(argument: &Arg) -> bool {
    argument.is_global_set() && argument.get_help_heading() == Some("Connection")
}

fn describe_argument(argument: &Arg) -> [String; 2] {
    let help = argument.get_long_help().or(argument.get_help()).map(ToString::to_string).unwrap_or_default();
    let mut sentences = vec![help.trim_end_matches('.').to_owned()];
    if argument.get_action().takes_values() {
        let choices: Vec<_> =
            argument.get_possible_values().iter().map(|value| format!("`{}`", value.get_name())).collect();
        sentences.extend((!choices.is_empty()).then(|| format!("Values: {}", choices.join(", "))));
        let defaults: Vec<_> =
            argument.get_default_values().iter().map(|value| value.to_string_lossy()).collect();
        let defaults = defaults.join(",");
        sentences.extend((!defaults.is_empty()).then(|| format!("Default: `{defaults}`")));
    }
    sentences.extend(argument.get_env().map(|name| format!("Variable: `{}`", name.display())));
    sentences.retain(|sentence| !sentence.is_empty());
    [format!("`{argument}`"), sentences.join(". ")]
}

/// Lists an inherited option only under the command that defines it.
fn format_command(command: &Command, parent: Option<&Command>) -> String {
    let is_inherited = |argument: &Arg| {
        argument.is_global_set()
            && parent
                .is_some_and(|parent| parent.get_arguments().any(|other| other.get_id() == argument.get_id()))
    };
    let (connection_options, arguments): (Vec<_>, Vec<_>) = command
        .get_arguments()
        .filter(|argument| !argument.is_hide_set() && argument.get_id() != "help" && !is_inherited(argument))
        .partition(|argument| is_connection_option(argument));
    let mut text = format!(
        "\n## {}\n\n{}.{}\n\n```\n{}\n```\n{}",
        command.get_bin_name().unwrap_or(command.get_name()),
        command.get_about().map(ToString::to_string).unwrap_or_default().trim_end_matches('.'),
        if connection_options.is_empty() {
            ""
        } else {
            " Takes the [connection options](#connection-options)."
        },
        command.clone().render_usage(),
        format_table(
            TABLE_HEADER,
            arguments.into_iter().map(describe_argument).filter(|row| !row[1].is_empty())
        ),
    );
    let subcommands = command
        .get_subcommands()
        .filter(|subcommand| !subcommand.is_hide_set() && subcommand.get_name() != "help");
    text.extend(subcommands.map(|subcommand| format_command(subcommand, Some(command))));
    text
}

#[test]
fn command_line_page_is_current() {
    let mut command = crate::CommandLine::command();
    command.build();
    let connection_options = command
        .find_subcommand("status")
        .unwrap()
        .get_arguments()
        .filter(|argument| is_connection_option(argument));
    let content = format!(
        "# Command line\n\nA command exits with 0 on success, 1 on failure and 2 on a usage error. Each has `--help`.\n\
         \n## Connection options\n{}{}",
        format_table(TABLE_HEADER, connection_options.map(describe_argument)),
        format_command(&command, None),
    );
    check_page("docs/cli.md", &content);
}
