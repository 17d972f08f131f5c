//! What a page of the idempotency table has beyond the log: its *residue*, about three bytes for a payment.
//!
//! The log has each request's ID, account and amount. It does not say which commands were stored, or what they were answered.
//!
//! A residue is the page's header, and then pieces. A piece is either `0 | stored response`, or a *run* of answers to commands
//! of one frame: `count u8 | place | columns`. A column is `bits u8 | its packed least value | each value's excess over that`, in
//! so many bits. A column whose values are all equal thus takes no space.

use types::packed;
use types::{Entry, Kind, Malformed, Outcome, Reader, Request, Requests};

use super::page::{HEADER_BYTES, PageReader, PageWriter};
use super::stored_response::{Detail, Framed, Origin, StoredResponse};
use crate::annex::Day;

const LONGEST_RUN: usize = u8::MAX as usize;
/// The outcome; the balance; how many commands were passed over; the kind; the day; and the terms unless they are the amount.
const COLUMNS: usize = 6;
/// What the last columns have for a plain authorization.
const USUAL: [u64; COLUMNS - 2] = [0, Kind::AUTHORIZE.0 as u64, 0, 0];
const MISMATCH: Malformed = Malformed("a page's residue does not go with the log");

/// The residue of a `page`, all of whose stored responses were decided from one log.
pub fn residue_of(page: &[u8]) -> Vec<u8> {
    let (_, mut reader) = PageReader::open(page).expect("a page has a header");
    let (origin, mut run, mut residue) = (reader.origin, Run::new(), Vec::with_capacity(page.len() / 4));
    residue.extend(&page[..HEADER_BYTES]);
    while !reader.rest().is_empty() {
        let stored = reader.read().expect("a page holds stored responses");
        if run.add(&stored, origin, &mut residue) {
            run.add_payments(&mut reader);
        } else {
            run.finish(origin, &mut residue);
            let mut piece = [0; 1 + StoredResponse::MAX_BYTES];
            let length = { stored }.encode(origin, &mut piece[1..]);
            residue.extend(&piece[..1 + length]);
        }
    }
    run.finish(origin, &mut residue);
    residue
}

/// The page of this `length` that has this `residue` beyond these `entries`.
pub fn page_from(residue: &[u8], entries: &[Entry], length: usize) -> Result<Vec<u8>, Malformed> {
    let (stream, header) = PageReader::open(residue)?;
    let (origin, mut reader) = (header.origin, Reader::new(header.rest()));
    let (mut page, mut run) = (vec![0; length + StoredResponse::MAX_BYTES], Run::new());
    let mut writer = PageWriter::begin(stream, origin, &mut page);
    let mut commands = Commands { entries, next: None, rest: Requests::new(&[]) };
    while let Ok(count) = reader.u8() {
        if count == 0 && writer.length <= length {
            writer.append(&StoredResponse::decode(origin, &mut reader)?, &mut page);
            continue;
        }
        run.decode(count.into(), origin, &mut reader)?;
        commands.seek(run.first).ok_or(MISMATCH)?;
        for row in 0..run.count {
            let [outcome, balance, passed, kind, day, terms] = run.columns.each_ref().map(|it| it[row]);
            let (kind, outcome) = (Kind(kind as u8), Outcome(outcome as u8));
            let next = commands.after(passed).filter(|_| writer.length <= length && is_logged(kind));
            let (framed, Request { account, id, amount, .. }) = next.ok_or(MISMATCH)?;
            let terms = if kind == Kind::OPEN { terms } else { amount };
            let balance = balance.cast_signed() ^ i64::MIN;
            let detail = Detail { day: Day(day), ..Detail::default() }.if_needed(kind, outcome);
            let stored = StoredResponse { account, id, kind, terms, outcome, balance, framed, detail };
            writer.append(&stored, &mut page);
        }
    }
    page.truncate(length);
    if writer.length == length { Ok(page) } else { Err(MISMATCH) }
}

/// Whether a stored response of this kind always has the ID and the account of the command at its place.
#[inline(always)]
fn is_logged(kind: Kind) -> bool {
    matches!(kind, Kind::AUTHORIZE | Kind::CREDIT | Kind::OPEN)
}

struct Run {
    first: Framed,
    next: Framed,
    count: usize,
    /// Whether the last columns have only their [`USUAL`] values. Beyond `count` they always have.
    is_usual: bool,
    columns: Box<[[u64; LONGEST_RUN]; COLUMNS]>,
}

impl Run {
    fn new() -> Self {
        let (first, next) = Default::default();
        let mut run =
            Self { first, next, count: 0, is_usual: false, columns: Box::new([[0; LONGEST_RUN]; COLUMNS]) };
        run.make_usual(LONGEST_RUN);
        run
    }

    fn make_usual(&mut self, rows: usize) {
        if !std::mem::replace(&mut self.is_usual, true) {
            self.columns[2..].iter_mut().zip(USUAL).for_each(|(column, usual)| column[..rows].fill(usual));
        }
    }

    /// Goes on with the plain authorizations that follow its last. Nearly all are, and this way is several times as fast.
    #[inline(always)]
    fn add_payments(&mut self, reader: &mut PageReader) {
        let ([outcomes, balances, ..], mut row) = (&mut *self.columns, self.count);
        while row < LONGEST_RUN
            && let Some((outcome, balance)) = reader.skim_payment()
        {
            (outcomes[row], balances[row]) = (outcome.0.into(), (balance ^ i64::MIN).cast_unsigned());
            row += 1;
        }
        self.next.index += (row - std::mem::replace(&mut self.count, row)) as u32;
    }

