//! Whole runs, through the real client, with each history checked.

mod node;
mod parts;

use std::collections::{BTreeSet, HashSet};
use std::io::{Cursor, Write};
use std::time::Duration;

use check::{HistoryFile, Record};
use clockwork_load::{Accounts, Arrival, Generated, Load, MISSED_MS, Plan, Report, Source};
use types::{AccountId, Kind, Outcome, RequestId};

use self::node::{Node, Treatment};

const ACCOUNTS: Accounts = Accounts { count: 1_000, opening_balance: 5_000, limit: -100, profile_bytes: 0 };

fn plan() -> Plan {
    Plan {
        audit: true,
        threads: 2.try_into().ok(),
        deadline: Duration::from_secs(30),
        ..Plan::new(ACCOUNTS, 5)
    }
}

fn impatient_plan() -> Plan {
    Plan { deadline: Duration::from_millis(300), ..plan() }
}

fn traffic() -> Source {
    Source::Generated(Generated::new(10_000.0, Duration::from_millis(500), 7))
}

fn arrival(number: u64, account: u64, kind: Kind, amount: u64) -> Arrival {
    let (id, account) = (RequestId(number.into()), AccountId(account));
    Arrival {
        at_ns: number * 1000,
        id,
        account,
        amount,
        gateway: number as u32 % 5,
        kind,
        detail: Default::default(),
    }
}

fn bytes_of(arrivals: &[Arrival]) -> Vec<u8> {
    arrivals.iter().flat_map(Arrival::encode).collect()
}

fn trace(bytes: Vec<u8>) -> Source {
    Source::Trace(Box::new(Cursor::new(bytes)))
}

fn run_while(
    node: &Node,
    plan: Plan,
    source: Source,
    meanwhile: impl FnOnce(&Load),
) -> (Report, Vec<Record>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let load =
        Load::start(&node.cluster, Plan { history: Some(file.path().into()), ..plan }, source).unwrap();
    meanwhile(&load);
    let report = load.wait().unwrap();
    (report, HistoryFile::open(file.path()).map(|file| file.records().to_vec()).unwrap_or_default())
}

fn run(node: &Node, plan: Plan, source: Source) -> (Report, Vec<Record>) {
    run_while(node, plan, source, |_| {})
}

fn assert_clean(history: &[Record]) {
    let checked = check::check(history, &ACCOUNTS.terms()).unwrap();
    assert!(checked.is_clean(), "{checked}");
}

fn in_phase(history: &[Record], phase: u8) -> impl Iterator<Item = &Record> {
    history.iter().filter(move |record| record.phase == phase)
}

#[test]
fn a_run_records_every_request_and_then_reads_each_existing_account_that_it_named() {
    let (report, history) = run(&Node::start(), plan(), traffic());
    assert_eq!(report.failures, [""; 0]);
    assert_eq!((report.opened, report.audit.unwrap().accounts), (1_000, 1_000));
    assert_eq!(in_phase(&history, Record::LOAD).count() as u64, report.summary.offered);
    for outcome in ["ok", "insufficient_funds", "unknown_account", "already_reversed", "nothing_to_reverse"] {
        assert!(report.summary.outcomes.contains_key(outcome), "{outcome}");
    }
    assert!(history.iter().all(|record| [record.at_ns, record.sent_ns, record.answered_ns].is_sorted()));
    let accounts = |phase| in_phase(&history, phase).map(|record| record.account);
    let existing: BTreeSet<_> = accounts(Record::LOAD).filter(|&account| account <= 1_000).collect();
    assert_eq!(accounts(Record::FINAL_READ).count(), existing.len());
    assert_eq!(accounts(Record::FINAL_READ).collect::<BTreeSet<_>>(), existing);
    assert_clean(&history);
}

