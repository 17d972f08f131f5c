//! Which release a process runs.

use std::path::{Path, PathBuf};
use std::process::Command;

/// If this is set, a build with the test rigs acts as the release after its own. See [`types::Version::TRIAL`].
pub const TRIAL_VARIABLE: &str = "CLOCKWORK_TRIAL_RELEASE";

/// A `clockwork` that can be run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Program {
    /// Where it is.
    pub path: PathBuf,
    /// Whether it acts as the release after its own.
    pub is_trial: bool,
}

impl Program {
    /// The program at `path`, as it is.
    pub fn at(path: &Path) -> Self {
        Self { path: path.into(), is_trial: false }
    }

    /// A command that runs it.
    pub fn command(&self) -> Command {
        self.choose_release(Command::new(&self.path))
    }

    pub(crate) fn choose_release(&self, mut command: Command) -> Command {
        command.env_remove(TRIAL_VARIABLE).envs(self.is_trial.then_some((TRIAL_VARIABLE, "1")));
        command
    }
}
