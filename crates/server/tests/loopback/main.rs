//! The router and the client on real sockets.

mod bad_gateways;
mod clients;
mod harness;
mod serving;
mod slow_link;
