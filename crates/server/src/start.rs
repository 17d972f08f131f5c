//! Putting a process together: a spare, a router, or one or more nodes.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;
use std::{panic, thread};

use config::{Cluster, Size};
use crossbeam_channel::Receiver;
use ledger::Memory;
use net::host::Priority;
use router::{Neighbours, Process, RouterConfig, SendWindows};
use storage::{Device, FileDisk};
use tls::Credentials;
use types::{Budgets, MemberId, NodeId, NodeSet, Slot, Tuning};

use crate::admin::service::Resident;
use crate::calls;
use crate::datagrams::Datagrams;
use crate::directory::{self, Directory};
use crate::disk::Folders;
use crate::driver::{Driver, DriverIo};
use crate::gateways::{self, Limits, Opening, RouterHandle};
use crate::inbox::{Inbox, Input};
use crate::keys::Keys;
use crate::machine::Machine;
use crate::members::Members;
use crate::monitor::ReportPublisher;
use crate::pool::Pool;
use crate::ports::Ports;
use crate::{NodeError, admin, monitor, threads, versions};

/// The heap that the backlog of a failover at the peak needs.
const BACKLOG_MEBIBYTES: usize = 128;
/// A node with this much memory for IDs is meant for a rate that leaves such a backlog.
const BUSY_ID_MEMORY: u64 = 1 << 30;
/// Nodes that share a process share its limit on open files. With fewer than this one could soon not open its own.
const DESCRIPTORS_FOR_A_NEIGHBOUR: usize = 512;
/// What Linux gives a process's first thread, which is the first node's core.
const CORE_STACK_BYTES: usize = 8 << 20;

/// Runs a spare, a router, or `nodes` that [may be neighbours](Cluster::may_be_neighbours), until all have drained. They begin to drain
/// when an operator's call or `is_terminated` says so. Returns those that are to start again. A node in `trusted_replays` goes on although
/// its replay differs up to that slot.
///
/// The calling thread becomes the first one's core thread. They take over the process: they change the allocator, the limits and what a
/// panic does, and leave threads behind. When this returns, the process must end. A core thread logs through `tracing`, so
/// the subscriber must never block.
pub fn run(
    cluster: &Cluster,
    nodes: NodeSet,
    trusted_replays: BTreeMap<NodeId, Slot>,
    is_terminated: impl Fn() -> bool + Clone + Send + 'static,
) -> Result<NodeSet, NodeError> {
    net::host::keep_freed_memory();
    threads::stop_process_on_panic();
    net::host::raise_descriptor_limit();
    if nodes.len() > 1 && net::descriptor_limit() < nodes.len() * DESCRIPTORS_FOR_A_NEIGHBOUR {
        return Err(NodeError::TooFewDescriptors { needed: nodes.len() * DESCRIPTORS_FOR_A_NEIGHBOUR });
    }
    let first = nodes.iter().next().expect("a process has something to run");
    let cluster = cluster.seen_by_process_in(&cluster.node(first).zone);
    let hosts = cluster.grid.processes().iter().map(|process| cluster.node(process).frames.host());
    let machine =
        Machine::inspect().shared_by(hosts.filter(|&host| host == cluster.node(first).frames.host()).count());
    if first.is_node() {
        machine.check_memory(cluster.budgets)?;
    }
    if machine.is_crowded() {
        Priority::give_up_urgency();
    }
    let setting = Setting { cluster: Arc::new(cluster), nodes, trusted_replays, machine };
    let (cores, openings): (Vec<_>, _) = setting.prepare_all()?.into_iter().unzip();

    // Threads inherit a priority and their cores, so the routers' threads and the cores start after this, and the others before.
    Priority::Urgent.adopt();
    net::host::avoid_disk_interrupts();
    let mut cores = cores.into_iter().zip(gateways::open_together(openings).map_err(NodeError::Resources)?);
    let (own, router) = cores.next().expect("a process has something to run");
    let start = |(core, router): (Core, _)| {
        let (setting, is_terminated, first) = (setting.clone(), is_terminated.clone(), own.inbox.clone());
        thread::Builder::new().name("core".into()).stack_size(CORE_STACK_BYTES).spawn(move || {
            let ending =
                setting.as_node(core.config.me, || core.run(&setting.cluster, router, is_terminated));
            // The first core ends the process.
            ending.map_err(|error| first.post(Input::Failed(error))).unwrap_or_default()
        })
    };
    let others = cores.map(start).collect::<Result<Vec<_>, _>>().map_err(NodeError::Resources)?;
    let away = setting.as_node(first, || own.run(&setting.cluster, router, is_terminated.clone()))?;
    let away = others.into_iter().fold(away, |away, core| away | joined(core.join()));
    Ok(if is_terminated() { NodeSet::EMPTY } else { nodes - away })
}

