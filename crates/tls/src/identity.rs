//! What a certificate says about its holder.
//!
//! It is written as one DNS name, `NAME.ROLE.CLUSTER.clockwork.internal`, which is never looked up. Any
//! authority can issue that, and any TLS library can check it as a server's name, with no code of ours.

use std::fmt;
use std::str::FromStr;

use types::{ClusterId, Grid, Kind, NodeId, ShardId};

use crate::TrustError;

pub(crate) const DOMAIN: &str = "clockwork.internal";

/// The longest label of a DNS name.
const MAX_NAME_BYTES: usize = 63;

/// What the holder of a certificate may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Authorizes, works with holds, posts debits, reverses, and reads balances and cards.
    Gateway,
    /// Does what a gateway does, and also opens accounts, credits them, lists their holds, and keeps their
    /// profiles, controls and cards.
    Issuer,
    /// Reads status, injects faults, accepts losses and creates missing configurations.
    Operator,
    /// Reads the feed of changes, and nothing else.
    Settlement,
    /// Sends frames, copies state and swaps configurations, all within its own pool of shards.
    Node,
    /// Does the same for any shard.
    Spare,
    /// Serves gateways, and forwards their requests to replicas. It copies no state and swaps nothing.
    Router,
    /// Keeps the configurations.
    Arbiter,
    /// Copies every shard, and reads balances.
    Backup,
}

impl Role {
    const ALL: [Self; 9] = [
        Self::Gateway,
        Self::Issuer,
        Self::Operator,
        Self::Node,
        Self::Spare,
        Self::Router,
        Self::Arbiter,
        Self::Backup,
        Self::Settlement,
    ];

    /// The role of a node, a spare, or a router that runs on its own.
    pub fn of(process: NodeId) -> Self {
        if process.is_router() {
            Self::Router
        } else if process.is_spare() {
            Self::Spare
        } else {
            Self::Node
        }
    }

    /// Whether its holder may be a member of a shard.
    pub fn has_disk(self) -> bool {
        matches!(self, Self::Node | Self::Spare)
    }

