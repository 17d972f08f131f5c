//! `clockwork archive expire`.

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use admin::exceptions::prepare_expiry;
use anyhow::ensure;
use archive::{Archive, Expiry, Limits, format_time, parse_time};
use types::UnixTime;

use super::exceptions::{Books, RATE};
use crate::cluster_file::ClusterFile;
use crate::output::{count, say};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It first says what would go. On a terminal it then asks, and elsewhere it removes nothing without --yes."
)]
pub struct Expire {
    /// Remove the changes from before this date or time, in UTC, such as 2027-01-05
    #[arg(long, value_name = "DATE", value_parser = parse_time)]
    before: UnixTime,
    /// The archive's folder, or s3://BUCKET/PREFIX [default: `archive` in the cluster file]
    #[arg(long, visible_alias = "to", value_name = "DIR")]
    archive: Option<String>,
    /// The archivers' --file-records, if that is over the default
    #[arg(long, value_name = "N", default_value_t = Limits::default().records)]
    file_records: usize,
    /// Only say what would go
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Remove them without asking
    #[arg(long)]
    yes: bool,
}

impl Expire {
    pub fn run(&self, cluster: &ClusterFile) -> anyhow::Result<ExitCode> {
        let place = cluster.archive(self.archive.as_ref(), "--archive")?;
        self.preview(archive::preview_expiry(&place, self.before)?);
        if self.dry_run {
            return Ok(ExitCode::SUCCESS);
        }
        ensure!(self.yes || ask()?, "nothing was removed; add --yes to remove those changes for good");
        let connect = || Books::sender(&cluster.load()?, RATE);
        prepare_expiry(&Archive::at(place.clone()), self.before, connect)?;
        let files =
            archive::expire(place, self.before, Limits { records: self.file_records, ..Limits::default() })?;
        say!(
            "The archive has nothing from before {} any more. Published files removed: {files}.",
            format_time(self.before)
        );
        Ok(ExitCode::SUCCESS)
    }

    fn preview(&self, Expiry { most_changes, all_changes, oldest, end }: Expiry) {
        let [before, end] = [self.before, end].map(format_time);
        let Some(oldest) = oldest.map(format_time) else {
            return say!("The archive has no change from before {before}, and reaches to {end}.");
        };
        say!(
            "To be removed: up to {} of the archive's {} changes, from {oldest} until {before}. It reaches to {end}.\n\
             No lookup or query finds them afterward, and a late row or message of a purchase from that time needs a person.",
            count(most_changes),
            count(all_changes)
        );
    }
}

/// Whether somebody at a terminal agrees.
fn ask() -> io::Result<bool> {
    let mut answer = String::new();
    if io::stdin().is_terminal() {
        eprint!("This cannot be undone. Type yes to go on: ");
        io::stdin().read_line(&mut answer)?;
    }
    Ok(answer.trim().eq_ignore_ascii_case("yes"))
}
