//! Serving the feed's readers, each on a thread of its own. The core thread only says where the replica stands, and
//! puts their barriers, and the empty entries that they need, through the log.

use std::collections::VecDeque;

use net::{Server, Terms};
use protocol::FeedService;
use storage::{FileDisk, Store};
use types::feed::{Call, Frontier, Reply, ShardCall};
use types::{Answer, Class, Slot, Ticket};

use crate::inbox::{Inbox, Input, Responder};

/// They are apart from the operators' connections, so that no number of readers locks an operator out.
const MAX_CONNECTIONS: usize = 32;

pub(crate) fn add_to(server: Server, archiver: Option<String>, inbox: Inbox) -> Server {
    server.also(Terms::FEED, MAX_CONNECTIONS, move |session, ShardCall { shard, call }| {
        let is_confirmation = matches!(call, Call::Archived(_));
        if is_confirmation && archiver.as_deref() != Some(session.peer().identity().name()) {
            return Some(Reply::Archived(false));
        }
        let found = inbox.ask(Terms::FEED.timeout, |responder| Input::Frontier(shard, call, responder))?;
        let Some((store, service)) = found else { return Some(Reply::NoReplica) };
        let Some(store) = store.get() else { return Some(Reply::NotServing) };
        let (frontier, children) = match service {
            FeedService::Member(frontier, children) => (frontier, children),
            FeedService::NotNow => {
                return Some(if store.has_feed() { Reply::NotServing } else { Reply::Off });
            }
            FeedService::Never => return Some(Reply::NoReplica),
            FeedService::Displaced(frontier, children) => {
                return Some(blocks_of_displaced(store, call, frontier).naming(children));
            }
        };
        if is_confirmation {
            return Some(Reply::Archived(true));
        }
        if call == Call::Lineage && store.has_feed() {
            let lineage = inbox.ask(Terms::FEED.timeout, |responder| Input::Lineage(shard, responder))?;
            return Some(lineage.map_or(Reply::NotServing, Reply::Lineage));
        }
        if call == Call::Ended && store.has_feed() {
            let ended = inbox.ask(Terms::FEED.timeout, |responder| Input::Ended(shard, responder))?;
            return Some(ended.map_or(Reply::NotServing, Reply::Ended));
        }
        if call == Call::Barrier && store.has_feed() {
            let slot = inbox.ask(Terms::FEED.timeout, |responder| Input::Barrier(shard, responder))?;
            return Some(slot.map_or(Reply::NotServing, Reply::Barrier));
        }
        let reply = store.answer_reader(call, Some(frontier)).unwrap_or_else(|error| {
            tracing::warn!("a reader of the feed cannot be served: {error}");
            Reply::NotServing
        });
        Some(reply.naming(children))
    })
}

/// A replica that has lost its place gives the blocks that it has, and for all else sends the reader to the members.
fn blocks_of_displaced(store: &Store<FileDisk>, call: Call, frontier: Frontier) -> Reply {
    let is_read = matches!(call, Call::Read { .. } | Call::ReadOn { .. });
    match is_read.then(|| store.answer_reader(call, Some(frontier))) {
        Some(Ok(Reply::Page(page))) if !page.blocks.is_empty() => Reply::Page(page),
        _ => Reply::NoReplica,
    }
}

/// The readers whose barriers are on their way through the log, and any operator whose command is.
#[derive(Default)]
pub(crate) struct Barriers {
    waiting: VecDeque<(Ticket, Responder<Option<Slot>>)>,
    serial: u32,
}

impl Barriers {
    /// The ticket for a new barrier. With one waiting for every connection there is none, and the reader must ask again.
    pub(crate) fn open(&mut self, responder: Responder<Option<Slot>>) -> Option<Ticket> {
        if self.waiting.len() == MAX_CONNECTIONS {
            responder.respond(None);
            return None;
        }
        self.serial = self.serial.wrapping_add(1);
        let ticket = Ticket(Ticket::FIRST_INTERNAL.0 + u64::from(self.serial));
        self.waiting.push_back((ticket, responder));
        Some(ticket)
    }

    pub(crate) fn answer(&mut self, ticket: Ticket, answer: &Answer<'_>) {
        let index = self.waiting.iter().position(|(waiting, _)| *waiting == ticket);
        let (_, responder) =
            index.and_then(|index| self.waiting.remove(index)).expect("a ticket comes back once");
        responder.respond((answer.outcome.class() == Class::Decided).then_some(answer.position.slot));
    }
}
