//! Taking the cache misses of several gateways together.
//!
//! A thread with hundreds of gateways comes to each once in a few milliseconds, and by then the kernel's work has pushed it out
//! of the cache. Its parts are found through each other, so each pass here fetches what the last one leads to.

use types::cache::{self, Address};

use super::{Connection, GatewayEntry, GatewayIndex};

/// So many gateways fit the smallest cache.
pub const AT_ONCE: usize = 6;

#[inline]
pub fn to_submit<T>(all: &[GatewayEntry<T>], gateways: impl Iterator<Item = GatewayIndex> + Clone) {
    let requests = gateways.map(|index| all[index.0].gateway.requests());
    requests.clone().for_each(cache::prefetch);
    requests.clone().for_each(|it| it.prefetch_lists());
    requests.for_each(|it| it.prefetch_free());
}

/// For the first [`AT_ONCE`] of them.
pub fn to_send<T>(all: &[GatewayEntry<T>], gateways: impl Iterator<Item = GatewayIndex> + Clone) {
    to_advance(all, gateways, true, |entry| entry.gateway.prefetch_to_send());
}

/// Likewise.
pub fn to_receive<T>(all: &[GatewayEntry<T>], gateways: impl Iterator<Item = GatewayIndex> + Clone) {
    to_advance(all, gateways, false, |entry| entry.gateway.requests().prefetch_completions());
}

#[inline]
fn to_advance<T>(
    all: &[GatewayEntry<T>],
    gateways: impl Iterator<Item = GatewayIndex> + Clone,
    to_send: bool,
    also: impl Fn(&GatewayEntry<T>),
) {
    let entries = gateways.take(AT_ONCE).map(|index| &all[index.0]);
    entries.clone().for_each(cache::prefetch);
    for entry in entries.clone() {
        Address::of(&entry.connections[..]).prefetch();
        entry.gateway.prefetch();
    }
    let active = entries.clone().filter_map(GatewayEntry::active_connection);
    active.clone().for_each(|it| cache::prefetch(&*it.stream));
    entries.for_each(also);
    active.for_each(|it| it.stream.prefetch(to_send));
}

impl<T> GatewayEntry<T> {
    fn active_connection(&self) -> Option<&Connection> {
        let node = self.gateway.active()?;
        self.connections.iter().find(|connection| connection.id.node == node)
    }
}
