//! What the commands share in how they print.

use std::fmt;
use std::io::{self, Write};
use std::sync::OnceLock;

use comfy_table::{Table, presets};
use config::Cluster;

/// A cluster with more nodes and routers than this is summed up, and not listed.
pub const MOST_LISTED: usize = 32;

/// Why the first line that was lost could not be written.
static LOST: OnceLock<io::Error> = OnceLock::new();

/// `println!`, except that a failure does not stop the command in the middle of its work. [`lost`] tells of it afterward.
macro_rules! say {
    () => { $crate::output::write_line(format_args!("")) };
    ($($text:tt)*) => { $crate::output::write_line(format_args!($($text)*)) };
}
pub(crate) use say;

pub fn write_line(text: fmt::Arguments<'_>) {
    if let Err(error) = writeln!(io::stdout(), "{text}") {
        _ = LOST.set(error);
    }
}

/// Why some of the output has not been written, if that is so.
pub fn lost() -> Option<&'static io::Error> {
    LOST.get()
}

/// The same, unless the reader has left of its own accord, as `head` does.
pub fn failure() -> Option<&'static io::Error> {
    lost().filter(|it| it.kind() != io::ErrorKind::BrokenPipe)
}

/// An error with its causes, leaving out those that its own text already gives.
pub fn one_sentence(error: &anyhow::Error) -> String {
    error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |sentence, cause| {
        if sentence.contains(&cause) { sentence } else { format!("{sentence}: {cause}") }
    })
}

/// Aligned columns with no borders.
pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// A size, rounded for reading.
pub fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).to_string()
}

/// A ledger time, in UTC.
pub fn date(time: types::UnixTime) -> String {
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + (time - types::UnixTime(0))).to_string()
}

/// A count with its thousands apart.
pub fn count(count: u64) -> String {
    indicatif::HumanCount(count).to_string()
}

/// Says what each node of a cluster may use.
pub fn say_budgets(cluster: &Cluster) {
    say!(
        "Each node may use {} for accounts, {} for the idempotency table and {} for its log.",
        size(cluster.budgets.account_memory),
        size(cluster.budgets.id_memory),
        size(cluster.tuning.log_bytes)
    );
}
