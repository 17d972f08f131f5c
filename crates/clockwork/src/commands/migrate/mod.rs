//! `clockwork migrate`.

mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{fs, iter};

use admin::migrate::Migrated;
use anyhow::{Context, bail, ensure};
use config::{Address, Cluster, Draft, NodeConfig, Override, VoterConfig};
use serde_json::json;
use types::Currency;

use super::request::parse_currency;
use crate::cluster_file::ClusterFile;
use crate::hosts::{FIRST_PORT, addresses_on, for_voter, hosts_for_voters};
use crate::output::{MOST_LISTED, say, table};
use crate::placement::Placement;
use crate::survey::survey;

/// How long a host has to show that a process of the cluster still listens there.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

const WAYS: &str = "\
Take a backup with the old program first, as there is no other way back. Then stop every process.

A cluster that uses version 14, 15 or 16 (release 0.2, 0.3 or 0.4, or 0.5 before finalizing), on each host that has a voter:
  clockwork migrate --cluster cluster.toml
A cluster of release 0.1, on one machine:
  clockwork migrate --cluster D/cluster.toml
  clockwork dev --dir D
On several, copy or mount each node's and spare's folder as DIR/r0s0, DIR/spare0 and so on:
  clockwork migrate --cluster cluster.toml --gathered DIR
and then give each host its folders and the new cluster file.

It can be interrupted, and run again. See docs/operating/upgrading.md.";

#[derive(Debug, clap::Args)]
#[command(after_help = WAYS)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The folders of a cluster on several machines are in this one, each under its process's name. The voters' are made there too
    #[arg(long, value_name = "DIR")]
    gathered: Option<PathBuf>,
    /// A host for each voter: at least 2f+1 for f+1 replicas [default: up to 4f+1 of the cluster's hosts, evenly from every zone]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    arbiter: Vec<String>,
    /// Give this currency to every account that has none, such as 978 for the euro. Such an account refuses ISO 8583 and clearing
    #[arg(long, value_parser = parse_currency)]
    currency: Option<Currency>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let path = &args.cluster.path;
    let mut draft = Draft::read(path)?;
    let old = OldArbiter::of(path)?;
    match &old {
        Some(old) => draft = args.with_voters(draft.without("arbiter"), old)?,
        None => ensure!(
            args.arbiter.is_empty(),
            "{} names its voters already; leave out --arbiter",
            path.display()
        ),
    }
    let cluster = draft.check(path)?;
    let gathered = args.gathered.as_ref().map(|folder| gathered_in(folder, &cluster)).transpose()?;
    if old.is_none() && voters::migrate(args, gathered.as_ref().unwrap_or(&cluster))? {
        return Ok(ExitCode::SUCCESS);
    }
    // `dev` locks the folder of the cluster file, and the old arbiter its own.
    let beside = std::path::absolute(path)?.with_file_name("");
    let folders = iter::once(beside.clone()).chain(old.iter().map(|old| beside.join(old.folder())));
    let _locks = folders.map(|it| admin::migrate::lock(&it)).collect::<Result<Vec<_>, _>>()?;
    let migrated = match &gathered {
        Some(gathered) => admin::migrate::migrate(gathered, args.currency)?,
        None if is_on_one_host(&cluster) => admin::migrate::migrate(&cluster, args.currency)?,
        None => admin::migrate::migrate(&stopped(&cluster)?, args.currency).map_err(|error| {
            anyhow::anyhow!(
                "{error}. This cluster has several hosts, so its folders may have to be --gathered"
            )
        })?,
    };
    // Until the file has changed, no process of this release starts.
    if old.is_some() {
        draft.write(path)?;
    }
    args.report(&cluster, &migrated, old.is_some());
    Ok(ExitCode::SUCCESS)
}

/// The `[arbiter]` table of an old cluster file. It names one process, or the members of an etcd.
#[derive(serde::Deserialize)]
struct OldArbiter {
    address: Option<Address>,
    #[serde(default)]
    etcd: Vec<String>,
    data_dir: Option<PathBuf>,
    zone: Option<String>,
    /// The spares that name no zone, and so were in the arbiter's.
    #[serde(skip)]
    spares_beside: Vec<String>,
}

