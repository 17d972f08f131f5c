//! The list of commands in `--help`, grouped by who uses them. Clap itself can only print one flat list.

use clap::Command;

/// Each heading with its commands. Those that this build lacks are left out.
const GROUPS: &[(&str, &[&str])] = &[
    ("For trying it on one machine (start here)", &["demo", "dev"]),
    (
        "For application developers and support staff: one request each",
        &[
            "open",
            "authorize",
            "verify",
            "post",
            "refund",
            "credit",
            "transfer",
            "reverse",
            "balance",
            "profile",
            "hold",
            "event",
            "control",
            "card",
            "statement",
        ],
    ),
    (
        "For the back office",
        &["import", "clear", "exceptions", "resolve", "reconcile", "feed", "archive", "lookup"],
    ),
    ("For operators: setting up", &["init", "doctor", "certificate", "migrate", "completions"]),
    ("For operators: the processes of a cluster", &["node", "spare", "router", "arbiter", "edge"]),
    (
        "For operators: day to day",
        &[
            "status",
            "wait",
            "drain",
            "restart",
            "upgrade",
            "move",
            "replica",
            "routers",
            "spares",
            "shard",
            "voter",
            "raise-memory",
            "backup",
        ],
    ),
    ("For operators: after a disaster", &["inspect", "restore", "recover"]),
    (
        "For testers (not in a production build)",
        &[
            "load",
            "merge",
            "check",
            "fault",
            "chaos",
            "bench",
            "bench-edge",
            "bench-scale",
            "bench-transfers",
        ],
    ),
];

/// `program`, with its commands listed under the headings of [`GROUPS`].
pub fn grouped(program: Command) -> Command {
    let width = program.get_subcommands().map(|command| command.get_name().len()).max().unwrap_or_default();
    let styles = program.get_styles();
    let (header, literal) = (styles.get_header(), styles.get_literal());
    let mut template = "{about-with-newline}\n{usage-heading} {usage}\n\n".to_owned();
    for (heading, names) in GROUPS {
        let commands = names.iter().filter_map(|name| program.find_subcommand(name));
        let lines = commands.map(|command| {
            let (name, about) = (command.get_name(), command.get_about().cloned().unwrap_or_default());
            format!("  {literal}{name:width$}{literal:#}  {about}\n")
        });
        let lines: String = lines.collect();
        if !lines.is_empty() {
            template += &format!("{header}{heading}{header:#}\n{lines}\n");
        }
    }
    template += &format!("{header}Options:{header:#}\n{{options}}{{after-help}}");
    program.help_template(template)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_command_is_listed_exactly_once() {
        let help = grouped(crate::Command::command()).render_help().to_string();
        for name in crate::Command::command().get_subcommands().map(Command::get_name) {
            let lines = help.lines().filter(|line| line.starts_with(&format!("  {name} ")));
            assert_eq!(lines.count(), 1, "put `{name}` in one of GROUPS");
        }
    }
}
