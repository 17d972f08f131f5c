//! Certificates, sessions and frames, with no sockets.

mod chains;
mod changes;
mod damage;
mod frames;
mod gateways;
mod hostile;
mod own_authority;
mod sessions;
mod succession;

use clockwork_tls::Credentials;
use clockwork_tls::fixture::pair;

/// Why the two cannot make a session.
#[track_caller]
fn objection(client: &Credentials, server: &Credentials) -> String {
    pair(client, server).expect_err("the handshake fails").to_string()
}
