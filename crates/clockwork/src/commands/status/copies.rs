//! What `status` says of the disks that each shard has: its members, those it has lost, and the spares that are left.

use serde_json::{Value, json};
use server::admin::Lineup;
use types::{Configuration, NodeId, NodeSet, ShardId};

use super::Overview;
use crate::cluster_file::names;

impl Overview<'_> {
    /// The spares that each of the shard's members hears, as any one of those may be the survivor.
    fn standbys(&self, shard: ShardId) -> NodeSet {
        self.standbys_of_each(shard).map(|(_, its)| its).reduce(|all, its| all & its).unwrap_or_default()
    }

    fn standbys_of_each(&self, shard: ShardId) -> impl Iterator<Item = (NodeId, NodeSet)> {
        let members = self.lineups.get(&shard).copied().map_or(NodeSet::EMPTY, Lineup::replicas);
        members.iter().filter_map(|member| Some((member, self.status_of(member)?.standbys)))
    }

    /// The members that miss a spare which another hears, or which says that it stands by.
    fn cut_off_from_spares(&self, shard: ShardId) -> NodeSet {
        let stands_by = |spare| self.report_of(spare).is_some_and(|it| it.stands_by_for(shard));
        let idle = self.cluster.grid.with_disks().filter(stands_by);
        let heard = self.standbys_of_each(shard).fold(idle, |all, (_, its)| all | its);
        self.standbys_of_each(shard).filter(|&(_, its)| its != heard).map(|(member, _)| member).collect()
    }

    pub(super) fn shard_to_json(&self, shard: ShardId) -> Value {
        let (grid, lineup) = (self.cluster.grid, self.lineups.get(&shard).copied());
        let list = |processes: NodeSet| processes.iter().map(|it| grid.name(it)).collect::<Vec<_>>();
        let part = |pick: fn(Lineup) -> NodeSet| list(lineup.map_or(NodeSet::EMPTY, pick));
        let configuration = self.known.configuration(shard);
        let splitting =
            self.splitting(shard).map(|(child, spares)| json!({ "child": child, "spares": list(spares) }));
        json!({
            "shard": shard,
            "serving": self.serves(shard),
            "epoch": lineup.map(|it| it.epoch),
            "version": self.version_of(shard),
            "parent": configuration.and_then(|it| Some(it.origin()?.parent)),
            "buckets": configuration.map(Configuration::buckets),
            "splitting": splitting,
            "members": part(|it| it.members),
            "witnesses": part(|it| it.witnesses),
            "retired": part(|it| it.retired),
            "recruits": part(|it| it.recruits),
            "replacements": list(self.replacements(shard)),
            "standbys": list(self.standbys(shard)),
        })
    }

    /// The child that the shard prepares, and the spares that copy it for that.
    fn splitting(&self, shard: ShardId) -> Option<(ShardId, NodeSet)> {
        let configuration = self.known.configuration(shard)?;
        let spares = self.cluster.grid.nodes_of(shard, configuration.split_recruits());
        Some((configuration.splitting.as_ref()?.child, spares))
    }

    fn replacements(&self, shard: ShardId) -> NodeSet {
        self.lineups.get(&shard).map_or(NodeSet::EMPTY, |it| it.replacements(self.cluster.grid, shard))
    }

    /// A line for each shard that is not simply served by its home nodes, with a spare standing by.
    pub(super) fn notes_on_copies(&self) -> Vec<String> {
        let shards = self.ids.iter().filter(|_| self.cluster.grid.spares > 0);
        shards.filter_map(|shard| self.note_on(shard)).collect()
    }

    fn note_on(&self, shard: ShardId) -> Option<String> {
        let (grid, lineup) =
            (self.cluster.grid, self.lineups.get(&shard).copied().filter(|it| !it.members.is_empty())?);
        let of = |processes: NodeSet, words: &str| {
            (!processes.is_empty()).then(|| words.replace("{}", &names(self.cluster, processes)))
        };
        let standbys = self.standbys(shard);
        let has_room = |spare| self.report_of(spare).is_some_and(|it| it.has_room && it.status.is_none());
        let lacks_room = (standbys | lineup.witnesses).filter(has_room).is_empty();
        let lost = lineup.lost().filter(|_| !lineup.is_whole);
        let members = lineup.replicas().iter().filter_map(|member| self.status_of(member));
        let overdue = members.fold(NodeSet::EMPTY, |all, it| all | it.overdue) & lineup.retired;
        let is_crowded = !lineup.is_whole && lineup.replicas().len() >= lineup.min_copies.into();
        let remarks = [
            of(lineup.witnesses, "{} stands in as a witness"),
            of(lineup.retired, "keep the disk of {}, which still counts as a copy"),
            of(lost, "{} is given up as lost, so older state has a copy fewer"),
            of(overdue, "{} has stayed away too long"),
            is_crowded.then(|| "two of its replicas are on one machine".into()),
            of(lineup.recruits, "{} copies the shard to replace it"),
            ((!(lost | overdue).is_empty() || is_crowded) && lineup.recruits.is_empty() && lacks_room)
                .then(|| "no spare has the room to replace it".into()),
            of(self.replacements(shard), "{} has the place of a node that was lost"),
            (lineup.roster.len() < grid.replicas.into()).then(|| {
                "it has a place for one more replica; add a spare with `clockwork spares add`".into()
            }),
            self.splitting(shard).and_then(|(child, spares)| {
                of(spares, &format!("{{}} copy it, to take half of it as shard {}", child.0))
            }),
            of(self.cut_off_from_spares(shard), "{} does not hear every spare"),
            (standbys.is_empty() && self.serves(shard) && grid.replicas > 1)
                .then(|| "no spare is left, so another failure stops it".into()),
        ];
        let remarks: Vec<_> = remarks.into_iter().flatten().collect();
        (!remarks.is_empty()).then(|| {
            let synced = names(self.cluster, lineup.members);
            format!("shard {} is synced on {synced}: {}", shard.0, remarks.join("; "))
        })
    }
}
