//! How a tool tells what it is doing.

use std::fmt::Display;

use super::Line;

/// What one pass over a file is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    /// Finding what is wrong with the file itself.
    Reading,
    /// Looking the accounts up.
    Checking,
    /// Opening them.
    Opening,
    /// Linking cards to them.
    Linking,
    /// Posting to them.
    Posting,
}

/// Whoever wants to know how a file is going.
pub trait Observer {
    /// `pass` has come this far through the file, from 0 to 1.
    fn advanced(&mut self, pass: Pass, share: f64);

    /// This line is wrong, or is in doubt.
    fn found(&mut self, line: Line, why: &dyn Display);

    /// These parts of the file are passed over.
    fn passed_over(&mut self, remarks: &[(Line, String)]);
}
