//! Reading a CSV file whose header names its columns, with the line numbers that an editor shows.
//!
//! The header decides how the file is read: it is the first line that has the required columns, by any of the separators. No column
//! needs a line break, and a stray quote would hide the rows behind it in one field, so a row is always one line.
//! A file has one header. Nothing shows for certain where one of two joined files ends, so they are refused.

use std::io::{BufRead, BufReader, Chain, Cursor, Empty, Read};
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use csv_core::{ReadRecordResult, ReaderBuilder, Terminator};

use super::columns::{Columns, Header, looks_like_a_number};
use super::titles::is_plain_title;
use super::unended::{Unended, masked};

pub(crate) const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header must end within this much of the file, and be one of this many lines.
const HEAD_BYTES: u64 = 64 << 10;
const HEAD_LINES: usize = 32;
const MOST_ROW_BYTES: u64 = 1 << 20;
const CHUNK_LINES: u64 = 2_048;
const BUFFER_BYTES: usize = 256 << 10;

const UNJOIN: &str = "correct or remove the line, or if files were joined, give each to a command of its own";

/// What is wrong with a field that [is rounded](Records::rounded_among).
pub const ROUNDED: &str = "a spreadsheet has rounded a long number, as in 7.4E+22; use the original file, or open its columns as text";

/// How a number must be written.
pub const PLAIN: &str = "in the digits 0 to 9, with no point, unit or separator of thousands";

/// A line of the file, counted from 1 as an editor does.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct Line(pub u64);

/// A cursor over the rows of a file.
#[derive(Debug)]
pub struct Records<R> {
    input: BufReader<Chain<Cursor<Vec<u8>>, R>>,
    ending: u8,
    /// The present line.
    line: Line,
    text: Vec<u8>,
    /// Whether it has a line ending, or the first half of one.
    is_ended: bool,
    fields: Fields,
    bytes_read: u64,
    header: Header,
    titles: Vec<(Line, bool)>,
}

impl<R: Read> Records<R> {
    /// Finds the header, and stops on it.
    pub(crate) fn new(mut input: R, columns: &Columns) -> anyhow::Result<Self> {
        let mut head = Vec::new();
        input.by_ref().take(HEAD_BYTES).read_to_end(&mut head).context("cannot read the file")?;
        let ending = if head.contains(&b'\n') { b'\n' } else { b'\r' };
        let (header_line, separator, header) = find_header(&head, ending, columns)?;
        let mut records = Self {
            input: BufReader::with_capacity(BUFFER_BYTES, Cursor::new(head).chain(input)),
            ending,
            line: Line(0),
            text: Vec::new(),
            is_ended: true,
            fields: Fields::new(separator),
            bytes_read: 0,
            header,
            titles: Vec::new(),
        };
        while records.read_line()? && records.line < header_line {
            records.pass_title(header_line)?;
        }
        ensure!(records.fields.split(&records.text), "line {} does not end", header_line.0);
        Ok(records)
    }

    /// A spreadsheet that sorts the header with the rows puts rows above it.
    fn pass_title(&mut self, header_line: Line) -> anyhow::Result<()> {
        let is_whole = self.fields.split(&self.text);
        if is_whole && self.fields.is_blank() {
            return Ok(());
        }
        let required = self.header.required_places();
        let is_digits = |field: &[u8]| !field.is_empty() && field.iter().all(u8::is_ascii_digit);
        ensure!(
            !required.iter().all(|&place| is_digits(self.field_at(place))),
            "line {} looks like a row, but is above the header on line {}; move the header to the top, or if files were joined, give each to a command of its own",
            self.line.0,
            header_line.0
        );
        self.titles.push((self.line, is_plain_title(&self.text)));
        Ok(())
    }

    /// The lines above the header, and whether each can be no row. The first pass over a file must [screen](super::Screening) them.
    pub(super) fn titles(&self) -> &[(Line, bool)] {
        &self.titles
    }

    pub(super) fn header(&self) -> &Header {
        &self.header
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.header.place_of(name).is_some()
    }

