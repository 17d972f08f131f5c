//! SIGHUP, which is the usual way to ask a service to reload, and by default would end it.
//!
//! A service watches its files all the time, so the signal only has to be survived and acknowledged. One thread waits for it and all
//! others have it blocked, so that it interrupts no call of theirs.

use std::io::{self, IsTerminal};
use std::thread;

use nix::sys::signal::{SigSet, Signal, raise};

/// What a command does about the signal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hangup {
    /// It ends, as any command does whose terminal is closed.
    Ends,
    /// It serves on.
    Reloads,
    /// It serves on, unless its terminal has been closed. It then stops as for SIGTERM.
    ReloadsWhileAttended,
}

impl Hangup {
    /// Call this before any other thread starts.
    pub fn arrange(self) -> io::Result<()> {
        if self == Self::Ends {
            return Ok(());
        }
        let signals = SigSet::from(Signal::SIGHUP);
        signals.thread_block()?;
        let follows_terminal = self == Self::ReloadsWhileAttended && io::stderr().is_terminal();
        let answer = move || {
            while signals.wait().is_ok() {
                if follows_terminal && !io::stderr().is_terminal() {
                    _ = raise(Signal::SIGTERM);
                    return;
                }
                tracing::info!(
                    "got SIGHUP, and serves on; changed certificates are taken up within a second"
                );
            }
        };
        thread::Builder::new().name("hangup".into()).spawn(answer).map(drop)
    }
}
