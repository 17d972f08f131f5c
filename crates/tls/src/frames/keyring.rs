//! The keys under which a node receives. The key that decrypts a datagram says who sent it; its address does not.
//!
//! A sender's keys overlap, so that a change loses nothing in flight. Keys that have decrypted a datagram are
//! counted apart from those that have not. An exchange that fails halfway leaves one of the second kind, and no
//! number of those may push out the key that works.

use std::collections::{BTreeMap, VecDeque};

use types::NodeId;

use super::{Decryptor, Header, Rejection};

/// The key before, and one from each end if both begin an exchange at once.
const KEPT_OF_EACH_KIND: usize = 3;

/// Every key that a peer may be sending under.
#[derive(Default)]
pub struct Keyring {
    decryptors: BTreeMap<u64, Entry>,
    senders: BTreeMap<NodeId, Numbers>,
}

struct Entry {
    sender: NodeId,
    decryptor: Decryptor,
    is_used: bool,
}

/// One sender's keys, oldest first.
#[derive(Default)]
struct Numbers {
    unused: VecDeque<u64>,
    used: VecDeque<u64>,
}

impl Keyring {
    /// Accepts datagrams under one more key from `sender`.
    pub fn add(&mut self, sender: NodeId, decryptor: Decryptor) {
        let number = decryptor.key.number;
        self.decryptors.insert(number, Entry { sender, decryptor, is_used: false });
        keep(number, &mut self.senders.entry(sender).or_default().unused, &mut self.decryptors);
    }

    /// Decrypts a datagram where it lies, and says who encrypted it.
    pub fn decrypt<'a>(&mut self, envelope: &'a mut [u8]) -> Result<(NodeId, &'a [u8]), Rejection> {
        let (header, body) = Header::split(envelope).ok_or(Rejection::UnknownKey)?;
        let entry = self.decryptors.get_mut(&header.key).ok_or(Rejection::UnknownKey)?;
        let (sender, datagram) = (entry.sender, entry.decryptor.decrypt(header, body)?);
        if !std::mem::replace(&mut entry.is_used, true) {
            let numbers = self.senders.entry(sender).or_default();
            numbers.unused.retain(|&number| number != header.key);
            keep(header.key, &mut numbers.used, &mut self.decryptors);
        }
        Ok((sender, datagram))
    }
}

fn keep(number: u64, kind: &mut VecDeque<u64>, decryptors: &mut BTreeMap<u64, Entry>) {
    if kind.len() == KEPT_OF_EACH_KIND
        && let Some(oldest) = kind.pop_front()
    {
        decryptors.remove(&oldest);
    }
    kind.push_back(number);
}
