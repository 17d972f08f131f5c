//! Serving the feed's readers, each on a thread of its own. The core thread only says where the copy stands.

use std::sync::Arc;

use net::{Server, Terms};
use storage::{FileDisk, Store};
use wire::feed::{Call, Reply};

use crate::inbox::{Inbox, Input};

/// They are apart from the operators' seats, so that no number of readers locks an operator out.
const SEATS: usize = 32;

pub(crate) fn add_to(server: Server, store: Arc<Store<FileDisk>>, inbox: Inbox) -> Server {
    server.also(Terms::FEED, SEATS, move |_, call: Call| {
        let frontier = inbox.ask(Terms::FEED.timeout, Input::Frontier)?;
        Some(store.answer_reader(call, frontier).unwrap_or_else(|error| {
            tracing::warn!("a reader of the feed cannot be served: {error}");
            Reply::NotServing
        }))
    })
}
