//! The connections that one service has taken, each counted until its last call has ended.
//!
//! At a role's limit the newcomer is let in, and the oldest connection of the holder who has most is hung up on. That
//! is most likely a stream of some process's former self, and a caller that is hung up on just dials again. A thread
//! may go on with its call after that, so only a few such are tolerated before newcomers are refused.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{Shutdown, TcpStream};
use std::sync::{Condvar, Mutex, MutexGuard};

use tls::{Identity, Role};

/// How many threads one holder may have beyond its role's connections. The whole role may have twice as many.
const LINGERING_THREADS: usize = 16;
/// How many calls of one reader may be under way, until their replies have left. All of its role may have twice as
/// many. A reader asks for a file in a few bytes, so this is what bounds the memory that it takes.
const READS_AT_ONCE: usize = 8;

const NEVER_POISONED: &str = "nothing panics while it holds the guests";

pub(crate) struct Guests {
    max_connections: usize,
    /// In order of arrival.
    all: Mutex<BTreeMap<u64, Guest>>,
    changed: Condvar,
}

struct Guest {
    holder: Identity,
    /// `None` once it has been hung up on.
    socket: Option<TcpStream>,
    is_reading: bool,
}

impl Guests {
    pub(crate) fn new(max_connections: usize) -> Self {
        Self { max_connections, all: Mutex::default(), changed: Condvar::new() }
    }

    /// Returns whether the newcomer may have a thread.
    pub(crate) fn enter(&self, arrival: u64, holder: &Identity, socket: TcpStream) -> bool {
        let mut all = self.all();
        let (own, of_role) = count(all.values(), holder);
        let most = self.max_connections + LINGERING_THREADS;
        if own >= most || of_role >= most + LINGERING_THREADS {
            return false;
        }
        all.insert(arrival, Guest { holder: holder.clone(), socket: Some(socket), is_reading: false });
        let surplus = self.surplus(&all, holder.role());
        if let Some(socket) = surplus.and_then(|arrival| all.get_mut(&arrival)?.socket.take()) {
            // This wakes a thread, which ends the connection. It fails only if the stream is already shut.
            _ = socket.shutdown(Shutdown::Both);
            self.changed.notify_all();
        }
        true
    }

    /// Whom to hang up on, if `role` has too many connections.
    fn surplus(&self, all: &BTreeMap<u64, Guest>, role: Role) -> Option<u64> {
        let open = || all.iter().filter(|(_, guest)| guest.holder.role() == role && guest.socket.is_some());
        if open().count() <= self.max_connections {
            return None;
        }
        let mut by_holder = BTreeMap::new();
        for (&arrival, guest) in open() {
            by_holder.entry(guest.holder.name()).or_insert((0, Reverse(arrival))).0 += 1;
        }
        by_holder.into_values().max().map(|(_, Reverse(oldest))| oldest)
    }

    /// Waits until a reader's call may begin. Returns false if it is hung up on meanwhile.
    pub(crate) fn begin_read(&self, arrival: u64) -> bool {
        let must_wait = |all: &mut BTreeMap<u64, Guest>| {
            let Guest { holder, socket, .. } = &all[&arrival];
            let (own, of_role) = count(all.values().filter(|guest| guest.is_reading), holder);
            socket.is_some() && (own >= READS_AT_ONCE || of_role >= 2 * READS_AT_ONCE)
        };
        let mut all = self.changed.wait_while(self.all(), must_wait).expect(NEVER_POISONED);
        let guest = all.get_mut(&arrival).expect("a guest stays until its thread ends");
        guest.is_reading = guest.socket.is_some();
        guest.is_reading
    }

    pub(crate) fn end_read(&self, arrival: u64) {
        self.all().entry(arrival).and_modify(|guest| guest.is_reading = false);
        self.changed.notify_all();
    }

    pub(crate) fn leave(&self, arrival: u64) {
        self.all().remove(&arrival);
        self.changed.notify_all();
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<u64, Guest>> {
        self.all.lock().expect(NEVER_POISONED)
    }
}

/// How many of `guests` are the `holder`'s, and how many have its role.
fn count<'a>(guests: impl Iterator<Item = &'a Guest>, holder: &Identity) -> (usize, usize) {
    let rivals = guests.filter(|guest| guest.holder.role() == holder.role());
    rivals.fold((0, 0), |(own, all), guest| (own + usize::from(guest.holder == *holder), all + 1))
}
