//! The reconciliation report: a CSV file with the result of each row, which grows by a batch at a time.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use client::Decision;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use types::{Currency, RequestId};

use super::{Flaw, Row, RowType};
use crate::bulk::Line;

const HEADER: &str = "line,id,type,account,amount,currency,result,from_hold,to_arrears,balance\n";

/// The results of a row that this or an interrupted run has posted.
pub const POSTED: [&str; 4] = [MATCHED, OVER_HOLD, NO_HOLD, CREDITED];
const MATCHED: &str = "matched";
const OVER_HOLD: &str = "over_hold";
const NO_HOLD: &str = "no_hold";
const CREDITED: &str = "credited";
/// The other results, beside the ledger's declines.
pub const MALFORMED: &str = "malformed";
pub const DONE_BEFORE: &str = "done_before";
pub const DECLINED_BEFORE: &str = "declined_before";
pub const POSTED_BEFORE: &str = "posted_before";
pub const DISPUTED: &str = "posted_otherwise";
pub const UNCHECKED: &str = "unchecked";
pub const IN_DOUBT: &str = "in_doubt";
/// In a dry run.
pub const READY: &str = "ready";

/// One line of the report, with the fields of [`HEADER`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub line: Line,
    #[serde(with = "hex")]
    id: [u8; 16],
    pub row_type: Option<RowType>,
    pub account: Option<u64>,
    pub amount: Option<u64>,
    pub currency: Option<u16>,
    pub result: String,
    from_hold: Option<u64>,
    pub to_arrears: Option<u64>,
    balance: Option<i64>,
}

impl Entry {
    /// That of a row which is in doubt, until something else is known.
    pub fn new(line: Line, id: RequestId, row: &Result<Row, Flaw>) -> Self {
        let row = row.as_ref().ok();
        Self {
            line,
            id: id.0.to_be_bytes(),
            row_type: row.map(|row| row.row_type),
            account: None,
            amount: row.map(|row| row.amount),
            currency: row.and_then(Row::currency).map(Currency::code),
            result: if row.is_some() { IN_DOUBT } else { MALFORMED }.into(),
            from_hold: None,
            to_arrears: None,
            balance: None,
        }
    }

    pub fn id(&self) -> RequestId {
        RequestId(u128::from_be_bytes(self.id))
    }

    /// Takes the ledger's answer to its posting.
    pub fn decide(&mut self, decision: &Decision) {
        self.result = match decision.posting() {
            _ if !decision.is_ok() => decision.outcome.to_string(),
            None => CREDITED.into(),
            Some(posting) if posting.from_hold == 0 => NO_HOLD.into(),
            Some(posting) if posting.from_hold < posting.amount => OVER_HOLD.into(),
            Some(_) => MATCHED.into(),
        };
        (self.from_hold, self.to_arrears) =
            decision.posting().map(|it| (it.from_hold, it.to_arrears)).unzip();
        self.balance = decision.is_ok().then_some(decision.balance);
    }

    /// Whether it was well-formed, and is known not to have been posted.
    pub fn is_declined(&self) -> bool {
        let result = &self.result[..];
        !POSTED.contains(&result)
            && ![MALFORMED, DONE_BEFORE, POSTED_BEFORE, IN_DOUBT, READY].contains(&result)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.result == IN_DOUBT
    }

    /// Why it was not posted, unless it was, or is malformed and so has been reported before.
    pub fn complaint(&self) -> Option<String> {
        match &self.result[..] {
            IN_DOUBT => {
                Some(format!("in doubt; it was posted if the feed has the ID {}", hex::encode(self.id)))
            }
            DECLINED_BEFORE => Some(
                "declined in an earlier run of the very same rows; unless it has been posted since, send it in a \
                 file of its own with a new note"
                    .into(),
            ),
            DISPUTED => Some(format!(
                "declined as `{DISPUTED}`, since its authorization or another file has a posting that may be this one; see the \
                 account's transactions, and send what is still owed with a new note, and without naming the authorization"
            )),
            UNCHECKED => Some(format!(
                "declined as `{UNCHECKED}`, since its hold has ended and it may have been posted; that takes an \
                 --archive which reaches back to the authorization"
            )),
            result => self.is_declined().then(|| format!("declined as `{result}`")),
        }
    }
}

/// A report that is read as far as earlier runs have written it, and is written over from where this run differs.
pub struct Report {
    path: PathBuf,
    file: File,
    /// The end of what this run has written, or has found written.
    end: u64,
    /// What earlier runs wrote, until a batch is missing there.
    earlier: Option<csv::Reader<File>>,
    /// The end of their last whole batch that has been read, until their file is set aside.
    earlier_end: Option<u64>,
}