    /// False if no run can have it.
    #[inline(always)]
    fn add(&mut self, stored: &StoredResponse, origin: Origin, residue: &mut Vec<u8>) -> bool {
        let &StoredResponse { kind, terms, outcome, balance, framed, .. } = stored;
        let day = stored.detail.as_ref().map_or(Some(Day(0)), |it| it.only_day().filter(|day| day.0 != 0));
        let Some(day) = day.filter(|_| is_logged(kind)) else { return false };
        if !(1..LONGEST_RUN).contains(&self.count) || !self.next.leads_to(framed) {
            self.finish(origin, residue);
            (self.first, self.next) = (framed, framed);
        }
        let (passed, balance) = (framed.index - self.next.index, (balance ^ i64::MIN).cast_unsigned());
        let terms = if kind == Kind::OPEN { terms } else { 0 };
        let row = [outcome.0.into(), balance, passed.into(), kind.0.into(), day.0, terms];
        self.is_usual &= row[2..] == USUAL;
        self.columns.iter_mut().zip(row).for_each(|(column, value)| column[self.count] = value);
        (self.count, self.next) = (self.count + 1, framed.next());
        true
    }

    #[inline(never)]
    fn finish(&mut self, origin: Origin, residue: &mut Vec<u8>) {
        let count = std::mem::take(&mut self.count);
        if count > 0 {
            let mut head = [count as u8; 18];
            let length = self.first.encode(origin, &mut head[1..]);
            residue.extend(&head[..1 + length]);
            for (rank, column) in self.columns.iter().enumerate() {
                append_column(&column[..if rank >= 2 && self.is_usual { 1 } else { count }], residue);
            }
            self.make_usual(count);
        }
    }

    fn decode(&mut self, count: usize, origin: Origin, reader: &mut Reader) -> Result<(), Malformed> {
        (self.first, self.count) = (Framed::decode(origin, reader)?, count);
        self.columns.iter_mut().try_for_each(|column| take_column(reader, &mut column[..count]))
    }
}

fn append_column(values: &[u64], out: &mut Vec<u8>) {
    let excess_over = |base: u64| values.iter().fold(0, |all, value| all | value.wrapping_sub(base));
    let is_even = excess_over(values[0]) == 0;
    let least = if is_even { values[0] } else { values.iter().fold(u64::MAX, |least, &it| least.min(it)) };
    let bits = if is_even { 0 } else { excess_over(least).ilog2() + 1 };
    out.push(bits as u8);
    packed::append([least], 0, out);
    if bits == 0 {
        return;
    }
    let (mut words, mut pending, mut at) = ([[0; 8]; LONGEST_RUN + 1], 0, 0u32);
    for value in values {
        let (word, wide) = (at as usize / 64, u128::from(value.wrapping_sub(least)) << (at % 64));
        pending |= wide as u64;
        words[word] = pending.to_le_bytes();
        at = at.wrapping_add(bits);
        pending = std::hint::select_unpredictable(at as usize / 64 == word, pending, (wide >> 64) as u64);
    }
    words[at as usize / 64] = pending.to_le_bytes();
    out.extend(&words.as_flattened()[..at.div_ceil(8) as usize]);
}

fn take_column(reader: &mut Reader, values: &mut [u64]) -> Result<(), Malformed> {
    let (bits, [least]) = (usize::from(reader.u8()?).min(64), packed::take(reader)?);
    if bits == 0 {
        values.fill(least);
        return Ok(());
    }
    let (bytes, mut padded) = (reader.bytes((values.len() * bits).div_ceil(8))?, [0; 8 * LONGEST_RUN + 16]);
    padded[..bytes.len()].copy_from_slice(bytes);
    for (value, at) in values.iter_mut().zip((0..).step_by(bits)) {
        let word = u128::from_le_bytes(*padded[at / 8..].first_chunk().expect("the bytes are padded"));
        *value = least.wrapping_add((word >> (at % 8)) as u64 & u64::MAX >> (64 - bits));
    }
    Ok(())
}

/// A way through the commands of some entries.
struct Commands<'a> {
    entries: &'a [Entry],
    next: Option<Framed>,
    /// Of that command's frame.
    rest: Requests<'a>,
}

impl<'a> Commands<'a> {
    fn seek(&mut self, wanted: Framed) -> Option<()> {
        let from = self.next.filter(|next| next.leads_to(wanted));
        if from.is_none() {
            let entry =
                &self.entries[self.entries.binary_search_by_key(&wanted.slot, |it| it.point.slot).ok()?];
            self.rest = Requests::new(entry.frames().find(|(it, _)| *it == wanted.sequencer)?.1);
        }
        self.next = Some(wanted);
        (from.map_or(0, |it| it.index)..wanted.index).try_for_each(|_| self.rest.next().map(drop))
    }

    /// The command after the next `passed` of the frame.
    #[inline(always)]
    fn after(&mut self, passed: u64) -> Option<(Framed, Request<'a>)> {
        let mut framed = self.next?;
        for _ in 0..passed {
            framed = self.rest.next().map(|_| framed.next())?;
        }
        self.next = Some(framed.next());
        Some((framed, self.rest.next()?))
    }
}