    /// Moves to the next row, and returns its line. Empty rows are none.
    ///
    /// It fails at a line that does not have the shape of a row, as another file may begin there. That is no malformed row which
    /// could be skipped: the rows below it may have other columns, and its title may have run into the last value above it.
    pub fn advance(&mut self) -> anyhow::Result<Option<Line>> {
        while self.read_line()? {
            let (is_whole, line) = (self.fields.split(&self.text), self.line.0);
            if is_whole && self.fields.is_blank() {
                continue;
            }
            let (found, named) = (self.fields.count, self.header.named_width());
            if !self.is_ended && (!is_whole || found < named) {
                self.as_unended(None).ensure_whole(|_, _| false)?;
            }
            ensure!(
                is_whole,
                "line {line} does not end; look for a missing quote, or a line break in a field"
            );
            ensure!(
                !self.may_be_a_header(),
                "line {line} is no row, and may be a footer, or a second header or title; {UNJOIN}"
            );
            // An amount such as `1,250` moves the fields behind it, so nothing may stand to the right of the last named column.
            let is_beyond = self.fields.iter().skip(named).any(|field| !field.trim_ascii().is_empty());
            ensure!(
                !is_beyond && (found == named || found == self.header.width()),
                "line {line} has {found} fields, and the header has {named}; a field with a separator in it needs quotes, and a number \
                 must be written {PLAIN}; {UNJOIN}"
            );
            return Ok(Some(self.line));
        }
        Ok(None)
    }

    /// A header with another separator is one field, which may have run into the last of a row.
    fn may_be_a_header(&self) -> bool {
        let required = self.header.required_places();
        let numbers = required.iter().filter(|&&place| looks_like_a_number(self.fields.get(place))).count();
        let last = self.fields.get(self.fields.count - 1);
        let is_separator = |byte: &u8| SEPARATORS.contains(byte);
        numbers == 0
            || numbers < required.len() && self.header.is_rivalled_by(self.fields.iter())
            || last.iter().any(is_separator) && self.header.is_rivalled_by(last.split(is_separator))
    }

    /// The present row, if it has no line ending and a cut may have changed it. The first pass over a file must ask.
    pub(crate) fn unended(&self) -> Option<Unended> {
        if self.is_ended {
            return None;
        }
        let column = self.open_column()?;
        Some(self.as_unended(Some((column, self.field(column).into()))))
    }

    /// The column with which the present row ends, unless it is unused or a quote closes it.
    pub(crate) fn open_column(&self) -> Option<&'static str> {
        let place = self.fields.count - 1;
        let is_closed = self.text.trim_ascii().ends_with(b"\"") && !self.field_at(place).ends_with(b"\"");
        self.header.column_at(place).filter(|_| !is_closed)
    }

    fn as_unended(&self, last: Option<(&'static str, Vec<u8>)>) -> Unended {
        let fields = self.text.split(|&byte| byte == self.fields.separator).zip(0..);
        let fields = fields.map(|(field, place)| masked(field, self.header.column_at(place) == Some("card")));
        let shown = Vec::from_iter(fields).join(&char::from(self.fields.separator).to_string());
        Unended { line: self.line, shown, last }
    }

    /// Takes the next 2,048 lines, or fewer if they are long, for another thread to read.
    pub fn take_chunk(&mut self) -> anyhow::Result<Option<Records<Empty>>> {
        let (line, mut text) = (self.line, Vec::new());
        while self.line.0 < line.0 + CHUNK_LINES
            && text.len() < BUFFER_BYTES
            && self.append_line(&mut text)? > 0
        {}
        Ok((!text.is_empty()).then(|| Records {
            input: BufReader::new(Cursor::new(text).chain(std::io::empty())),
            ending: self.ending,
            line,
            text: Vec::new(),
            is_ended: true,
            fields: Fields::new(self.fields.separator),
            bytes_read: 0,
            header: self.header.clone(),
            titles: Vec::new(),
        }))
    }

    /// Returns how many bytes the next line has, with its ending.
    fn append_line(&mut self, text: &mut Vec<u8>) -> anyhow::Result<u64> {
        self.line.0 += 1;
        let read = self.input.by_ref().take(MOST_ROW_BYTES).read_until(self.ending, text);
        let bytes = read.with_context(|| format!("cannot read line {}", self.line.0))? as u64;
        self.bytes_read += bytes;
        Ok(bytes)
    }

    fn read_line(&mut self) -> anyhow::Result<bool> {
        let mut text = std::mem::take(&mut self.text);
        text.clear();
        let bytes = self.append_line(&mut text)?;
        self.text = text;
        ensure!(bytes < MOST_ROW_BYTES, "line {} has over {MOST_ROW_BYTES} bytes", self.line.0);
        self.is_ended = matches!(self.text.last(), Some(b'\n' | b'\r'));
        self.text.pop_if(|last| *last == self.ending);
        ensure!(
            !self.text.trim_ascii().contains(&b'\r') && !self.text.contains(&b'\n'),
            "line {} has a line break of another kind within it; save the file with one kind of line ending",
            self.line.0
        );
        Ok(bytes > 0)
    }

    /// How far into the file it has read.
    pub fn bytes_read(&self) -> u64 {
        self.bytes_read
    }

    /// Those of the present row, as they are written.
    pub fn fields(&self) -> impl Iterator<Item = &[u8]> {
        self.fields.iter()
    }

    /// A field of the present row. It is empty if the file has no such column.
    pub fn field(&self, name: &str) -> &[u8] {
        self.header.place_of(name).map_or(&[], |place| self.field_at(place))
    }

    pub(super) fn field_at(&self, place: usize) -> &[u8] {
        self.fields.get(place).trim_ascii()
    }

    pub fn parse<T: FromStr>(&self, name: &str) -> Option<T> {
        str::from_utf8(self.field(name)).ok()?.parse().ok()
    }

    /// The number in the column of accounts or of cards. A card's may be in groups, as it is printed.
    pub(crate) fn holder(&self, name: &str) -> Option<u64> {
        let ungrouped = || {
            let text =
                str::from_utf8(self.field(name)).ok().filter(|it| name == "card" && !it.starts_with('-'))?;
            text.replace(|it: char| it.is_whitespace() || it == '-', "").parse().ok()
        };
        self.parse(name).or_else(ungrouped)
    }

    /// The first of these columns in which a spreadsheet has saved a long number as `7.4E+22`, and so lost its last digits.
    pub fn rounded_among<'a>(&self, columns: &[&'a str]) -> Option<&'a str> {
        let is_rounded = |column: &&str| {
            let field = str::from_utf8(self.field(column)).unwrap_or_default();
            (field.contains("E+") || field.contains("e+")) && field.replace(',', ".").parse::<f64>().is_ok()
        };
        self.text.contains(&b'+').then(|| columns.iter().copied().find(is_rounded))?
    }
}

