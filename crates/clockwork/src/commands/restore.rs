//! `clockwork restore`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};
use std::{env, fs};

use admin::backup::{Backup, Rebuilt, Summary, When};
use anyhow::{Context, ensure};
use archive::{BackupHistory, Notice};
use config::{Cluster, Override};
use harness::{Layout, LocalCluster};
use place::Place;
use tls::Role;
use types::{Configuration, Currency, Epoch, Slot, UnixTime};

use super::backup::{Moment, report};
use super::request::parse_currency;
use super::succession::Gone;
use crate::archive_notice::ArchiveNotice;
use crate::cluster_file::{ClusterFile, names, select};
use crate::output::date;

const WAYS: &str = "\
On one machine:
  clockwork restore --from PLACE [--at TIME] --dir D [--shards P] [--archive OLD/archive]
  cp OLD/card.key D
  clockwork dev --dir D
  clockwork archive --cluster D/cluster.toml --after-restore    if you gave --archive
On several:
  clockwork init --no-configuration --hosts ...
  clockwork restore --from PLACE --old-cluster-is-gone OLD/cluster.toml    before you hand out the files
  clockwork restore --from PLACE --name r0s0    on each node's host, before that node starts
  clockwork restore --from PLACE --configuration       once, when all voters run
With a continuous backup, give each of those the same --at-slot.

Whatever the old cluster did after the backup is not in the new one. Stop the old one first.";

#[derive(Debug, clap::Args)]
#[command(after_help = WAYS, group = clap::ArgGroup::new("task"), group = clap::ArgGroup::new("any").args(["dir", "name", "configuration", "old_cluster_is_gone"]).required(true).multiple(true))]
pub struct Args {
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    #[command(flatten)]
    moment: Moment,
    /// Make a whole new cluster on this machine, in this new folder, for `clockwork dev` to run
    #[arg(long, group = "task")]
    dir: Option<PathBuf>,
    /// With --dir: replicas of each shard
    #[arg(long, value_name = "R", default_value_t = 2, conflicts_with_all = ["name", "configuration"])]
    replicas: u8,
    /// With --dir: the number of shards [default: as many as the backup has]
    #[arg(long, value_name = "P", conflicts_with_all = ["name", "configuration"])]
    shards: Option<u16>,
    /// With --dir: the number of spares [default: one fewer than the replicas]
    #[arg(long, value_name = "N", conflicts_with_all = ["name", "configuration"])]
    spares: Option<u16>,
    /// With --dir: set any key of the cluster file, such as `id_memory=2GiB`. Sizes otherwise fit this machine
    #[arg(long = "set", value_name = "KEY=VALUE", conflicts_with_all = ["name", "configuration"])]
    overrides: Vec<Override>,
    /// Fill the data folders of these nodes of the new cluster in --cluster. They are on this machine
    #[arg(long, value_name = "NODES", value_delimiter = ',', group = "task")]
    name: Vec<String>,
    /// Create the configurations of the new cluster in --cluster, on its voters, which must all run
    #[arg(long, group = "task")]
    configuration: bool,
    /// Let the gateways and issuers of the cluster with this file keep their certificates. Give the one that served last. It needs that cluster's
    /// certificate folder, and is refused while the cluster answers. Without --dir, this is a step of its own for the new cluster in --cluster
    #[arg(long, value_name = "OLD_FILE", conflicts_with_all = ["name", "configuration"])]
    old_cluster_is_gone: Option<PathBuf>,
    /// Give this currency to every account that has none, such as 978 for the euro. With --name, give every node the same
    #[arg(long, value_parser = parse_currency, conflicts_with = "configuration")]
    currency: Option<Currency>,
    /// Go on although requests up to this slot replay with other results than they were answered with. Use it only as the runbook's
    /// "A replay differs" says
    #[arg(long, value_name = "SLOT")]
    trust_replay_through: Option<u64>,
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    notice: ArchiveNotice,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let mut backup = args.moment.open(&args.from)?;
    let slot = backup.summary().slot;
    ensure!(
        (args.name.is_empty() && !args.configuration)
            || !backup.is_continuous()
            || args.moment.when() != When::Latest,
        "every machine must restore the same moment, and the latest may still move; give each of them --at-slot {slot}"
    );
    backup.trust_replay_through = args.trust_replay_through.map(Slot);
    let gone =
        args.old_cluster_is_gone.as_ref().map(|file| Gone::confirm(file, backup.summary())).transpose()?;
    let (rebuilt, conclusion) = if let Some(folder) = &args.dir {
        let rebuilt = in_new_folder(folder, || args.restore_whole(&backup, folder, gone))?;
        (
            rebuilt,
            format!(
                "Restored it. To start the new cluster, copy the old card.key into its folder, and run `clockwork dev --dir {}`.",
                folder.display()
            ),
        )
    } else if let Some(gone) = gone {
        let heir = args.cluster.load()?;
        (Vec::new(), gone.bequeath(&heir).inspect(|_| gone.point_to(&heir))?)
    } else if args.configuration {
        create_configuration(&backup, &args.cluster.load()?, &args.notice)?;
        (
            Vec::new(),
            "Created the configuration. The nodes will serve once each shard has a restored folder.".into(),
        )
    } else {
        let cluster = args.cluster.load()?;
        let nodes = select(&cluster, args.name.iter().map(String::as_str))? & cluster.grid.nodes();
        ensure!(!nodes.is_empty(), "a spare starts with an empty folder; name a node");
        // No option has a part in this, since every host must make the same folders.
        let keeps_archive = cluster.archive.is_some() || cluster.archiver.is_some();
        (
            backup.restore(&cluster, nodes, args.currency, keeps_archive)?,
            format!("Restored {}, which can now start.", names(&cluster, nodes)),
        )
    };
    report(backup.summary(), &rebuilt, &[], &conclusion, args.json);
    let times = rebuilt.iter().filter_map(|it| Some(it.stats.calendar?.time));
    if let Some(time) = times.max().or(backup.latest_ledger_time()) {
        tracing::info!("{}", jump_from(time, UnixTime(0) + UNIX_EPOCH.elapsed()?));
    }
    Ok(ExitCode::SUCCESS)
}

