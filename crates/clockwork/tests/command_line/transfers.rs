//! Transfers among a few accounts of real shards, through faults, a split and restores.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use check::Outcome;
use harness::Layout;
use harness::bench::transfers::Traffic;
use harness::rig::Harness;
use serde_json::{Value, json};
use types::{AccountId, Grid, HashKey, ShardMap};

use crate::backup::SMALL;
use crate::support::{CommandLine, eventually, new_id};

#[test]
fn a_transfer_is_answered_once_and_shows_its_three_steps_in_the_feed_and_the_archive() {
    let harness = Harness::started(&Layout::small(Grid::new(2, 2)).with_feed());
    for account in 1..=2 {
        harness.decide(&format!("open --account {account} --balance 100 --currency 978")).exits(0);
    }
    let [paid, returned] = [(2, new_id()), (3, new_id())];
    let transfer = |(to, id): &(u64, String)| {
        harness.decide(&format!("transfer --account 1 --to {to} --amount 30 --id {id}"))
    };
    for _ in 0..2 {
        assert_eq!(transfer(&paid).exits(0).json()["balance"], 70);
        let answer = transfer(&returned).exits(3).json();
        assert_eq!((&answer["outcome"], &answer["balance"]), (&json!("unknown_payee"), &json!(70)));
    }
    assert_eq!(harness.decide("balance --account 2").json()["balance"], 130);
    harness.run("transfer --account 1 --to 1 --amount 1").exits(4).says("`to` is the payer");

    let told = |it: &Value| {
        json!([it["kind"], it["account"], it["counterparty"], it["outcome"], it["posted_change"]])
    };
    let feed = harness.run("feed --from start --until-now").exits(0).stdout;
    let steps = Vec::from_iter(feed.lines().map(|line| told(&serde_json::from_str(line).unwrap())).skip(2));
    let expected = json!([
        ["transfer", 1, 2, "ok", -30],
        ["transfer_in", 2, 1, "ok", 30],
        ["transfer_end", 1, 2, "ok", 0],
        ["transfer", 1, 3, "ok", -30],
        ["transfer_in", 3, 1, "unknown_payee", 0],
        ["transfer_end", 1, 3, "unknown_payee", 30],
    ]);
    assert_eq!(json!(steps), expected);

    harness.run("archive --to archive --until-now").exits(0);
    let found = harness
        .run(&format!("lookup --archive archive --account 1 --id {} --json", returned.1))
        .exits(0)
        .json();
    assert_eq!(
        Value::from_iter(found["changes"].as_array().unwrap().iter().map(told)),
        json!([expected[3], expected[5]])
    );
    harness.run(&format!("lookup --archive archive --account 2 --id {}", paid.1)).exits(1);
}