impl OldArbiter {
    fn of(path: &Path) -> anyhow::Result<Option<Self>> {
        let mut file: toml::Table = fs::read_to_string(path)?.parse()?;
        let Some(table) = file.remove("arbiter") else { return Ok(None) };
        let old: Self =
            table.try_into().with_context(|| format!("correct [arbiter] in {}", path.display()))?;
        let spares = file.get("spares").and_then(|it| it.as_table()).into_iter().flatten();
        let spares_beside =
            spares.filter(|(_, it)| it.get("zone").is_none()).map(|(name, _)| name.clone()).collect();
        Ok(Some(Self { spares_beside, ..old }))
    }

    fn folder(&self) -> &Path {
        self.data_dir.as_deref().unwrap_or("arbiter".as_ref())
    }

    /// Where it listened. An etcd may go on running for others, so its ports stay taken.
    fn addresses(&self) -> Vec<Address> {
        let urls =
            self.etcd.iter().filter_map(|url| url.trim_end_matches('/').split_once("://")?.1.parse().ok());
        self.address.iter().cloned().chain(urls).collect()
    }
}

impl Args {
    /// Puts voters in the place of the `old` arbiter, with their folders beside its own.
    fn with_voters(&self, mut draft: Draft, old: &OldArbiter) -> anyhow::Result<Draft> {
        if let Some(zone) = &old.zone {
            let in_zone =
                |name| Override::new(&format!("spares.{name}.zone"), toml::Value::from(zone.as_str()));
            draft = draft.with(&old.spares_beside.iter().map(in_zone).collect::<Vec<_>>());
        }
        let addresses = self.place_voters(&without_voters(&draft, &self.cluster.path)?, old)?;
        for (number, addresses) in (0..=u8::MAX).zip(&addresses) {
            let name = config::voter_name(number);
            let folder = old.data_dir.as_ref().map(|it| it.with_file_name(&name).display().to_string());
            let folder =
                folder.map(|it| Override::new(&format!("voters.{name}.data_dir"), toml::Value::from(it)));
            draft = draft.with_voter(number, addresses).with(folder.as_slice());
        }
        Ok(draft)
    }

    fn place_voters(
        &self,
        cluster: &Cluster,
        old: &OldArbiter,
    ) -> anyhow::Result<Vec<[Address; VoterConfig::PORTS]>> {
        let (old_addresses, fewest) =
            (old.addresses(), usize::from(config::fewest_voters(cluster.grid.replicas)));
        if self.arbiter.is_empty() && is_on_one_host(cluster) && cluster.nodes[0].frames.is_loopback() {
            return Ok(harness::free_voter_addresses(cluster, fewest)?);
        }
        let (mut zones, mut seen) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let with_disks =
            cluster.nodes.iter().chain(&cluster.spares).map(|it| (it.zone.as_str(), it.frames.host()));
        // An etcd's hosts may be somebody else's.
        let arbiters = old.address.iter().map(|it| (old.zone.as_deref().unwrap_or("arbiter"), it.host()));
        for (zone, host) in with_disks.chain(arbiters).filter(|&(_, host)| seen.insert(host)) {
            zones.entry(zone).or_default().push(host);
        }
        let hosts = match &self.arbiter[..] {
            [] => {
                hosts_for_voters(&Vec::from_iter(zones.into_values()), usize::from(cluster.grid.replicas) - 1)
            }
            named => named.iter().map(String::as_str).collect(),
        };
        ensure!(
            (fewest..=u8::MAX.into()).contains(&hosts.len())
                || (cluster.allow_faults && hosts.len() < fewest),
            "{} replicas need from {fewest} to {} voters; give --arbiter that many hosts, or leave it out",
            cluster.grid.replicas,
            u8::MAX
        );
        let mut taken: Vec<Address> =
            cluster.processes().flat_map(NodeConfig::addresses).map(|it| it.1.clone()).collect();
        let lowest = taken.iter().chain(&old.address).map(Address::port).min().unwrap_or(FIRST_PORT);
        taken.extend(old_addresses.into_iter().filter(|it| Some(it) != old.address.as_ref()));
        hosts.into_iter().map(|host| take_ports_on(host, lowest, &mut taken)).collect()
    }

