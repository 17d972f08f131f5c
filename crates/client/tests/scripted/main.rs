//! A gateway's decisions, against nodes that do what each test tells them. Time jumps; nothing sleeps.

mod connections;
mod lag;
mod outcomes;
mod questions;
mod random;
mod routers;
mod storms;
mod world;
