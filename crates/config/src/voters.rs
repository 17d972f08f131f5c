//! The `[voters.arbiterN]` tables: the processes that together keep the configurations.

use std::path::{Path, PathBuf};

use serde::Deserialize;

use crate::file::File;
use crate::resolve::data_dir;
use crate::{Address, Cluster, Mistake, NodeConfig};

pub(crate) const VOTER_ADDRESS_KEYS: [&str; VoterConfig::PORTS] = ["address", "metrics"];

/// The fewest voters that go on without one of them, or with one whose disk has gone back.
const FEWEST_FOR_A_FAILURE: usize = 3;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct VoterTable {
    address: Address,
    metrics: Address,
    data_dir: Option<PathBuf>,
    machine: Option<String>,
    pub zone: Option<String>,
    pub site: Option<String>,
}

/// Where one voter listens and keeps its files.
#[derive(Clone, Debug, PartialEq)]
pub struct VoterConfig {
    /// The number in its name. Removing a voter leaves a gap.
    pub number: u8,
    /// Such as `arbiter0`.
    pub name: String,
    /// For nodes, other voters and operators' commands.
    pub address: Address,
    /// For metrics, over HTTP.
    pub metrics: Address,
    /// Its log. The path is absolute.
    pub data_dir: PathBuf,
    /// The name of its machine, if the file gives one.
    pub machine: Option<String>,
    /// The name of its site or zone. By default that is the zone of a node or a spare on its host, or else its own name.
    pub zone: String,
}

impl VoterConfig {
    /// How many addresses a voter has.
    pub const PORTS: usize = 2;

    /// Each address, with its key in the file.
    pub fn addresses(&self) -> impl Iterator<Item = (&'static str, &Address)> {
        VOTER_ADDRESS_KEYS.into_iter().zip([&self.address, &self.metrics])
    }

    /// Where its metrics are served.
    pub fn metrics_url(&self) -> String {
        format!("http://{}/metrics", self.metrics)
    }
}

/// The name of the voter with this number.
pub fn voter_name(number: u8) -> String {
    format!("arbiter{number}")
}

/// The number in a voter's name, if it is one.
pub fn voter_number(name: &str) -> Option<u8> {
    name.strip_prefix("arbiter")?.parse().ok().filter(|&number| voter_name(number) == name)
}

/// The 2f+1 voters that shards of f+1 `replicas` need, to go on through any f failures.
pub fn fewest_voters(replicas: u8) -> u8 {
    (2 * replicas).saturating_sub(1)
}

impl Cluster {
    /// The voter that has this number.
    pub fn voter(&self, number: u8) -> Option<&VoterConfig> {
        self.voters.iter().find(|voter| voter.number == number)
    }

    /// The voter that has this name. A lone voter needs none.
    pub fn find_voter(&self, name: Option<&str>) -> Result<&VoterConfig, Mistake> {
        let names = || self.voters.iter().map(|voter| &*voter.name).collect::<Vec<_>>().join(", ");
        match (name, &self.voters[..]) {
            (None, [lone]) => Ok(lone),
            (None, _) => Err(Mistake(format!("say which voter with --name; this cluster has {}", names()))),
            (Some(name), voters) => (voters.iter().find(|voter| voter.name == name))
                .ok_or_else(|| Mistake(format!("there is no voter `{name}`; this cluster has {}", names()))),
        }
    }
}

/// The file's voters by number, in a cluster whose other `processes` are known.
pub(crate) fn resolve<'a>(
    file: &File,
    folder: &Path,
    processes: impl Iterator<Item = &'a NodeConfig>,
) -> Result<Vec<VoterConfig>, Mistake> {
    let processes: Vec<_> = processes.collect();
    let voter = |(name, table): (&String, &VoterTable)| {
        let VoterTable { address, metrics, data_dir: written, machine, zone, site } = table.clone();
        let number = voter_number(name)
            .ok_or_else(|| Mistake(format!("`{name}` is no voter's name; use arbiter0 to arbiter255")))?;
        let neighbour = processes.iter().find(|it| it.frames.host() == address.host());
        let zone = site.or(zone).unwrap_or_else(|| neighbour.map_or(name, |it| &it.zone).clone());
        let data_dir = data_dir(folder, written.as_deref(), name);
        Ok(VoterConfig { number, name: name.clone(), address, metrics, data_dir, machine, zone })
    };
    let mut voters = file.voters.iter().map(voter).collect::<Result<Vec<_>, Mistake>>()?;
    voters.sort_by_key(|voter| voter.number);
    match voters.len() {
        0 => Err(Mistake("add a [voters.arbiter0] table with an `address` and `metrics`".into())),
        count if count < FEWEST_FOR_A_FAILURE && file.replicas > 1 && !file.testing.allow_faults => {
            Err(Mistake(format!(
                "with fewer than {FEWEST_FOR_A_FAILURE} voters, one old disk could lose acknowledged answers, so only a test \
                 cluster (allow_faults = true) may have {count}; give `init --arbiter` {} hosts, or leave that option out",
                fewest_voters(file.replicas)
            )))
        }
        _ => Ok(voters),
    }
}