    fn report(&self, cluster: &Cluster, migrated: &[Migrated], is_file_new: bool) {
        let path = self.cluster.path.display();
        if self.json {
            let voters: Vec<_> = cluster
                .voters
                .iter()
                .map(|it| json!({"name": it.name, "address": it.address.to_string()}))
                .collect();
            return say!(
                "{}",
                json!({"cluster": cluster.id.to_string(), "shards": migrated, "voters": voters})
            );
        }
        if migrated.is_empty() && !is_file_new {
            return say!("The cluster of {path} has been migrated already, and nothing was changed.");
        }
        say!("Migrated cluster {}, whose file {path} now names {} voters.", cluster.id, cluster.voters.len());
        if (1..=MOST_LISTED).contains(&migrated.len()) {
            let row = |it: &Migrated| {
                [it.shard.0.to_string(), it.cut.to_string(), it.epoch.to_string(), it.replicas.join(",")]
            };
            say!("\n{}\n", table(["SHARD", "LAST OLD SLOT", "EPOCH", "REPLICAS"], migrated.iter().map(row)));
        }
        if cluster.card_key.is_none() {
            say!(
                "If the edges had a card key, name that very file as `card_key` in the cluster file. ISO 8583 is refused without one."
            );
        }
        if let Some(folder) = &self.gathered {
            let disks =
                cluster.nodes.iter().chain(&cluster.spares).map(|it| (&it.name, &it.frames, &it.data_dir));
            let all = disks.chain(cluster.voters.iter().map(|it| (&it.name, &it.address, &it.data_dir)));
            let rows = all.map(|(name, address, to)| {
                [folder.join(name).display().to_string(), address.host().into(), to.display().to_string()]
            });
            say!(
                "Put each folder in the place of the old one, and give every host the new file:\n\n{}\n",
                table(["FOLDER", "HOST", "DATA_DIR"], rows)
            );
        }
        say!(
            "The old arbiter is no longer used. Start each voter with `clockwork arbiter --name NAME`, and the rest as before."
        );
        if cluster.voters.iter().all(|it| it.address.is_loopback()) {
            say!("`clockwork dev --dir` does all that for a folder that it made.");
        } else if let Some(warning) = Placement::of(cluster).voter_warning() {
            eprintln!("warning: {warning}");
        }
    }
}

/// What a `draft` that has yet to get its voters says of everything else.
fn without_voters(draft: &Draft, path: &Path) -> anyhow::Result<Cluster> {
    let stand_ins = addresses_on(["voter0.invalid", "voter1.invalid", "voter2.invalid"], FIRST_PORT)?;
    let draft = (0..)
        .zip(&stand_ins)
        .fold(draft.clone(), |draft, (number, it)| draft.with_voter(number, &for_voter(it)));
    Ok(Cluster { voters: Vec::new(), ..draft.check(path)? })
}

/// A voter's addresses: in the first block of ports on `host`, from the `lowest` on, that is not `taken`.
fn take_ports_on(
    host: &str,
    lowest: u16,
    taken: &mut Vec<Address>,
) -> anyhow::Result<[Address; VoterConfig::PORTS]> {
    for count in 1.. {
        let block = addresses_on(iter::repeat_n(host, count), lowest)?.pop().expect("it has that many");
        if !block.iter().any(|it| taken.contains(it)) {
            taken.extend(block.clone());
            return Ok(for_voter(&block));
        }
    }
    unreachable!("the ports run out first")
}

fn is_on_one_host(cluster: &Cluster) -> bool {
    let first = &cluster.nodes[0].frames;
    cluster
        .processes()
        .all(|it| it.frames.host() == first.host() || (it.frames.is_loopback() && first.is_loopback()))
}

