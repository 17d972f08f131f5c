//! `clockwork archive`.

use std::net::{SocketAddr, TcpListener};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use admin::backup::{Backup, BackupError, When};
use admin::bulk::Sender;
use admin::exceptions::{Cases, await_archive, complete_binding};
use anyhow::{Context, anyhow};
use archive::{Archive, Limits, Options, Place, Status, Writer};
use client::feed::Sources;
use config::Cluster;
use net::host::{Allocator, Priority};
use net::http::{self, Response};
use net::metrics::Exposition;
use tls::Credentials;
use types::ShardId;

use super::exceptions::{Books, RATE};
use super::expire::Expire;
use super::restore::notice_of;
use crate::cluster_file::ClusterFile;
use crate::output::say;
use crate::stop::Stop;

/// How long a shard may have no replica that serves before the archiver says so, and starts a new reader.
const PATIENCE: Duration = Duration::from_secs(5);
/// With `--until-now` it gives up instead, so it waits as long as `clockwork feed` does.
const PATIENCE_UNTIL_NOW: Duration = Duration::from_secs(60);
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
/// Prometheus gives up a scrape after its interval, which is 5 s in deploy/prometheus.yml.
const PATIENCE_OF_A_SCRAPE: Duration = Duration::from_secs(4);

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Kill it at any time: the same command resumes it. Run it on several hosts, and they divide the shards. \
                  docs/operating/archive.md is the guide.",
    args_conflicts_with_subcommands = true
)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    cluster: ClusterFile,
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_ variables. Use a disk that no node uses [default: `archive` in the cluster file]
    #[arg(long, value_name = "DIR")]
    to: Option<String>,
    /// End once everything that had been answered at the start is archived, instead of following for ever
    #[arg(long)]
    until_now: bool,
    /// Publish a Parquet file with at most about this many records
    #[arg(long, value_name = "N", default_value_t = Limits::default().records)]
    file_records: usize,
    /// Publish a Parquet file when its first record is this old. Lookups do not wait for that
    #[arg(long, value_name = "S", default_value_t = Limits::default().age.as_secs())]
    file_seconds: u64,
    /// Serve /metrics here, as plain HTTP for anybody, such as 0.0.0.0:7406
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    // This lets archiving go on when the nodes no longer have the next changes. It is off because the gap stays for
    // good. Nothing was measured. Turn it on for one start, once no replica has those changes, or when the feed began
    // after the cluster did. See journal/decisions/archive.md and journal/bugs/another-archive-lets-the-feed-go.md.
    /// Go on although the feed no longer reaches back to where the archive ends
    #[arg(long)]
    accept_gap: bool,
    // This keeps one archive across a restore. It is off because it moves changes out of the archive, which would be
    // wrong if the archiver had only been given the wrong cluster. Nothing was measured. Turn it on for the first start
    // after a restore. See journal/bugs/restore-guesses-what-the-archive-has-lost.md.
    /// Go on with the archive of the cluster from whose backup this one was restored. What that cluster decided after
    /// the backup is moved to lost/
    #[arg(long)]
    after_restore: bool,
    /// With --after-restore: that backup, if the restore was not told of the archive, or if this host has it in another place
    #[arg(long, value_name = "PLACE", requires = "after_restore")]
    backup: Option<String>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Remove the archive's old changes for good, while archivers go on
    Expire(Expire),
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    // Every thread inherits it, so a node on the same machine always runs first.
    Priority::Background.adopt();
    Allocator::use_huge_pages_for_large_buffers();
    if let Some(Command::Expire(expire)) = &args.command {
        return expire.run(&args.cluster);
    }
    let cluster = args.cluster.load()?;
    let credentials = cluster.credentials_of_archiver()?.watch()?;
    server::check_version(&cluster, &credentials)?;
    let patience = if args.until_now { PATIENCE_UNTIL_NOW } else { PATIENCE };
    let sources = Sources::follow(credentials.clone(), cluster.follow_feed())?.with_patience(patience);
    let (place, stop) = (args.cluster.archive(args.to.as_ref(), "--to")?, Stop::on_signals()?);
    let limits = Limits { records: args.file_records, age: Duration::from_secs(args.file_seconds) };
    let writer = Arc::new(if args.after_restore {
        Writer::open_after_restore(place.clone(), cluster.id, limits, &sources)?
    } else {
        Writer::open(place.clone(), cluster.id, limits)?
    });
    if let Some(backup) = args.open_backup(&writer, &cluster, &sources)? {
        backup.make_room(&writer, cluster.id)?;
        if !args.accept_gap {
            backup.fill(&place).context(
                "the archive lacks changes that only the backup has, and they could not be added; run this again, or add \
                 --accept-gap to go on without them",
            )?;
        }
        notice_of(&backup, &cluster, &place)?.post(&place)?;
    }
    if let Some(address) = args.metrics {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        say!("Serving metrics at http://{}/metrics", listener.local_addr()?);
        let (archive, writer) = (Arc::new(Archive::at(place.clone())), writer.clone());
        let open = count_open_exceptions(archive.clone(), writer.clone())?;
        let status = read_status_on_demand(archive)?;
        thread::Builder::new().name("monitor".into()).spawn(move || {
            http::serve(listener, move |path| page(&status, &writer, &open, &credentials, path))
        })?;
    }
    let &Args { until_now, accept_gap, .. } = args;
    let options = Options { until_now, accept_gap, confirms: is_awaited(&cluster, &place) };
    let binds = args.after_restore || accept_gap;
    if binds && !until_now {
        let (cluster, place) = (cluster.clone(), place.clone());
        thread::Builder::new().name("resolutions".into()).spawn(move || {
            let archive = Archive::at(place).of_cluster(cluster.id);
            while !await_archive(&archive, Duration::MAX).is_ok_and(|reached| reached.is_ok()) {
                thread::sleep(BETWEEN_LOOKS);
            }
            bind_restored_resolutions(&archive, || Books::sender(&cluster, RATE));
        })?;
    }
    archive::follow(writer, cluster.id, &sources, options, || stop.is_asked())?;
    if binds && until_now {
        let is_bound = AtomicBool::new(false);
        let follow_meanwhile = || {
            let (writer, options) =
                (Writer::open(place.clone(), cluster.id, limits)?, Options { until_now: false, ..options });
            archive::follow(writer, cluster.id, &sources, options, || {
                is_bound.load(Relaxed) || stop.is_asked()
            })
        };
        thread::scope(|scope| {
            // The archive must keep up with the ledger for that.
            bind_restored_resolutions(&Archive::at(place.clone()).of_cluster(cluster.id), || {
                Books::sender(&cluster, RATE).inspect(|_| _ = scope.spawn(follow_meanwhile))
            });
            is_bound.store(true, Relaxed);
        });
    }
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// The backup that the cluster was restored from, if one was given, or if the archive needs changes that only that has.
    fn open_backup(
        &self,
        writer: &Writer,
        cluster: &Cluster,
        sources: &Sources,
    ) -> anyhow::Result<Option<Backup>> {
        if let Some(name) = &self.backup {
            return open_origin(name, sources).map(Some);
        }
        match writer.needed_backup(cluster.id, sources)?.map(|name| open_origin(&name, sources)) {
            Some(Err(error)) if self.accept_gap => {
                tracing::warn!("going on without the backup: {error:#}");
                Ok(None)
            }
            backup => backup.transpose().context(
                "the archive lacks changes that only the backup has; give --backup with its place as seen from this host, or \
                 --accept-gap if it is gone",
            ),
        }
    }
}