/// The operator should see the jump of ledger time before any process starts.
fn jump_from(then: UnixTime, now: UnixTime) -> String {
    let about = |span: Duration| humantime::format_duration(Duration::from_secs(span.as_secs()));
    if now + Duration::from_secs(1) < then {
        return format!(
            "this machine's clock is {} behind the backup, so ledger time will stand still until then, and new IDs may be too \
             old; set the clock before you start the cluster",
            about(then - now)
        );
    }
    format!(
        "ledger time must jump forward by {}, to this machine's {}, and holds that end before then will expire; `clockwork dev` \
         does that at once; otherwise check the clocks and run `clockwork recover accept-time`, or it takes half that long",
        about(now - then),
        date(now)
    )
}

/// A failure takes the folder away again, so that the command can be repeated with other sizes.
fn in_new_folder<T>(folder: &Path, fill: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    ensure!(!folder.exists(), "{} exists; restore into a new folder", folder.display());
    durable::create_folder(folder, 0o777).with_context(|| format!("cannot create {}", folder.display()))?;
    fill().inspect_err(|_| _ = fs::remove_dir_all(folder))
}

impl Args {
    fn restore_whole(
        &self,
        backup: &Backup,
        folder: &Path,
        gone: Option<Gone>,
    ) -> anyhow::Result<Vec<Rebuilt>> {
        let old = backup.summary().settings;
        let spares = self.spares.unwrap_or(self.replicas.saturating_sub(1).into());
        let grid = config::grid(
            self.replicas,
            self.shards.unwrap_or(backup.summary().shards().count() as u16),
            0,
            spares.into(),
        )?;
        let window = Override::new("retry_window_millis", old.retry_window_millis);
        let archive = self.notice.place_for_new_file()?.map(|place| Override::new("archive", place));
        let keeps_archive = archive.is_some();
        let overrides = [&[window], archive.as_slice(), &self.overrides[..]].concat();
        let layout = Layout::for_development(grid, folder, &overrides)?.without_configuration();
        let local = LocalCluster::create(&env::current_exe()?, folder, &layout)?;
        let cluster = local.cluster();
        self.notice.expect_named(cluster, backup.summary().has_archive)?;
        if let Some(gone) = &gone {
            tracing::info!("{}", gone.bequeath(cluster)?);
        }
        let rebuilt = backup.restore(cluster, grid.nodes(), self.currency, keeps_archive)?;
        self.notice.post_with(cluster, |place| notice_of(backup, cluster, place))?;
        arbiter::initialize_with(cluster, &backup.summary().configurations_for(cluster)?)?;
        gone.inspect(|it| it.point_to(cluster));
        Ok(rebuilt)
    }
}

