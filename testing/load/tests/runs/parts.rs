//! Loads in three parts, with faults planted so that no one part's history shows them.

use std::io::Write;
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use check::Promise;
use clockwork_load::{Arrival, Load, Part, Plan, Report, Sharing, Source};
use tempfile::TempDir;
use types::{Kind, Outcome, Position, Slot};

use crate::node::{Node, Treatment};
use crate::{ACCOUNTS, arrival, bytes_of, plan, trace, traffic};

fn start(node: &Node, folder: &TempDir, plan: &Plan, sources: [Source; 3]) -> [Load; 3] {
    let meet = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let mut indexes = 0..;
    sources.map(|source| {
        let index = indexes.next().unwrap();
        let sharing =
            Sharing { part: Part::new(index, 3).unwrap(), meet: meet.parse().unwrap(), report: None };
        let history = Some(folder.path().join(index.to_string()));
        Load::start(
            &node.cluster,
            Plan { audit: false, history, sharing: Some(sharing), ..plan.clone() },
            source,
        )
        .unwrap()
    })
}

/// The whole load's report. Every part must come to the same end.
fn finish(loads: [Load; 3]) -> Report {
    let [whole, others @ ..] = loads.map(|load| load.wait().unwrap());
    assert!(others.iter().all(|own| own.failures == whole.failures), "{:?}", whole.failures);
    whole
}

/// Part `i` sends request `i`, well after the one before it was answered. Returns the promises that were broken.
fn one_after_another(node: &Node, requests: [(u64, Kind, u64); 3]) -> Vec<Promise> {
    let (folder, pipes) = (TempDir::new().unwrap(), [(); 3].map(|()| std::io::pipe().unwrap()));
    let sources = pipes.each_ref().map(|(reader, _)| Source::Trace(Box::new(reader.try_clone().unwrap())));
    let loads = start(node, &folder, &plan(), sources);
    for (((number, (account, kind, amount)), (_, mut writer)), load) in
        (0..).zip(requests).zip(pipes).zip(&loads)
    {
        writer.write_all(&arrival(number, account, kind, amount).encode()).unwrap();
        while load.progress().counts.decided == 0 {
            assert!(!load.is_finished());
            thread::sleep(Duration::from_millis(5));
        }
        thread::sleep(Duration::from_millis(200));
    }
    let report = finish(loads);
    let checked = report.check.unwrap();
    assert_eq!(checked.ok, report.failures.is_empty());
    checked.report.broken.into_keys().collect()
}

const DEBITS_AND_A_READ: [(u64, Kind, u64); 3] =
    [(700, Kind::AUTHORIZE, 10), (700, Kind::READ, 0), (700, Kind::AUTHORIZE, 20)];
const ON_THREE_ACCOUNTS: [(u64, Kind, u64); 3] =
    [(700, Kind::AUTHORIZE, 10), (701, Kind::AUTHORIZE, 15), (702, Kind::AUTHORIZE, 20)];

/// A node that mistreats the first request of this kind and amount.
fn mistreating(kind: Kind, amount: u64, treatment: Treatment) -> Node {
    let (node, mut treatment) = (Node::start(), Some(treatment));
    node.treat(move |request| {
        let is_meant = request.id.0 as u64 <= 2 && (request.kind, request.amount) == (kind, amount);
        treatment.take_if(|_| is_meant).unwrap_or(Treatment::Answer)
    });
    node
}

#[test]
fn an_honest_cluster_breaks_no_promise() {
    assert_eq!(one_after_another(&Node::start(), DEBITS_AND_A_READ), []);
    assert_eq!(one_after_another(&Node::start(), ON_THREE_ACCOUNTS), []);
}

#[test]
fn a_lost_debit_is_caught_by_the_final_read() {
    let node = mistreating(Kind::AUTHORIZE, 20, Treatment::Forget);
    assert_eq!(one_after_another(&node, DEBITS_AND_A_READ), [Promise::FreshReads]);
}

#[test]
fn a_double_debit_is_caught() {
    let node = mistreating(Kind::AUTHORIZE, 10, Treatment::DebitTwice);
    assert_eq!(one_after_another(&node, DEBITS_AND_A_READ), [Promise::FreshReads]);
}

#[test]
fn a_wrong_balance_is_caught_though_the_ledger_is_right() {
    let node = mistreating(Kind::AUTHORIZE, 20, Treatment::Distort(|answer| answer.balance += 1));
    assert!(one_after_another(&node, DEBITS_AND_A_READ).contains(&Promise::EffectsSurvive));
}

#[test]
fn a_read_that_misses_another_parts_debit_is_caught() {
    let node =
        mistreating(Kind::READ, 0, Treatment::Distort(|answer| answer.balance = ACCOUNTS.opening_balance));
    assert!(one_after_another(&node, DEBITS_AND_A_READ).contains(&Promise::FreshReads));
}

#[test]
fn a_request_that_overtakes_another_parts_in_another_bucket_is_caught() {
    let node = mistreating(Kind::AUTHORIZE, 15, Treatment::Distort(|answer| answer.position.slot.0 -= 2));
    assert_eq!(one_after_another(&node, ON_THREE_ACCOUNTS), [Promise::RealTime]);
}

#[test]
fn two_buckets_that_share_a_position_in_a_sampled_slot_are_caught() {
    let node = Node::start();
    node.treat(|request| match request.kind {
        Kind::AUTHORIZE => {
            Treatment::Distort(|answer| answer.position = Position { slot: Slot(0), place: 0 })
        }
        _ => Treatment::Answer,
    });
    assert!(one_after_another(&node, ON_THREE_ACCOUNTS).contains(&Promise::OneOrder));
}

#[test]
fn the_parts_divide_one_trace_and_a_retry_through_another_part_counts_once() {
    let first = arrival(0, 9, Kind::AUTHORIZE, 10);
    let arrivals: Vec<_> = (0..5).map(|gateway| Arrival { gateway, ..first }).collect();
    let sources = [(); 3].map(|()| trace(bytes_of(&arrivals)));
    let (node, folder) = (Node::start(), TempDir::new().unwrap());
    let report = finish(start(&node, &folder, &plan(), sources));
    assert_eq!((report.summary.decided, report.failures.len()), (5, 0));
    assert_eq!(report.check.unwrap().report.records, 5 + u64::from(ACCOUNTS.count));
}

#[test]
fn a_run_that_leaves_unknowns_unsettled_is_still_checked_and_so_is_the_next() {
    let (node, folder) = (Node::start(), TempDir::new().unwrap());
    node.treat(|request| match request.kind {
        Kind::CREDIT => Treatment::ApplyInSilence,
        Kind::REVERSE => Treatment::Refuse(Outcome::OVERLOADED),
        _ => Treatment::Answer,
    });
    let impatient = Plan { settle: Duration::from_secs(3), ..crate::impatient_plan() };
    let troubled = finish(start(&node, &folder, &impatient, [(); 3].map(|()| traffic())));
    let before = troubled.check.unwrap();
    assert!(troubled.unsettled > 0 && before.ok, "{}", before.report);

    node.treat(|_| Treatment::Answer);
    let next = finish(start(&node, &folder, &plan(), [(); 3].map(|()| traffic())));
    assert_eq!(next.failures, [""; 0]);
    assert_eq!(next.check.unwrap().first_balances, before.final_balances);
}
