//! The doors for programs that do not link the client: `docs/http.md` and `docs/iso8583.md`.
//!
//! ```text
//!   port --Stream--> http or iso8583 --Order--> Caller --> Client --> the cluster
//! ```
//!
//! An edge only translates. Each request brings its own ID, in a header or in its fields, and the ledger
//! remembers that. So an edge keeps nothing, may be killed at any moment, and any other can take the retry.
//!
//! Account numbers are card numbers, so nothing that a caller sends is ever logged.

mod caller;
pub mod http;
pub mod iso8583;
mod order;
mod port;
mod stream;

use std::convert::Infallible;
use std::io;

use client::{Client, Credentials};

pub use order::Order;
pub use port::{Door, Port, PortError};
pub use stream::Stream;

/// Serves the `ports` for good, on a thread for each core. `credentials` are those of `client`.
pub fn serve(ports: Vec<Port>, client: &Client, credentials: &Credentials) -> io::Result<Infallible> {
    let runtime = tokio::runtime::Builder::new_multi_thread().thread_name("edge").enable_all().build()?;
    runtime.block_on(async {
        for port in ports {
            port.open(client, credentials)?;
        }
        std::future::pending().await
    })
}
