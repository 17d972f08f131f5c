//! Loopback ports that stay ours while their node is down.
//!
//! Asking the system for a free port and closing it again is not enough: until the node binds it, and whenever
//! the node is dead, an outgoing connection or another cluster can be given the same one. So ports come from
//! below the range that the system hands out, in aligned blocks, one for each process. The owner of a block
//! keeps its first port bound, which is a lock that every local cluster honours and that no crash leaves behind.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::{fs, io};

use config::{Address, Cluster, Draft, NodeConfig, Override, VoterConfig};
use rand::seq::SliceRandom;
use socket2::{Domain, Socket, Type};
use types::{Grid, NodeId};

use crate::LocalError;

const HOST: &str = "127.0.0.1";
const BLOCK: u16 = NodeConfig::PORTS as u16 + 1;
/// Well-known services live below it.
const LOWEST: u16 = 12_000;

/// Each node's, router's and spare's block, and then each voter's.
#[derive(Debug)]
pub(crate) struct Ports(Vec<Block>);

#[derive(Debug)]
struct Block {
    first: u16,
    _lock: UdpSocket,
}

impl Ports {
    /// Finds free blocks for a new cluster.
    pub(crate) fn reserve(grid: Grid, voters: usize) -> Result<Self, LocalError> {
        Self::reserve_blocks(grid.processes().len() + voters)
    }

    /// A block for a process that is not in the cluster file, and its first addresses.
    pub(crate) fn reserve_apart<const N: usize>() -> Result<(Self, [Address; N]), LocalError> {
        let ports = Self::reserve_blocks(1)?;
        let addresses = std::array::from_fn(|index| ports.0[0].address(index));
        Ok((ports, addresses))
    }

    fn reserve_blocks(wanted: usize) -> Result<Self, LocalError> {
        let mut candidates: Vec<u16> = (LOWEST..=u16::MAX - BLOCK).step_by(BLOCK.into()).collect();
        candidates.shuffle(&mut rand::rng());
        // The system's own range is a last resort, for machines on which it covers everything.
        let (low, high) = ephemeral_range();
        candidates.sort_by_key(|&first| first + BLOCK > low && first <= high);
        let free = candidates.into_iter().filter_map(Block::lock).filter(Block::is_free);
        let blocks: Vec<_> = free.take(wanted).collect();
        if blocks.len() == wanted { Ok(Self(blocks)) } else { Err(LocalError::NoPorts) }
    }

    /// Locks the blocks that `cluster` had before, unless another cluster has taken one since.
    pub(crate) fn reclaim(cluster: &Cluster) -> Option<Self> {
        Self::first_ports_of(cluster).into_iter().map(Block::lock).collect::<Option<_>>().map(Self)
    }

    fn first_ports_of(cluster: &Cluster) -> BTreeSet<u16> {
        let addresses = cluster.processes().map(|node| &node.frames);
        let addresses = addresses.chain(cluster.voters.iter().map(|voter| &voter.address));
        let above_lowest = addresses.filter_map(|address| address.port().checked_sub(LOWEST));
        above_lowest
            .filter(|offset| offset % BLOCK == 1) // Any other port was chosen by a person, and is left to them.
            .map(|offset| LOWEST + offset - 1)
            .collect()
    }

    /// A new cluster file with the reserved ports.
    pub(crate) fn draft(&self, grid: Grid) -> Draft {
        let voters =
            self.of_voters(grid).iter().map(|block| std::array::from_fn(|index| block.address(index)));
        Draft::new(grid, &voters.collect::<Vec<_>>(), |node| {
            std::array::from_fn(|index| self.of(grid, node, index))
        })
    }

    /// What moves `cluster` to the reserved ports. Addresses are in no configuration and on no node's disk.
    pub(crate) fn moves(&self, cluster: &Cluster) -> Vec<Override> {
        let mut moves = Vec::new();
        for (voter, block) in cluster.voters.iter().zip(self.of_voters(cluster.grid)) {
            let table = config::table_of(&voter.name);
            let keys = voter.addresses().enumerate();
            moves.extend(
                keys.map(|(index, (key, _))| Override::new(&format!("{table}.{key}"), block.address(index))),
            );
        }
        for (id, node) in cluster.grid.processes().iter().zip(cluster.processes()) {
            for (index, (key, _)) in node.addresses().enumerate() {
                moves.push(Override::new(
                    &format!("{}.{key}", config::table_of(&node.name)),
                    self.of(cluster.grid, id, index),
                ));
            }
        }
        moves
    }

    fn of(&self, grid: Grid, node: NodeId, index: usize) -> Address {
        let place = grid.processes().iter().take_while(|&process| process < node).count();
        self.0[place].address(index)
    }

    fn of_voters(&self, grid: Grid) -> &[Block] {
        &self.0[grid.processes().len()..]
    }
}

/// Addresses for so many voters that are added to a stopped `cluster`. Nothing keeps them, so it may have to move as it resumes.
pub fn free_voter_addresses(
    cluster: &Cluster,
    count: usize,
) -> Result<Vec<[Address; VoterConfig::PORTS]>, LocalError> {
    let its_own = Ports::first_ports_of(cluster);
    let Ports(blocks) = Ports::reserve_blocks(count + its_own.len())?;
    let others = blocks.iter().filter(|block| !its_own.contains(&block.first)).take(count);
    Ok(others.map(|block| std::array::from_fn(|index| block.address(index))).collect())
}

impl Block {
    fn lock(first: u16) -> Option<Self> {
        UdpSocket::bind((HOST, first)).ok().map(|lock| Self { first, _lock: lock })
    }

    /// A child that another thread forks just now keeps the probes open for a moment, so they must not be in the
    /// node's way: the TCP one shares its port with a later listener, and the UDP one is on another address,
    /// where it still meets any service that listens on all of them.
    fn is_free(&self) -> bool {
        let probe = |port| -> io::Result<()> {
            UdpSocket::bind(("127.0.0.2", port))?;
            let stream = Socket::new(Domain::IPV4, Type::STREAM, None)?;
            stream.set_reuse_address(true)?;
            stream.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into())
        };
        (self.first + 1..self.first + BLOCK).all(|port| probe(port).is_ok())
    }

    fn address(&self, index: usize) -> Address {
        Address::new(HOST, self.first + 1 + index as u16).expect("a loopback address with a port is valid")
    }
}

fn ephemeral_range() -> (u16, u16) {
    const LINUX_DEFAULT: (u16, u16) = (32_768, 60_999);
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut ends = text.split_whitespace().filter_map(|end| end.parse().ok());
    ends.next().zip(ends.next()).unwrap_or(LINUX_DEFAULT)
}
