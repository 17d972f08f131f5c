//! A bound on the guard's connections, under which nobody can lock out another.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, Weak};

use tls::Identity;

/// A node keeps a few streams, and opens more while it hedges.
const MOST_OF_A_HOLDER: usize = 128;
/// Of those that have proven nothing to the guard.
const MOST_UNPROVEN: usize = 1_024;

/// Each holder's connections, the oldest first.
#[derive(Default)]
pub(super) struct Callers(Mutex<BTreeMap<Option<String>, VecDeque<Weak<TcpStream>>>>);

impl Callers {
    /// Counts `socket` as this holder's from now on, and ends its oldest if it has too many.
    pub fn enter(&self, holder: Option<&Identity>, socket: &Arc<TcpStream>) {
        let (mut all, socket) =
            (self.0.lock().expect("nothing panics while it counts"), Arc::downgrade(socket));
        all.entry(None).or_default().retain(|other| !other.ptr_eq(&socket));
        let own = all.entry(holder.map(Identity::dns_name)).or_default();
        own.retain(|other| other.strong_count() > 0);
        own.push_back(socket);
        if own.len() > holder.map_or(MOST_UNPROVEN, |_| MOST_OF_A_HOLDER)
            && let Some(oldest) = own.pop_front().and_then(|oldest| oldest.upgrade())
        {
            _ = oldest.shutdown(Shutdown::Both);
        }
    }
}