impl Report {
    /// Opens or creates it, and keeps other runs out. `belongs` says whether an entry can be that of the first row.
    pub fn open(path: &Path, belongs: impl Fn(&Entry) -> bool) -> anyhow::Result<Self> {
        let (name, end) = (path.display(), HEADER.len() as u64);
        let cannot_write = || format!("cannot write {name}; choose another --report");
        let file =
            OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
        let file = file.with_context(cannot_write)?;
        file.try_lock().with_context(|| format!("another `clockwork clear` is writing {name}"))?;
        if is_blank(&file)? {
            file.write_all_at(HEADER.as_bytes(), 0)
                .and_then(|()| file.sync_data())
                .with_context(cannot_write)?;
        }
        let mut header = [0; HEADER.len()];
        ensure!(
            file.read_exact_at(&mut header, 0).is_ok() && header == HEADER.as_bytes(),
            "{name} is no report of this command; choose another --report"
        );
        durable::sync_name(path).with_context(cannot_write)?;
        ensure!(
            entries_of(&file)?.deserialize().next().and_then(Result::ok).is_none_or(|first| belongs(&first)),
            "the report is of a file with other rows; choose another --report"
        );
        Ok(Self { path: path.into(), earlier: Some(entries_of(&file)?), earlier_end: Some(end), file, end })
    }

    /// The next batch, if an earlier run wrote all of its `rows`.
    pub fn read_batch(&mut self, rows: usize) -> anyhow::Result<Option<Vec<Entry>>> {
        let Some(mut reader) = self.earlier.take() else { return Ok(None) };
        let entries: Vec<Entry> = reader.deserialize().take(rows).map_while(Result::ok).collect();
        let (end, mut last) = (HEADER.len() as u64 + reader.position().byte(), [0]);
        reader.get_ref().read_exact_at(&mut last, end - 1)?;
        if entries.len() < rows || last != *b"\n" {
            return Ok(None);
        }
        (self.earlier, self.earlier_end) = (Some(reader), self.earlier_end.and(Some(end)));
        Ok(Some(entries))
    }

    /// Makes these the durable entries of the next batch. Whatever a crash has left of one is dropped.
    pub fn write_batch(&mut self, entries: &[Entry]) -> anyhow::Result<()> {
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
        entries.iter().try_for_each(|entry| writer.serialize(entry))?;
        let bytes = writer.into_inner()?;
        self.write(&bytes).context("cannot write the report")?;
        self.end += bytes.len() as u64;
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.earlier_end.is_some_and(|earlier_end| self.end < earlier_end) {
            let mut found = vec![0; bytes.len()];
            if self.file.read_exact_at(&mut found, self.end).is_ok() && found == bytes {
                return self.file.sync_data();
            }
            self.set_aside()?;
        }
        self.file.set_len(self.end)?;
        self.file.write_all_at(bytes, self.end)?;
        self.file.sync_data()
    }

    /// Goes on in a copy of what is still right. The old file is kept, since it may be all that tells of rows that a restore has lost.
    fn set_aside(&mut self) -> io::Result<()> {
        let mut copy = NamedTempFile::new_in(durable::folder_of(&self.path))?;
        io::copy(&mut File::open(&self.path)?.take(self.end), &mut copy)?;
        copy.as_file().sync_data()?;
        copy.as_file().lock()?;
        let mut names = (1_u32..).map(|number| self.path.with_added_extension(number.to_string()));
        let aside = names.find(|name| !name.exists()).expect("some number is free");
        fs::rename(&self.path, &aside)?;
        (self.file, self.earlier_end) = (copy.persist(&self.path)?, None);
        tracing::warn!(
            "the report is written anew where the ledger differs, and the old one is {}",
            aside.display()
        );
        durable::sync_name(&self.path)
    }
}

fn entries_of(file: &File) -> io::Result<csv::Reader<File>> {
    let mut file = file.try_clone()?;
    file.seek(SeekFrom::Start(HEADER.len() as u64))?;
    Ok(csv::ReaderBuilder::new().has_headers(false).from_reader(file))
}

/// Whether it is new. A power cut while the header was written may have kept its length, and none of its bytes.
fn is_blank(file: &File) -> io::Result<bool> {
    let (mut header, length) = ([0; HEADER.len()], file.metadata()?.len());
    let Some(written) = usize::try_from(length).ok().and_then(|it| header.get_mut(..it)) else {
        return Ok(false);
    };
    file.read_exact_at(written, 0)?;
    Ok(written.iter().all(|&byte| byte == 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_whose_header_was_lost_in_a_power_cut_is_begun_again() {
        let folder = tempfile::tempdir().unwrap();
        let opens = |bytes: &[u8]| {
            let path = folder.path().join("report.csv");
            std::fs::write(&path, bytes).unwrap();
            Report::open(&path, |_| true).is_ok()
        };
        assert!(opens(&[0; HEADER.len()]));
        assert!(!opens(&[0; HEADER.len() + 1]) && !opens(b"somebody's notes"));
    }
}
