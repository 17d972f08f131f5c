//! Rules 16 to 19: a shard with witnesses, any number of false evictions, and a few real failures.
//!
//! The decisions are the shipped code: [`plan`], [`trim`] and [`keep`]. The main model has the fine steps of a disk, so here
//! whatever a node has is synced. As there, any report that was made in an epoch may be the last that a proposer heard.
//!
//! No step destroys a machine. Instead every state is asked whether it would survive the failures that are left, by
//! counting only on the nodes that the configuration lists, and on no replica's log.
//!
//! Some bounds add what [`replacement`] describes: a replica that is overdue, and a witness that fills.

mod course;
pub mod replacement;

use std::collections::BTreeMap;
use std::fmt;

use dashmap::DashMap;
use protocol::datagram::{Report, Standing};
use protocol::plan::{View, plan};
use protocol::trim::{Mark, trim};
use protocol::{Heard, Unhealthy, keep};
use stateright::{Model, Property};
use types::planted::Bug;
use types::{
    ClusterId, Configuration, Ended, Epoch, Grid, HashKey, Incarnation, NodeId, Place, Point, ReplicaId,
    ReplicaSet, Settings, Slot,
};

use self::course::Hearing;
use self::replacement::Flaw;
use crate::model::SHARD;
use crate::proposals::{Proposals, distinct, narrow};
use crate::tree::{Entry, Log, Tree};
use crate::world::{Role, Shared};

/// A replica could otherwise clear its disk and copy an old checkpoint for ever.
const MOST_INCARNATIONS: u64 = 2;

pub const ANSWERS_STAND: &str = "no cut leaves out an answered entry";
pub const STANDS_IN_AGAIN: &str = "member with a closed stretch";
pub const SURVIVES: &str = "the log survives the failures that are left";

#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    /// Also `min_copies`.
    pub replicas: u8,
    pub spares: u8,
    pub entries: u8,
    /// The last epoch. The search begins in epoch 1, with every replica a member.
    pub epochs: u8,
    /// New incarnations with good disks.
    pub restarts: u8,
    /// Disks that are wiped or rolled back, and nodes that are given up as lost. With `replicas` of them the shard may
    /// stop, but must still give no wrong answer. No disk then hides its loss.
    pub failures: u8,
    /// Whether a configuration lists only its last cut.
    pub forgets_cuts: bool,
    /// Whether the shard has a feed, so that an interim epoch holds entries back. The feed itself is not modelled.
    pub has_feed: bool,
    /// Whether the first spare is on the first replica's machine.
    pub shares_machine: bool,
    /// Whether the first spare has room for a replica, and any replica may be overdue.
    pub replaces: bool,
    /// How many entries a witness can hold, if there is a limit.
    pub ring: Option<u8>,
    /// Whether a plan that is short of copies closes the stretches of the retired witnesses.
    pub closes_stretches: bool,
    /// Whether an unhealthy holder may make up the copies beside the recruit that takes its place. It takes more steps than a search
    /// has, and costs no copy.
    pub allows_displaced_member: bool,
}

pub struct Witnesses {
    pub bounds: Bounds,
    pub bug: Option<Bug>,
    pub flaw: Option<Flaw>,
    records: Proposals,
    by_words: DashMap<(Shared, Vec<Word>, ReplicaSet), &'static [Shared]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    id: ReplicaId,
    incarnation: Incarnation,
    role: Role,
    configuration: Shared,
    /// A witness lacks this much of its log.
    base: Log,
    committed: Log,
    log: Log,
    born_in: Epoch,
    /// What a retired witness has skipped to.
    vouched: Log,
    /// The entries that a witness has saved in files, with a bit for each slot.
    saved: u64,
}

