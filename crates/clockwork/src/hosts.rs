//! The addresses that processes get on the hosts that an operator names.

use std::collections::BTreeMap;
use std::str::FromStr;

use anyhow::bail;
use config::{Address, Cluster, NodeConfig, VoterConfig};

/// The first port on a host, unless the operator chooses another.
pub const FIRST_PORT: u16 = 7400;
/// Processes on one host are this many ports apart.
const PORT_STEP: usize = 10;

/// Hosts that may lose their power or their network together.
#[derive(Clone, Debug)]
pub struct Zone {
    pub name: String,
    pub hosts: Vec<String>,
}

impl FromStr for Zone {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, hosts) = text.split_once('=').ok_or("write a zone as NAME=HOST,HOST")?;
        Ok(Self { name: name.into(), hosts: hosts.split(',').map(Into::into).collect() })
    }
}

/// The addresses of one process on each of `hosts`, which may repeat.
pub fn addresses_on<'a>(
    hosts: impl IntoIterator<Item = &'a str>,
    first_port: u16,
) -> anyhow::Result<Vec<[Address; NodeConfig::PORTS]>> {
    let mut earlier_on_host = BTreeMap::<&str, usize>::new();
    let mut addresses = Vec::new();
    for host in hosts {
        let earlier = earlier_on_host.entry(host).and_modify(|count| *count += 1).or_default();
        let first = usize::from(first_port) + *earlier * PORT_STEP;
        for port in first..first + NodeConfig::PORTS {
            let Ok(port) = u16::try_from(port) else { bail!("{host} runs out of ports; lower --port") };
            addresses.push(Address::new(host, port)?);
        }
    }
    Ok(addresses.as_chunks().0.to_vec())
}

/// The first of the usual ports on `host` that `cluster` leaves free for one more process. A node that is `moving` frees its own.
pub fn first_free_port(cluster: &Cluster, host: &str, moving: Option<&str>) -> u16 {
    free_ports(cluster, host, FIRST_PORT, moving).next().unwrap_or(FIRST_PORT)
}

/// As [`addresses_on`], but it passes over the ports that `cluster` uses.
pub fn free_addresses_on(
    cluster: &Cluster,
    hosts: &[String],
    first_port: u16,
) -> anyhow::Result<Vec<[Address; NodeConfig::PORTS]>> {
    let mut addresses = Vec::new();
    for (index, host) in hosts.iter().enumerate() {
        let earlier = hosts[..index].iter().filter(|&it| it == host).count();
        let port = free_ports(cluster, host, first_port, None).nth(earlier).unwrap_or(u16::MAX);
        addresses.extend(addresses_on([&**host], port)?);
    }
    Ok(addresses)
}

fn free_ports(
    cluster: &Cluster,
    host: &str,
    first_port: u16,
    moving: Option<&str>,
) -> impl Iterator<Item = u16> {
    let of_voters = cluster.voters.iter().flat_map(VoterConfig::addresses);
    let staying = cluster.processes().filter(|it| Some(&*it.name) != moving);
    let taken = staying.flat_map(NodeConfig::addresses).chain(of_voters);
    let taken = taken.map(|(_, address)| address).chain(cluster.edges.iter().map(|edge| &edge.metrics));
    let taken: Vec<_> = taken.filter(|it| it.host().eq_ignore_ascii_case(host)).map(Address::port).collect();
    let is_free =
        move |&first: &u16| !taken.iter().any(|port| port.wrapping_sub(first) < NodeConfig::PORTS as u16);
    (first_port..=u16::MAX).step_by(PORT_STEP).filter(is_free)
}

/// Which of a process's `addresses` a voter takes, so that metrics are at the same offset for all.
pub fn for_voter([first, .., metrics]: &[Address; NodeConfig::PORTS]) -> [Address; VoterConfig::PORTS] {
    [first.clone(), metrics.clone()]
}

/// The hosts for the voters of a cluster that should survive `failures`, from the distinct hosts of each zone.
///
/// With 4f+1 voters a quorum outlasts f that are down while all others restart. Fewer are taken if hosts are lacking, or if a
/// zone would have half of them, but never fewer than 2f+1, even if some must then share a host.
pub fn hosts_for_voters<'a>(zones: &[Vec<&'a str>], failures: usize) -> Vec<&'a str> {
    let rounds = zones.iter().map(Vec::len).max().unwrap_or(0);
    let in_rotation = (0..rounds)
        .flat_map(|round| zones.iter().filter_map(move |hosts| Some((round, *hosts.get(round)?))))
        .collect::<Vec<_>>();
    let outlasts_any_zone = |&count: &usize| 2 * (in_rotation[count - 1].0 + 1) < count;
    let (fewest, most) = (2 * failures + 1, in_rotation.len().min(4 * failures + 1));
    let count = (fewest..=most).rev().find(outlasts_any_zone).unwrap_or(fewest);
    in_rotation.iter().map(|&(_, host)| host).cycle().take(count).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voters_are_as_many_as_the_machines_allow_without_half_of_them_in_one_zone() {
        let placed = |zones: &str, failures| {
            let zones: Vec<Vec<_>> = zones.split('|').map(|zone| zone.split(' ').collect()).collect();
            hosts_for_voters(&zones, failures).join(" ")
        };
        assert_eq!(placed("s|a|b", 1), "s a b");
        assert_eq!(placed("s|a A x|b B y", 1), "s a b A B");
        assert_eq!(placed("s S x|a|b", 1), "s a b");
        assert_eq!(placed("s S|a A x|b B y|c C z", 2), "s a b c S A B C x");
        assert_eq!(placed("a|b", 1), "a b a");
        assert_eq!(placed("a", 0), "a");
    }
}
