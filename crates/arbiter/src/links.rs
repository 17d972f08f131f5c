//! Connections to all the voters at once.
//!
//! Each has a thread, which sends whatever has queued up as one message. So a voter that is dead or frozen holds up only its own
//! thread, and many chains' requests share a round trip and a sync.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, thread};

use config::Cluster;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use net::Link;
use net::host::Priority;
use register::{Peer, Reply, Request};
use tls::{Credentials, Identity};
use types::Moment;

use crate::message::{self, FromVoter, MOST_REQUESTS, TERMS, ToVoter};
use crate::timing::{FORGET_LINK_AFTER, WARM_EVERY, now};

/// Several for each chain of the largest cluster. What does not fit is lost, and its proposer sends it again.
const QUEUED_REQUESTS: usize = 2_048;
const QUEUED_MESSAGES: usize = 256;

/// How a proposer's requests reach the voters. Any of them may be lost.
pub(crate) trait Transport: Send {
    fn send(&mut self, to: Peer, request: Request);

    /// Some replies, or none if `deadline` comes first.
    fn receive(&mut self, deadline: Moment) -> Vec<Reply>;

    /// What went wrong with the last message to `voter`.
    fn trouble(&self, voter: &Peer) -> Option<String>;

    /// From now on the connections to these voters are kept open.
    fn keep_warm(&mut self, voters: &[Peer]) -> io::Result<()>;
}

pub(crate) struct Links {
    voter: Identity,
    credentials: Credentials,
    links: BTreeMap<Peer, Handle>,
    replies: (Sender<Vec<Reply>>, Receiver<Vec<Reply>>),
    is_warm: bool,
}

struct Handle {
    requests: Sender<Request>,
    trouble: Trouble,
    used_at: Moment,
}

#[derive(Clone, Default)]
struct Trouble(Arc<Mutex<Option<String>>>);

impl Trouble {
    fn lock(&self) -> MutexGuard<'_, Option<String>> {
        self.0.lock().expect("nothing panics while it has this lock")
    }
}

impl Links {
    pub fn new(cluster: &Cluster, credentials: Credentials) -> Self {
        let (voter, replies) = (cluster.voter_identity(), bounded(QUEUED_MESSAGES));
        Self { voter, credentials, links: BTreeMap::new(), replies, is_warm: false }
    }

    fn open(&mut self, peer: &Peer, priority: Priority) -> io::Result<()> {
        let (requests, queue) = bounded(QUEUED_REQUESTS);
        let caller = Caller {
            peer: peer.clone(),
            link: Link::new(peer.address.clone(), self.voter.clone(), TERMS, self.credentials.clone()),
            queue,
            replies: self.replies.0.clone(),
            trouble: Trouble::default(),
        };
        let (trouble, is_warm) = (caller.trouble.clone(), self.is_warm);
        thread::Builder::new().name("voter-link".into()).spawn(move || {
            priority.adopt();
            caller.run(is_warm);
        })?;
        self.links.insert(peer.clone(), Handle { requests, trouble, used_at: now() });
        Ok(())
    }
}

impl Transport for Links {
    fn send(&mut self, to: Peer, request: Request) {
        if !self.links.contains_key(&to) {
            // A voter has one address at a time, and those that have left the records are asked no more.
            self.links.retain(|peer, it| peer.id != to.id && now() - it.used_at < FORGET_LINK_AFTER);
            if let Err(error) = self.open(&to, Priority::Normal) {
                return tracing::warn!("cannot start a thread to call {}: {error}", to.id);
            }
        }
        let handle = self.links.get_mut(&to).expect("it has just been opened");
        handle.used_at = now();
        _ = handle.requests.try_send(request);
    }

    fn receive(&mut self, deadline: Moment) -> Vec<Reply> {
        let first = self.replies.1.recv_timeout(deadline - now());
        first.into_iter().chain(self.replies.1.try_iter().take(QUEUED_MESSAGES)).flatten().collect()
    }

    fn trouble(&self, voter: &Peer) -> Option<String> {
        self.links.get(voter)?.trouble.lock().clone()
    }

    fn keep_warm(&mut self, voters: &[Peer]) -> io::Result<()> {
        self.is_warm = true;
        voters.iter().try_for_each(|voter| self.open(voter, Priority::Urgent))
    }
}

/// One connection's thread. It ends when its handle is dropped.
struct Caller {
    peer: Peer,
    link: Link<String>,
    queue: Receiver<Request>,
    replies: Sender<Vec<Reply>>,
    trouble: Trouble,
}

impl Caller {
    fn run(mut self, is_warm: bool) {
        if is_warm {
            self.exchange(Vec::new());
        }
        loop {
            match self.queue.recv_timeout(WARM_EVERY) {
                Ok(first) => {
                    let requests =
                        [first].into_iter().chain(self.queue.try_iter()).take(MOST_REQUESTS).collect();
                    self.exchange(requests);
                }
                Err(RecvTimeoutError::Timeout) if is_warm => self.exchange(Vec::new()),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn exchange(&mut self, requests: Vec<Request>) {
        let asked = requests.len();
        let trouble = match message::call(&mut self.link, &ToVoter::Requests(requests)) {
            Ok(FromVoter::Replies(replies)) => {
                let other = replies.iter().map(|it| it.from.peer.id).find(|&id| id != self.peer.id);
                let refusal =
                    (replies.len() < asked).then(|| "it refuses this certificate that request".into());
                if !replies.is_empty() {
                    _ = self.replies.try_send(replies);
                }
                other.map(|id| format!("{id} replies there")).or(refusal)
            }
            Ok(_) => Some("its reply makes no sense".into()),
            Err(error) => {
                // A voter that thaws should get the requests that matter then, not those that piled up meanwhile.
                self.queue.try_iter().take(QUEUED_REQUESTS).for_each(drop);
                Some(error.to_string())
            }
        };
        *self.trouble.lock() = trouble;
    }
}