#[test]
fn a_packed_hot_account_is_checked_as_if_it_were_in_the_history() {
    let check_with = |treatment: Treatment| {
        let (node, mut treatment, mut seen) = (Node::start(), Some(treatment), 0);
        node.treat(move |request| {
            let is_plain_debit =
                (request.account.0, request.kind, request.id.0 & 3) == (1, Kind::AUTHORIZE, 1);
            seen += u32::from(is_plain_debit);
            treatment.take_if(|_| seen == 100).unwrap_or(Treatment::Answer)
        });
        let hot = Generated { hot_share: 0.5, ..Generated::new(10_000.0, Duration::from_millis(500), 7) };
        let (report, history) =
            run(&node, Plan { packs_hot_account: true, ..plan() }, Source::Generated(hot));
        assert!((in_phase(&history, Record::LOAD).count() as u64) < report.summary.offered * 6 / 10);

        let checked = check::check_with_packed(&history, &report.packed.unwrap(), &ACCOUNTS.terms()).unwrap();
        assert_eq!(
            checked.records,
            report.summary.offered + in_phase(&history, Record::FINAL_READ).count() as u64
        );
        checked
    };
    let honest = check_with(Treatment::Answer);
    assert!(honest.is_clean(), "{honest}");
    assert!(!check_with(Treatment::DebitTwice).is_clean());
    assert!(!check_with(Treatment::Forget).is_clean());
    assert!(!check_with(Treatment::Distort(|answer| answer.balance += 1)).is_clean());
    assert!(!check_with(Treatment::Distort(|answer| answer.position.slot.0 += 300)).is_clean());
}

#[test]
fn a_second_run_opens_nothing_and_audits_from_the_balances_that_it_finds() {
    let (node, plan) = (Node::start(), Plan { history_share: 0.2, ..plan() });
    let (_, first) = run(&node, plan.clone(), traffic());
    let (report, second) = run(&node, plan, traffic());
    assert_eq!((report.opened, report.failures.len()), (0, 0));
    assert!((in_phase(&second, Record::LOAD).count() as u64) < report.summary.offered);
    assert_clean(&[first, second].concat());
}

#[test]
fn an_opening_that_was_stopped_with_a_gap_is_finished_by_the_next_run() {
    let node = Node::start();
    let (refused, was_refused) = std::sync::mpsc::channel();
    node.treat(move |request| match (request.kind, request.account.0) {
        (Kind::OPEN, 400) => {
            let _ = refused.send(());
            Treatment::Refuse(Outcome::OVERLOADED)
        }
        _ => Treatment::Answer,
    });
    let load = Load::start(&node.cluster, plan(), traffic()).unwrap();
    was_refused.recv().unwrap();
    load.stop();
    assert!(load.wait().unwrap_err().to_string().contains("stopped while opening"));

    node.treat(|_| Treatment::Answer);
    let (report, history) = run(&node, plan(), traffic());
    assert_eq!(report.failures, [""; 0]);
    assert_clean(&history);
}

#[test]
fn an_unknown_is_a_miss_and_is_settled_through_refusals() {
    let (node, mut silenced, mut refused) = (Node::start(), HashSet::new(), HashSet::new());
    node.treat(move |request| match request.kind {
        Kind::CREDIT if silenced.insert(request.id) => Treatment::ApplyInSilence,
        Kind::CREDIT if refused.insert(request.id) => Treatment::Refuse(Outcome::OVERLOADED),
        _ => Treatment::Answer,
    });
    let (report, history) = run(&node, impatient_plan(), traffic());
    assert_eq!(report.failures, [""; 0]);
    assert_eq!(report.summary.figures.p99_ms, MISSED_MS);
    let is_settled = |unknown: &Record| {
        let mut attempts =
            in_phase(&history, Record::SETTLING).filter(|attempt| attempt.at_ns == unknown.at_ns);
        attempts.any(|attempt| attempt.class() == check::Class::Decided)
    };
    assert!(
        in_phase(&history, Record::LOAD)
            .filter(|record| record.class() == check::Class::Unknown)
            .all(is_settled)
    );
    assert_clean(&history);
}

#[test]
fn an_unknown_that_is_never_settled_fails_the_run() {
    let node = Node::start();
    node.treat(
        |request| if request.kind == Kind::CREDIT { Treatment::ApplyInSilence } else { Treatment::Answer },
    );
    let plan = Plan { settle: Duration::from_millis(500), ..impatient_plan() };
    let (report, history) = run(&node, plan, trace(bytes_of(&[arrival(0, 1, Kind::CREDIT, 5)])));
    assert_eq!((report.unsettled, report.failures.len()), (1, 1));
    assert_clean(&history);
}

