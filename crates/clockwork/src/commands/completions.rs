//! `clockwork completions`.

use std::process::ExitCode;

use clap_complete::Shell;

use crate::output::say;

#[derive(Debug, clap::Args)]
#[command(after_help = "To install them:
  clockwork completions bash > /etc/bash_completion.d/clockwork
  clockwork completions zsh > /usr/local/share/zsh/site-functions/_clockwork
  clockwork completions fish > /etc/fish/completions/clockwork.fish")]
pub struct Args {
    /// The shell
    shell: Shell,
}

pub fn run(args: &Args, mut command_line: clap::Command) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command_line, "clockwork", &mut script);
    say!("{}", String::from_utf8(script)?);
    Ok(ExitCode::SUCCESS)
}
