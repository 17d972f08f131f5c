//! Divides a port's connections among roles, so that the holders of some roles cannot lock out another's.
//!
//! A limit for each certificate is not enough, since two certificates together could fill the port.

use std::sync::Arc;

use tls::Role;

/// Counts one port's connections by role. Only the thread that accepts them uses it.
#[derive(Debug)]
pub struct RoleQuotas {
    connections: usize,
    /// For gateways, issuers and all the rest. Every open connection has a clone of one.
    counters: [Arc<()>; 3],
}

/// One connection's part of a quota, which it gives back when this is dropped.
#[derive(Debug)]
pub struct RolePermit {
    _counted: Arc<()>,
}

impl RoleQuotas {
    /// For a port that takes so many connections in all.
    pub fn new(connections: usize) -> Self {
        Self { connections, counters: Default::default() }
    }

    /// `None` if the role has its whole quota. Gateways may have 13/16 of the connections, and so may issuers. All
    /// other roles together may have 1/16. So an eighth is always left for gateways, and for issuers.
    pub fn admit(&self, role: Role) -> Option<RolePermit> {
        let (counter, sixteenths) = match role {
            Role::Gateway => (&self.counters[0], 13),
            Role::Issuer => (&self.counters[1], 13),
            _ => (&self.counters[2], 1),
        };
        let open = Arc::strong_count(counter) - 1;
        (open < (self.connections * sixteenths / 16).max(1))
            .then(|| RolePermit { _counted: Arc::clone(counter) })
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn all_other_roles_together_leave_an_eighth_for_gateways_and_for_issuers() {
        // Quotas that were rounded up would leave only 11 of 100.
        for (rival, connections, left) in
            [(Role::Issuer, 4_096, 512), (Role::Gateway, 4_096, 512), (Role::Issuer, 100, 13)]
        {
            let quotas = &RoleQuotas::new(connections);
            let hoard = || {
                let roles = [
                    rival,
                    Role::Operator,
                    Role::Settlement,
                    Role::Backup,
                    Role::Node,
                    Role::Router,
                    Role::Arbiter,
                ];
                Vec::from_iter(roles.into_iter().flat_map(|role| iter::from_fn(move || quotas.admit(role))))
            };
            assert_eq!(hoard().len(), connections - left);
            assert_eq!(hoard().len(), connections - left, "closed connections count no more");
        }
    }
}
