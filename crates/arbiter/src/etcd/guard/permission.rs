//! Who may ask what of etcd. It is what the built-in arbiter allows, told from the shape of a transaction.

use config::Cluster;
use tls::{Identity, Role};

use super::request::{Refusal, Request};
use crate::etcd::member::STATUS_PATH;
use crate::etcd::transaction::{self, Found, Key};
use crate::part::{has_part, is_at_home};

/// Whether `caller` may ask anything at all.
pub(super) fn has_business(cluster: &Cluster, caller: &Identity) -> bool {
    caller.cluster() == cluster.id && (caller.role() == Role::Operator || caller.role().has_disk())
}

/// For a caller that [has business](has_business) here. `stored` reads a shard's key, if the answer depends on that.
pub(super) fn check(
    cluster: &Cluster,
    caller: &Identity,
    Request { path, body }: &Request,
    stored: impl FnOnce(Key) -> Result<Found, Refusal>,
) -> Result<(), Refusal> {
    let allow_if = |is_allowed: bool| is_allowed.then_some(()).ok_or(Refusal::Forbidden);
    let is_operator = caller.role() == Role::Operator;
    if path == STATUS_PATH {
        return Ok(());
    }
    let key =
        Key::read_by(body, cluster.id).filter(|_| path == transaction::PATH).ok_or(Refusal::Forbidden)?;
    if *body == key.read() || *body == key.probe() {
        return Ok(());
    }
    allow_if(key.confines(body))?;
    let configuration_in = |found: &Found| key.configuration_of(found).ok().flatten();
    if is_operator {
        // No person replaces a configuration that is sure.
        let is_unsure = |found: Found| found.doubt().is_some() || configuration_in(&found).is_none();
        return allow_if(key.is_creation(body) || key.is_pinning(body) || is_unsure(stored(key)?));
    }
    let (grid, shard) = (cluster.grid, key.shard());
    allow_if(
        is_at_home(caller, grid, shard)
            || has_part(caller, grid, shard, configuration_in(&stored(key)?).as_ref()),
    )
}