/// A report, in as few bytes as will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Word {
    from: ReplicaId,
    incarnation: Incarnation,
    kind: Kind,
    durable: Point,
    committed: Point,
    base: Slot,
    vouched: Point,
    is_full: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Kind {
    Empty,
    Untrusted,
    Trusted,
    Open,
    Sealed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    configuration: Shared,
    nodes: Vec<Node>,
    tree: Tree,
    /// What was said in the arbiter's epoch, in order.
    words: Vec<Word>,
    restarts: u8,
    /// The nodes that have failed. Those that are `lost` take no more steps.
    failed: ReplicaSet,
    lost: ReplicaSet,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Swap(Shared),
    /// The same in a walk.
    Plan(Hearing),
    By(ReplicaId, Act),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    /// It makes its next entry durable, and confirms it.
    Confirm,
    Commit,
    Seal,
    /// It takes up the arbiter's configuration.
    Learn,
    Fetch(ReplicaId),
    SkipTo(ReplicaId),
    /// A retired witness skips to what every retired replica has.
    SkipAsRetired,
    /// A retired replica copies a checkpoint beside its own files.
    CopyBeside(ReplicaId),
    MoveBase,
    ClearDisk,
    /// A replica that has lost its place gives up its folder.
    Erase,
    Install(ReplicaId),
    Restart,
    Wipe,
    /// Its disk comes back without its last entry.
    RollBack,
    Lose,
}

impl Bounds {
    pub const TWO_SPARES: Self = Self {
        replicas: 2,
        spares: 2,
        entries: 2,
        epochs: 3,
        restarts: 0,
        failures: 0,
        forgets_cuts: false,
        has_feed: false,
        shares_machine: false,
        replaces: false,
        ring: None,
        closes_stretches: false,
        allows_displaced_member: false,
    };
    pub const ONE_SPARE: Self = Self { spares: 1, ..Self::TWO_SPARES };
    pub const CLOSING: Self = Self { closes_stretches: true, epochs: 12, entries: 6, ..Self::TWO_SPARES };
    pub const ONE_FAILURE: Self = Self { entries: 1, failures: 1, ..Self::ONE_SPARE };

    /// Each spends its states on something else.
    pub const SUITE: [Self; 9] = [
        Self { entries: 3, epochs: 4, forgets_cuts: true, ..Self::ONE_SPARE },
        Self { epochs: 4, ..Self::ONE_SPARE },
        Self { shares_machine: true, ..Self::TWO_SPARES },
        Self { entries: 1, epochs: 4, ..Self::TWO_SPARES },
        Self { entries: 2, ..Self::ONE_FAILURE },
        Self { spares: 2, ..Self::ONE_FAILURE },
        Self { restarts: 1, ..Self::ONE_FAILURE },
        Self { failures: 2, ..Self::ONE_FAILURE },
        Self { replicas: 3, entries: 1, ..Self::TWO_SPARES },
    ];

    fn grid(self) -> Grid {
        Grid { spares: self.spares.into(), ..Grid::new(self.replicas, 1) }
    }

    fn ids(self) -> ReplicaSet {
        let grid = self.grid();
        let witnesses =
            grid.spare_ids().iter().filter_map(|spare| Some(grid.replica_id(spare, SHARD)?.as_witness()));
        grid.replica_ids() | witnesses.collect()
    }

    fn place(self, node: ReplicaId) -> Place {
        Place::of_its_own(NodeId(self.machine(node)))
    }

    fn machine(self, node: ReplicaId) -> u16 {
        let is_beside_first = self.shares_machine && self.first_spare() == node.as_replica();
        if is_beside_first { 0 } else { node.as_replica().0.into() }
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replicas, spares, entries, epochs, restarts, failures, .. } = self;
        write!(
            f,
            "Rules 16 to 19, {replicas} replicas, {spares} spares, {entries} entries, {epochs} epochs, "
        )?;
        write!(f, "{restarts} restarts, {failures} failures")?;
        f.write_str(if self.forgets_cuts { ", one cut kept" } else { "" })?;
        f.write_str(if self.has_feed { ", a feed" } else { "" })?;
        f.write_str(if self.replaces { ", replacement" } else { "" })?;
        f.write_str(if self.closes_stretches { ", closed stretches" } else { "" })?;
        self.ring.map_or(Ok(()), |entries| write!(f, ", witnesses that hold {entries}"))?;
        f.write_str(if self.shares_machine { ", a spare beside a replica" } else { "" })
    }
}

