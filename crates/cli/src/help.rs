//! The top level's help, which lists the subcommands by what they are for.

use std::fmt::Write;

use clap::Command;

/// A subcommand that this build lacks is left out.
const GROUPS: [(&str, &[&str]); 8] = [
    (
        "Set up and run a node",
        &["plan", "init", "keygen", "format", "doctor", "node", "completions"],
    ),
    ("Watch a node", &["status", "top", "peers", "watch", "forks"]),
    ("Publish and read blocks", &["publish", "get", "export"]),
    ("Act as a node's consensus", &["set-root", "add-epoch", "allow-signing", "expect-slot"]),
    ("Votes and messages", &["send-vote", "votes", "send", "ask", "listen"]),
    ("Signers, spares and proofs", &["sign", "take-over", "proofs", "verify-proof"]),
    ("History and data folders", &["fill", "forget", "archive", "inspect", "recover", "migrate"]),
    ("Experiments", &["cluster", "sim", "sweep", "explore", "bench", "report"]),
];

/// Clap has one heading for all subcommands. So it lays out each group as a command of its own.
pub(crate) fn grouped(command: Command) -> Command {
    let mut lists = String::new();
    for (heading, names) in GROUPS {
        let members = Vec::from_iter(names.iter().filter_map(|it| command.find_subcommand(it)));
        if !members.is_empty() {
            let in_order =
                members.iter().enumerate().map(|(nth, &it)| it.clone().display_order(nth));
            let mut group = Command::new("").subcommands(in_order).disable_help_subcommand(true);
            group = group.max_term_width(crate::HELP_WIDTH).help_template("{subcommands}");
            let style = command.get_styles().get_header();
            _ = writeln!(lists, "{style}{heading}:{style:#}\n{}", group.render_help().ansi());
        }
    }
    let style = *command.get_styles().get_header();
    command.help_template(format!(
        "{{about-with-newline}}\n{{usage-heading}} {{usage}}\n\n{lists}{style}Options:{style:#}\n{{options}}"
    ))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_help_lists_each_subcommand_once() {
        let command = crate::Cli::command();
        let help = grouped(command.clone()).render_help().to_string();
        for name in command.get_subcommands().filter(|it| !it.is_hide_set()).map(Command::get_name)
        {
            assert_eq!(help.matches(&format!("\n  {name} ")).count(), 1, "{name} in {help}");
        }
    }
}
