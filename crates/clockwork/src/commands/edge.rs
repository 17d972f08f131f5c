//! `clockwork edge`.

use std::net::{SocketAddr, TcpListener};
use std::process::ExitCode;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use archive::{Archive, Place};
use client::{CardKey, Client, Credentials, Endpoints, KeyFit, Options, Role, wait_for};
use config::Cluster;
use edge::{Cards, Edge, ListenerKind, Port};

use super::request::cards::{KeyFile, read_key};
use crate::cluster_file::ClusterFile;
use crate::output::say;
use crate::stop::Stop;

const AS_ISSUER: &str = "give it an issuer's certificate with --identity, and add --tls unless every program on this host may \
                         credit any account";
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(1);
/// How long it waits for a node before it lets callers in without one.
const FIRST_WAIT: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It has the gateway's certificate unless --identity names another. It needs an issuer's to open and credit \
    accounts, and to use the archive. SIGTERM or Ctrl-C ends it once the requests in flight are answered, within 15 s."
)]
#[command(group = clap::ArgGroup::new("listeners").required(true).multiple(true))]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterFile,
    /// Serve HTTP here, such as 127.0.0.1:8080. Port 0 is any free one
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address, group = "listeners")]
    http: Option<SocketAddr>,
    /// Serve ISO 8583 here, such as 127.0.0.1:8583
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address, group = "listeners")]
    iso8583: Option<SocketAddr>,
    /// Serve /metrics, /healthz and /readyz here, as plain HTTP for anybody, such as 0.0.0.0:7405
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    metrics: Option<SocketAddr>,
    // This lets callers on other machines in, each with its own role. It is off so that a caller on the same machine
    // needs no certificate. TLS costs about 0.9 ms for a handshake and 0.8 µs for a short message, measured without an
    // edge. Turn it on for any address but loopback. See journal/decisions/edge.md and journal/decisions/encryption.md.
    /// Speak TLS, and limit each caller to the role in its certificate. Without it, only loopback addresses are
    /// allowed, and callers have the edge's own role
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    key: KeyFile,
    /// The folder or s3://BUCKET/PREFIX that `clockwork archive` writes, for lookups and for requests that the ledger
    /// has forgotten [default: the cluster file's]
    #[arg(long, value_name = "DIR")]
    archive: Option<String>,
    /// Its number as a gateway, which chooses its home router [default: any]
    #[arg(long)]
    number: Option<u32>,
}

fn parse_address(text: &str) -> anyhow::Result<SocketAddr> {
    text.parse().or_else(|_| Ok(text.parse::<config::Address>()?.listen_on()?))
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let credentials = args.credentials(&cluster)?.watch()?;
    let holder = credentials.identity();
    ensure!(
        matches!(holder.role(), Role::Gateway | Role::Issuer),
        "{holder} may not send requests; use a gateway's or an issuer's certificate"
    );
    credentials.keep_revocations_in(&cluster.state_folder_of(holder))?;
    server::check_version(&cluster, &credentials)?;
    net::host::raise_descriptor_limit();
    let mut edge = Edge::new(credentials.clone())?;
    // A test may do without the card key, which saves a round trip for each message, or the archive. See journal/decisions/card-key.md.
    let needs_both = args.iso8583.is_some() && !cluster.allow_faults;
    let cards = match args.key.path(&cluster) {
        Ok(file) => Some(Arc::new(read_key(file, Cards::load)?)),
        Err(missing) if needs_both => {
            return Err(missing.context("ISO 8583 would write card numbers into the ledger"));
        }
        Err(_) => None,
    };
    match &cards {
        Some(cards) => edge.use_cards(Arc::clone(cards)),
        None if args.iso8583.is_some() => edge.use_numbers_as_accounts(),
        None => {}
    }
    match args.archive.as_ref().or(cluster.archive.as_ref()) {
        Some(place) if holder.role() == Role::Issuer => {
            edge.use_archive(Archive::at(Place::at(place)?).of_cluster(cluster.id).ignoring_notices());
        }
        Some(_) if needs_both || args.archive.is_some() => {
            bail!("{holder} may not use the archive; {AS_ISSUER}");
        }
        Some(_) => {
            tracing::warn!(
                "{holder} may not use the archive, so it refuses lookups and late requests; {AS_ISSUER}"
            )
        }
        None => ensure!(
            !needs_both,
            "ISO 8583 needs an archive for the later steps of a purchase; name one as `archive` in the cluster file, \
             and run `clockwork archive`"
        ),
    }
    if let Some(address) = args.metrics {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        say!("Serving metrics at http://{}/metrics", listener.local_addr()?);
        edge.monitor(listener)?;
    }
    let options = Options { number: args.number.unwrap_or_else(rand::random), ..Options::default() };
    let client = start_client(&cluster, &credentials, options)?;
    if args.tls {
        edge.use_reserve(start_client(&cluster, &credentials, options)?);
    }
    // If the cluster is down, the edge is not ready until it has compared the key.
    if let Some(cards) = cards.filter(|_| client.is_served()) {
        let fit = wait_for(cards.compare(&client.with_timeout(FIRST_WAIT)));
        ensure!(fit != Ok(KeyFit::Wrong), "wrong card key: {}", CardKey::ADVICE);
    }
    // Only now, since a port that listens and is not served would collect payments to carry out long after their callers have left.
    let bind = |(listener_kind, address): (_, Option<_>)| Some(Port::bind(listener_kind, address?, args.tls));
    let listeners = [(ListenerKind::Http, args.http), (ListenerKind::Iso8583, args.iso8583)];
    let ports = listeners.into_iter().filter_map(bind).collect::<Result<Vec<_>, _>>()?;
    let stop = Stop::on_signals()?;
    ports.iter().for_each(|port| say!("Serving {port}"));
    edge.open(ports, &client)?;
    let (outdated, flag) = (Arc::new(OnceLock::new()), stop.flag());
    let found = Arc::clone(&outdated);
    thread::Builder::new().name("version".into()).spawn(move || {
        _ = found.set(server::watch_version(&cluster, &credentials));
        flag.store(true, Ordering::Relaxed);
    })?;
    stop.wait();
    edge.drain();
    outdated.get().map_or(Ok(()), |&why| Err(why))?;
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// Without TLS every program on the host has the edge's role, so only the operator can choose one that makes money.
    fn credentials(&self, cluster: &Cluster) -> anyhow::Result<Credentials> {
        ensure!(
            self.cluster.has_identity() || !self.tls,
            "--tls needs the edge's own certificate; make one with `clockwork certificate issue NAME --host HOST`, and give it \
             with --identity"
        );
        let credentials = cluster.credentials_for(Role::Gateway);
        if self.cluster.has_identity() {
            return Ok(credentials?);
        }
        credentials.context(
            "cannot use the edge's certificate, which is the gateway's unless --identity names another",
        )
    }
}

/// An edge may start before the nodes, or before their names are published.
fn start_client(cluster: &Cluster, credentials: &Credentials, options: Options) -> anyhow::Result<Client> {
    loop {
        let endpoints = Endpoints::follow(credentials.clone(), cluster.follow_gateways());
        match endpoints.and_then(|endpoints| Client::start(endpoints, options, FIRST_WAIT)) {
            Err(error @ client::Error::Unresolved { .. }) => {
                tracing::warn!("still trying: {error}");
                thread::sleep(BETWEEN_ATTEMPTS);
            }
            connected => return Ok(connected?),
        }
    }
}
