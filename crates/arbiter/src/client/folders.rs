//! The voters of a cluster that is all on this machine, run in this process for as long as it takes to begin the cluster.

use std::collections::BTreeMap;
use std::{io, thread};

use config::Cluster;
use crossbeam_channel::{Receiver, Sender, bounded};
use register::{Peer, Reply, Request, VoterId};
use types::{MachineTime, Moment};

use crate::ArbiterError;
use crate::links::Transport;
use crate::timing::now;
use crate::voter::Store;

pub(super) struct Folders {
    /// Each voter, and the requests that it has yet to answer.
    voters: BTreeMap<VoterId, (Store, Vec<Request>)>,
    failures: Sender<ArbiterError>,
}

impl Folders {
    /// Also returns where the first failure of a disk will be.
    pub fn open(cluster: &Cluster) -> Result<(Self, Receiver<ArbiterError>), ArbiterError> {
        let open =
            |it: &config::VoterConfig| Ok((VoterId(it.number), (Store::open(cluster, it)?, Vec::new())));
        let voters = cluster.voters.iter().map(open).collect::<Result<_, ArbiterError>>()?;
        let (failures, first_failure) = bounded(1);
        Ok((Self { voters, failures }, first_failure))
    }
}

impl Transport for Folders {
    fn send(&mut self, to: Peer, request: Request) {
        self.voters.entry(to.id).and_modify(|(_, requests)| requests.push(request));
    }

    fn receive(&mut self, deadline: Moment) -> Vec<Reply> {
        let mut replies = Vec::new();
        for (store, requests) in self.voters.values_mut() {
            match store.handle(&std::mem::take(requests), |_| true, |_, _| {}) {
                Ok(more) => replies.extend(more),
                Err(error) => _ = self.failures.try_send(error),
            }
        }
        if replies.is_empty() {
            thread::sleep(deadline - now());
        }
        replies
    }

    fn trouble(&self, _: &Peer) -> Option<String> {
        None
    }

    fn clocks(&self, _: Moment) -> Vec<MachineTime> {
        Vec::new()
    }

    fn keep_warm(&mut self, _: &[Peer]) -> io::Result<()> {
        Ok(())
    }
}