impl Witnesses {
    pub fn new(bounds: Bounds) -> Self {
        Self { bounds, bug: None, flaw: None, records: Proposals::default(), by_words: DashMap::new() }
    }

    /// The configurations that the real `plan` makes of any choice among the `words`. A node that is heard may be unhealthy,
    /// which stands for every reason to prefer another.
    fn proposals(&self, configuration: Shared, words: Vec<Word>, lost: ReplicaSet) -> &'static [Shared] {
        let key = (configuration, words, lost);
        if let Some(known) = self.by_words.get(&key) {
            return *known;
        }
        let found = match narrow(&key.1, |word| word.from) {
            Some(choices) => distinct(
                choices.into_iter().flat_map(|words| self.proposals(configuration, words, lost)).copied(),
            ),
            None => self.plan_every_view(configuration, &key.1, lost),
        };
        *self.by_words.entry(key).or_insert(found)
    }

    /// The `words` are all of different nodes.
    fn plan_every_view(&self, configuration: Shared, words: &[Word], lost: ReplicaSet) -> &'static [Shared] {
        let views = words.iter().fold(vec![BTreeMap::new()], |views: Vec<BTreeMap<_, _>>, word| {
            let with = |is_ill| {
                let heard = (word.from, self.heard(configuration, word, is_ill));
                views.iter().map(move |view| view.clone().into_iter().chain([heard]).collect())
            };
            [false, true].into_iter().flat_map(with).chain(views.iter().cloned()).collect()
        });
        let absences = self.absences(configuration, lost);
        distinct(views.iter().flat_map(|heard| {
            absences
                .iter()
                .filter_map(move |&(overdue, lost)| self.proposal(configuration, heard, overdue, lost))
        }))
    }

    fn proposal(
        &self,
        old: Shared,
        heard: &BTreeMap<ReplicaId, Heard>,
        overdue: ReplicaSet,
        lost: ReplicaSet,
    ) -> Option<Shared> {
        let stranded = old.listed().witnesses().filter(|_| self.bounds.closes_stretches);
        let view = View { overdue, lost, stranded, ..View::calm(&old, self.bounds.replicas, heard) };
        let mut next = plan(view).ok()?.configuration;
        next.lineage.clear();
        if self.bounds.forgets_cuts {
            next.ended.drain(..next.ended.len() - 1);
        }
        Some(self.records.share(next))
    }

    fn heard(&self, configuration: Shared, word: &Word, is_ill: bool) -> Heard {
        let &Word { from, incarnation, kind, durable, committed, base, vouched, is_full } = word;
        let report = Report {
            standing: match kind {
                // A cold start goes on beside a damaged folder, so that allows all that a blank one does.
                Kind::Empty => Standing::Damaged,
                Kind::Open => Standing::Open,
                Kind::Sealed => Standing::Sealed { durable },
                Kind::Trusted | Kind::Untrusted => {
                    Standing::Joining { durable, ready: true, trusted: kind == Kind::Trusted }
                }
            },
            hears: self.bounds.all_ids(),
            unhealthy: if is_ill { Some(Unhealthy::Clock) } else { is_full.then_some(Unhealthy::Full) },
            can_replace: from.is_witness() && self.bounds.recruits().contains(from.as_replica()),
            place: self.bounds.place(from),
            committed,
            log_from: base,
            on_every_replica: Some(vouched),
            ..Report::default()
        };
        Heard { incarnation, epoch: configuration.epoch, report }
    }

    fn acts(&self, world: &World, node: &Node, offer: &mut impl FnMut(Act)) {
        if node.configuration != world.configuration {
            offer(Act::Learn);
        }
        let others = world.nodes.iter().filter(|it| it.id != node.id && !world.lost.contains(it.id));
        let sources = others.filter(|it| it.role != Role::Empty && it.configuration == node.configuration);
        match node.role {
            Role::Open => [Act::Confirm, Act::Commit, Act::Seal].into_iter().for_each(&mut *offer),
            Role::Sealed => {}
            Role::Empty => sources.filter(|it| !it.id.is_witness()).for_each(|it| offer(Act::Install(it.id))),
            Role::Joiner => {
                let acts =
                    sources.flat_map(|it| [Act::Fetch(it.id), Act::SkipTo(it.id), Act::CopyBeside(it.id)]);
                acts.chain([Act::ClearDisk, Act::SkipAsRetired]).for_each(&mut *offer)
            }
        }
        offer(Act::MoveBase);
        offer(Act::Erase);
        if world.restarts < self.bounds.restarts {
            offer(Act::Restart);
        }
        if world.failed.len() < self.bounds.failures.into() && !world.failed.contains(node.id) {
            [Act::Wipe, Act::RollBack, Act::Lose].into_iter().for_each(offer);
        }
    }

    /// What `act` makes of `node`, if it is possible.
    fn act(&self, world: &mut World, mut node: Node, act: Act) -> Option<Node> {
        let (tree, configuration, me) = (&world.tree, node.configuration, node.id);
        let reborn = Node { incarnation: Incarnation(node.incarnation.0 + 1), role: Role::Joiner, ..node };
        let blank = Node {
            base: Log::EMPTY,
            committed: Log::EMPTY,
            log: Log::EMPTY,
            vouched: Log::EMPTY,
            saved: 0,
            ..reborn
        };
        match act {
            Act::Confirm | Act::Fetch(_) if self.has_no_space(tree, &node) => return None,
            Act::Confirm => node.log = self.confirm(&mut world.tree, &node)?,
            Act::Commit => {
                let next = tree.first_after(node.log, tree.slot(node.committed))?;
                node.committed = Some(next).filter(|&it| tree.last_of(it).is_some_and(Entry::is_answered))?;
            }
            Act::Seal => node.role = Role::Sealed,
            Act::Learn => node = self.learn(tree, node, world.configuration),
            Act::Fetch(from) => {
                // `Node::may_be_too_old`.
                let is_short =
                    tree.slot(node.log) < configuration.last_cut().slot && node.born_in < configuration.epoch;
                let source = Some(world.node(from))
                    .filter(|_| !(is_short && configuration.members.contains_key(&me)))?;
                let reaches =
                    tree.begins_with(source.log, node.log) && tree.begins_with(node.log, source.base);
                node.log = tree
                    .first_after(source.log, tree.slot(node.log))
                    .or(Some(node.log))
                    .filter(|_| reaches)?;
                node.committed =
                    tree.up_to(node.log, tree.slot(source.committed).max(tree.slot(node.committed)));
            }
            Act::SkipTo(from) => {
                let to = world.node(from).committed;
                let is_allowed = keep::may_skip(&configuration, me, tree.slot(node.log), tree.point(to));
                (me.is_witness() && is_allowed).then_some(())?;
                // `Witness::save_all`.
                let closed =
                    configuration.closed_through(me).filter(|_| !Bug::ClosedStretchIsDropped.is_planted());
                let owed =
                    tree.slot(node.base).0 + 1..=closed.unwrap_or_default().slot.min(tree.slot(node.log)).0;
                node.saved = owed.fold(node.saved, |saved, slot| saved | 1 << slot);
                (node.base, node.committed, node.log) = (to, to, to);
            }
            Act::SkipAsRetired => {
                let held_by = |it| {
                    let replica = Some(world.node(it)).filter(|it| it.configuration == configuration)?;
                    (replica.role == Role::Joiner).then(|| tree.point(replica.committed))
                };
                let held = keep::furthest_skip_of_retired(&configuration, me, held_by);
                let to = Log::at(held.filter(|held| held.slot > tree.slot(node.log))?);
                (node.base, node.committed, node.log, node.vouched) = (to, to, to, to);
            }
            Act::CopyBeside(from) => {
                let log = world.node(from).committed;
                let is_retired = configuration.retired.contains_key(&me);
                let are_replicas = !me.is_witness() && !from.is_witness();
                (is_retired && are_replicas && tree.slot(log) > tree.slot(node.log)).then_some(())?;
                node = Node { committed: log, log, born_in: configuration.epoch, ..reborn };
            }
            Act::MoveBase => {
                let latest = keep::latest_base(
                    &configuration,
                    me,
                    tree.point(node.committed),
                    node.role == Role::Open,
                );
                let overwrites =
                    self.flaw == Some(Flaw::FullWitnessOverwrites) && self.has_no_space(tree, &node);
                let latest = if overwrites { Some(tree.point(node.committed)) } else { latest };
                node.base = Log::at(latest.filter(|it| me.is_witness() && it.slot > tree.slot(node.base))?);
            }
            Act::ClearDisk => {
                // It does so only to copy a checkpoint that is ahead of its log, and that a source has reported in its own epoch.
                let mut sources = world.nodes.iter().filter(|it| it.configuration == node.configuration);
                let is_behind = sources.any(|it| tree.slot(it.committed) > tree.slot(node.log));
                (!me.is_witness()
                    && is_behind
                    && node.incarnation.0 < MOST_INCARNATIONS
                    && keep::may_clear_disk(&configuration, me))
                .then_some(())?;
                node = Node { role: Role::Empty, ..blank };
            }
            Act::Erase => node = self.may_erase(&node).then_some(Node { role: Role::Empty, ..blank })?,
            Act::Install(from) => {
                configuration.set_of(me)?;
                let log = world.node(from).committed;
                node = Node { role: Role::Joiner, committed: log, log, born_in: configuration.epoch, ..node };
            }
            Act::Restart => {
                world.restarts += 1;
                node = Node {
                    role: if node.role == Role::Empty { Role::Empty } else { Role::Joiner },
                    ..reborn
                };
            }
            Act::Wipe => {
                world.failed = world.failed.with(me);
                let (role, configuration) =
                    (if me.is_witness() { Role::Joiner } else { Role::Empty }, world.configuration);
                node = Node { role, configuration, born_in: configuration.epoch, ..blank };
            }
            Act::RollBack => {
                let may_hide = self.bounds.failures < self.bounds.replicas && node.log != node.base;
                let log = tree.last_of(node.log).filter(|_| may_hide)?.follows;
                node = Node { log, committed: tree.up_to(node.committed, tree.slot(log)), ..reborn };
                world.failed = world.failed.with(me);
            }
            Act::Lose => (world.failed, world.lost) = (world.failed.with(me), world.lost.with(me)),
        }
        if self.bounds.has_feed && node.role == Role::Joiner {
            node = if act == Act::Restart { self.adopt(&world.tree, node) } else { node };
            node = commit_what_cannot_wait(&world.tree, node);
        }
        Some(node)
    }

    fn learn(&self, tree: &Tree, node: Node, configuration: Shared) -> Node {
        let is_done = node.role == Role::Empty || node.configuration == configuration;
        let node = Node { configuration, ..node };
        if is_done { node } else { self.adopt(tree, node) }
    }

    /// `Node::adopt`, around the real `trim`.
    fn adopt(&self, tree: &Tree, node: Node) -> Node {
        let (configuration, known) = (node.configuration, tree.slot(node.committed));
        let mark = |log| Mark { epoch: tree.epoch(log), point: tree.point(log) };
        let mut tail: Vec<_> =
            tree.beginnings(node.log).take_while(|&it| it != node.committed).map(mark).collect();
        tail.reverse();
        let trimmed = trim(&configuration, node.id, mark(node.committed), known, tail.into_iter());
        // Only a planted bug can fork a log. The node then has nothing that counts.
        let Ok(trimmed) = trimmed else { return Node { role: Role::Empty, ..node } };
        let log = Log::at(trimmed.keep);
        let role = if configuration.names(node.id, node.incarnation) { Role::Open } else { Role::Joiner };
        let held_back = keep::held_back_after(&configuration).filter(|_| self.bounds.has_feed);
        let committed = trimmed.committed.min(held_back.unwrap_or(Slot::NEVER)).max(known);
        Node { role, log, committed: tree.up_to(log, committed), ..node }
    }

    fn confirm(&self, tree: &mut Tree, node: &Node) -> Option<Log> {
        let (epoch, members) = (node.configuration.epoch, node.configuration.member_set());
        let merged =
            tree.iter().find(|(_, it)| (it.follows, it.epoch) == (node.log, epoch)).map(|(log, _)| log);
        let log = merged.or_else(|| {
            let takes_requests =
                members.len() >= self.bounds.replicas.into() || self.bug == Some(Bug::EvictWithoutWitness);
            let slot = tree.slot(node.log).next().max(node.configuration.first_slot);
            let replicas =
                if self.bug == Some(Bug::AnswerWithoutWitness) { members.replicas() } else { members };
            (takes_requests && tree.len() < self.bounds.entries.into()).then(|| {
                let (confirmed, was_applied, is_out_of_order, is_given_up) = Default::default();
                tree.push(Entry {
                    follows: node.log,
                    epoch,
                    slot,
                    replicas,
                    confirmed,
                    was_applied,
                    is_out_of_order,
                    is_given_up,
                })
            })
        })?;
        let entry = tree.last_of_mut(log);
        entry.confirmed = entry.confirmed.with(node.id) & entry.replicas;
        Some(log)
    }

    /// Whether the listed nodes on other machines than `destroyed` can bring a replica to the end of `log`.
    fn can_rebuild(&self, world: &World, destroyed: &[u16], log: Log) -> bool {
        let (tree, listed) = (&world.tree, world.configuration.relied_on() - world.lost);
        let survives =
            |it: &&Node| listed.contains(it.id) && !destroyed.contains(&self.bounds.machine(it.id));
        let survivors = world.nodes.iter().filter(survives).filter(|it| it.role != Role::Empty);
        let shared = |it: &Node| {
            let kept = self.learn(tree, *it, world.configuration).log;
            tree.slot(tree.beginnings(kept).find(|&it| tree.begins_with(log, it)).unwrap_or(Log::EMPTY))
        };
        let saved = survivors.clone().filter(|it| world.configuration.closed_through(it.id).is_some());
        let saved = saved.fold(0, |all, it| all | it.saved);
        let slots = 1..u64::from(u64::BITS - saved.leading_zeros());
        let saved =
            slots.filter(|slot| saved >> slot & 1 == 1).map(|slot| (true, Slot(slot - 1), Slot(slot)));
        let stretches: Vec<_> =
            survivors.map(|it| (it.id.is_witness(), tree.slot(it.base), shared(it))).chain(saved).collect();
        let mut reached = stretches.iter().filter(|it| !it.0).map(|it| it.2).max();
        while let Some(&(_, _, end)) = stretches.iter().find(|it| (Some(it.1)..Some(it.2)).contains(&reached))
        {
            reached = Some(end);
        }
        reached >= Some(tree.slot(log))
    }

    fn survives(&self, world: &World) -> bool {
        let cut = Log::at(world.configuration.last_cut());
        let answered =
            world.tree.iter().filter(|(log, it)| it.is_answered() && world.tree.begins_with(*log, cut));
        // An epoch that answers nothing may have cut beyond the last answer, on too few machines.
        let is_answered = |&log: &Log| world.tree.last_of(log).is_none_or(Entry::is_answered);
        let is_short = world.configuration.members.len() < self.bounds.replicas.into();
        let kept = world.tree.beginnings(cut).find(|log| !is_short || is_answered(log));
        let log = answered.map(|(log, _)| log).last().or(kept).unwrap_or(cut);
        let machines: Vec<_> = self.bounds.ids().iter().map(|it| self.bounds.machine(it)).collect();
        let more = |sets: Vec<Vec<u16>>, _| {
            sets.iter().flat_map(|set| machines.iter().map(|&it| [set, &[it][..]].concat())).collect()
        };
        let Some(left) = usize::from(self.bounds.replicas - 1).checked_sub(world.failed.len()) else {
            return true;
        };
        (0..left).fold(vec![Vec::new()], more).iter().all(|destroyed| self.can_rebuild(world, destroyed, log))
    }
}

