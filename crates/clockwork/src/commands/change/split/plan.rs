//! Which spares each split gets, or else what is missing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{anyhow, bail, ensure};
use config::{Cluster, ShardLayout, Size};
use types::{Buckets, Budgets, Grid, NodeId, NodeSet, ShardId};

use super::resources::{Parent, Resources};
use crate::cluster_file::names;
use crate::output::size;

pub struct Plan<'a> {
    cluster: &'a Cluster,
    resources: Resources,
    /// The shard that each chosen spare is to copy.
    chosen: BTreeMap<NodeId, ShardId>,
}

impl<'a> Plan<'a> {
    pub fn make(cluster: &'a Cluster, resources: &Resources) -> anyhow::Result<Self> {
        let mut plan = Self { cluster, resources: resources.clone(), chosen: BTreeMap::new() };
        // A child's number, which it has yet to get, decides which of these groups stands by for it.
        let groups: BTreeSet<_> = cluster.grid.first_shards().map(|it| cluster.grid.spares_of(it)).collect();
        for (&shard, parent) in &resources.parents {
            ensure!(
                parent.buckets.middle().is_some(),
                "shard {} has only {} buckets, and each half needs {}",
                shard.0,
                parent.buckets.len(),
                Buckets::FEWEST
            );
            ensure!(
                parent.is_whole,
                "shard {} is without one of its replicas; run `clockwork wait` first",
                shard.0
            );
            for _ in 0..cluster.grid.replicas {
                let spare = plan.best_spare(shard).ok_or_else(|| plan.explain_lack(shard))?;
                plan.chosen.insert(spare, shard);
            }
            groups.iter().try_for_each(|&group| plan.expect_child_to_outlast_failures(shard, group))?;
        }
        cluster
            .grid
            .spare_ids()
            .iter()
            .try_for_each(|it| plan.expect_room_for_witnesses(it, groups.len()))?;
        Ok(plan)
    }

    /// A spare reserves a log for each child that it stands by for. If that filled its disk, its other witnesses would stop too.
    fn expect_room_for_witnesses(&self, spare: NodeId, groups: usize) -> anyhow::Result<()> {
        let Some(space) = self.resources.space.get(&spare).filter(|_| self.cluster.reserve_disk) else {
            return Ok(());
        };
        // Children get consecutive numbers, and each pool of those goes to the next group of spares.
        let (children, pool) = (self.resources.parents.len(), usize::from(Grid::POOL_SHARDS));
        let served = children.min(children.div_ceil(pool * groups) * pool);
        let need_of = |spare| {
            let copy = self.chosen.get(&spare).map_or(0, |it| self.copy_of(self.resources.parents[it]).1);
            let logs = served + self.resources.logs_to_come.get(&spare).unwrap_or(&0);
            self.cluster.tuning.witness_bytes.saturating_mul(logs as u64).saturating_add(copy)
        };
        let host = |process| self.cluster.node(process).frames.host();
        let neighbours = self.cluster.grid.spare_ids().filter(|it| children > 0 && host(it) == host(spare));
        let needed = neighbours.iter().map(need_of).fold(0, u64::saturating_add);
        ensure!(
            needed <= space.free_disk,
            "the host of {} would need {} of free disk with the new shards' witnesses, and has {}; free some, or lower witness_bytes",
            self.cluster.grid.name(spare),
            size(needed),
            size(space.free_disk)
        );
        Ok(())
    }

    pub fn spares_for(&self, parent: ShardId) -> NodeSet {
        self.chosen.iter().filter(|&(_, &shard)| shard == parent).map(|(&spare, _)| spare).collect()
    }

    /// A zone that the child lacks comes first. Taking from where most are left keeps a choice for the later children.
    fn best_spare(&self, parent: ShardId) -> Option<NodeId> {
        let fit = self.cluster.grid.spares_of(parent).filter(|it| self.obstacle(it, parent).is_none());
        let in_zone_of = |spare, others: NodeSet| {
            others.filter(|it| self.cluster.node(it).zone == self.cluster.node(spare).zone).len()
        };
        fit.iter().min_by_key(|&spare| {
            let (own, parents) = (self.spares_for(parent), self.resources.parents[&parent].replicas);
            let plenty = [in_zone_of(spare, fit), in_zone_of(spare, parents), self.beside(spare, fit).len()];
            (in_zone_of(spare, own), Reverse(plenty))
        })
    }

