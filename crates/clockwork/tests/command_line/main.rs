//! The commands, run as an operator runs them, against real processes.

mod arbiters;
mod bad_input;
mod demo;
mod dev;
mod etcd;
mod logs;
mod monitoring;
mod operating;
mod parts;
mod requests;
mod support;
