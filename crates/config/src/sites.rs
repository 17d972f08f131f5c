//! Sites: zones whose loss the cluster promises to survive, so that a file which breaks the promise is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use types::{NodeId, NodeSet, Place, ShardId};

use crate::file::File;
use crate::resolve::{require, within};
use crate::{Cluster, Mistake};

/// The environment variable that names the site of a gateway, an edge or a command.
pub const SITE_VARIABLE: &str = "CLOCKWORK_SITE";

/// Who has which part in a shard.
#[derive(Clone, Copy, Debug)]
pub struct ShardLayout {
    /// The shard.
    pub shard: ShardId,
    /// Those that sync every answer.
    pub members: NodeSet,
    /// Those whose disks count as copies of its accounts, whether they run or not. A witness has only the log.
    pub holders: NodeSet,
    /// Those that have its accounts and run, be they members or not.
    pub replicas: NodeSet,
    /// Those that could stand in.
    pub standbys: NodeSet,
}

/// What the loss of a site would do. The worst comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    /// It has every copy of the shard's accounts, or of its latest answers.
    LosesAnswers(ShardId),
    /// The shard would lack copies.
    TooFewCopies(ShardId),
    /// It would have them, but all in one site.
    TooFewSites(ShardId),
    /// No quorum of the voters would be left.
    NoQuorum,
    /// No router would.
    NoRouter,
}

/// A site that the cluster cannot do without.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SiteRisk {
    /// What its loss would do.
    pub harm: Harm,
    /// Its name.
    pub site: String,
}

impl Harm {
    /// Whether answers would be lost, rather than only payments stop.
    pub fn loses_answers(self) -> bool {
        matches!(self, Self::LosesAnswers(_))
    }

    /// What to change.
    pub fn remedy(self) -> &'static str {
        match self {
            Self::LosesAnswers(_) => "put its replicas in two sites or more",
            Self::TooFewCopies(_) => "give it a spare in another site for each of its replicas in that one",
            Self::TooFewSites(_) => {
                "give it a spare in a third site, which may be a small one (witness_only)"
            }
            Self::NoQuorum => "spread the voters over three sites, with fewer than half of them in each",
            Self::NoRouter => "put routers in two sites or more",
        }
    }
}

impl fmt::Display for SiteRisk {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "losing site {} would ", self.site)?;
        match self.harm {
            Harm::LosesAnswers(shard) => write!(out, "lose answers of shard {}", shard.0),
            Harm::TooFewCopies(shard) => write!(out, "stop shard {}, for lack of copies", shard.0),
            Harm::TooFewSites(shard) => write!(out, "stop shard {}, for lack of a second site", shard.0),
            Harm::NoQuorum => write!(out, "leave no quorum of the voters"),
            Harm::NoRouter => write!(out, "leave no router"),
        }
    }
}

impl Cluster {
    /// The names of its sites. There are none unless the file names them.
    pub fn sites(&self) -> BTreeSet<&str> {
        self.tuning.min_sites.map(|_| self.zones()).unwrap_or_default()
    }

    fn zones(&self) -> BTreeSet<&str> {
        self.processes().map(|it| &*it.zone).chain(self.voters.iter().map(|it| &*it.zone)).collect()
    }

    /// The nodes, routers and spares in `site`.
    pub fn processes_in(&self, site: &str) -> NodeSet {
        self.grid.processes().filter(|process| self.node(process).zone == site)
    }

    /// The cluster for a reader of the file that is in `site`.
    pub fn seen_from(self, site: Option<String>) -> Result<Self, Mistake> {
        if let Some(site) = site.as_deref().filter(|site| !self.sites().contains(site)) {
            let sites = Vec::from_iter(self.sites()).join(", ");
            let sites = if sites.is_empty() { "none" } else { &sites };
            return Err(Mistake(format!(
                "there is no site `{site}` for {SITE_VARIABLE}; this cluster has {sites}"
            )));
        }
        Ok(Self { own_site: site, ..self })
    }

    /// The same for one of its own processes, which is in this site or `zone`.
    #[must_use]
    pub fn seen_by_process_in(&self, zone: &str) -> Self {
        Self { own_site: self.tuning.min_sites.map(|_| zone.to_owned()), ..self.clone() }
    }

    /// The site that the reader has named, or else the one site that has entry points on its machine.
    pub(crate) fn site_of_gateway(&self) -> Option<String> {
        self.own_site.clone().or_else(|| {
            self.tuning.min_sites?;
            let entry_points = self.grid.entry_points().iter().map(|it| self.node(it));
            let mut here = entry_points.filter(|it| it.gateways.is_on_this_machine()).map(|it| &it.zone);
            here.next().filter(|&first| here.all(|it| it == first)).cloned()
        })
    }

    /// What this process adds to a round trip to `site`, where sites are played on one machine.
    pub fn added_round_trip_to(&self, site: &str) -> Duration {
        if self.own_site.as_ref().is_some_and(|own| own != site) {
            self.site_round_trip
        } else {
            Duration::ZERO
        }
    }

    /// The same for a `process`, which may have been added since the file was read.
    pub fn added_round_trip_to_process(&self, process: NodeId) -> Duration {
        let is_known = self.grid.processes().contains(process);
        if is_known { self.added_round_trip_to(&self.node(process).zone) } else { Duration::ZERO }
    }

