//! The thread between the router and a peer: requests leave in batches, and results come back.
//!
//! The router admits only so many requests, which bounds every queue that a batch passes through.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{iter, mem};

use anyhow::Context;
use bytes::Bytes;
use config::Cluster;
use crossbeam_channel::Receiver;
use router::{RouterConfig, SendWindows, Verdict};
use serde::{Deserialize, Serialize};
use server::gateways::{self, RouterHandle};
use tls::Credentials;
use tokio::sync::mpsc::UnboundedSender;
use types::{NodeId, Outcome, Position, ReplicaId, Results, ShardId, Slot, Ticket};

/// Both as in a Clockwork node.
const IN_FLIGHT_LIMIT: usize = 1 << 19;
const BACKLOG: i32 = 4_096;

/// Encoded requests, and where each one's answer goes.
#[derive(Debug, Default)]
pub struct Batch {
    pub tickets: Vec<Ticket>,
    pub commands: Vec<u8>,
}

/// The encoded answers to a batch, and its place in the order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decided {
    pub slot: Slot,
    pub sequencer: ReplicaId,
    pub results: Bytes,
}

/// The end of a batch. Without a decision, all its requests are unknown.
#[derive(Debug)]
pub struct Finished {
    pub tickets: Vec<Ticket>,
    pub decided: Option<Decided>,
}

/// How a front feeds its peer.
#[derive(Debug)]
pub struct Front {
    /// An account's requests always go to the same one.
    pub partitions: Vec<UnboundedSender<Batch>>,
    pub finished: Receiver<Finished>,
    /// How often it takes what the router has admitted.
    pub gather: Duration,
    /// The most requests in a batch.
    pub batch_size: usize,
}

impl Front {
    /// Opens the router and serves for good.
    pub fn run(self, cluster: &Cluster, me: NodeId, credentials: Credentials) -> anyhow::Result<()> {
        let config = RouterConfig {
            cluster: cluster.id,
            grid: cluster.grid,
            me,
            threads: cluster.router_threads.context("set `router_threads` in the cluster file")?,
            send_windows: SendWindows {
                budget_per_s: cluster.send_window_budget_per_s,
                longest: Duration::from_micros(cluster.longest_send_window_micros),
            },
            in_flight_limit: IN_FLIGHT_LIMIT,
            slot: cluster.settings.slot(),
            retry_window: Duration::from_millis(cluster.settings.retry_window_millis),
        };
        let listener = TcpListener::bind(cluster.node(me).gateways.listen_on()?)?;
        rustix::net::listen(&listener, BACKLOG)?;
        // It looks more often than once a slot, so the router need not wake it.
        let mut router = gateways::open(listener, config, credentials, Arc::new(|| ()))?;
        let mut next_look = Instant::now();
        loop {
            let first = self.finished.recv_deadline(next_look).ok();
            for finished in first.into_iter().chain(self.finished.try_iter()) {
                answer(&mut router, finished);
            }
            if Instant::now() >= next_look {
                next_look = Instant::now() + self.gather;
                self.pass_on_requests(&mut router);
            }
            router.flush(Some(types::ShardMap::new(types::HashKey::new([1; 16]), 1)));
        }
    }

    fn pass_on_requests(&self, router: &mut RouterHandle) {
        let count = self.partitions.len();
        let mut batches: Vec<_> = iter::repeat_with(Batch::default).take(count).collect();
        let send = |partition: usize, batch| self.partitions[partition].send(batch).expect("no worker ends");
        router.take_parcels(|parcel, commands| {
            for (one, request, bytes) in parcel.unpack(commands) {
                let partition = (request.account.0 % count as u64) as usize;
                let batch = &mut batches[partition];
                batch.tickets.push(one.ticket);
                batch.commands.extend_from_slice(bytes);
                if batch.tickets.len() == self.batch_size {
                    send(partition, mem::take(batch));
                }
            }
        });
        for (partition, batch) in batches.into_iter().enumerate() {
            if !batch.tickets.is_empty() {
                send(partition, batch);
            }
        }
    }
}

fn answer(router: &mut RouterHandle, Finished { tickets, decided }: Finished) {
    let runs = tickets.chunk_by(|a, b| a.after(1) == *b).map(|run| (run[0], run.len() as u32));
    let Some(Decided { slot, sequencer, results }) = decided else {
        return runs.for_each(|(ticket, count)| {
            router.answer(Verdict::undecided(ticket, count, Outcome::UNKNOWN), &[])
        });
    };
    let mut rest = Results::new(Position::new(slot, ShardId(0), sequencer, 0), &results);
    for (ticket, count) in runs {
        let (first, results) = rest.split_off(count);
        router.answer(Verdict::applied(ticket, count, first), results);
    }
}
