//! One process, with its cluster file, its replica and its witness: what `Node` and `router::Members` do around the decisions.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use protocol::Heard;
use protocol::datagram::{Report, Standing};
use types::{Configuration, Epoch, Fingerprint, Incarnation, Point, ReplicaId};

use super::bounds::{Bounds, File};

/// A configuration that is cheap to copy and to compare.
#[derive(Clone, Debug)]
pub struct Known(Arc<(Configuration, Fingerprint, u64)>);

impl Known {
    pub fn new(configuration: Configuration) -> Self {
        let mut hasher = std::hash::DefaultHasher::new();
        configuration.hash(&mut hasher);
        let fingerprint = configuration.fingerprint();
        Self(Arc::new((configuration, fingerprint, hasher.finish())))
    }

    /// Whether this is `earlier`, or comes from it. No run has more epochs than a lineage lists.
    pub fn comes_from(&self, earlier: &Self) -> bool {
        let back = self.epoch.0.checked_sub(earlier.epoch.0);
        let ancestor = back.and_then(|back| self.lineage.iter().rev().nth((back as usize).checked_sub(1)?));
        self == earlier || ancestor == Some(&earlier.0.1)
    }
}

impl Deref for Known {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        &self.0.0
    }
}

impl PartialEq for Known {
    fn eq(&self, other: &Self) -> bool {
        self.0.2 == other.0.2
    }
}

impl Eq for Known {}

impl Hash for Known {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.2.hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// It has just started, and is reading its disk.
    Recovering,
    /// A joiner, or a node with an empty folder.
    Outside,
    Open,
    Sealed,
}

/// A replica or a witness.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub id: ReplicaId,
    pub role: Role,
    pub configuration: Option<Known>,
    /// A configuration reaches the disk only with the next write.
    pub synced: Option<Known>,
    /// The end of its log, and the epoch in which its folder was made, unless that is empty.
    pub log: Option<(Point, Epoch)>,
    pub remembers: bool,
    pub is_draining: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub id: ReplicaId,
    pub is_running: bool,
    pub incarnation: Incarnation,
    /// Which version of the cluster file it has.
    pub version: u8,
    /// Whom it talks with. It forgets those that are removed later than its file does.
    pub knows: File,
    pub nodes: Vec<Node>,
}

impl Node {
    pub fn blank(id: ReplicaId) -> Self {
        let (configuration, synced, log, remembers, is_draining) = Default::default();
        Self { id, role: Role::Recovering, configuration, synced, log, remembers, is_draining }
    }

    pub fn epoch(&self) -> Epoch {
        self.configuration.as_ref().map_or(Epoch(0), |it| it.epoch)
    }

    pub fn end(&self) -> Option<Point> {
        self.log.map(|(end, _)| end)
    }

    pub fn read_disk(&mut self) {
        if self.role == Role::Recovering {
            (self.role, self.configuration) = (Role::Outside, self.synced.clone());
        }
    }

    pub fn sync(&mut self) {
        self.synced = self.configuration.clone();
    }

    pub fn log_up_to(&mut self, end: Point) {
        self.log = Some((end, self.log.map_or(self.epoch(), |(_, born_in)| born_in)));
        self.sync();
    }

    /// `Node::handle_arbiter`. A replica that would stop is as good as one that never reads again.
    fn adopt(&mut self, shown: &Known, incarnation: Incarnation) -> Option<()> {
        self.read_disk();
        let is_new = self.configuration.as_ref() != Some(shown);
        let is_past_cut = |end: Point| {
            let ended = shown.ended.iter().find(|it| it.epoch == self.epoch());
            ended.is_some_and(|it| it.cut.slot < end.slot)
        };
        if self.end().is_some_and(is_past_cut) {
            (self.id.is_witness() || self.log.is_none()).then_some(())?;
            (self.log, self.synced) = (None, None);
        }
        (self.configuration, self.remembers) = (Some(shown.clone()), true);
        if is_new {
            let is_named = shown.names(self.id, incarnation) && self.end() == Some(shown.last_cut());
            self.role = if is_named { Role::Open } else { Role::Outside };
        }
        if self.id.is_witness() && self.log.is_none() {
            self.log_up_to(Point::default());
        }
        Some(())
    }

    fn standing(&self) -> Standing {
        match (self.role, self.log) {
            (Role::Recovering, _) => Standing::Recovering,
            (_, None) => Standing::Empty,
            (Role::Open, _) => Standing::Open,
            (Role::Sealed, Some((durable, _))) => Standing::Sealed { durable },
            (Role::Outside, Some((durable, born_in))) => {
                Standing::Joining { durable, ready: !self.is_draining, trusted: born_in < self.epoch() }
            }
        }
    }
}

