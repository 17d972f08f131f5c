//! Reading a CSV file whose header names its columns, with the line numbers that an editor shows.

use std::io::{self, Chain, Read, Take};
use std::str::FromStr;

use anyhow::{Context, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};
use types::Digest;

/// A quote that is never closed would otherwise make one row of the whole file.
const MOST_ROW_BYTES: u64 = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// A line of the file, counted from 1 as an editor does.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub struct Line(pub u64);

/// A cursor over the rows of a file.
#[derive(Debug)]
pub struct Records<R> {
    reader: Reader<Take<Chain<R, &'static [u8]>>>,
    record: ByteRecord,
    /// The header's names, in lower case.
    columns: Vec<String>,
}

impl<R: Read> Records<R> {
    /// Reads the header.
    pub fn new(input: R) -> anyhow::Result<Self> {
        // With one kind of ending, and one after the last row too, a row's line follows from where it ends.
        let mut builder = ReaderBuilder::new();
        builder.terminator(Terminator::Any(b'\n')).has_headers(false).flexible(true);
        let reader = builder.buffer_capacity(BUFFER_BYTES).from_reader(input.chain(&b"\n"[..]).take(0));
        let mut records = Self { reader, record: ByteRecord::new(), columns: Vec::new() };
        records.advance()?;
        let name = |name: &[u8]| String::from_utf8_lossy(name.trim_ascii()).to_lowercase();
        records.columns = records.record.iter().map(name).collect();
        Ok(records)
    }

    /// Whether the header has all of `required`, and otherwise only `optional` columns, each once.
    pub fn has_header(&self, required: &[&str], optional: &[&str]) -> bool {
        let named = |names: &[&str]| names.iter().filter(|name| self.has_column(name)).count();
        named(required) == required.len() && required.len() + named(optional) == self.columns.len()
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.columns.iter().any(|column| column == name)
    }

    /// Moves to the next row that is not blank, and returns the line on which it starts.
    pub fn advance(&mut self) -> anyhow::Result<Option<Line>> {
        loop {
            let from = self.reader.position().line();
            self.reader.get_mut().set_limit(MOST_ROW_BYTES);
            let has_row = self.reader.read_byte_record(&mut self.record).map_err(io::Error::from);
            let has_row = has_row.with_context(|| format!("cannot read line {from}"))?;
            ensure!(self.reader.get_ref().limit() > 0, "line {from} does not end; look for a missing quote");
            if !has_row {
                return Ok(None);
            }
            let breaks = self.record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
            // A quote that is still open has taken in the ending that we add.
            let lacks_ending = self.record.as_slice().ends_with(b"\n")
                && self.reader.get_ref().get_ref().get_ref().1.is_empty();
            let line = self.reader.position().line() - breaks - u64::from(!lacks_ending);
            // No column needs a line break, and a stray quote would hide the rows behind it in one field.
            ensure!(breaks == 0, "line {line} does not end; look for a missing quote");
            if self.record.len() > 1 || !self.record[0].trim_ascii().is_empty() {
                return Ok(Some(Line(line.max(from))));
            }
        }
    }

    /// How far into the file it has read.
    pub fn bytes_read(&self) -> u64 {
        self.reader.position().byte()
    }

    /// `before`, continued with the present row as it is written.
    pub fn digest(&self, before: Digest) -> Digest {
        self.record.iter().fold(before, Digest::then)
    }

    /// How many fields the present row has and how many it should have, if those differ.
    pub fn miscount(&self) -> Option<(usize, usize)> {
        Some((self.record.len(), self.columns.len())).filter(|(found, expected)| found != expected)
    }

    /// A field of the present row. It is empty if the file has no such column.
    pub fn field(&self, name: &str) -> &[u8] {
        let place = self.columns.iter().position(|column| column == name);
        place.and_then(|place| self.record.get(place)).unwrap_or_default().trim_ascii()
    }

    pub fn parse<T: FromStr>(&self, name: &str) -> Option<T> {
        str::from_utf8(self.field(name)).ok()?.parse().ok()
    }
}