#[test]
fn reconcile_balances_the_books_and_lists_the_transfers_of_which_an_accepted_loss_has_taken_one_side() {
    let hash_key = HashKey::new([7; 16]);
    let layout = Layout::small(Grid::new(2, 2)).hashed_with(hash_key).with_feed();
    let mut harness = Harness::started(&layout);
    let of_shard =
        |shard| (1..).filter(move |&it| ShardMap::new(hash_key, 2).shard_for(AccountId(it)).0 == shard);
    let [lost, kept] = [0, 1].map(|shard| of_shard(shard).next().unwrap());
    for account in [lost, kept] {
        harness.decide(&format!("open --account {account} --balance 100 --currency 978")).exits(0);
    }
    let transfer = |harness: &Harness, from, to, amount| {
        harness.decide(&format!("transfer --account {from} --to {to} --amount {amount}")).exits(0);
    };
    let reconcile = |harness: &Harness, options: &str| {
        harness.run("archive --to archive --until-now").exits(0);
        harness.run(&format!("reconcile --archive archive --json {options}"))
    };
    transfer(&harness, lost, kept, 1);
    harness.decide(&format!("authorize --account {kept} --amount 20")).exits(0);
    harness.run("backup --to before").exits(0);
    let trial_balance = |[opening, issuer, network, one_sided, accounts]: [i64; 5]| {
        json!([{"currency": 978, "opening": opening, "issuer": issuer, "network": network, "one_sided": one_sided,
            "accounts": accounts, "in_transit": 0, "unexplained": 0}])
    };
    let found = reconcile(&harness, "--backup before").exits(0).json();
    assert_eq!(
        (&found["trial_balances"], &found["accounts"]),
        (&trial_balance([0, 200, -20, 0, 180]), &json!(2))
    );

    harness.wait_until_all_serve().unwrap();
    harness.lose_what(|harness| {
        transfer(harness, lost, kept, 30);
        transfer(harness, kept, lost, 7);
        harness.run("backup --to given-up").exits(0);
    });
    harness.decide(&format!("credit --account {lost} --amount 2")).exits(0);
    harness.run("backup --to after").exits(0);
    let expected = json!([[lost, kept, false, "ok", null, 30], [kept, lost, true, null, "ok", -7]]);
    for (options, balances) in [
        ("", json!([])),
        ("--from 2020-01-01", json!([])),
        ("--backup after", trial_balance([0, 202, -20, 23, 205])),
        ("--backup after --opening before", trial_balance([180, 2, 0, 23, 205])),
    ] {
        let found = reconcile(&harness, options).exits(1).json();
        let told = |it: &Value| {
            json!(["payer", "payee", "has_debit", "transfer_in", "transfer_end", "made"].map(|key| &it[key]))
        };
        assert_eq!(Value::from_iter(found["one_sided"].as_array().unwrap().iter().map(told)), expected);
        assert_eq!((&found["trial_balances"], &found["differences"]), (&balances, &json!([])));
    }
    assert_eq!(
        reconcile(&harness, "--backup given-up").exits(1).json()["differences"],
        json!([{"account": lost, "posted": 76, "posted_in_archive": 99, "available": 76, "available_in_archive": 99}])
    );
    harness.run("reconcile --archive archive --backup after").exits(1).says("With only one side: 2.");
    harness
        .run("reconcile --archive archive --backup before --opening after")
        .fails_with("is the later of the two");
}

/// Ends the traffic however the test does.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn no_money_is_made_or_lost_through_a_kill_a_pause_a_split_and_restores() {
    let layout = Layout::small(Grid { spares: 3, ..Grid::new(2, 2) });
    let mut harness = Harness::started(&layout.set("checkpoint_every", "64KiB").set("part_bytes", "16KiB"));
    let traffic =
        Traffic { accounts: 12, opening_balance: 50_000, rate: 2_000, threads: 1, across: None, seed: 0 };
    let (cluster, stop) = (harness.cluster().clone(), AtomicBool::new(false));
    traffic.open(&cluster).unwrap();
    let history = thread::scope(|scope| {
        let sender = scope.spawn(|| traffic.send(&cluster, Duration::from_secs(3_600), &stop).unwrap());
        let stop = Stop(&stop);
        harness.wait_for_checkpoint("r0s0").unwrap();
        harness.kill_and_fail_over(&["r0s0"]).unwrap();
        harness.freeze_and_fail_over("r1s1").unwrap();
        harness.thaw("r1s1");
        harness.start("r0s0").unwrap();
        harness.wait_until_all_serve().unwrap();
        eventually("a split", || (harness.run("shard split --shard 0").code == Some(0)).then_some(()));
        harness.run("backup --to saved").exits(0);
        drop(stop);
        sender.join().unwrap()
    });
    let report = traffic.check(&cluster, &history).unwrap();
    assert!(report.is_clean(), "{report}");
    for outcome in [Outcome::OK, Outcome::INSUFFICIENT_FUNDS, Outcome::UNKNOWN_PAYEE] {
        assert!(history.iter().any(|it| it.outcome == outcome), "no transfer has ended as {outcome}");
    }
    harness.kill_everything();

    for shards in [1, 2] {
        harness.run(&format!("restore --from saved --dir new{shards} --shards {shards} {SMALL}")).exits(0);
        let restored = Harness::restored(&harness.path().join(format!("new{shards}")));
        let balances =
            || Vec::from_iter(traffic.read(restored.cluster()).unwrap().iter().map(|it| it.balance));
        eventually("every transfer has ended", || {
            let nodes = restored.run("status --json").json()["nodes"].as_array()?.clone();
            let is_settled = |node: &Value| {
                node["report"]["status"]["ledger"].as_object().is_some_and(|it| !it.contains_key("transfers"))
            };
            nodes.iter().all(is_settled).then_some(())
        });
        assert_eq!(balances().iter().sum::<i64>(), 12 * 50_000);
    }
}
