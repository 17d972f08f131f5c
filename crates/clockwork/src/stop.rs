//! How the process ends: Ctrl-C and SIGTERM, for commands that have something to clean up, and the exit itself.

use std::io::Write;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

/// Whether the user has asked the command to end.
#[derive(Debug)]
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// From now on the first signal only asks. A second one ends the process at once.
    pub fn on_signals() -> io::Result<Self> {
        Self::on(&[SIGINT, SIGTERM])
    }

    /// The same for SIGTERM alone.
    pub fn on_termination() -> io::Result<Self> {
        Self::on(&[SIGTERM])
    }

    fn on(signals: &[i32]) -> io::Result<Self> {
        let asked = Arc::new(AtomicBool::new(false));
        for &signal in signals {
            flag::register_conditional_default(signal, Arc::clone(&asked))?;
            flag::register(signal, Arc::clone(&asked))?;
        }
        Ok(Self(asked))
    }

    /// Returns soon after the user has asked.
    pub fn wait(&self) {
        while !self.is_asked() {
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// What is set when the user asks.
    pub fn flag(&self) -> Arc<AtomicBool> {
        Arc::clone(&self.0)
    }

    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Ends the process without running the C libraries' destructors. That of AWS-LC makes it abort if another thread then
/// shakes hands for its first time, and a script would take that for a failure of what has just succeeded.
pub fn exit(code: ExitCode) -> ! {
    _ = io::stdout().flush();
    let number = (0..=u8::MAX).find(|&number| ExitCode::from(number) == code);
    signal_hook::low_level::exit(number.expect("an exit code is one byte").into())
}