/// A shard that is restored from an earlier release's backup waits for the archive's resolutions.
fn bind_restored_resolutions(archive: &Archive, connect: impl FnOnce() -> anyhow::Result<Sender>) {
    if let Err(error) = connect().and_then(|mut sender| complete_binding(&mut sender, archive)) {
        tracing::warn!(
            "{error:#}; if the cluster was restored from an earlier release's backup, its shards refuse the events of earlier purchases \
             until you run `clockwork upgrade --finalize` where an issuer's certificate is"
        );
    }
}

/// The backup at `name`, if the cluster was restored from it. Another would be passed over, and nothing be taken out.
fn open_origin(name: &str, sources: &Sources) -> anyhow::Result<Backup> {
    let other = || {
        anyhow!(
            "this cluster was not restored from {name}; give --backup the place of the backup that it was restored from"
        )
    };
    let origin = sources.lineage(ShardId(0))?.origin.ok_or_else(other)?;
    match Backup::open_at(Place::at(name)?, When::Slot(origin.slot)) {
        Ok(backup) if backup.summary().cluster == origin.cluster => Ok(backup),
        Ok(_) | Err(BackupError::NotContinuous(..)) => Err(other()),
        Err(error) => Err(error.into()),
    }
}

/// Whether the nodes keep the feed for the archive at `place`. A second archive must not let them drop what the first lacks.
fn is_awaited(cluster: &Cluster, place: &Place) -> bool {
    let why_not = match (&cluster.archiver, &cluster.archive) {
        (None, _) => "no `archiver`".into(),
        (_, Some(name)) if !place.is_called(name) => format!("{name} as its `archive`"),
        _ => return true,
    };
    tracing::warn!(
        "the cluster file names {why_not}, so the nodes may drop changes before they are archived here"
    );
    false
}

