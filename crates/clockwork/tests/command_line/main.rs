//! The commands, run as an operator runs them, against real processes.

mod bad_input;
mod demo;
mod dev;
mod monitoring;
mod operating;
mod parts;
mod requests;
mod support;