impl Process {
    /// One that is not yet set up.
    pub fn new(id: ReplicaId, knows: File) -> Self {
        Self { id, is_running: false, incarnation: Incarnation(0), version: 0, knows, nodes: Vec::new() }
    }

    pub fn file(&self, bounds: &Bounds) -> File {
        bounds.files[usize::from(self.version)]
    }

    pub fn replica(&self) -> Option<&Node> {
        self.nodes.iter().find(|it| !it.id.is_witness())
    }

    /// `Members::new`, on whatever the disk has.
    pub fn start(&mut self, bounds: &Bounds) {
        self.knows = self.file(bounds);
        (self.is_running, self.incarnation.0) = (self.knows.has(self.id), self.incarnation.0 + 1);
        self.nodes.retain(|it| it.log.is_some());
        for node in &mut self.nodes {
            *node = Node { synced: node.synced.take(), log: node.log, ..Node::blank(node.id) };
        }
        self.ensure(if self.id.is_home() { self.id } else { self.id.as_witness() });
    }

    fn ensure(&mut self, id: ReplicaId) {
        if self.nodes.iter().all(|it| it.id != id) {
            self.nodes.push(Node::blank(id));
            self.nodes.sort_by_key(|it| it.id);
        }
    }

    /// Takes up what the arbiter has `shown`, and starts the nodes that this calls for.
    pub fn read(&mut self, bounds: &Bounds, shown: &Known) -> Option<()> {
        let names_stranger = shown.members.keys().any(|&it| !self.knows.has(it));
        let is_named = self.nodes.iter().any(|it| shown.names(it.id, self.incarnation));
        (self.is_running && !(is_named && names_stranger)).then_some(())?;
        if (shown.roster(self.knows.replicas) | shown.member_set()).contains(self.id) {
            self.ensure(self.id);
        }
        if shown.set_of(self.id).is_none() || shown.listed().contains(self.id.as_witness()) {
            self.ensure(self.id.as_witness());
        }
        self.nodes.iter_mut().try_for_each(|it| it.adopt(shown, self.incarnation))?;
        self.forget_removed(bounds);
        Some(())
    }

    /// `Node::set_grid`.
    pub fn take_up_file(&mut self, bounds: &Bounds, version: u8) {
        self.version = version;
        let (file, id) = (self.file(bounds), self.id);
        self.knows.replicas = self.knows.replicas.max(file.replicas);
        self.knows.spares = self.knows.spares.max(file.spares);
        for node in &mut self.nodes {
            let place = node.configuration.as_ref().and_then(|it| it.set_of(node.id));
            node.is_draining |= place >= Some(file.replicas) || !file.has(id);
        }
        self.forget_removed(bounds);
    }

    /// `Node::manage_replicas`.
    fn forget_removed(&mut self, bounds: &Bounds) {
        let fewer = File { replicas: self.file(bounds).replicas, ..self.knows };
        let mut open = self.nodes.iter().filter(|it| it.role == Role::Open).flat_map(|it| &it.configuration);
        if open.any(|it| it.members.keys().all(|&member| fewer.has(member))) {
            self.knows = fewer;
        }
    }

    /// `Node::manage_leaving`, less its waits.
    pub fn erase(&mut self) -> Option<()> {
        let replica = self.replica().filter(|it| it.remembers)?;
        let own = replica.configuration.as_ref()?;
        let is_displaced = own.set_of(self.id).is_none() && !own.listed().contains(self.id);
        (is_displaced && (replica.log.is_none() || own.is_whole())).then_some(())?;
        self.nodes.retain(|it| it.id.is_witness());
        Some(())
    }

    pub fn talks_with(&self, other: &Self) -> bool {
        self.id == other.id || (other.is_running && self.knows.has(other.id) && other.knows.has(self.id))
    }

    /// `Node::refresh_report`. A witness keeps the whole log here.
    pub fn word_of(&self, bounds: &Bounds, node: &Node) -> Heard {
        let (file, is_witness) = (self.file(bounds), node.id.is_witness());
        let report = Report {
            standing: node.standing(),
            is_draining: node.is_draining,
            place: bounds.place(self.id),
            configuration: node.configuration.as_ref().map(|it| it.0.1),
            has_place: is_witness && self.replica().is_some(),
            min_copies: file.replicas,
            replica_sets: file.replicas,
            committed: node.end().filter(|_| node.role != Role::Recovering).unwrap_or_default(),
            can_replace: is_witness && !node.is_draining,
            ..Report::default()
        };
        Heard { incarnation: self.incarnation, epoch: node.epoch(), report }
    }
}