/// Returns the header's line and separator. Failing that, the error is about the line that is most like a header.
fn find_header(head: &[u8], ending: u8, columns: &Columns) -> anyhow::Result<(Line, u8, Header)> {
    ensure!(
        !head.contains(&0),
        "the file is not text in UTF-8; if it is UTF-16 or a workbook, save it as \"CSV UTF-8\""
    );
    let (mut splitters, mut nearest) = (SEPARATORS.map(Fields::new), (0, String::new()));
    for (text, line) in head.split(|&byte| byte == ending).take(HEAD_LINES).zip(1..) {
        for (fields, separator) in splitters.iter_mut().zip(SEPARATORS) {
            fields.split(text);
            let header = Header::new(fields.iter(), columns);
            let Some(fault) = header.fault(columns) else {
                // A faulty header that is followed by a sound one has rows between them.
                ensure!(nearest.0 < 2, nearest.1);
                return Ok((Line(line), separator, header));
            };
            if header.known_places().len() > nearest.0 {
                nearest = (header.known_places().len(), format!("the header on line {line} {fault}"));
            }
        }
    }
    ensure!(nearest.0 == 0, nearest.1);
    let required: Vec<_> = columns.required.iter().map(|group| group.join(" or ")).collect();
    let found = if head.trim_ascii().is_empty() { "the file is empty" } else { "the file has no header" };
    bail!(
        "{found}; its first line must name the columns {}, separated by commas, semicolons, tabs or bars",
        required.join(", ")
    )
}

/// The fields of one line, without their quotes.
#[derive(Debug)]
struct Fields {
    separator: u8,
    /// Its `clone` leaves out some of its tables, so a copy must be built anew.
    parser: csv_core::Reader,
    bytes: Vec<u8>,
    ends: Vec<usize>,
    count: usize,
}

impl Fields {
    fn new(separator: u8) -> Self {
        let parser = ReaderBuilder::new().delimiter(separator).terminator(Terminator::Any(b'\n')).build();
        Self { separator, parser, bytes: Vec::new(), ends: Vec::new(), count: 0 }
    }