/// `interim::commit_what_cannot_wait`.
fn commit_what_cannot_wait(tree: &Tree, node: Node) -> Node {
    let must_commit =
        |next| keep::must_commit(&node.configuration, node.id, tree.epoch(next), tree.point(node.log));
    let next = tree.first_after(node.log, tree.slot(node.committed));
    let is_due = node.configuration.is_interim() && next.is_some_and(must_commit);
    if is_due { Node { committed: node.log, ..node } } else { node }
}

impl World {
    fn node(&self, id: ReplicaId) -> &Node {
        self.nodes.iter().find(|node| node.id == id).expect("steps name only nodes that exist")
    }

    fn word_of(&self, model: &Witnesses, node: &Node) -> Option<Word> {
        let is_trusted = node.born_in < node.configuration.epoch
            || (node.id.is_witness() && Bug::TrustWipedWitness.is_planted());
        let kind = match node.role {
            Role::Empty => Kind::Empty,
            Role::Joiner if is_trusted => Kind::Trusted,
            Role::Joiner => Kind::Untrusted,
            Role::Open => Kind::Open,
            Role::Sealed => Kind::Sealed,
        };
        let [durable, committed, base, vouched] =
            [node.log, node.committed, node.base, node.vouched].map(|log| self.tree.point(log));
        let word = Word {
            from: node.id,
            incarnation: node.incarnation,
            kind,
            durable,
            committed,
            base: base.slot,
            vouched,
            is_full: model.has_no_space(&self.tree, node)
                && keep::floor(&node.configuration, node.id).is_some(),
        };
        (node.configuration == self.configuration && model.exists(self, node)).then_some(word)
    }

