//! `clockwork feed`.

pub mod lines;
mod reach;

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use client::feed::{Bookmark, Change, FeedError, FeedPosition, FeedReader, HistoryId, Sources};
use tls::Role;
use types::{Malformed, Origin, ShardId, Slot};

use crate::cluster_file::ClusterFile;
use crate::feed_survey::FeedSurvey;
use crate::output::say;
use crate::stop::Stop;

const BETWEEN_LOOKS: Duration = Duration::from_millis(50);
const OUTPUT_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("task").required(true).args(["from", "after", "reach", "give_up_through"]))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Where to begin: `start` (the cluster's first change), `oldest` (as far back as the feed reaches), `now`, a
    /// SLOT, or a record's bookmark
    #[arg(long, value_name = "POSITION")]
    from: Option<Start>,
    /// Go on behind the last record that you have. It is refused unless the cluster still has all that came up to there
    #[arg(long, value_name = "BOOKMARK")]
    after: Option<Point>,
    /// End once everything that had been answered at the start is written, instead of following for ever
    #[arg(long)]
    until_now: bool,
    /// How to write the records. docs/gateways/feed.md describes each. For Parquet files, run `clockwork archive`
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Give up when a shard has had no serving replica for this long
    #[arg(long, value_name = "S", default_value_t = 60)]
    patience_seconds: u64,
    /// Only show how far back each node's feed reaches, after each has read all of it in search of damage
    #[arg(long)]
    reach: bool,
    /// Only let the nodes drop the changes up to this slot, although the archive lacks them. It takes the archiver's certificate
    #[arg(long, value_name = "SLOT")]
    give_up_through: Option<u64>,
    // This saves reading the whole feed, which takes 7 minutes for 50 GiB at the set rate. It is off because damage
    // that nobody has read yet then goes unseen. Turn it on for a quick look, but never before a disk is erased. See
    // journal/decisions/feed-integrity.md.
    /// With --reach, answer at once, from the damage that the nodes already know of
    #[arg(long, requires = "reach")]
    no_scrub: bool,
    /// With --reach, print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
enum Format {
    /// One JSON object on each line of standard output
    #[default]
    Json,
    /// Records of 104 bytes on standard output
    Binary,
}

#[derive(Clone, Copy, Debug)]
enum Start {
    Beginning,
    Oldest,
    Now,
    At(Point),
}

/// A point in the feed, as it was given.
#[derive(Clone, Copy, Debug)]
enum Point {
    Bare(FeedPosition),
    Bookmarked(Bookmark),
}

impl FromStr for Point {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        if text.contains('@') { text.parse().map(Self::Bookmarked) } else { text.parse().map(Self::Bare) }
    }
}

impl FromStr for Start {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(match text {
            "start" => Self::Beginning,
            "oldest" => Self::Oldest,
            "now" => Self::Now,
            _ => Self::At(text.parse().map_err(|_| "give start, oldest, now, a SLOT, or a bookmark")?),
        })
    }
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let credentials = cluster.credentials_for(Role::Settlement)?.watch()?;
    let sources = Sources::follow(credentials, cluster.follow_feed())?
        .with_patience(Duration::from_secs(args.patience_seconds));
    if let Some(slot) = args.give_up_through {
        ensure!(
            sources.confirm_archived(Slot(slot)),
            "not every shard took that; each must serve, and --identity must be that of the `archiver` in the cluster file"
        );
        say!("The nodes may drop the changes up to slot {slot}.");
        return Ok(ExitCode::SUCCESS);
    }
    if args.reach {
        let survey = FeedSurvey::take(&cluster, &sources, |_, _| !args.no_scrub);
        return Ok(reach::show(&cluster, &survey, args.json));
    }
    match args.follow(&sources) {
        // With `--until-now`, success says that every record was written.
        Err(error) if is_broken_pipe(&error) && !args.until_now => Ok(ExitCode::SUCCESS),
        followed => followed.map(|()| ExitCode::SUCCESS),
    }
}

impl Args {
    fn start(&self, sources: &Sources) -> Result<(FeedReader, FeedPosition), FeedError> {
        let from = match (self.from, self.after) {
            (Some(start @ (Start::Beginning | Start::Oldest)), _) => {
                let first =
                    if matches!(start, Start::Oldest) { sources.oldest()? } else { sources.beginning()? };
                if let Some(Origin { slot, .. }) =
                    sources.lineage(ShardId(0))?.origin.filter(|it| it.slot.next() == first.slot)
                {
                    tracing::warn!(
                        "this cluster was restored, so its changes add to the balances of its backup; this feed has none up to slot {slot}"
                    );
                }
                Point::Bare(first)
            }
            (Some(Start::Now), _) => Point::Bare(sources.now()?),
            (Some(Start::At(point)), _) => point,
            (None, Some(Point::Bookmarked(last))) => Point::Bookmarked(last.next()),
            (None, Some(Point::Bare(last))) => return Err(FeedError::NoBookmark(last)),
            (None, None) => unreachable!("one of the two is required"),
        };
        Ok(match from {
            Point::Bare(from) => (FeedReader::start(sources, from)?, from),
            Point::Bookmarked(from) => (FeedReader::start_at(sources, from)?, from.position),
        })
    }

    fn follow(&self, sources: &Sources) -> anyhow::Result<()> {
        const UNWRITABLE: &str = "cannot write to standard output";
        let (mut reader, from) = self.start(sources)?;
        let end = self.until_now.then(|| sources.answered()).transpose()?;
        let stop = Stop::on_signals()?;
        tracing::info!("reading the feed from {from}");
        let mut bookmarks = reader.bookmarks();
        let mut out = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock());
        while !end.is_some_and(|end| reader.has_passed(end)) {
            if stop.is_asked() {
                return end.map_or(Ok(()), |_| bail!("stopped before the end; go on from the last record"));
            }
            for change in reader.read(BETWEEN_LOOKS)? {
                let bookmark = bookmarks.of(change.position);
                match self.format {
                    Format::Binary => out.write_all(&record_of(change, bookmark.history)),
                    Format::Json => lines::write(change, Some(bookmark), &mut out),
                }
                .context(UNWRITABLE)?;
            }
            out.flush().context(UNWRITABLE)?;
        }
        Ok(())
    }
}

fn record_of(change: &Change, history: HistoryId) -> [u8; Change::BYTES] {
    let mut record = change.to_bytes();
    record[Change::BYTES - HistoryId::BYTES..].copy_from_slice(&history.0);
    record
}

/// `head` has seen enough.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