#[test]
fn the_audit_catches_a_debit_on_an_account_that_the_history_leaves_out() {
    let node = Node::start();
    node.treat(
        |request| if request.kind == Kind::AUTHORIZE { Treatment::DebitTwice } else { Treatment::Answer },
    );
    let source = trace(bytes_of(&[arrival(0, 500, Kind::AUTHORIZE, 10)]));
    let (report, history) = run(&node, Plan { history_share: 0.0, ..plan() }, source);
    assert!(history.is_empty());
    assert_eq!(report.failures, ["1 balances are wrong: account 500 reads 4989 (ok), but should hold 4990"]);
}

#[test]
fn a_trace_cannot_open_accounts_and_its_senseless_requests_are_invalid() {
    let kinds =
        [Kind(0), Kind(9), Kind::OPEN, Kind::WRITE_PROFILE, Kind::READ_PROFILE, Kind(255), Kind::CREDIT];
    let arrivals: Vec<_> =
        (0..).zip(kinds).map(|(number, kind)| arrival(number, 7 + number, kind, 0)).collect();
    let (report, history) = run(&Node::start(), plan(), trace(bytes_of(&arrivals)));
    assert_eq!(report.summary.outcomes, [("invalid".to_owned(), 7)].into());
    assert_eq!(report.failures, [""; 0]);
    assert_clean(&history);
}

#[test]
fn a_broken_trace_fails_the_run_after_its_good_records_are_finished() {
    let arrivals: Vec<_> = (0..100).map(|number| arrival(number, 1, Kind::AUTHORIZE, 3)).collect();
    let (report, history) = run(&Node::start(), plan(), trace(bytes_of(&arrivals)[..4_790].to_vec()));
    assert!(report.failures[0].contains("record 99"));
    assert_eq!(
        (in_phase(&history, Record::LOAD).count(), in_phase(&history, Record::FINAL_READ).count()),
        (99, 1)
    );
    assert_clean(&history);
}

#[test]
fn a_run_on_a_pipe_starts_before_any_record_comes_and_can_be_stopped_while_the_pipe_is_open() {
    let (reader, mut writer) = std::io::pipe().unwrap();
    let (report, history) = run_while(&Node::start(), plan(), Source::Trace(Box::new(reader)), |load| {
        assert!(load.wait_until_started());
        writer.write_all(&arrival(0, 1, Kind::AUTHORIZE, 3).encode()).unwrap();
        while load.progress().counts.decided == 0 {
            std::thread::sleep(Duration::from_millis(5));
        }
        load.stop();
    });
    assert!(report.stopped_early && report.failures.is_empty());
    assert_eq!(history.len(), 2);
}

#[test]
fn profiles_are_read_back_and_a_wrong_one_fails_the_run() {
    let node = Node::start();
    let with = |profile_bytes| Plan {
        accounts: Accounts { profile_bytes, ..ACCOUNTS },
        verify_profiles: 50,
        ..plan()
    };
    assert_eq!(run(&node, with(700), trace(Vec::new())).0.profiles_verified, 50);
    assert!(run(&node, with(699), trace(Vec::new())).0.failures[0].contains("the profile of account"));
}

#[test]
fn the_report_has_the_documented_fields_for_the_run_and_for_every_second() {
    let source = trace(bytes_of(&[arrival(0, 1, Kind::READ, 0), arrival(1_000_000, 1, Kind(9), 0)]));
    let json = serde_json::to_value(run(&Node::start(), plan(), source).0).unwrap();
    for figures in [&json, &json["seconds"][0], &json["seconds"][1]] {
        for field in "offered_per_s decided_per_s refused unknown p50_ms p99_ms p999_ms max_ms".split(' ') {
            assert!(figures[field].is_number(), "{field} in {figures}");
        }
    }
    assert_eq!(
        (&json["seconds"][0]["refused"], &json["seconds"][1]["max_ms"]),
        (&0.into(), &MISSED_MS.into())
    );
}
