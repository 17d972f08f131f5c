//! The files that people hand to the tools.

use std::path::Path;

use arbitrary::Arbitrary;
use check::{Kind, Outcome, Record, Terms};
use config::Cluster;
use load::TraceReader;
use zerocopy::{FromBytes, IntoBytes};

use crate::cluster::START;
use crate::edit::{Edge, Edit, edited};

pub const CLUSTER_FILE: &str = include_str!("cluster.toml");
/// The second opinion takes exponential time.
const MOST_RECORDS: usize = 12;

#[derive(Arbitrary, Debug)]
pub enum File<'a> {
    /// Numbers to put in place of some values, then edits to the text.
    Cluster(Vec<(u8, Edge)>, Vec<Edit>),
    History(Vec<(Attempt, Vec<Edit>)>),
    Trace(&'a [u8]),
}

/// A record from a small world, so that records meet each other's accounts, IDs and positions.
#[derive(Arbitrary, Debug)]
pub struct Attempt([u8; 10]);

impl Attempt {
    fn record(&self) -> Record {
        let [id, account, amount, kind, sent, took, slot, balance, outcome, phase] = self.0;
        Record {
            id_low: (id % 4).into(),
            id_high: START.millis() << 16,
            account: (account % 2).into(),
            amount: amount.into(),
            kind: Kind(kind % 5),
            sent_ns: START.0 + u64::from(sent),
            answered_ns: START.0 + u64::from(sent) + u64::from(took),
            slot: slot.into(),
            balance: balance.into(),
            outcome: Outcome(outcome % 128),
            phase: phase % 3,
            ..Record::default()
        }
    }
}

pub fn read(file: File<'_>) {
    match file {
        File::Cluster(values, edits) => {
            let mut lines: Vec<String> = CLUSTER_FILE.lines().map(str::to_owned).collect();
            for (line, value) in values {
                let line = usize::from(line) % lines.len();
                if let Some((key, _)) = lines[line].split_once('=') {
                    lines[line] = format!("{key}= {}", value.value() as i64);
                }
            }
            let text = edited(lines.join("\n").as_bytes(), &edits);
            _ = Cluster::parse(&String::from_utf8_lossy(&text), Path::new("/ledger/cluster.toml"));
        }
        File::History(attempts) => {
            let records = attempts.iter().take(MOST_RECORDS).filter_map(|(attempt, edits)| {
                Record::read_from_bytes(&edited(attempt.record().as_bytes(), edits)).ok()
            });
            let (history, terms) = (records.collect::<Vec<_>>(), Terms::new(2, 100, 0));
            if let Ok(report) = check::check(&history, &terms) {
                drop(report.to_string());
                check::second_opinion(&[&history], &terms);
            }
        }
        File::Trace(bytes) => {
            let (mut reader, mut arrivals) = (TraceReader::new(bytes, 1 << 16), Vec::new());
            _ = reader.read(&mut arrivals);
            let written: Vec<u8> = arrivals.iter().flat_map(load::Arrival::encode).collect();
            assert!(bytes.starts_with(&written), "no part of a record is ignored");
        }
    }
}

#[test]
fn the_cluster_file_is_valid_until_it_is_edited() {
    Cluster::parse(CLUSTER_FILE, Path::new("/ledger/cluster.toml")).unwrap();
}
