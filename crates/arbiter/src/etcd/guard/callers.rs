//! A bound on the guard's connections, under which nobody can lock out another.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, Weak};

use tls::Identity;

/// A node keeps a few streams, and opens more while it hedges.
const MOST_OF_A_HOLDER: usize = 128;
/// Of those that have proven nothing to the guard.
const MOST_UNPROVEN: usize = 1_024;
/// Each of those takes three descriptors, and most must be left for the holders.
const DESCRIPTORS_FOR_AN_UNPROVEN: usize = 16;

pub(super) struct Callers {
    /// Each holder's connections, the oldest first.
    all: Mutex<BTreeMap<Option<String>, VecDeque<Weak<TcpStream>>>>,
    most_unproven: usize,
}

impl Callers {
    /// For a process that may have so many `descriptors` open.
    pub fn new(descriptors: usize) -> Self {
        let most_unproven = (descriptors / DESCRIPTORS_FOR_AN_UNPROVEN).clamp(16, MOST_UNPROVEN);
        Self { all: Mutex::default(), most_unproven }
    }

    /// Counts `socket` as this holder's from now on, and ends its oldest if it has too many.
    pub fn enter(&self, holder: Option<&Identity>, socket: &Arc<TcpStream>) {
        let (mut all, socket) =
            (self.all.lock().expect("nothing panics while it counts"), Arc::downgrade(socket));
        all.entry(None).or_default().retain(|other| !other.ptr_eq(&socket));
        let own = all.entry(holder.map(Identity::dns_name)).or_default();
        own.retain(|other| other.strong_count() > 0);
        own.push_back(socket);
        if own.len() > holder.map_or(self.most_unproven, |_| MOST_OF_A_HOLDER)
            && let Some(oldest) = own.pop_front().and_then(|oldest| oldest.upgrade())
        {
            _ = oldest.shutdown(Shutdown::Both);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn strangers_keep_only_a_part_of_a_low_limit_on_descriptors() {
        let (listener, callers) = (TcpListener::bind("127.0.0.1:0").unwrap(), Callers::new(256));
        let connect = |_| {
            let socket = Arc::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
            callers.enter(None, &socket);
            socket
        };
        let strangers: Vec<_> = (0..20).map(connect).collect();
        let is_open: Vec<_> = strangers.iter().map(|socket| (&**socket).write(b"?").is_ok()).collect();
        assert_eq!(is_open, [[false; 4].as_slice(), &[true; 16]].concat());
    }
}
