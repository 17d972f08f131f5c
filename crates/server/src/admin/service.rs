//! The node's end of an operator's calls. What an operator sends is checked here, before the core sees it.

use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use config::Cluster;
use net::Server;
use net::host::Priority;
use protocol::recover::Consent;
use storage::DiskFaults;
use tls::{Credentials, Identity};
use types::{Budgets, NodeId, NodeSet, Versions};

use super::{
    AfterDrain, CALL_TIMEOUT, LEAVING_FOR, ProcessReport, Release, Reply, Request, Room, Space, TERMS,
};
use crate::directory::Directory;
use crate::inbox::{Inbox, Input, Order, Responder};
use crate::{NodeError, feed, threads};

const MAX_CONNECTIONS: usize = 32;

/// One of the nodes of this process, as far as a drain concerns it.
#[derive(Clone)]
pub(crate) struct Resident {
    pub(crate) node: NodeId,
    pub(crate) credentials: Credentials,
    pub(crate) inbox: Inbox,
}

struct AdminService {
    cluster: Cluster,
    directory: Directory,
    me: NodeId,
    /// This node among them.
    residents: Arc<[Resident]>,
    credentials: Credentials,
    /// A router on its own has no disk.
    disk_faults: Option<DiskFaults>,
    inbox: Inbox,
    /// When a command last said that it means to drain this process.
    leaving_since: Mutex<Option<Instant>>,
}

pub(crate) fn serve(
    listener: TcpListener,
    directory: &Directory,
    Resident { node: me, credentials, inbox }: Resident,
    residents: Arc<[Resident]>,
    disk_faults: Option<DiskFaults>,
) -> Result<(), NodeError> {
    let directory = directory.clone();
    let cluster = Cluster::clone(&directory.cluster());
    let server =
        Server::new(listener, TERMS, credentials.clone(), MAX_CONNECTIONS).map_err(NodeError::Resources)?;
    let server = if disk_faults.is_some() {
        feed::add_to(server, cluster.archiver.clone(), inbox.clone())
    } else {
        server
    };
    let admin_service = AdminService {
        cluster,
        directory,
        me,
        residents,
        credentials,
        disk_faults,
        inbox,
        leaving_since: Mutex::default(),
    };
    threads::spawn("admin-accept", Priority::Normal, move || {
        server.run(move |session, request| admin_service.answer(session.peer().identity(), request))
    })
}

impl AdminService {
    /// `None` if the core thread does not answer.
    fn answer(&self, operator: &Identity, request: Request) -> Option<Reply> {
        if let Err(reason) = self.check(&request) {
            return Some(Reply::Refused(reason));
        }
        match request {
            Request::Status => self.ask(Order::Report).map(|report| {
                let lacks_revocation_list = self.credentials.lacks_revocation_list();
                let neighbours =
                    self.residents.iter().map(|it| it.node).collect::<NodeSet>().without(self.me);
                Reply::Status(Box::new(ProcessReport { lacks_revocation_list, neighbours, ..report }))
            }),
            Request::Configuration => self.ask(Order::Configuration).map(Reply::Configuration),
            Request::Testify(shard) => self.ask(|done| Order::Testify(shard, done)).map(Reply::Testimonies),
            Request::Room => self.ask(Order::Report).map(|report| Reply::Room(self.room(&report))),
            Request::RaiseBudgets(budgets) => {
                let shard = self.ask(Order::ReplicaShard)?;
                let slot = self.ask(|decided| Order::RaiseBudgets(budgets, decided))?;
                let Some((shard, slot)) = shard.zip(slot) else {
                    return Some(Reply::Refused("it has no shard that serves".into()));
                };
                tracing::info!("{operator} has raised the budgets to {budgets:?}, by slot {slot}");
                Some(Reply::Raised(shard))
            }
            Request::Release => Some(Reply::Release(Release {
                name: Versions::release().into(),
                speaks: Versions::CURRENT,
                in_use: net::versions::in_use(),
                older_readers: net::versions::older_readers(),
            })),
            Request::FindSuccessor => {
                tracing::info!("{operator} asks this node to find a successor");
                self.ask(Order::FindSuccessor).map(|()| Reply::Done)
            }
            Request::Space => Some(Reply::Space(Space {
                host_memory: net::host::host_memory(),
                free_memory: net::host::free_memory(),
                free_disk: self.free_disk(),
            })),
            Request::UnreachedVoters => Some(Reply::UnreachedVoters(
                arbiter::connect(&self.directory.cluster(), self.credentials.clone()).unreached(),
            )),
            Request::KnownSpares => Some(Reply::KnownSpares(self.directory.grid().spares)),
            Request::SplitIn(epoch, child, spares) => {
                tracing::info!("{operator} asks for a split, whose child is to be shard {}", child.0);
                let outcome = self.ask(|done| Order::Split(epoch, child, Box::new(spares), done))?;
                Some(outcome.map_or_else(|why| Reply::Refused(why.to_string()), |()| Reply::Done))
            }
            Request::AcceptTime => {
                tracing::warn!("{operator} confirms the time that the wall clocks show");
                self.ask(Order::AcceptTime).map(|()| Reply::Done)
            }
            Request::CancelSplit => {
                tracing::info!("{operator} cancels any split that is being prepared");
                self.ask(Order::CancelSplit).map(|()| Reply::Done)
            }
            Request::GiveUp(lost, epoch) => {
                if !self.ask(|done| Order::GiveUp(lost, epoch, done))? {
                    return Some(Reply::Refused(format!("it has no replica in epoch {epoch} of that shard")));
                }
                tracing::warn!("{operator} gives up the disk of {}", lost.replica.process_name(lost.shard));
                Some(Reply::Done)
            }
            Request::SetLeaving(is_leaving) => {
                let before =
                    std::mem::replace(&mut *self.leaving_since.lock().ok()?, is_leaving.then(Instant::now));
                if is_leaving && before.is_none_or(|it| it.elapsed() >= LEAVING_FOR) {
                    tracing::info!("{operator} says that this process is about to leave");
                }
                Some(Reply::Done)
            }
            Request::IsLeaving => Some(Reply::IsLeaving(
                self.leaving_since.lock().ok()?.is_some_and(|it| it.elapsed() < LEAVING_FOR),
            )),
            Request::SetFaults(faults) => {
                tracing::warn!("{operator} sets the clock and network layers to {faults:?}");
                self.ask(|done| Order::SetFaults(faults, done)).map(|()| Reply::Done)
            }
            Request::SetDiskFault(fault) => {
                tracing::warn!("{operator} sets the disk's fault to {fault:?}");
                self.disk_faults.as_ref()?.set(fault);
                Some(Reply::Done)
            }
            Request::Drain(AfterDrain::Exit) => self.drain(operator, NodeSet::only(self.me)),
            Request::Drain(AfterDrain::Restart) => self.drain(operator, NodeSet::EMPTY),
            Request::DrainTogether(staying_away) => self.drain(operator, staying_away),
            Request::AcceptLoss(consent @ Consent { shard, .. }) => {
                tracing::warn!("{operator} accepts the loss of the missing replicas of shard {}", shard.0);
                self.ask(|done| Order::AcceptLoss(consent, done)).map(|()| Reply::Done)
            }
        }
    }