/// Starts a thread that keeps the count. The last count stands while the archive cannot be read, and there is none before the first.
fn count_open_exceptions(
    archive: Arc<Archive>,
    writer: Arc<Writer>,
) -> anyhow::Result<Arc<Mutex<Option<usize>>>> {
    let open = Arc::new(Mutex::new(None));
    let count = open.clone();
    thread::Builder::new().name("exceptions".into()).spawn(move || {
        loop {
            let began = Instant::now();
            match Cases::count_open(&archive) {
                Ok(found) => *count.lock().unwrap() = Some(found),
                Err(error) => {
                    tracing::warn!("cannot count the open exceptions: {error:#}");
                    error.chain().filter_map(|it| it.downcast_ref()).for_each(|it| writer.look_into(it));
                }
            }
            thread::sleep((20 * began.elapsed()).clamp(Duration::from_secs(5), Duration::from_secs(300)));
        }
    })?;
    Ok(open)
}

/// Starts a thread that reads the manifest when asked. A bucket that does not answer must not make the archiver seem down.
fn read_status_on_demand(archive: Arc<Archive>) -> anyhow::Result<impl Fn() -> Option<Status>> {
    let (ask, asked) = mpsc::sync_channel::<mpsc::Sender<_>>(1);
    thread::Builder::new()
        .name("status".into())
        .spawn(move || asked.iter().for_each(|reply| _ = reply.send(archive.status().ok())))?;
    Ok(move || {
        let (reply, status) = mpsc::channel();
        ask.try_send(reply).ok()?;
        status.recv_timeout(PATIENCE_OF_A_SCRAPE).ok()?
    })
}

/// It reads the manifest, and so tells what an edge would find.
fn page(
    status: impl Fn() -> Option<Status>,
    writer: &Writer,
    open: &Mutex<Option<usize>>,
    credentials: &Credentials,
    path: &str,
) -> Response {
    if path != "/metrics" {
        return Response::text(Response::NOT_FOUND, "try /metrics");
    }
    let (mut page, status) = (Exposition::default(), status().unwrap_or_default());
    page.versions();
    let seconds = status.shards.iter().map(|(shard, it)| (shard.0, it.through.time.millis() as f64 / 1e3));
    let help = "The ledger time up to which the archive has every change, or 0 if it cannot be read";
    page.gauge(
        "archive_complete_timestamp_seconds",
        help,
        seconds.clone().map(|(_, it)| it).reduce(f64::min).unwrap_or(0.0),
    );
    page.gauges("archive_shard_complete_timestamp_seconds", "The same for one shard");
    for (shard, seconds) in seconds {
        page.sample(&[("shard", &shard.to_string())], seconds);
    }
    page.gauge("archive_archivers", "How many archivers share this archive", status.archivers.len());
    let help = "How many sequences of late changes a lookup reads. It grows while merging is behind";
    page.gauge("archive_late_runs", help, status.late_runs);
    let help = "How many exceptions wait for a person. It stops counting at some tens of thousands";
    if let Some(open) = *open.lock().unwrap() {
        page.gauge("archive_open_exceptions", help, open);
    }
    let help = "How many files are known to be missing or damaged. Each archiver counts only a few";
    page.gauge("archive_broken_files", help, status.broken_files.len());
    page.counter("archive_exceptions", "The exceptions that this archiver has archived", writer.exceptions());
    let expires = credentials.certificate().expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    page.gauge("archive_certificate_expiry_timestamp_seconds", "When its certificate expires", expires);
    Response { status: Response::OK, content_type: Exposition::CONTENT_TYPE, body: page.finish() }
}