    /// Those of `others` that are on the machine of `process`.
    fn beside(&self, process: NodeId, others: NodeSet) -> NodeSet {
        others.filter(|it| self.machine(it) == self.machine(process))
    }

    fn machine(&self, process: NodeId) -> u32 {
        self.cluster.place_of(process).machine
    }

    /// Why `spare` cannot be the next replica of the child of `parent`.
    fn obstacle(&self, spare: NodeId, parent: ShardId) -> Option<String> {
        let Resources { replicas, witnesses, silent, small, .. } = self.resources;
        let reasons = [
            (self.chosen.contains_key(&spare), "would do"),
            (replicas.contains(spare), "has a replica already"),
            (self.cluster.node(spare).is_witness_only, "is `witness_only`"),
            (silent.contains(spare), "does not answer"),
            (witnesses.contains(spare), "stands in for a replica just now"),
            (small.contains(spare), "had too little memory or disk when it started, as its log says"),
            (
                !self.beside(spare, self.spares_for(parent)).is_empty(),
                "is on the machine of one that would do",
            ),
        ];
        let reason = reasons.into_iter().find(|&(applies, _)| applies).map(|(_, reason)| reason.into());
        reason.or_else(|| self.lack_of_room(spare, parent))
    }

    /// The processes of one host are taken to share its memory and one disk.
    fn lack_of_room(&self, spare: NodeId, parent: ShardId) -> Option<String> {
        let (cluster, space) = (self.cluster, self.resources.space.get(&spare)?);
        let host = |process| cluster.node(process).frames.host();
        let neighbours = self.chosen.iter().filter(|&(&it, _)| host(it) == host(spare));
        let copies = neighbours.map(|(_, shard)| shard).chain([&parent]);
        let (memory, disk): (Vec<_>, Vec<_>) =
            copies.map(|it| self.copy_of(self.resources.parents[it])).unzip();
        let others = self.beside(spare, self.resources.replicas | self.chosen.keys().copied().collect());
        let needs = [
            (
                "memory",
                cluster.budgets.most_bytes().saturating_mul(others.len() as u64 + 1),
                space.host_memory,
            ),
            ("free memory", memory.into_iter().sum(), space.free_memory),
            ("free disk", disk.into_iter().sum(), space.free_disk),
        ];
        let (what, needed, present) = needs.into_iter().find(|&(_, needed, present)| needed > present)?;
        Some(format!("would need {} of {what} on its host, which has {}", size(needed), size(present)))
    }

    /// The memory and the disk that a copy of `parent` takes at once.
    fn copy_of(&self, Parent { taken, .. }: Parent) -> (u64, u64) {
        let Cluster { budgets, tuning, touch_id_memory, reserve_disk, .. } = *self.cluster;
        let touched = if touch_id_memory { Budgets { id_memory: budgets.id_memory, ..taken } } else { taken };
        let checkpoint = config::disk_for(Size(taken.account_memory), Size(taken.id_memory), Size(0));
        (touched.most_bytes(), checkpoint.0 + if reserve_disk { tuning.log_bytes } else { 0 })
    }

    fn explain_lack(&self, parent: ShardId) -> anyhow::Error {
        let grid = self.cluster.grid;
        let mut by_reason = BTreeMap::<_, NodeSet>::new();
        for spare in grid.spare_ids().iter() {
            let reason = self.obstacle(spare, parent).unwrap_or_else(|| "stands by for other shards".into());
            let spares = by_reason.entry(reason).or_default();
            *spares = spares.with(spare);
        }
        let reasons = by_reason.iter().map(|(reason, &it)| format!("; {} {reason}", names(self.cluster, it)));
        let needed = self.resources.parents.len() * usize::from(grid.replicas);
        anyhow!(
            "this needs {needed} spares with room for a replica, each shard's on different machines, and has {}{}. {}",
            self.chosen.len(),
            reasons.collect::<String>(),
            self.advice(self.missing_spares(parent))
        )
    }