    /// As certificates and commands spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Gateway => "gateway",
            Self::Issuer => "issuer",
            Self::Operator => "operator",
            Self::Settlement => "settlement",
            Self::Node => "node",
            Self::Spare => "spare",
            Self::Router => "router",
            Self::Arbiter => "arbiter",
            Self::Backup => "backup",
        }
    }

    /// Whether it may send a request of this kind.
    #[inline]
    pub fn may_request(self, kind: Kind) -> bool {
        match self {
            Self::Gateway => kind.is_for_gateways(),
            Self::Issuer => !kind.is_for_nodes(),
            Self::Backup => kind == Kind::READ,
            Self::Operator | Self::Settlement | Self::Node | Self::Spare | Self::Router | Self::Arbiter => {
                false
            }
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Role {
    type Err = TrustError;

    fn from_str(text: &str) -> Result<Self, TrustError> {
        Self::ALL.into_iter().find(|role| role.name() == text).ok_or_else(|| TrustError::BadRole(text.into()))
    }
}

/// The holder of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    cluster: ClusterId,
    role: Role,
    name: String,
}

impl Identity {
    /// Fails if `name` could not be one label of a DNS name.
    pub fn new(cluster: ClusterId, role: Role, name: &str) -> Result<Self, TrustError> {
        let is_label = (1..=MAX_NAME_BYTES).contains(&name.len())
            && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
            && name.trim_matches('-') == name;
        if is_label {
            Ok(Self { cluster, role, name: name.into() })
        } else {
            Err(TrustError::BadName(name.into()))
        }
    }

    /// One node, router or spare of a cluster.
    pub fn node(cluster: ClusterId, grid: Grid, node: NodeId) -> Self {
        Self { cluster, role: Role::of(node), name: grid.name(node) }
    }

    /// The holder who is named after the role: the arbiter, or whom a command speaks as by default.
    pub fn named_after(cluster: ClusterId, role: Role) -> Self {
        Self { cluster, role, name: role.name().into() }
    }

    /// The only cluster in which it counts.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// What it may do.
    pub fn role(&self) -> Role {
        self.role
    }

    /// Such as `r1s0` or `frankfurt-17`.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Which node, router or spare of `grid` it is, if any.
    pub fn as_node(&self, grid: Grid) -> Option<NodeId> {
        grid.find(&self.name).filter(|&process| self.role == Role::of(process))
    }

    /// Whether it may be a member of `shard`. It may be a replica or a spare that was added since `grid` was read.
    ///
    /// Only where there are spares can a node be replaced, and then serve another shard of its pool.
    pub fn may_serve(&self, grid: Grid, shard: ShardId) -> bool {
        let largest = grid.at_its_largest();
        let id = self.as_node(largest).and_then(|process| largest.replica_id(process, shard));
        id.is_some_and(|id| id.is_home() || self.role == Role::Spare || grid.spares > 0)
    }

    /// As its certificate spells it.
    pub fn dns_name(&self) -> String {
        format!("{}.{}.{}.{DOMAIN}", self.name, self.role, self.cluster)
    }

    pub(crate) fn from_dns_name(text: &str) -> Option<Self> {
        let mut labels = text.split('.');
        let (name, role, cluster) = (labels.next()?, labels.next()?, labels.next()?);
        let cluster = ClusterId(u64::from_str_radix(cluster, 16).ok()?);
        Self::new(cluster, role.parse().ok()?, name).ok().filter(|identity| identity.dns_name() == text)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the {} `{}`", self.role, self.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identity_has_exactly_one_spelling() {
        let identity = Identity::new(ClusterId(0xab), Role::Issuer, "bank-1").unwrap();
        assert_eq!(
            Identity::from_dns_name("bank-1.issuer.00000000000000ab.clockwork.internal"),
            Some(identity)
        );
        for other in [
            "*.issuer.00000000000000ab.clockwork.internal",
            "bank-1.issuer.ab.clockwork.internal",
            "bank-1.owner.00000000000000ab.clockwork.internal",
            "bank-1.issuer.00000000000000ab.clockwork.internal.example.com",
            "bank-1.issuer.00000000000000ab",
        ] {
            assert_eq!(Identity::from_dns_name(other), None, "{other}");
        }
    }

    #[test]
    fn a_name_alone_makes_no_node_router_or_spare() {
        let grid = Grid { replicas: 2, shards: 16, routers: 1, spares: 1 };
        for (name, process) in
            [("r1s0", NodeId(16)), ("router0", NodeId::router(0)), ("spare0", NodeId::spare(0))]
        {
            for role in Role::ALL {
                let identity = Identity::new(ClusterId(1), role, name).unwrap();
                let is_genuine = identity == Identity::node(ClusterId(1), grid, process);
                assert_eq!(identity.as_node(grid), is_genuine.then_some(process), "{identity}");
                let may_serve = |shard| identity.may_serve(grid, ShardId(shard));
                assert_eq!([0, 7].map(may_serve), [is_genuine && role != Role::Router; 2]);
                assert_eq!(may_serve(10), is_genuine && role == Role::Spare, "it is of another pool");
                assert!(!identity.may_serve(Grid { spares: 0, ..grid }, ShardId(7)) || role == Role::Spare);
            }
        }
    }

    /// A router adds the author to a request before it looks at the role.
    #[test]
    fn no_role_may_raise_the_budgets_whatever_is_added_to_the_kind() {
        for added in [0, Kind::ANNOTATED, Kind::LATE, Kind::ANNOTATED | Kind::LATE] {
            assert!(!Role::ALL.iter().any(|role| role.may_request(Kind(Kind::RAISE_BUDGETS.0 | added))));
        }
    }
}
