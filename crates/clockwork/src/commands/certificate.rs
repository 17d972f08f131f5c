//! `clockwork certificate`: the built-in authority. It only writes files, which running processes watch.

use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use config::Cluster;
use tls::{Authority, DEFAULT_LIFETIME, Identity, Issued, Role};

use crate::cluster_file::ClusterFile;
use crate::output::{say, table};

const DAY_SECONDS: u64 = 24 * 60 * 60;
const NO_RESTART: &str = "Running processes take up a changed file within a second.";

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Make a key and a certificate for a new holder
    Issue {
        /// Such as `frankfurt-17`
        name: String,
        /// gateway, issuer, operator, settlement, backup or router
        #[arg(long, default_value_t = Role::Gateway)]
        role: Role,
        /// For an edge: a host name or IP address by which its callers know it. May be repeated
        #[arg(long = "host", value_name = "HOST")]
        hosts: Vec<String>,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Give holders new keys and certificates. The old ones stay valid until they expire or are revoked
    Renew {
        /// Such as `r0s0`, `arbiter` or a gateway's name
        #[arg(required_unless_present = "all")]
        names: Vec<String>,
        /// Everyone who has not been revoked
        #[arg(long, conflicts_with = "names")]
        all: bool,
        #[command(flatten)]
        lifetime: Lifetime,
    },
    /// Revoke every certificate of these holders, and end their sessions
    Revoke {
        /// Such as `r0s0`, `arbiter` or a gateway's name
        #[arg(required = true)]
        names: Vec<String>,
        /// Spare the newest certificate of each
        #[arg(long)]
        superseded: bool,
    },
    /// Show what has been issued
    List,
    /// Begin to replace the authority's key: trust a new one beside it, and sign with that from now on
    AddAuthority,
    /// Finish replacing the authority's key: stop trusting all but the newest
    RetireAuthority,
}

#[derive(Debug, clap::Args)]
struct Lifetime {
    /// How long the certificate is valid
    #[arg(long, default_value_t = DEFAULT_LIFETIME.as_secs() / DAY_SECONDS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=3_650))]
    days: u64,
}

impl Lifetime {
    fn end(&self) -> SystemTime {
        SystemTime::now() + Duration::from_secs(self.days * DAY_SECONDS)
    }
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = &args.cluster.load()?;
    let folder = &cluster.certificates.folder;
    let mut authority = Authority::open(folder, cluster.id)?;
    let holders =
        |names: &[String]| names.iter().map(|name| authority.holder(name)).collect::<Result<Vec<_>, _>>();
    match &args.action {
        Action::Issue { name, role, hosts, lifetime } => {
            ensure!(authority.holder(name).is_err(), "`{name}` is taken; choose another name, or `renew` it");
            let holder = Identity::new(cluster.id, *role, name)?;
            authority.issue_for_hosts(&holder, hosts, lifetime.end())?;
            say_written(cluster, &[holder]);
            say!(
                "Its holder also needs {} and {}.",
                folder.authorities().display(),
                folder.revoked().display()
            );
        }
        Action::Renew { names, all, lifetime } => {
            let current = authority.issued().into_iter().filter(Issued::is_current);
            let holders =
                if *all { current.map(|it| it.certificate.identity).collect() } else { holders(names)? };
            authority.issue(&holders, lifetime.end())?;
            say_written(cluster, &holders);
            say!("Copy each file to its holder's host. {NO_RESTART}");
        }
        Action::Revoke { names, superseded } => {
            let holders = holders(names)?;
            let count = authority.revoke(|it| {
                holders.contains(&it.certificate.identity) && (it.is_superseded || !superseded)
            })?;
            say!(
                "Certificates revoked: {count}. Copy {} to every host. {NO_RESTART}",
                folder.revoked().display()
            );
        }
        Action::List => {
            say!("{}", table(["NAME", "ROLE", "SERIAL", "STATE"], authority.issued().iter().map(row)))
        }
        Action::AddAuthority => {
            authority.add_signer()?;
            say!("Copy {} to every host, and only then renew --all.", folder.authorities().display());
        }
        Action::RetireAuthority => {
            authority.retire_old_signers()?;
            say!("Copy {} to every host. {NO_RESTART}", folder.authorities().display());
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn say_written(cluster: &Cluster, holders: &[Identity]) {
    for holder in holders {
        say!("Wrote {} for {holder}.", cluster.certificates.folder.holder(holder.name()).display());
    }
}

fn row(Issued { certificate, is_revoked, is_superseded }: &Issued) -> [String; 4] {
    let state = match certificate.expires.duration_since(SystemTime::now()) {
        _ if *is_revoked => "revoked".to_owned(),
        Err(_) => "expired".to_owned(),
        Ok(left) => {
            let remark = if *is_superseded { ", superseded" } else { "" };
            format!("valid for {} days{remark}", left.as_secs() / DAY_SECONDS)
        }
    };
    let holder = &certificate.identity;
    [holder.name().to_owned(), holder.role().to_string(), certificate.serial.to_string(), state]
}