    /// How many must be added, once `parent` has found no more. New spares go round the pools of shards, whichever needs them.
    fn missing_spares(&self, parent: ShardId) -> usize {
        let (grid, parents) = (self.cluster.grid, &self.resources.parents);
        let unfit = grid
            .spare_ids()
            .filter(|it| !self.chosen.contains_key(&it) && self.obstacle(it, parent).is_some());
        let is_enough = |&spares: &u16| {
            let groups: Vec<_> = parents.keys().map(|&it| Grid { spares, ..grid }.spares_of(it)).collect();
            groups.iter().all(|&group| {
                let (children, replicas) =
                    (groups.iter().filter(|&&it| it == group).count(), usize::from(grid.replicas));
                (group - unfit).len() >= children * replicas
                    && group.len() >= replicas + self.witnesses_needed()
            })
        };
        let most = Grid::MAX_SPARES as u16;
        ((grid.spares + 1..=most).find(is_enough).unwrap_or(most + 1) - grid.spares).into()
    }

    fn witnesses_needed(&self) -> usize {
        usize::from(self.cluster.settings.min_copies) - 1
    }

    /// A spare that has a replica of one shard can still be a witness of the others.
    fn expect_child_to_outlast_failures(&self, parent: ShardId, group: NodeSet) -> anyhow::Result<()> {
        let (cluster, replicas) = (self.cluster, self.spares_for(parent));
        let standbys = group - self.resources.silent;
        let apart = standbys.filter(|it| self.beside(it, replicas).is_empty());
        let machines = apart.iter().map(|it| self.machine(it)).collect::<BTreeSet<_>>().len();
        ensure!(
            machines >= self.witnesses_needed(),
            "the new shard on {} needs a running spare on {} more machines, to stand in as a witness when a replica fails, and \
             has {machines}. {}",
            names(cluster, replicas),
            self.witnesses_needed(),
            self.advice(self.witnesses_needed() - machines)
        );
        // A cluster may have chosen to stop with a site, but never to lose answers with one.
        let may_stop = !cluster.risks_of_layout().is_empty();
        let risks = cluster.risks_to_shard(ShardLayout {
            shard: parent,
            members: replicas,
            holders: replicas,
            replicas,
            standbys,
        });
        if let Some(risk) = risks
            .iter()
            .min()
            .filter(|it| !cluster.sites().is_empty() && (it.harm.loses_answers() || !may_stop))
        {
            bail!(
                "the new shard on {} would not outlast the loss of site {}; {}, with `clockwork spares add --site`",
                names(cluster, replicas),
                risk.site,
                risk.harm.remedy()
            );
        }
        Ok(())
    }