    /// Takes a line without its ending. False if a quote is left open.
    fn split(&mut self, text: &[u8]) -> bool {
        let room = self.bytes.len().max(text.len() + 2);
        self.bytes.resize(room, 0);
        self.ends.resize(room, 0);
        self.parser.reset();
        self.count = 0;
        if text.trim_ascii().is_empty() || text == "\u{feff}".as_bytes() {
            return true;
        }
        let (_, _, written, ended) = self.parser.read_record(text, &mut self.bytes, &mut self.ends);
        let (result, .., last) =
            self.parser.read_record(b"\n", &mut self.bytes[written..], &mut self.ends[ended..]);
        self.count = ended + last;
        result == ReadRecordResult::Record
    }

    fn get(&self, place: usize) -> &[u8] {
        if place >= self.count {
            return &[];
        }
        &self.bytes[place.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[place]]
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.count).map(|place| self.get(place))
    }

    /// Some programs end a file with Ctrl-Z.
    fn is_blank(&self) -> bool {
        let is_invisible = |it: char| it.is_whitespace() || it == '\u{1a}';
        self.iter().all(|field| {
            !field.iter().any(u8::is_ascii_graphic)
                && str::from_utf8(field).is_ok_and(|it| it.chars().all(is_invisible))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLUMNS: Columns = Columns {
        required: &[&["account", "card"], &["amount"]],
        weighty: &["currency", "hold", "life_cycle"],
        optional: &["note"],
    };

    /// Each row as `LINE:ACCOUNT:AMOUNT`.
    fn read(text: impl AsRef<[u8]>) -> anyhow::Result<String> {
        let (mut records, mut rows) = (Records::new(text.as_ref(), &COLUMNS)?, Vec::new());
        while let Some(Line(line)) = records.advance()? {
            let [account, amount] = ["account", "amount"].map(|it| records.field(it).escape_ascii());
            rows.push(format!("{line}:{account}:{amount}"));
        }
        Ok(rows.join(" "))
    }

    #[test]
    fn a_file_is_read_as_spreadsheets_save_it() {
        for (text, rows) in [
            ("account;amount\r\n7;100\r\n8;5", "2:7:100 3:8:5"),
            ("account\tamount\tnote\n7\t100\ta, b; c\n", "2:7:100"),
            ("account|amount\r7|100\r", "2:7:100"),
            ("\u{feff}\"Amount\", ACCOUNT ,Card holder\n\"100\",7,\"Ada, \"\"A\"\"\"\n", "2:7:100"),
            ("sep=;\nMonday's 12\" file, by account;\n;\naccount;amount\n;\n\n7;100\n ; \n", "7:7:100"),
            (",account,amount,,\n0,7,100,,\n1,8,5\n", "2:7:100 3:8:5"),
            ("account,amount,note\n7,n/a,card\nTotal,12.50,\n8,5,a; b\n", "2:7:n/a 3:Total:12.50 4:8:5"),
            ("account,amount,note\n7,1,\"Debit card, full amount\"\n", "2:7:1"),
            ("account,amount,brand,note\n7,1,MASTERCARD,\"PARAMOUNT, LA\"\n", "2:7:1"),
            ("Monday, January 10, 2027\naccount,amount\n7,1\n", "3:7:1"),
            ("account,amount\n", ""),
            ("account,amount\n7,1\n\u{a0}\n\u{1a}", "2:7:1"),
            ("account,amount\n1\u{a0}001,1'250\n", "2:1\\xc2\\xa0001:1\\'250"),
        ] {
            assert_eq!(read(text).unwrap(), rows, "{text:?}");
        }
    }

    /// The refusal of a file's last row, by a reader to which only the note is harmless.
    fn doubt(text: &str) -> Option<String> {
        let check = || {
            let mut records = Records::new(text.as_bytes(), &COLUMNS)?;
            while records.advance()?.is_some() {
                records.unended().map(|row| row.ensure_whole(|column, _| column == "note")).transpose()?;
            }
            anyhow::Ok(())
        };
        check().err().map(|error| error.to_string())
    }

    #[test]
    fn a_last_row_without_an_ending_is_taken_only_if_no_cut_can_have_changed_it() {
        for text in [
            "account,amount\r\n7,100\r",
            "account,amount\n7,\"100\"",
            "account,amount,\n7,100,",
            "account,amount,note\n7,100,",
            "account,amount,town\n7,100,Par",
            "account,amount\n7,100\n, ",
        ] {
            assert_eq!(doubt(text), None, "{text:?}");
        }
        for (text, said) in [
            (
                "account,amount\n7,100",
                "line 2 has no line ending, and its `amount` may have lost its end\n    7,100\n",
            ),
            ("account,amount,\n7,100", "its `amount`"),
            ("account,amount\n7,", "its `amount`"),
            ("account,amount\n7,10\"", "its `amount`"),
            ("account,amount\n7,\"10", "lacks some fields\n    7,\"10\n"),
            ("account,amount,note\n7,100", "lacks some fields"),
            ("amount;card\n100;41111111", "    100;####1111\n"),
            ("account,amount\n4111 1111 1111 1234,1", "    #### #### #### 1234,1\n"),
        ] {
            assert!(doubt(text).is_some_and(|it| it.contains(said)), "{text:?}: {:?}", doubt(text));
        }
    }

    #[test]
    fn a_separator_in_an_amount_never_moves_it_to_another_column() {
        for text in ["account,amount\n7,1,250", "account,amount,\n7,1,250", "account,amount,note\n7,1,250,"] {
            assert!(read(text).unwrap_err().to_string().starts_with("line 2 has "), "{text:?}");
        }
    }

    #[test]
    fn only_a_cards_number_may_be_in_groups() {
        let holder = |column: &str, value: &str| {
            let text = format!("{column},amount\n{value},1\n");
            let mut records = Records::new(text.as_bytes(), &COLUMNS).unwrap();
            records.advance().unwrap().and(records.holder(column))
        };
        for value in
            ["4111 1111 1111 1234", "4111-1111-1111-1234", "4\u{a0}111\u{a0}111\u{a0}111\u{a0}111\u{a0}234"]
        {
            assert_eq!([holder("card", value), holder("account", value)], [Some(4111111111111234), None]);
        }
        assert_eq!(
            ["4111 **** **** 1234", "-1", "4111111111111234.0"].map(|it| holder("card", it)),
            [None; 3]
        );
    }

    #[test]
    fn joined_files_are_refused_however_they_meet() {
        let seconds = [
            "account,amount,note\n8,5,\n",
            "\u{feff}Amount,ACCOUNT,note\n5,8,\n",
            "\"sum\",\"holder\",\"text\"\n5,8,\n",
            "2026,amount,card\n1,5,4111111111111111\n",
            ",amount,account\n0,5,8\n",
            "Tuesday\naccount,amount,note\n8,5,\n",
            "20270110\naccount,amount,note\n",
            "amount;account;note\n5;8;\n",
            "amount;account;note\n",
            "amount,account\n5,8\n",
        ];
        for first in ["7,100,a\n", "7,100,a", "7,100,", "7,100,\"a\"", "7,10", "7"] {
            for second in seconds {
                let text = format!("account,amount,note\n{first}{second}");
                let error = read(&text).expect_err(&text).to_string();
                assert!(
                    error.contains("if files were joined") && !error.contains("4111"),
                    "{text:?}: {error}"
                );
            }
        }
    }

    #[test]
    fn an_error_names_its_cause() {
        let utf16: Vec<_> = "\u{feff}account,amount\n".encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert!(read(utf16).unwrap_err().to_string().contains("UTF-16"));
        for (text, cause) in [
            ("", "is empty"),
            ("4111111111111111,100\n", "has no header"),
            ("Title\naccount;amuont\n", "line 2 has no column `amount`; if `amuont` is that"),
            ("account,amount,Amount\n", "`amount` twice"),
            ("account,card,amount\n", "not both"),
            ("account,amount,curency\n", "`curency`, which looks like `currency`"),
            ("account,amount,Currency Code\n", "looks like `currency`"),
            ("account,amount,hold_id\n", "looks like `hold`"),
            ("account,amount,hodl\n7,1,2\naccount,amount\n", "looks like `hold`"),
            ("account,amount,note\r7,1,\r8,5,\n", "line 1 has a line break of another kind"),
            ("7,100\naccount,amount\n8,5\n", "line 1 looks like a row"),
            ("account,amount\n8,5\n(1 row)\n", "line 3 is no row, and may be a footer"),
            ("account,amount,note\n8,5,Ada, Ltd\n", "line 2 has 4 fields, and the header has 3"),
            ("account,amount,note\n7,1,\"a, b\"\n\n7,1,\"Chez Ada\n8,5,12\"\n", "line 4 does not end"),
            (&format!("account,amount\n7,{}", "1".repeat(2 << 20)), "line 2 has over"),
        ] {
            let error = read(text).unwrap_err().to_string();
            assert!(error.contains(cause) && !error.contains("4111"), "{cause}: {error}");
        }
    }
}