fn joined<T>(ending: thread::Result<T>) -> T {
    ending.unwrap_or_else(|panic| panic::resume_unwind(panic))
}

/// What all nodes of the process have in common.
#[derive(Clone)]
struct Setting {
    cluster: Arc<Cluster>,
    nodes: NodeSet,
    trusted_replays: BTreeMap<NodeId, Slot>,
    machine: Machine,
}

impl Setting {
    fn tuning_of(&self, node: NodeId) -> Tuning {
        Tuning { trust_replay_through: self.trusted_replays.get(&node).copied(), ..self.cluster.tuning }
    }

    /// Does `work`, whose lines of the log and whose failure name the node if it has neighbours.
    fn as_node<T>(&self, node: NodeId, work: impl FnOnce() -> Result<T, NodeError>) -> Result<T, NodeError> {
        if self.nodes.len() == 1 {
            return work();
        }
        let name = self.cluster.grid.name(node);
        let span = tracing::error_span!("node", name = %name);
        span.in_scope(work).map_err(|error| match error {
            NodeError::OfNode { .. } => error,
            cause => NodeError::OfNode { name, cause: cause.into() },
        })
    }

    /// Each node may wait for a silent voter, so all are prepared at once.
    fn prepare_all(&self) -> Result<Vec<(Core, Opening)>, NodeError> {
        let (mut residents, mut inputs) = (Vec::new(), Vec::new());
        for node in self.nodes.iter() {
            let identity = self.cluster.identity_of(node);
            let credentials = self.as_node(node, || Ok(self.cluster.credentials_of(&identity)?))?;
            let (inbox, receiver) = Inbox::new().map_err(NodeError::Resources)?;
            residents.push(Resident { node, credentials, inbox });
            inputs.push(receiver);
        }
        let all = Arc::<[Resident]>::from(residents);
        let each = all.iter().zip(inputs).zip(Neighbours::of(all.len()));
        thread::scope(|scope| {
            let begin = |((one, inputs), neighbours): ((&Resident, _), _)| {
                let (one, all) = (one.clone(), Arc::clone(&all));
                let work = move || self.as_node(one.node, || self.prepare(one, all, inputs, neighbours));
                thread::Builder::new().spawn_scoped(scope, work).map_err(NodeError::Resources)
            };
            each.map(begin).collect::<Vec<_>>().into_iter().map(|work| joined(work?.join())).collect()
        })
    }

