//! `clockwork feed`.

pub mod lines;
mod reach;

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use client::feed::{Change, FeedPosition, FeedReader, Sources};
use tls::Role;
use types::Slot;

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
    /// SLOT, or SLOT.PLACE
    #[arg(long, value_name = "POSITION")]
    from: Option<Start>,
    /// Go on behind the last record that you have, at SLOT.PLACE
    #[arg(long, value_name = "POSITION")]
    after: Option<FeedPosition>,
    /// End once everything that had been answered at the start is written, instead of following for ever
    #[arg(long)]
    until_now: bool,
    /// How to write the records. docs/feed.md describes each. For Parquet files, run `clockwork archive`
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
    Oldest,
    Now,
    At(FeedPosition),
}

impl FromStr for Start {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(match text {
            "start" => Self::At(FeedPosition::start_of(Slot(0))),
            "oldest" => Self::Oldest,
            "now" => Self::Now,
            _ => Self::At(text.parse().map_err(|_| "give start, oldest, now, a SLOT, or SLOT.PLACE")?),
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
    let mut out = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock());
    let followed = args.follow(&sources, args.start(&sources)?, |changes| {
        let written = changes.iter().try_for_each(|change| match args.format {
            Format::Binary => out.write_all(&change.to_bytes()),
            Format::Json => lines::write(change, &mut out),
        });
        written.and_then(|()| out.flush()).context("cannot write to standard output")
    });
    match followed {
        // With `--until-now`, success says that every record was written.
        Err(error) if is_broken_pipe(&error) && !args.until_now => Ok(ExitCode::SUCCESS),
        followed => followed.map(|()| ExitCode::SUCCESS),
    }
}

impl Args {
    fn start(&self, sources: &Sources) -> anyhow::Result<FeedPosition> {
        Ok(match self.from {
            Some(Start::Oldest) => sources.oldest()?,
            Some(Start::Now) => sources.now()?,
            Some(Start::At(position)) => position,
            None => self.after.expect("one of the two is required").next(),
        })
    }

    /// Gives `write` each batch, and an empty one now and then.
    fn follow(
        &self,
        sources: &Sources,
        from: FeedPosition,
        mut write: impl FnMut(&[Change]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let end = self.until_now.then(|| sources.answered()).transpose()?;
        let stop = Stop::on_signals()?;
        let mut reader = match self.after {
            Some(last) => FeedReader::start_after(sources, last)?,
            None => FeedReader::start(sources, from)?,
        };
        tracing::info!("reading the feed from {from}");
        while !end.is_some_and(|end| reader.has_passed(end)) {
            if stop.is_asked() {
                return end.map_or(Ok(()), |_| bail!("stopped before the end; go on from the last record"));
            }
            write(reader.read(BETWEEN_LOOKS)?)?;
        }
        Ok(())
    }
}

/// `head` has seen enough.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
