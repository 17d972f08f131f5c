//! Whole sites fail or fall sick. Datagrams, copies and calls to the voters all take the round trip between them.
//!
//! `site0` and `site1` have a replica set each, and `site2` has the spare, or a third replica set.

use anyhow::Result;
use storage::DiskFault;

use crate::chaos::setup::grid;
use crate::rig::Harness;

scenarios! {
    /// Sites are 2 ms apart, with routers of their own. Each in turn is destroyed, and comes back blank.
    sites_2_ms_apart_are_destroyed_in_turn(harness: grid(2, 2).with_routers(2).sites_apart(2)) {
        ["site0", "site1", "site2"].into_iter().try_for_each(|site| destroy(harness, site))
    }

    /// Three sites with a replica each are 10 ms apart, and one is destroyed with its spare and its two voters.
    site_10_ms_away_is_destroyed(harness: grid(3, 1).sites_apart(10)) {
        destroy(harness, "site0")
    }

    /// Sites are 30 ms apart. One is evicted for a pause, and the other is then destroyed. The first takes over with every answer.
    site_30_ms_away_is_destroyed_after_a_false_eviction(harness: grid(2, 1).sites_apart(30)) {
        harness.freeze("r1s0");
        wait_until_left(harness, "site1")?;
        wipe(harness, "site0")?;
        harness.thaw("r1s0");
        harness.expect_same_answers("site1 and the witness")
    }

    /// Sites are 70 ms apart, and one is destroyed.
    site_70_ms_away_is_destroyed(harness: grid(2, 1).sites_apart(70).deadline(3_000)) {
        destroy(harness, "site0")
    }

    /// A site loses one datagram in twenty, and the others go on without it.
    lossy_site_is_left(harness: grid(2, 1).sites_apart(2)) {
        harness.add_noise("r0s0", 5)?;
        harness.expect_log("r1s0", "r0s0 held up too many slots")?;
        wait_until_left(harness, "site0")?;
        harness.restart("r0s0")
    }

    /// The same for a site whose disks are slow.
    site_with_slow_disks_is_left(harness: grid(2, 1).sites_apart(2)) {
        harness.break_disk("r0s0", DiskFault::Slow { micros: 30_000 })?;
        wait_until_left(harness, "site0")?;
        harness.restart("r0s0")
    }
}

/// Demands every answer from the other sites, and then brings this one back with blank disks.
fn destroy(harness: &mut Harness, site: &str) -> Result<()> {
    wipe(harness, site)?;
    wait_until_left(harness, site)?;
    harness.expect_same_answers("the other sites")?;
    harness.heal()?;
    harness.wait_until_all_serve()
}

/// Kills all its processes at once, and removes their disks.
fn wipe(harness: &mut Harness, site: &str) -> Result<()> {
    let cluster = harness.cluster();
    let processes = cluster.processes().map(|it| (&it.name, &it.zone));
    let all = processes.chain(cluster.voters.iter().map(|it| (&it.name, &it.zone)));
    let names: Vec<_> = all.filter(|&(_, its)| its == site).map(|(name, _)| name.clone()).collect();
    harness.allow_alarm("no longer counts as a copy");
    harness.kill_together(names.iter().map(String::as_str));
    names.iter().filter(|name| !name.starts_with("router")).try_for_each(|name| harness.wipe(name.as_str()))
}

fn wait_until_left(harness: &mut Harness, site: &str) -> Result<()> {
    let its = harness.cluster().processes_in(site);
    let has_left = |harness: &mut Harness| Ok(harness.members().is_some_and(|it| (it & its).is_empty()));
    harness.wait(&format!("no member is in {site}"), has_left)?;
    harness.expect_service()
}