    /// The sites that a shard with this `layout` cannot do without.
    pub fn risks_to_shard(&self, layout: ShardLayout) -> Vec<SiteRisk> {
        let ShardLayout { shard, members, holders, replicas, standbys } = layout;
        let wanted = usize::from(self.settings.min_copies);
        self.risks(|site| {
            let left = (members | replicas | standbys).filter(|it| self.node(it).zone != site);
            let places = || left.iter().map(|it| self.place_of(it));
            if (members & left).is_empty() || (holders - self.processes_in(site)).is_empty() {
                Some(Harm::LosesAnswers(shard))
            } else if (replicas & left).is_empty() || Place::copies(places(), wanted, false) < wanted {
                Some(Harm::TooFewCopies(shard))
            } else {
                (Place::copies(places(), wanted, self.tuning.spans_sites()) < wanted)
                    .then_some(Harm::TooFewSites(shard))
            }
        })
    }

    /// The sites that no shard can do without, while only these `routers` run, and the voters whose numbers pass `is_up`.
    pub fn risks_to_all(&self, routers: NodeSet, is_up: impl Fn(u8) -> bool) -> Vec<SiteRisk> {
        self.risks(|site| {
            let voters = self.voters.iter().filter(|it| it.zone != site && is_up(it.number)).count();
            let lacks_router = self.grid.routers > 0 && (routers - self.processes_in(site)).is_empty();
            // A shard needs the voters only once it has lost a member.
            let has_members = !(self.processes_in(site) & self.grid.with_disks()).is_empty();
            (has_members && 2 * voters <= self.voters.len())
                .then_some(Harm::NoQuorum)
                .or(lacks_router.then_some(Harm::NoRouter))
        })
    }

    /// The sites or zones that it cannot do without even while every process runs in its own place, the worst first.
    pub fn risks_of_layout(&self) -> Vec<SiteRisk> {
        let grid = self.grid;
        let mut risks = self.risks_to_all(grid.router_ids(), |_| true);
        for shard in grid.first_shards() {
            risks.extend(self.risks_with_replicas(shard, grid.home_nodes(shard)));
        }
        risks.sort();
        risks
    }

    /// The sites that `shard` cannot do without, while these are its `replicas` and every process runs.
    pub fn risks_with_replicas(&self, shard: ShardId, replicas: NodeSet) -> Vec<SiteRisk> {
        let standbys = self.grid.home_nodes(shard) | self.grid.spares_of(shard);
        self.risks_to_shard(ShardLayout { shard, members: replicas, holders: replicas, replicas, standbys })
    }

    fn risks(&self, harm: impl Fn(&str) -> Option<Harm>) -> Vec<SiteRisk> {
        self.zones()
            .into_iter()
            .filter_map(|site| Some(SiteRisk { harm: harm(site)?, site: site.into() }))
            .collect()
    }
}

/// `None` if the file names no site.
pub(crate) fn min_sites(file: &File) -> Result<Option<u8>, Mistake> {
    let processes = file.nodes.iter().chain(&file.routers).chain(&file.spares);
    let tables = processes.map(|(name, it)| (name, &it.site, &it.zone));
    let tables = tables.chain(file.voters.iter().map(|(name, it)| (name, &it.site, &it.zone)));
    if tables.clone().all(|(_, site, _)| site.is_none()) {
        require!(
            file.min_sites.is_none() && !file.stops_with_site && file.testing.site_round_trip_micros == 0,
            "no process names its `site`; name them, or remove the settings about sites"
        );
        return Ok(None);
    }
    for (name, site, zone) in tables {
        require!(site.is_some(), "this cluster has sites, and {name} is in none; give it a `site` (--site)");
        require!(
            zone.is_none(),
            "{name} has both a `site` and a `zone`; remove the `zone`, as a site is one"
        );
    }
    within("min_sites", file.min_sites.unwrap_or(2), 1..=2).map(Some)
}

pub(crate) fn round_trip(file: &File) -> Result<Duration, Mistake> {
    let micros = within("site_round_trip_micros", file.testing.site_round_trip_micros, 0..=100_000)?;
    require!(
        micros == 0 || file.testing.allow_faults,
        "site_round_trip_micros needs allow_faults = true; remove it"
    );
    Ok(Duration::from_micros(micros.into()))
}

pub(crate) fn check(cluster: &Cluster, may_stop: bool) -> Result<(), Mistake> {
    if cluster.tuning.min_sites.is_none() {
        return Ok(());
    }
    require!(
        cluster.settings.min_copies > 1,
        "with one copy of each answer, losing a site loses answers; have two replicas or more, and spares"
    );
    let processes = cluster.grid.processes().iter().zip(cluster.processes());
    let machines = processes.map(|(id, it)| (cluster.place_of(id).machine, &it.name, &it.zone));
    let mut seen = BTreeMap::new();
    for (machine, name, site) in
        machines.chain(cluster.voters.iter().map(|it| (cluster.voter_machine(it), &it.name, &it.zone)))
    {
        let (first, its) = *seen.entry(machine).or_insert((name, site));
        require!(
            its == site,
            "{first} and {name} are on one machine, but in the sites {its} and {site}; correct one"
        );
    }
    let risks = cluster.risks_of_layout();
    match risks.iter().find(|it| it.harm.loses_answers() || !may_stop) {
        None => Ok(()),
        Some(risk) => Err(Mistake(format!("{risk}; {}. See docs/operating/sites.md", risk.harm.remedy()))),
    }
}