    /// Adds what each node says now. An open member's word is no offer, so only its latest is ever used.
    fn note_words(&mut self, model: &Witnesses) {
        let said: Vec<_> = self.nodes.iter().filter_map(|node| self.word_of(model, node)).collect();
        self.words.extend(said.into_iter().filter(|word| word.kind != Kind::Open));
        self.words.sort_unstable();
        self.words.dedup();
    }
}

impl Model for Witnesses {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let (ids, incarnation) = (self.bounds.ids(), Incarnation(0));
        let settings = Settings { min_copies: self.bounds.replicas, ..Settings::default() };
        let configuration = self.records.share(Configuration {
            epoch: Epoch(1),
            members: ids.replicas().iter().map(|id| (id, incarnation)).collect(),
            places: ids.replicas().iter().map(|id| (id, self.bounds.place(id))).collect(),
            first_slot: Slot(1),
            ended: vec![Ended { epoch: Epoch(0), cut: Point::default(), loss: None }],
            ..Configuration::genesis(ClusterId(1), SHARD, settings, HashKey::new([1; 16]))
        });
        let node = |id: ReplicaId| {
            let other = if id.is_witness() { Role::Joiner } else { Role::Empty };
            let (role, [base, committed, log]) =
                (if id.is_home() { Role::Open } else { other }, [Log::EMPTY; 3]);
            Node {
                id,
                incarnation,
                role,
                configuration,
                base,
                committed,
                log,
                born_in: Epoch(0),
                vouched: Log::EMPTY,
                saved: 0,
            }
        };
        let (tree, words, restarts, failed, lost) = Default::default();
        let mut world = World {
            configuration,
            nodes: self.bounds.all_ids().iter().map(node).collect(),
            tree,
            words,
            restarts,
            failed,
            lost,
        };
        world.note_words(self);
        vec![if self.bounds.closes_stretches { self.after_witnesses_in_turn(world) } else { world }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        #[cfg(test)]
        types::planted::plant(self.bug);
        if world.configuration.epoch.0 < self.bounds.epochs.into() {
            let open = world
                .nodes
                .iter()
                .filter_map(|node| world.word_of(self, node))
                .filter(|word| word.kind == Kind::Open);
            let words = world.words.iter().copied().chain(open).collect();
            steps.extend(
                self.proposals(world.configuration, words, world.lost).iter().copied().map(Step::Swap),
            );
        }
        for node in
            world.nodes.iter().filter(|node| !world.lost.contains(node.id) && self.exists(world, node))
        {
            self.acts(world, node, &mut |act| steps.push(Step::By(node.id, act)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        #[cfg(test)]
        types::planted::plant(self.bug);
        let mut next = world.clone();
        match step {
            Step::Swap(configuration) => (next.configuration, next.words) = (configuration, Vec::new()),
            Step::Plan(hearing) => {
                return self.next_state(world, Step::Swap(self.plan_after(world, hearing)?));
            }
            Step::By(id, act) => {
                let node = self.act(&mut next, *world.node(id), act)?;
                next.nodes.iter_mut().filter(|it| it.id == id).for_each(|it| *it = node);
            }
        }
        // Nobody hears what is said in the last epoch.
        if next.configuration.epoch.0 < self.bounds.epochs.into() {
            next.note_words(self);
        }
        Some(next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ANSWERS_STAND, |_, world: &World| {
                let (cut, epoch) = (Log::at(world.configuration.last_cut()), world.configuration.epoch);
                let mut answered = world.tree.iter().filter(|(_, it)| it.is_answered() && it.epoch < epoch);
                answered.all(|(log, _)| world.tree.begins_with(cut, log))
            }),
            Property::always(SURVIVES, Self::survives),
            Property::sometimes("answer with a witness", |_, world: &World| {
                world.tree.iter().any(|(_, it)| it.is_answered() && !it.replicas.witnesses().is_empty())
            }),
            Property::sometimes("retired witness", |_, world: &World| {
                world.configuration.retired.keys().any(|it| it.is_witness())
            }),
            Property::sometimes(STANDS_IN_AGAIN, |_, world: &World| {
                let again = world.configuration.with_closed_stretch() & world.configuration.member_set();
                again.iter().any(|it| world.node(it).saved != 0)
            }),
            Property::sometimes("base moved", |_, world: &World| {
                world.nodes.iter().any(|it| {
                    world.configuration.bases.get(&it.id).is_some_and(|&base| base < world.tree.slot(it.base))
                })
            }),
        ];
        properties.extend(replacement::properties());
        properties
    }

    fn format_action(&self, step: &Step) -> String {
        match step {
            Step::By(node, act) => format!("{}: {act:?}", node.0),
            Step::Plan(hearing) => format!("{hearing:?}"),
            Step::Swap(next) => {
                let (members, cut) = (next.member_set(), next.last_cut().slot);
                format!(
                    "epoch {}: members {members:?}, cut {cut}, retired {:?}, bases {:?}, recruits {:?}",
                    next.epoch, next.retired, next.bases, next.recruits
                )
            }
        }
    }
}