/// First adds to the `archive` what only the backup has, as the notice tells what is still missing then.
pub fn notice_of(backup: &Backup, restored: &Cluster, archive: &Place) -> anyhow::Result<Notice> {
    let &Summary { cluster, slot, .. } = backup.summary();
    // This host may be too small for that, which must not stop a restore.
    backup
        .fill(archive)
        .unwrap_or_else(|error| tracing::warn!("cannot fill the archive from the backup: {error}"));
    // If the archive cannot be read, posting the notice fails too, and says what to do.
    let end = archive::end_of(archive, cluster).ok().flatten();
    let unchanged_after = end.filter(|&end| end < slot && has_all_changes(backup, end));
    Ok(Notice::RestoreAs(restored.id, BackupHistory { unchanged_after, ..backup.history()? }))
}

/// Whether an archive that ends at `end`, before the backup, is known to lack nothing. This host may be too small to find out, which
/// must not stop a restore.
fn has_all_changes(backup: &Backup, end: Slot) -> bool {
    let is_unchanged = backup.is_unchanged_after(end).unwrap_or_else(|error| {
        tracing::warn!("cannot compare the backup with the archive: {error}");
        false
    });
    if !is_unchanged {
        tracing::warn!(
            "the archive ends at slot {end}, and the backup may have later changes; across that gap, late requests from before \
             the restore are refused for good; to close it, start the old cluster without its gateways, and run `clockwork archive \
             --until-now` on it before --after-restore"
        );
    }
    is_unchanged
}

/// A first configuration, given to a shard that has moved on, would let an epoch be decided twice.
///
/// The shards' configurations are created one by one, and each shard starts at once. So a run that was interrupted can be repeated.
fn create_configuration(backup: &Backup, cluster: &Cluster, notice: &ArchiveNotice) -> anyhow::Result<()> {
    let (grid, mut configurations) = (cluster.grid, backup.summary().configurations_for(cluster)?);
    let mut arbiter = arbiter::connect(cluster, cluster.credentials_for(Role::Operator)?);
    let existing: Vec<_> = arbiter.report_all()?.into_iter().map(|report| report.configuration).collect();
    ensure!(
        existing.len() == configurations.len(),
        "this cluster is not new, as one of its shards has been split"
    );
    let epoch = configurations[0].epoch;
    existing
        .iter()
        .flatten()
        .try_for_each(|found| ensure_is_restored(found, &configurations[found.shard.index()]))?;
    // The cluster's own chain is begun last.
    ensure!(
        existing.iter().any(|found| found.as_ref().is_none_or(|found| found.epoch == epoch))
            || arbiter.cluster_record()?.is_none(),
        "this cluster is not new, as every shard has been restored and has run"
    );
    let lacking = grid.nodes().filter(|node| existing[grid.shard_of(node).index()].is_none());
    super::init::ensure_no_node_is_past(cluster, lacking, epoch)?;
    notice.expect_named(cluster, backup.summary().has_archive)?;
    notice.post_with(cluster, |place| notice_of(backup, cluster, place))?;
    // A shard that has begun stays as it is.
    existing.into_iter().flatten().for_each(|found| configurations[found.shard.index()] = found.clone());
    Ok(arbiter.begin(&configurations)?)
}

/// The first cut has the backup's digest. Once the shard has forgotten that cut, only the offset is left, which goes by the backup's time.
fn ensure_is_restored(found: &Configuration, first: &Configuration) -> anyhow::Result<()> {
    const ADVICE: &str = "start again from `clockwork init --no-configuration`";
    ensure!(found.epoch > Epoch(0), "the voters have the configuration of an empty cluster; {ADVICE}");
    ensure!(
        found.slot_offset == first.slot_offset
            && found.ended.iter().all(|it| it.epoch >= first.epoch || first.ended.contains(it)),
        "this cluster is not new, and was not restored from this backup; {ADVICE}"
    );
    Ok(())
}
