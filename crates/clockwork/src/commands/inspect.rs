//! `clockwork inspect`. It fails if it finds damage.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail, ensure};
use storage::FileDisk;
use storage::inspect::{self, CheckpointReport, Event, LogReport, Report, Standing, Verify};
use types::{Configuration, Digest, Entry, Point, Position, ReplicaId, Request, Requests, ShardId, Slot};

use crate::output::{count, say, size};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The data folder of a node or a spare, or a witness's log that was set aside. It is only read. While its node runs, it may look damaged when it is not
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Also read every part of the checkpoint, and check it
    #[arg(long)]
    verify: bool,
    /// Print the summary as one JSON object
    #[arg(long)]
    json: bool,
    /// List the commands since the checkpoint instead, in order, to compare two replicas with `diff`
    #[arg(long, group = "listing", conflicts_with_all = ["verify", "json"])]
    commands: bool,
    /// Replay the log and list the accounts instead, for the same purpose. It takes as much memory as the node
    #[arg(long, group = "listing", conflicts_with_all = ["verify", "json", "from"])]
    accounts: bool,
    /// The first slot to list
    #[arg(long, value_name = "SLOT", requires = "commands")]
    from: Option<u64>,
    /// The last slot to list, or to replay
    #[arg(long, value_name = "SLOT", requires = "listing")]
    to: Option<u64>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let folder = &member_folder(&args.folder)?;
    let verify = if args.verify { Verify::Everything } else { Verify::LogOnly };
    let report = inspect::folder(folder, verify, |_, _| {})?;
    let identity = report.identity.with_context(|| {
        format!(
            "{} is no node's data folder; `clockwork status --json` gives each data_dir",
            folder.display()
        )
    })?;
    if args.commands {
        let slots = Slot(args.from.unwrap_or(1))..=Slot(args.to.unwrap_or(u64::MAX));
        if let Some(checkpoint) = report.checkpoint.as_ref().filter(|it| it.applied.slot >= *slots.start()) {
            eprintln!("the commands up to slot {} are folded into the checkpoint", checkpoint.applied.slot);
        }
        list_commands(folder, identity.shard, &slots)?;
        report.damage.iter().for_each(|damage| eprintln!("error: the list may be cut short: {damage}"));
    } else if args.accounts {
        list_accounts(folder, Slot(args.to.unwrap_or(u64::MAX)))?;
    } else if args.json {
        say!("{}", serde_json::to_string(&report)?);
    } else {
        say!("{:<12}{identity}", "folder of");
        summarize(&report);
    }
    Ok(if report.damage.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The folder that is meant by `path`. A process that is not at home keeps its replica below its `data_dir`, and has at most one.
fn member_folder(path: &Path) -> anyhow::Result<PathBuf> {
    let entries = fs::read_dir(path.join(config::MEMBERS_FOLDER)).into_iter().flatten().flatten();
    let members: BTreeSet<_> = entries.map(|it| it.path()).filter(|it| FileDisk::is_claimed(it)).collect();
    if FileDisk::is_claimed(path) || members.is_empty() {
        return Ok(path.into());
    }
    let replica =
        members.iter().find(|it| it.to_string_lossy().ends_with("-replica")).with_context(|| {
            let witnesses: Vec<_> = members.iter().map(|it| it.display().to_string()).collect();
            format!("{} has no replica; its witnesses' folders are {}", path.display(), witnesses.join(", "))
        })?;
    eprintln!("its replica's folder is {}", replica.display());
    Ok(replica.clone())
}

fn summarize(Report { checkpoint, log, damage, .. }: &Report) {
    match checkpoint {
        Some(checkpoint) => {
            summarize_checkpoint(checkpoint);
            summarize_log(log);
            say!("{:<12}{}", "epochs", describe_epoch(&checkpoint.configuration));
            log.events.iter().for_each(|event| say!("{:<12}{}", "", describe_event(event)));
        }
        None if damage.is_empty() => say!("It is blank: its node will copy the shard from another replica."),
        None => {}
    }
    damage.iter().for_each(|damage| say!("{:<12}{damage}", "DAMAGED"));
}

fn summarize_checkpoint(checkpoint: &CheckpointReport) {
    let CheckpointReport { applied, state_digest, parts, bytes, verified, .. } = *checkpoint;
    let verdict = match verified {
        None => "not read; --verify reads them",
        Some(true) => "all intact",
        Some(false) => "not all intact",
    };
    say!("{:<12}at {}; the state's digest is {state_digest}", "checkpoint", describe_point(applied));
    say!("{:<12}{} in {parts} parts, {verdict}", "", size(bytes));
}

fn summarize_log(log: &LogReport) {
    say!("{:<12}{} entries in {} of {}", "log", count(log.entries), size(log.bytes), size(log.capacity));
    say!("{:<12}known to be committed up to {}", "", describe_point(log.committed));
    say!("{:<12}durable up to {}", "", describe_point(log.end));
    if log.has_torn_tail {
        say!("{:<12}its last write was cut off before the sync, which is harmless", "");
    }
}

fn describe_point(point: Point) -> String {
    format!("slot {} (log digest {})", point.slot, point.digest)
}

fn describe_epoch(configuration: &Configuration) -> String {
    let name = |id: &ReplicaId| {
        id.process_name(configuration.shard) + if id.is_witness() { " (witness)" } else { "" }
    };
    let members: Vec<_> = configuration.members.keys().map(name).collect();
    format!(
        "epoch {} began at slot {} with [{}]",
        configuration.epoch,
        configuration.first_slot,
        members.join(", ")
    )
}

fn describe_event(event: &Event) -> String {
    match event {
        Event::Configuration(configuration) => describe_epoch(configuration),
        Event::Seal(epoch) => format!("epoch {epoch} was sealed here"),
        Event::Trim(point) => format!("the log was trimmed back to {}", describe_point(*point)),
    }
}

fn list_commands(folder: &Path, shard: ShardId, slots: &RangeInclusive<Slot>) -> anyhow::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    let mut written = writeln!(out, "# slot place epoch kind account id amount [payload bytes and digest]");
    let mut standing_so_far = Standing::Committed;
    inspect::folder(folder, Verify::LogOnly, |entry, standing| {
        if written.is_ok() && slots.contains(&entry.point.slot) {
            let notice =
                if standing == standing_so_far { "" } else { "# the rest is not known to be committed\n" };
            standing_so_far = standing;
            written = out.write_all(notice.as_bytes()).and_then(|()| write_entry(&mut out, entry, shard));
        }
    })?;
    finish_listing(written.and_then(|()| out.flush()))
}