    fn check(&self, request: &Request) -> Result<(), String> {
        match request {
            Request::Configuration | Request::Testify(_) | Request::SetDiskFault(_) | Request::AcceptLoss(_)
                if self.disk_faults.is_none() =>
            {
                Err("a router has no replica; name a node".into())
            }
            Request::SetFaults(_) | Request::SetDiskFault(_) if !self.cluster.allow_faults => {
                Err("faults are off; set allow_faults = true in [testing] of its cluster file, and start it again".into())
            }
            Request::SetFaults(faults) => faults.validate().map_err(|error| error.to_string()),
            _ => Ok(()),
        }
    }

    /// The whole process drains, so every node of it must be able to, and those that are not `staying_away` to start again.
    fn drain(&self, operator: &Identity, staying_away: NodeSet) -> Option<Reply> {
        let refusal = |node: NodeId, why: String| match node == self.me {
            true => Reply::Refused(why),
            false => {
                Reply::Refused(format!("{} shares its process, and {why}", self.cluster.grid.name(node)))
            }
        };
        let is_needed = |node, why| refusal(node, format!("{why}; see `clockwork status`"));
        for &Resident { node, ref credentials, ref inbox } in &*self.residents {
            if !staying_away.contains(node)
                && let Err(why) = self.cluster.check_restart(credentials, |cluster| {
                    let node = credentials.identity().as_node(cluster.grid).filter(|it| !it.is_router())?;
                    Some(&cluster.node(node).data_dir)
                })
            {
                return Some(refusal(node, why));
            }
            if node != self.me
                && let Some(why) = inbox.ask(CALL_TIMEOUT, |it| Input::Order(Order::NeedToStay(it)))?
            {
                return Some(is_needed(node, why));
            }
        }
        let then = if staying_away.contains(self.me) { "exit" } else { "restart" };
        tracing::info!("{operator} asks this node to drain and {then}");
        let need = self.ask(|done| Order::Drain(Box::new(staying_away), done))?;
        Some(need.map_or(Reply::Done, |why| is_needed(self.me, why)))
    }

    fn room(&self, report: &ProcessReport) -> Option<Room> {
        let ledger = report.status.as_ref()?.ledger.clone().unwrap_or_default();
        Some(Room {
            memory: net::host::usable_memory(),
            free_disk: self.free_disk(),
            taken: Budgets { account_memory: ledger.account_bytes, id_memory: ledger.id_bytes },
        })
    }

    fn free_disk(&self) -> u64 {
        let folder = &self.cluster.node(self.me).data_dir;
        net::host::free_disk(folder).unwrap_or(0)
    }

    fn ask<T>(&self, order: impl FnOnce(Responder<T>) -> Order) -> Option<T> {
        self.inbox.ask(CALL_TIMEOUT, |responder| Input::Order(order(responder)))
    }
}
