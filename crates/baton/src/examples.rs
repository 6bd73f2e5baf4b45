//! The examples in the help. A group of commands lists them once, and each of its subcommands shows
//! those that run it.

use clap::Command;

/// Gives examples to each subcommand that has none of its own.
pub fn hand_down(command: Command) -> Command {
    let path = command.get_name().to_owned();
    hand_down_from(command, &path, "")
}

fn hand_down_from(mut command: Command, path: &str, inherited: &str) -> Command {
    if command.get_after_help().is_none() {
        let examples: Vec<_> = inherited.lines().filter(|line| runs(line, path)).collect();
        let heading = if examples.len() == 1 { "Example" } else { "Examples" };
        command = command.after_help(format!("{heading}:\n{}", examples.join("\n")));
    }
    let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
    command.mut_subcommands(|it| {
        let path = format!("{path} {}", it.get_name());
        hand_down_from(it, &path, &help)
    })
}

fn runs(line: &str, path: &str) -> bool {
    line.starts_with("  ") && format!("{line} ").contains(&format!("{path} "))
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn check(command: &Command, path: &str) {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        let examples: Vec<_> = help.lines().filter(|line| runs(line, "baton")).collect();
        assert!(examples.iter().any(|it| runs(it, path)), "`{path}` has no example");
        for example in examples {
            let call = &example[example.find("baton ").unwrap()..];
            let words = call.split(['&', '|', '#', ')']).next().unwrap().split_whitespace();
            crate::Cli::try_parse_from(words).unwrap_or_else(|error| panic!("{example}: {error}"));
        }
        for command in command.get_subcommands().filter(|it| !it.is_hide_set()) {
            check(command, &format!("{path} {}", command.get_name()));
        }
    }

    #[test]
    fn every_command_has_examples_and_they_parse() {
        crate::grammar().debug_assert();
        check(&crate::grammar(), "baton");
    }
}