/// What a restart would make of the folder, which is not what the node has now if its memory is faulty.
fn list_accounts(folder: &Path, last: Slot) -> anyhow::Result<()> {
    let unusable = |reason| anyhow!("cannot replay {}: {reason}", folder.display());
    let mut ledger = inspect::ledger(folder)?.map_err(unusable)?;
    let start = ledger.applied();
    ensure!(start.slot <= last, "the checkpoint is at slot {}; give that or a later one", start.slot);
    let mut last_records = Vec::new();
    let report = inspect::folder(folder, Verify::LogOnly, |entry, _| {
        if entry.point.slot <= last {
            ledger.apply(entry, |_, _| {});
        } else {
            last_records.extend(entry.recorded().filter(|it| it.slot <= last));
        }
    })?;
    report.damage.into_iter().next().map_or(Ok(()), |damage| Err(unusable(damage)))?;
    ensure!(
        report.checkpoint.is_some_and(|checkpoint| checkpoint.applied == start),
        "its node took a checkpoint meanwhile; run this again, or on a copy of the folder"
    );

    let mut out = BufWriter::new(io::stdout().lock());
    let mut write = || {
        writeln!(
            out,
            "# at {} the state's digest is {}",
            describe_point(ledger.applied()),
            ledger.state_digest()
        )?;
        writeln!(out, "# account available limit digest")?;
        for (account, balance, limit, digest) in ledger.list_accounts() {
            writeln!(out, "{} {balance} {limit} {digest}", account.0)?;
        }
        out.flush()
    };
    // The runbook needs the list all the more if the replay differs.
    finish_listing(write())?;
    if let Some(slot) = ledger.differs_with(last_records.iter().copied()) {
        bail!(
            "the replay differs: it decides the requests of slot {slot} otherwise than they were answered, so do not rely on \
             this list; see \"A replay differs\" in the runbook"
        );
    }
    // A pledge counts where there is no record. One folder cannot say whether it was answered, or is itself wrong (Rule 4).
    if let Some(slot) = ledger.differs_with(last_records.into_iter().chain(report.log.pledges)) {
        bail!(
            "the replay differs from the pledge of slot {slot}, which may have been answered. Either this host or the node had \
             faulty memory, so rely on this list only if another replica's is equal; see \"Replicas disagree\" in the runbook"
        );
    }
    Ok(())
}

fn finish_listing(written: io::Result<()>) -> anyhow::Result<()> {
    match written {
        // Such as `head`, which has seen enough.
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write the list"),
    }
}

fn write_entry(out: &mut impl Write, entry: &Entry, shard: ShardId) -> io::Result<()> {
    for (sequencer, commands) in entry.frames() {
        for (index, Request { kind, id, account, amount, payload }) in (0..).zip(Requests::new(commands)) {
            let Position { slot, place } = Position::new(entry.point.slot, shard, sequencer, index);
            write!(
                out,
                "{slot} {place} {} {} {} {:032x} {amount}",
                entry.epoch,
                kind.base().name().unwrap_or("invalid"),
                account.0,
                id.0
            )?;
            if !payload.is_empty() {
                write!(out, " {} {}", payload.len(), Digest::default().then(payload))?;
            }
            writeln!(out)?;
        }
    }
    Ok(())
}