    /// Starts all of a node's threads but its router's and its core.
    fn prepare(
        &self,
        resident: Resident,
        residents: Arc<[Resident]>,
        inputs: Receiver<Input>,
        neighbours: Neighbours,
    ) -> Result<(Core, Opening), NodeError> {
        let (cluster, machine) = (&*self.cluster, self.machine);
        let Resident { node: me, credentials, inbox } = resident.clone();
        let node = cluster.node(me);
        versions::check_at_start(cluster, me, &credentials)?;
        if me.is_router() {
            credentials.keep_revocations_in(&cluster.state_folder_of(credentials.identity()))?;
        } else {
            // A second process on this folder should hear that, and not that its ports are taken.
            drop(FileDisk::open(&node.data_dir)?);
            credentials.keep_revocations_in(&node.data_dir)?;
        }
        let existing = existing_folders(cluster, me);
        let has_room = me.is_node() || me.is_spare() && has_room(cluster, me, machine, &existing);
        let ports = Ports::open(node)?;
        let folders = (!me.is_router()).then(|| folders(self, me, &existing)).transpose()?;
        let disk_faults = folders.as_ref().map(|folders| folders.device.faults());

        let datagrams =
            Datagrams::new(ports.frames, cluster.frame_key_bytes).map_err(NodeError::Resources)?;
        let config = protocol_config(self, me, has_room, &datagrams)?;
        let directory = Directory::new(cluster);
        let keys = Keys::start(me, machine, directory.clone(), credentials.clone(), inbox.clone())?;
        calls::serve(
            ports.transfer,
            directory.clone(),
            me,
            credentials.clone(),
            keys.clone(),
            inbox.clone(),
        )?;
        admin::service::serve(ports.admin, &directory, resident, residents, disk_faults.clone())?;
        let report_reader =
            monitor::serve(ports.metrics, cluster, directory.clone(), me, &credentials, disk_faults)?;
        let start_members =
            |folders| Members::start(folders, directory.clone(), credentials.clone(), inbox.clone());
        let members = folders.map(start_members).transpose()?;
        if me.is_router() {
            versions::start_watch(cluster.clone(), credentials.clone(), inbox.clone())?;
        }
        directory::follow(cluster, directory, inbox.clone())?;
        tracing::info!(
            "{} of cluster {} is starting; gateways connect to {}",
            node.name,
            cluster.id,
            node.gateways
        );
        let opening = self.opening(me, ports.gateways, credentials, &neighbours, &inbox);
        Ok((
            Core { config, existing, neighbours, inbox, inputs, datagrams, keys, members, report_reader },
            opening,
        ))
    }

    fn opening(
        &self,
        me: NodeId,
        listener: TcpListener,
        credentials: Credentials,
        neighbours: &Neighbours,
        inbox: &Inbox,
    ) -> Opening {
        let (cluster, wakeup) = (&self.cluster, inbox.wakeup());
        let config = RouterConfig {
            cluster: cluster.id,
            grid: cluster.grid,
            me,
            threads: cluster.router_threads.unwrap_or(self.machine.router_threads(cluster.grid, me)),
            in_flight_limit: protocol::admission_limit(&cluster.settings, &cluster.tuning),
            send_windows: SendWindows {
                budget_per_s: cluster.send_window_budget_per_s,
                longest: Duration::from_micros(cluster.longest_send_window_micros),
            },
            slot: cluster.settings.slot(),
            retry_window: Duration::from_millis(cluster.settings.retry_window_millis),
        };
        let (limits, takers) = (Limits::for_one_of(self.nodes.len()), neighbours.takers());
        Opening { listener, config, credentials, limits, takers, wake: Arc::new(move || wakeup.ring()) }
    }
}

/// What a node's core thread begins with, besides its router.
struct Core {
    config: protocol::Config,
    existing: Vec<MemberId>,
    neighbours: Neighbours,
    inbox: Inbox,
    inputs: Receiver<Input>,
    datagrams: Datagrams,
    keys: Keys,
    members: Option<Members>,
    report_reader: ReportPublisher,
}

