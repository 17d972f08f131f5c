//! The ledger's job done on a database: read what a batch touches, decide it, and commit it in one transaction.
//!
//! Accounts are dealt to partitions, each with one transaction at a time. So transactions never conflict, and a
//! hot account costs one write for each batch. What arrives during a transaction makes up the next.

mod etcd;
mod postgres;
mod rules;

use std::time::Duration;

use config::Cluster;
use crossbeam_channel::Sender;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use types::{NodeId, Request, Requests, Slot};

pub use self::etcd::Etcd;
pub use self::postgres::{Postgres, SCHEMA};
use self::rules::{Keys, Rows};
use crate::front::{Batch, Decided, Finished, Front};

const GATHER: Duration = Duration::from_micros(250);
const CLIENT_THREADS: usize = 4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tuning {
    pub partitions: usize,
    /// A transaction takes no more batches once it has this many requests.
    pub transaction_size: usize,
}

/// One partition's connection.
pub trait Database: Send + 'static {
    /// Begins a transaction, and returns those of the rows that exist.
    fn read(&mut self, keys: &Keys) -> impl Future<Output = anyhow::Result<Rows>> + Send;

    /// Commits it durably. The slot that it returns, and keeps with the stored responses, is later than that of every
    /// transaction that ended before this one began.
    fn commit(&mut self, changed: &Rows) -> impl Future<Output = anyhow::Result<Slot>> + Send;
}

/// Serves for good, with a connection from `connect` for each partition.
pub fn run<D: Database, F: Future<Output = anyhow::Result<D>>>(
    cluster: &Cluster,
    me: NodeId,
    tuning: Tuning,
    connect: impl Fn(usize) -> F,
) -> anyhow::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(CLIENT_THREADS).enable_all().build()?;
    let (to_front, finished) = crossbeam_channel::unbounded();
    let mut partitions = Vec::new();
    for partition in 0..tuning.partitions {
        let (database, (send, batches)) = (runtime.block_on(connect(partition))?, unbounded_channel());
        runtime.spawn(work(database, batches, tuning.transaction_size, to_front.clone()));
        partitions.push(send);
    }
    let batch_size = tuning.transaction_size;
    let front = Front { partitions, finished, gather: GATHER, batch_size };
    front.run(cluster, me, cluster.credentials_of(&cluster.identity_of(me))?)
}

async fn work(
    mut database: impl Database,
    mut batches: UnboundedReceiver<Batch>,
    transaction_size: usize,
    finished: Sender<Finished>,
) {
    while let Some(Batch { mut tickets, mut commands }) = batches.recv().await {
        while tickets.len() < transaction_size
            && let Ok(more) = batches.try_recv()
        {
            tickets.extend(more.tickets);
            commands.extend(more.commands);
        }
        // The router names the author of an opening, which a database does not keep.
        let requests: Vec<_> =
            Requests::new(&commands).map(|it| it.split().map_or(it, |(plain, _)| plain)).collect();
        let decided =
            transact(&mut database, &requests).await.inspect_err(|error| eprintln!("{error:#}")).ok();
        finished.send(Finished { tickets, decided }).expect("the front never ends");
    }
}

async fn transact(database: &mut impl Database, requests: &[Request<'_>]) -> anyhow::Result<Decided> {
    let known = database.read(&Keys::of(requests)).await?;
    let (verdicts, changed) = rules::decide(requests, known);
    let slot = database.commit(&changed).await?;
    Ok(Decided { slot, sequencer: types::ReplicaId(0), results: rules::encode(&verdicts, slot).into() })
}
