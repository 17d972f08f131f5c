//! What `status` says of sites: those that the cluster cannot do without just now, and the paths between them that are poor.

use std::collections::BTreeMap;

use config::SiteRisk;
use protocol::State;
use serde_json::{Value, json};
use server::admin::Lineup;

use super::{Overview, takes_requests};
use crate::cluster_file::names;
use crate::spare_load::{Cover, overload_after_losing};

impl Overview<'_> {
    /// The worst for each site that has any.
    fn site_risks(&self) -> Vec<SiteRisk> {
        let routers = self.routers.iter().filter(|(_, found)| takes_requests(found)).map(|(it, _)| *it);
        let is_up = |number| {
            self.voters.iter().any(|it| it.number == number && it.error.is_none() && it.named == it.chains)
        };
        let mut risks = self.cluster.risks_to_all(routers.collect(), is_up);
        let statuses = self.nodes.iter().filter_map(|(node, _)| self.status_of(*node));
        risks.extend(statuses.flat_map(|status| Lineup::site_risks(self.cluster, status)));
        let worst = |site| risks.iter().filter(|it| it.site == site).min().cloned();
        self.cluster.sites().into_iter().filter_map(worst).collect()
    }

    /// A warning if the spares that answer just now could not keep up after the loss of `site`.
    fn overload_of_spares(&self, site: &str) -> Option<String> {
        let statuses = self.nodes.iter().filter_map(|(node, _)| self.status_of(*node));
        let covers = statuses.filter(|it| it.state == State::Serving).map(|it| {
            (it.shard, Cover { replicas: it.members - it.witnesses, spares: it.standbys | it.witnesses })
        });
        let covers = Vec::from_iter(BTreeMap::from_iter(covers).into_values());
        overload_after_losing(self.cluster, site, &covers)
    }

    pub(super) fn sites_to_json(&self) -> Vec<Value> {
        let risks = self.site_risks();
        let describe = |site| {
            let risk = risks.iter().find(|it| it.site == site);
            let processes = self.cluster.processes().filter(|it| it.zone == site).map(|it| &it.name);
            let voters = self.cluster.voters.iter().filter(|it| it.zone == site).map(|it| &it.name);
            json!({
                "name": site,
                "processes": processes.chain(voters).collect::<Vec<_>>(),
                "loss_stops_payments": risk.is_some(),
                "loss_loses_answers": risk.is_some_and(|it| it.harm.loses_answers()),
                "loss_overloads_spares": self.overload_of_spares(site).is_some(),
            })
        };
        self.cluster.sites().into_iter().map(describe).collect()
    }

    pub(super) fn notes_on_sites(&self) -> Vec<String> {
        let poor = self.nodes.iter().filter_map(|&(node, _)| {
            let peers = names(
                self.cluster,
                self.status_of(node).map(|it| it.poor_paths).filter(|it| !it.is_empty())?,
            );
            Some(format!(
                "{}: its path to {peers} is poor; see ClockworkPathPoor in docs/operating/runbook.md",
                self.cluster.grid.name(node)
            ))
        });
        let overloads = self.cluster.sites().into_iter().filter_map(|site| self.overload_of_spares(site));
        self.site_risks().iter().map(SiteRisk::to_string).chain(overloads).chain(poor).collect()
    }
}