/// The `cluster`, unless one of its nodes or spares still listens. No lock shows that of a process on another machine.
fn stopped(cluster: &Cluster) -> anyhow::Result<Cluster> {
    let listens = |process| {
        let address = cluster.node(process).admin.resolve();
        address.is_ok_and(|address| TcpStream::connect_timeout(&address, PROBE_TIMEOUT).is_ok())
    };
    if let Some((process, _)) =
        survey(cluster.grid.with_disks(), listens).into_iter().find(|&(_, listens)| listens)
    {
        let NodeConfig { name, admin, .. } = cluster.node(process);
        bail!("the cluster is running, as {name} listens at {admin}; stop every process first");
    }
    Ok(cluster.clone())
}

/// The same with every folder in `folder`.
fn gathered_in(folder: &Path, cluster: &Cluster) -> anyhow::Result<Cluster> {
    let (folder, mut cluster) = (std::path::absolute(folder)?, stopped(cluster)?);
    ensure!(
        folder.is_dir(),
        "{} is no folder; give --gathered the one that has r0s0 and the rest",
        folder.display()
    );
    cluster.nodes.iter_mut().chain(&mut cluster.spares).for_each(|it| it.data_dir = folder.join(&it.name));
    cluster.voters.iter_mut().for_each(|it| it.data_dir = folder.join(&it.name));
    Ok(cluster)
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        args: Args,
    }

    /// The cluster that an old file of two nodes and a spare becomes, if it has this `arbiter`. No host is looked up.
    fn migrated(arbiter: &str, options: &[&str]) -> anyhow::Result<Cluster> {
        let folder = tempfile::tempdir()?;
        let path = folder.path().join(config::FILE_NAME);
        let mut text = format!("id = '00000000000000a1'\n[arbiter]\n{arbiter}\n");
        for (table, host) in [("nodes.r0s0", "a"), ("nodes.r1s0", "b"), ("spares.spare0", "c")] {
            text += &format!("[{table}]\n");
            for (key, port) in ["frames", "gateways", "transfer", "admin", "metrics"].into_iter().zip(7400..)
            {
                text += &format!("{key} = '{host}.invalid:{port}'\n");
            }
        }
        fs::write(&path, text)?;
        let line = [&["migrate", "--cluster", path.to_str().unwrap()], options].concat();
        let old = OldArbiter::of(&path)?.unwrap();
        Ok(Line::parse_from(line)
            .args
            .with_voters(Draft::read(&path)?.without("arbiter"), &old)?
            .check(&path)?)
    }

    fn addresses(cluster: &Cluster) -> Vec<String> {
        cluster.voters.iter().map(|it| it.address.to_string()).collect()
    }

    #[test]
    fn voters_go_to_separate_hosts_with_folders_beside_the_old_arbiters_and_spares_keep_their_zone() {
        let old = "address = 'c.invalid:7410'\ndata_dir = '/var/lib/clockwork/arbiter'\nzone = 'third'";
        let cluster = migrated(old, &[]).unwrap();
        assert_eq!(addresses(&cluster), ["a.invalid:7410", "b.invalid:7410", "c.invalid:7410"]);
        assert_eq!(cluster.voters[1].data_dir, Path::new("/var/lib/clockwork/arbiter1"));
        assert_eq!(cluster.spares[0].zone, "third");
    }

    #[test]
    fn voters_leave_an_etcd_its_ports_and_are_never_too_few() {
        let old = "etcd = ['https://a.invalid:7410', 'https://x.invalid:2379']\nkey = 'etcd.key'";
        assert_eq!(
            addresses(&migrated(old, &[]).unwrap()),
            ["c.invalid:7410", "a.invalid:7420", "b.invalid:7410"]
        );
        let named = migrated(old, &["--arbiter", "x.invalid,y.invalid,c.invalid"]).unwrap();
        assert_eq!(addresses(&named), ["x.invalid:7400", "y.invalid:7400", "c.invalid:7410"]);
        assert!(migrated(old, &["--arbiter", "x.invalid"]).unwrap_err().to_string().contains("need from 3"));
    }
}