impl Core {
    /// As [`Driver::run`].
    fn run(
        self,
        cluster: &Cluster,
        router: RouterHandle,
        is_terminated: impl Fn() -> bool,
    ) -> Result<NodeSet, NodeError> {
        let Self { config, existing, neighbours, inbox, inputs, datagrams, keys, members, report_reader } =
            self;
        let me = config.me;
        if cluster.settings.id_memory >= BUSY_ID_MEMORY {
            net::host::touch_heap(BACKLOG_MEBIBYTES);
        }
        let mut driver = Driver::new(
            me,
            |now| Process::new(config, &existing, now).among(neighbours),
            cluster.settings.slot(),
            cluster.fault_seed.wrapping_add(me.0.into()),
            DriverIo { inputs, wakeup: inbox.wakeup(), datagrams, keys, router, members, report_reader },
        );
        driver.set_distances(cluster);
        driver.set_faults(cluster.node(me).faults.clone());
        let routers = if me.is_router() { NodeSet::EMPTY } else { cluster.grid.entry_points().without(me) };
        driver.run(routers, is_terminated)
    }
}

/// The members that this process has been before, and whose folders are still there.
fn existing_folders(cluster: &Cluster, me: NodeId) -> Vec<MemberId> {
    cluster
        .possible_members(me)
        .filter(|&member| FileDisk::is_claimed(&cluster.folder_of(me, member)))
        .collect()
}

/// Whether a spare could become a replica. One that ran out of memory then would take its witnesses down with it.
fn has_room(cluster: &Cluster, me: NodeId, machine: Machine, existing: &[MemberId]) -> bool {
    let node = cluster.node(me);
    let free = net::host::free_disk(&node.data_dir).unwrap_or(0);
    let for_witnesses = disk_for_witnesses(cluster, me, existing);
    if free < for_witnesses {
        let (needed, free) = (for_witnesses >> 20, free >> 20);
        tracing::warn!("this spare's witnesses may need {needed} MiB more of disk, and it has {free} MiB");
    }
    if node.is_witness_only || existing.iter().any(|member| !member.replica.is_witness()) {
        return !node.is_witness_only;
    }
    let needed = disk_needed(cluster, me, existing);
    let lack = match machine.check_memory(cluster.budgets) {
        Err(error) => error.to_string(),
        Ok(()) if free < needed => {
            format!("it needs {} MiB of disk, and has {} MiB", needed >> 20, free >> 20)
        }
        Ok(()) => return true,
    };
    tracing::warn!("this spare can be a witness, but cannot replace a replica: {lack}");
    false
}

/// The free disk that a spare needs for the logs of the witnesses that have no folder yet, and for what any witness may save.
fn disk_for_witnesses(cluster: &Cluster, me: NodeId, existing: &[MemberId]) -> u64 {
    let known = cluster.grid.first_shards().chain(existing.iter().map(|member| member.shard));
    let (tuning, served) = (&cluster.tuning, cluster.grid.shards_served_by(me, known).len() as u64);
    let present = existing.iter().filter(|member| member.replica.is_witness()).count() as u64;
    let saved = config::disk_for_saved_entries(tuning.witness_bytes, tuning.feed_bytes > 0);
    served.saturating_sub(present) * tuning.witness_bytes + served * saved
}

/// The free disk that a spare needs for a replica, beside its witnesses.
fn disk_needed(cluster: &Cluster, me: NodeId, existing: &[MemberId]) -> u64 {
    let tuning = &cluster.tuning;
    let beside = tuning.feed_bytes.saturating_add(disk_for_witnesses(cluster, me, existing));
    // Without `reserve_disk` the operator has chosen to find a full disk late.
    let Budgets { account_memory, id_memory } = cluster.budgets;
    let at_most = config::disk_for(Size(account_memory), Size(id_memory), Size(tuning.log_bytes)).0;
    let unbudgeted = if cluster.reserve_disk { at_most } else { tuning.log_bytes };
    cluster.disk_budget.unwrap_or(unbudgeted).saturating_add(beside)
}

/// Touching gigabytes at once delays every process of a machine. So where others on it may be serving, a replica that comes
/// back or is recruited takes its memory as it grows, on one thread (journal/decisions/gentle-splits.md).
fn may_disturb_others(me: NodeId, machine: Machine, existing: &[MemberId]) -> bool {
    machine.is_shared() && (me.is_spare() || !existing.is_empty())
}

