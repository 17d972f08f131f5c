//! The reconciliation report: a CSV file with the result of each row. No run reads it.

use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Serialize, Serializer};
use types::{AccountId, Applied, Currency, ExceptionKey, Outcome, Position};

use super::{Flaw, Row, RowType};
use crate::bulk::Line;

/// The reports of earlier releases have only these columns.
const FIRST_COLUMNS: &str = "line,id,type,account,amount,currency,result,from_hold,to_arrears,balance";
const LATER_COLUMNS: &str = ",step,exception\n";

/// What became of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Matched,
    OverHold,
    NoHold,
    Credited,
    Corrected,
    PostedBefore,
    DoneBefore,
    Resolved,
    /// In a dry run.
    Ready,
    Malformed,
    /// With its reason.
    Exception(u8),
}

impl Verdict {
    pub fn name(self) -> &'static str {
        match self {
            Self::Matched => "matched",
            Self::OverHold => "over_hold",
            Self::NoHold => "no_hold",
            Self::Credited => "credited",
            Self::Corrected => "corrected",
            Self::PostedBefore => "posted_before",
            Self::DoneBefore => "done_before",
            Self::Resolved => "resolved",
            Self::Ready => "ready",
            Self::Malformed => "malformed",
            Self::Exception(reason) => Outcome(reason).name().unwrap_or("refused"),
        }
    }
}

impl Serialize for Verdict {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

/// The ledger's first answer to a row.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub position: Position,
    pub balance: i64,
    pub applied: Applied,
}

/// A row, and what is known of it so far.
#[derive(Debug)]
pub struct Entry {
    pub line: Line,
    pub row: Result<Row, Flaw>,
    pub account: Option<AccountId>,
    pub verdict: Verdict,
    pub answer: Option<Answer>,
    pub exception: Option<ExceptionKey>,
}

impl Entry {
    pub fn new(line: Line, row: Result<Row, Flaw>) -> Self {
        let verdict = if row.is_ok() { Verdict::Ready } else { Verdict::Malformed };
        Self { line, row, account: None, verdict, answer: None, exception: None }
    }

    pub fn row_type(&self) -> Option<RowType> {
        Some(RowType::of(&self.row.as_ref().ok()?.event))
    }

    pub fn amount(&self) -> Option<u64> {
        Some(self.row.as_ref().ok()?.event.amount.unsigned_abs())
    }

    pub fn currency(&self) -> Option<u16> {
        self.row.as_ref().ok()?.currency().map(Currency::code)
    }

    /// What neither the hold nor the funds covered.
    pub fn arrears(&self) -> Option<u64> {
        Some(self.answer?.applied.arrears_change.max(0).unsigned_abs())
    }

    /// Takes the answer to a row that this run has brought.
    pub fn judge(&mut self, answer: Answer) {
        let Applied { posted_change, held_change, .. } = answer.applied;
        let (amount, is_refund) = (self.amount().unwrap_or(0), self.row_type() == Some(RowType::Refund));
        let is_whole = posted_change.unsigned_abs() == amount && (posted_change > 0) == is_refund;
        self.answer = Some(answer);
        self.verdict = match () {
            () if posted_change == 0 => Verdict::PostedBefore,
            () if !is_whole => Verdict::Corrected,
            () if is_refund => Verdict::Credited,
            () if held_change >= 0 => Verdict::NoHold,
            () if held_change.unsigned_abs() < amount => Verdict::OverHold,
            () => Verdict::Matched,
        };
    }
}

/// A report that is being written.
pub struct Report(csv::Writer<File>);

impl Report {
    /// Begins it anew, and keeps the last run's beside it with `.1` added to its name.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let cannot_write = || format!("cannot write {}; choose another --report", path.display());
        // NFS gives an exclusive lock only on a file that is open for writing.
        match OpenOptions::new().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            earlier => set_aside(&earlier.with_context(cannot_write)?, path)?,
        }
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
        let mut file = file.with_context(cannot_write)?;
        file.lock().with_context(cannot_write)?;
        file.write_all([FIRST_COLUMNS, LATER_COLUMNS].concat().as_bytes()).with_context(cannot_write)?;
        durable::sync_name(path).with_context(cannot_write)?;
        Ok(Self(csv::WriterBuilder::new().has_headers(false).buffer_capacity(1 << 20).from_writer(file)))
    }

    pub fn add(&mut self, entries: &[Entry]) -> anyhow::Result<()> {
        for entry in entries {
            let (row, answer, mut id) = (entry.row.as_ref().ok(), entry.answer, [0; 32]);
            hex::encode_to_slice(row.map_or(0, |row| row.purchase.0).to_be_bytes(), &mut id)?;
            let fields = (
                entry.line,
                row.and(str::from_utf8(&id).ok()),
                entry.row_type(),
                entry.account.map(|account| account.0),
                entry.amount(),
                entry.currency(),
                entry.verdict,
                answer.map(|it| it.applied.held_change.min(0).unsigned_abs()),
                entry.arrears(),
                answer.map(|it| it.balance),
                row.map(|row| row.event.step.to_string()),
                entry.exception.map(|key| key.to_string()),
            );
            self.0.serialize(fields).context("cannot write the report")?;
        }
        self.0.flush().context("cannot write the report")
    }

    pub fn finish(self) -> anyhow::Result<()> {
        self.0.get_ref().sync_data().context("cannot write the report")
    }
}

fn set_aside(earlier: &File, path: &Path) -> anyhow::Result<()> {
    let (name, mut start) = (path.display(), Vec::new());
    ensure!(earlier.metadata()?.is_file(), "{name} is no plain file; choose another --report");
    earlier.try_lock().with_context(|| format!("another `clockwork clear` is writing {name}"))?;
    earlier.take(FIRST_COLUMNS.len() as u64).read_to_end(&mut start)?;
    // A power cut may have kept its length, and none of its bytes.
    ensure!(
        FIRST_COLUMNS.as_bytes().starts_with(&start) || start.iter().all(|&byte| byte == 0),
        "{name} is no report of this command; choose another --report"
    );
    fs::rename(path, path.with_added_extension("1")).with_context(|| format!("cannot rename {name}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_report_is_replaced_even_if_a_power_cut_has_torn_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("report.csv");
        for earlier in [&[0; 200][..], b"line,id", FIRST_COLUMNS.as_bytes()] {
            fs::write(&path, earlier).unwrap();
            Report::create(&path).unwrap();
            assert_eq!(fs::read(path.with_added_extension("1")).unwrap(), earlier);
        }
        fs::write(&path, "somebody's notes").unwrap();
        assert!(Report::create(&path).is_err());
    }
}
