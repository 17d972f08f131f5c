//! `clockwork._native`, the part of the Python package that is not Python. `_native.pyi` gives its types.
//!
//! Batching, deadlines, failover and retries are the Rust client's. Names, checks of arguments and exceptions
//! are in `python/clockwork`. This joins the two, under one rule: **the gateway's thread never touches Python.**
//! If it waited for the interpreter's lock, a busy program would make it miss its nodes' pings.

mod archive;
mod card_key;
mod gateway;
mod ids;
mod mailbox;
mod pending;
mod reply;

pyo3::create_exception!(
    clockwork,
    Error,
    pyo3::exceptions::PyException,
    "The base of this package's errors."
);
pyo3::create_exception!(
    clockwork,
    ConnectError,
    Error,
    "The client could not start. The text says what to check."
);
pyo3::create_exception!(clockwork, ArchiveError, Error, "The archive cannot be read. The text says why.");

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        ArchiveError, ConnectError, Error,
        archive::Archive,
        card_key::read_card_key,
        gateway::{Gateway, Terms, read_cluster_file},
        ids::new_id,
        mailbox::Mailbox,
        pending::Pending,
    };
}