/// Memory is touched only once there is a ledger, so a spare takes none until it is recruited.
fn folders(
    setting @ &Setting { ref cluster, machine, .. }: &Setting,
    me: NodeId,
    existing: &[MemberId],
) -> Result<Folders, NodeError> {
    let is_gentle = may_disturb_others(me, machine, existing);
    let is_touched = cluster.touch_id_memory && !is_gentle;
    let (memory, warmer) = if is_touched { Memory::warmed_at_start() } else { Memory::warmed() };
    // Huge pages take 35 MiB for the smallest ledger, which is more than all the rest of a process.
    let memory = if machine.is_crowded() { Memory::default() } else { memory };
    for _ in 0..machine.warmer_threads().min(if is_gentle { 1 } else { usize::MAX }) {
        let warmer = warmer.clone();
        threads::spawn("warmer", Priority::Normal, move || warmer.run())?;
    }
    let bulk_threads = Pool::start("disk-bulk", Priority::Background)?;
    Ok(Folders {
        cluster: Arc::clone(cluster),
        me,
        tuning: setting.tuning_of(me),
        device: Device::default(),
        memory,
        warmer,
        bulk_threads,
        log_threads: Arc::default(),
    })
}

fn protocol_config(
    setting @ &Setting { ref cluster, nodes, machine, .. }: &Setting,
    me: NodeId,
    has_room: bool,
    datagrams: &Datagrams,
) -> Result<protocol::Config, NodeError> {
    Ok(protocol::Config {
        cluster: cluster.id,
        grid: cluster.grid,
        me,
        place: cluster.place_among(nodes, me),
        own_site: cluster.own_site.as_ref().map(|site| cluster.processes_in(site)).unwrap_or_default(),
        has_room,
        settings: cluster.settings,
        tuning: machine.fit(setting.tuning_of(me), cluster.settings.slot()),
        receive_buffer_bytes: datagrams.receive_buffer_bytes().map_err(NodeError::Resources)?,
        least_loan_bytes: protocol::Loan::WORTHWHILE_BYTES,
        seed: rand::random(),
    })
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use config::{Address, Draft, Override};
    use types::Grid;

    use super::*;

    /// What the only spare of a new cluster of these `shards` needs, with the sizes that are `set`.
    fn needed(shards: u16, set: &[(&str, u64)]) -> u64 {
        let address = |port| Address::new("127.0.0.1", port).unwrap();
        let ports = |node: NodeId| [1, 2, 3, 4, 5].map(|port| address(node.0 * 10 + 10 + port));
        let draft = Draft::new(
            Grid { spares: 1, ..Grid::new(2, shards) },
            &[1, 3, 5].map(|port| [port, port + 1].map(address)),
            ports,
        );
        let overrides: Vec<_> = set.iter().map(|&(key, bytes)| Override::new(key, Size(bytes))).collect();
        let cluster = draft.with(&overrides).check(Path::new(config::FILE_NAME)).unwrap();
        disk_needed(&cluster, NodeId::spare(0), &[])
    }

    #[test]
    fn without_a_disk_budget_a_spare_needs_room_for_a_checkpoint_of_all_its_memory() {
        let needed = |account_memory| needed(1, &[("account_memory", account_memory)]);
        assert!(needed(9 << 30) >= needed(1 << 30) + (8 << 30));
    }

    #[test]
    fn with_a_feed_a_spare_needs_room_to_save_the_log_of_each_of_its_witnesses() {
        let needed = |feed_bytes| needed(3, &[("witness_bytes", 2 << 30), ("feed_bytes", feed_bytes)]);
        assert_eq!(needed(1 << 30) - needed(0), (1 << 30) + 3 * (2 << 30));
    }
}
