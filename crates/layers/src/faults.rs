//! What can be done to one node, as it is written in the cluster file.

use serde::{Deserialize, Serialize};
use wire::NodeSet;

/// One node's faults. The default is none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// What is wrong with its slot clock.
    pub clock: ClockFaults,
    /// What is wrong with its links.
    pub network: NetworkFaults,
}

impl Faults {
    /// Whether nothing is wrong.
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    /// Checks values that came from a person.
    pub fn validate(&self) -> Result<(), NotAPercentage> {
        let NetworkFaults { loss_percent, duplicate_percent, reorder_percent, .. } = self.network;
        [
            ("loss_percent", loss_percent),
            ("duplicate_percent", duplicate_percent),
            ("reorder_percent", reorder_percent),
        ]
        .into_iter()
        .find(|(_, value)| !(0.0..=100.0).contains(value))
        .map_or(Ok(()), |(name, value)| Err(NotAPercentage { name, value }))
    }
}

/// A share of the datagrams is out of range.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("{name} is {value}; give a number from 0 to 100")]
pub struct NotAPercentage {
    name: &'static str,
    value: f64,
}

/// The error of a slot clock. Positive is ahead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClockFaults {
    /// A constant error. Changing it makes the clock jump.
    pub skew_micros: i64,
    /// Microseconds gained each second since the faults were set.
    pub drift_ppm: i32,
    /// The drift stops once it has added up to this much, either way.
    pub drift_limit_micros: Option<u32>,
    /// A random error of up to this much, either way.
    pub jitter_micros: u32,
}

/// What happens on a node's links. Delay, loss, duplication and reordering act on the datagrams that it
/// sends. Cuts and pauses also stop copying and calls to the arbiter. Gateways and operators always get
/// through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkFaults {
    /// Every datagram leaves this much later.
    pub delay_micros: u32,
    /// And up to this much later again, at random.
    pub jitter_micros: u32,
    /// The share of datagrams lost at random.
    pub loss_percent: f64,
    /// Each link loses exactly this many datagrams in a row, again and again.
    pub burst_length: u32,
    /// The time from the end of one burst to the start of the next.
    pub burst_every_millis: u32,
    /// The share of datagrams sent twice.
    pub duplicate_percent: f64,
    /// The share of datagrams held back for a few slots, so that others pass them.
    pub reorder_percent: f64,
    /// The nodes that nothing from this one reaches.
    #[serde(with = "node_list")]
    pub cut_to: NodeSet,
    /// The nodes that this one does not hear.
    #[serde(with = "node_list")]
    pub cut_from: NodeSet,
    /// Whether the arbiter is out of reach.
    pub cut_arbiter: bool,
    /// All traffic is held for this long, once, from when the faults are set.
    pub pause_millis: u32,
}

/// Writes a set as a list of node numbers, which a person can read.
mod node_list {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use wire::{Grid, NodeId, NodeSet};

    pub fn serialize<S: Serializer>(nodes: &NodeSet, serializer: S) -> Result<S::Ok, S::Error> {
        nodes.iter().collect::<Vec<_>>().serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeSet, D::Error> {
        let nodes = Vec::<NodeId>::deserialize(deserializer)?;
        if nodes.iter().any(|node| node.index() >= Grid::MAX_NODES) {
            return Err(D::Error::custom("a node's number is replica * shards + shard, and below 64"));
        }
        Ok(nodes.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use wire::NodeId;

    use super::*;

    #[test]
    fn a_file_names_only_the_faults_that_it_wants() {
        let faults: Faults = toml::from_str("clock.skew_micros = -5\nnetwork.cut_to = [1, 3]").unwrap();
        assert_eq!(faults.clock, ClockFaults { skew_micros: -5, ..ClockFaults::default() });
        assert_eq!(faults.network.cut_to, NodeSet::only(NodeId(1)).with(NodeId(3)));
        assert_eq!(toml::from_str::<Faults>(&toml::to_string(&faults).unwrap()).unwrap(), faults);
        assert!(toml::from_str::<Faults>("").unwrap().is_none());
    }

    #[test]
    fn mistakes_in_a_file_are_errors() {
        assert!(toml::from_str::<Faults>("network.cut_to = [64]").is_err());
        assert!(toml::from_str::<Faults>("network.los_percent = 1").is_err());
        let faults: Faults = toml::from_str("network.loss_percent = 101").unwrap();
        assert!(faults.validate().unwrap_err().to_string().starts_with("loss_percent is 101"));
    }
}