    fn advice(&self, missing: usize) -> String {
        if usize::from(self.cluster.grid.spares) + missing <= Grid::MAX_SPARES {
            return format!("Add {missing} with `clockwork spares add --hosts HOST,...`");
        }
        format!(
            "A cluster can have only {} spares, so split fewer shards, or restore a backup into a cluster with more",
            Grid::MAX_SPARES
        )
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use config::{Address, Draft, Override};
    use server::admin::Space;

    use super::*;

    /// Two replicas of so many `shards`, and a spare on each of these machines. With `sites`, a machine's letter is its site.
    fn cluster(shards: u16, machines: &str, sites: bool) -> Cluster {
        let grid = Grid { spares: machines.split(' ').count() as u16, ..Grid::new(2, shards) };
        let address = |port| Address::new("127.0.0.1", port).unwrap();
        let ports = |node: NodeId| [1, 2, 3, 4, 5].map(|port| address(node.0 * 10 + 10 + port));
        let draft = Draft::new(grid, &[1, 3, 5].map(|port| [port, port + 1].map(address)), ports);
        let key =
            |name: &str, key, value: &str| Override::new(&format!("{}.{key}", config::table_of(name)), value);
        let spares = grid.spare_ids().iter().map(|it| grid.name(it)).zip(machines.split(' '));
        let mut keys: Vec<_> = spares.clone().map(|(name, machine)| key(&name, "machine", machine)).collect();
        let nodes = grid.nodes().iter().map(|it| (grid.name(it), ["a", "b"][grid.replica_of(it).index()]));
        let all = spares.chain(nodes).chain((0..).map(config::voter_name).zip(["a", "b", "c"]));
        keys.extend(all.filter(|_| sites).map(|(name, machine)| key(&name, "site", &machine[..1])));
        draft
            .with(&keys)
            .with(&[Override::new("reserve_disk", false)])
            .check(Path::new(config::FILE_NAME))
            .unwrap()
    }

    /// The spares of each child if all shards, of 1,000 bytes each, are split. Or else the refusal.
    fn doubling(cluster: &Cluster, free_disk: u64) -> String {
        doubling_after(0, cluster, free_disk)
    }

    /// The same after so many `earlier` splits, whose children have no witnesses yet.
    fn doubling_after(earlier: usize, cluster: &Cluster, free_disk: u64) -> String {
        let (grid, none) = (cluster.grid, NodeSet::EMPTY);
        let taken = Budgets { account_memory: 0, id_memory: 1_000 };
        let parent =
            |it| Parent { buckets: Buckets::ALL, replicas: grid.home_nodes(it), is_whole: true, taken };
        let space = Space { host_memory: u64::MAX, free_memory: u64::MAX, free_disk };
        let resources = Resources {
            parents: grid.first_shards().map(|it| (it, parent(it))).collect(),
            space: grid.spare_ids().iter().map(|it| (it, space)).collect(),
            logs_to_come: grid.spare_ids().iter().map(|it| (it, earlier)).collect(),
            replicas: grid.nodes(),
            passing: none,
            witnesses: none,
            silent: none,
            small: none,
        };
        let list =
            |plan: Plan| Vec::from_iter(grid.first_shards().map(|it| names(cluster, plan.spares_for(it))));
        Plan::make(cluster, &resources).map_or_else(|error| error.to_string(), |plan| list(plan).join(" "))
    }

    #[track_caller]
    fn assert_refused(cluster: &Cluster, free_disk: u64, words: &str) {
        let refusal = doubling(cluster, free_disk);
        assert!(refusal.contains(words), "{refusal}");
    }

    #[test]
    fn a_childs_replicas_are_on_different_machines_and_leave_a_choice_to_the_next() {
        assert_eq!(doubling(&cluster(2, "a b c c", false), u64::MAX), "spare0,spare2 spare1,spare3");
        assert_refused(&cluster(1, "a a a", false), u64::MAX, "spare1,spare2 is on the machine of one");
    }

    #[test]
    fn a_child_needs_a_witness_on_a_third_machine() {
        assert_refused(
            &cluster(1, "a b b", false),
            u64::MAX,
            "as a witness when a replica fails, and has 0. Add 1 ",
        );
    }

    #[test]
    fn copies_on_one_host_need_room_together() {
        assert_eq!(doubling(&cluster(1, "a b c", false), 2_000), "spare0,spare1");
        assert_refused(&cluster(1, "a b c", false), 1_999, "of free disk");
    }

    #[test]
    fn every_standby_needs_room_for_the_childrens_witnesses() {
        let mut cluster = Cluster { reserve_disk: true, ..cluster(2, "a b c d e", false) };
        (cluster.tuning.log_bytes, cluster.tuning.witness_bytes) = (0, 50_000);
        assert_eq!(doubling(&cluster, 504_000), "spare0,spare1 spare2,spare3");
        assert_refused(&cluster, 503_999, "with the new shards' witnesses");
        assert_eq!(doubling_after(1, &cluster, 754_000), "spare0,spare1 spare2,spare3");
        assert!(doubling_after(1, &cluster, 753_999).contains("with the new shards' witnesses"));
    }

    #[test]
    fn a_child_outlasts_the_loss_of_any_site() {
        assert_eq!(doubling(&cluster(1, "c1 a1 b1", true), u64::MAX), "spare1,spare2");
        assert_refused(&cluster(1, "c1 c2 c3", true), u64::MAX, "loss of site c; put its replicas in two");
        assert_refused(&cluster(1, "c1 c2 a1", true), u64::MAX, "give it a spare in another site");
    }

    #[test]
    fn the_advice_allows_for_spares_that_stand_by_for_other_shards() {
        let machines = |count| Vec::from_iter((0..count).map(|it| format!("m{it}"))).join(" ");
        assert_refused(&cluster(9, &machines(20), false), u64::MAX, "Add 11 ");
        assert!(doubling(&cluster(9, &machines(31), false), u64::MAX).starts_with("spare0,spare2 "));
    }

    #[test]
    fn a_cluster_that_cannot_have_enough_spares_is_told_so() {
        assert_refused(&cluster(33, "a b c", false), u64::MAX, "can have only 64 spares");
    }
}
