//! The least that an authorization can cost on this machine, to be run in turn with `clockwork bench`.
//!
//! It has the load tool's traffic, a packet for each gateway and send window, the cipher, two replicas that exchange frames in slots, a
//! synced log for each, the accounts, a second of IDs, compared results and the skew wait. It has no checkpoints, feed, admission,
//! membership or repair of lost packets. So it is a floor, and no design for a product.
//!
//! ```text
//! gateways --> worker --frame--> its twin in the other replica
//!                |--frame--> every worker of its own: each applies its accounts' commands, and returns the results
//!                '--frame--> log
//! ```

mod apart;
mod gateways;
mod ledger;
mod log;
mod report;
mod schedule;
mod wire;
mod worker;

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::sync::{Barrier, OnceLock};
use std::time::Duration;
use std::{io, thread};

use clap::{Parser, value_parser};

use crate::apart::Apart;
use crate::gateways::Gateways;
use crate::log::Log;
use crate::report::Report;
use crate::schedule::Schedule;
use crate::worker::{Colleagues, Sockets, Worker};

#[derive(Clone, Debug, Parser)]
struct Args {
    /// Authorizations a second
    #[arg(long, default_value_t = 3_000_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// How many accounts there are
    #[arg(long, default_value_t = 80_000_000, value_parser = value_parser!(u32).range(1..))]
    accounts: u32,
    /// How many gateways send
    #[arg(long, default_value_t = 2_000, value_parser = value_parser!(u32).range(16..))]
    gateways: u32,
    /// How long to measure, after a second of warming
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..100_000))]
    seconds: u64,
    /// The threads of each replica
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..=16))]
    threads: u8,
    /// How many of them share the accounts [default: all]
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    ledger_threads: Option<u8>,
    /// The threads that the gateways share
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u32).range(1..=16))]
    load_threads: u32,
    /// The time between a gateway's send windows
    #[arg(long, default_value_t = 4_000, value_parser = value_parser!(u64).range(100..100_000))]
    window_micros: u64,
    /// Where the logs are, and so which disk it uses [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Repeat an earlier run's traffic
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    seed: u32,
    #[command(flatten)]
    apart: Option<Apart>,
}

impl Args {
    fn runs(&self, part: usize) -> bool {
        self.apart.as_ref().is_none_or(|it| usize::from(it.part) == part)
    }

    fn ledgers(&self) -> usize {
        self.ledger_threads.map_or(self.threads, |it| it.min(self.threads)).into()
    }
}

fn main() -> anyhow::Result<()> {
    println!("{}", serde_json::to_string(&run(&Args::parse())?)?);
    Ok(())
}

fn socket(args: &Args, port: u16) -> io::Result<UdpSocket> {
    let address = if args.apart.is_some() { ([0; 4], port) } else { ([127, 0, 0, 1], 0) };
    Ok(net::udp::bind_steered(address.into(), 1)?.remove(0))
}

fn run(args: &Args) -> anyhow::Result<Report> {
    let threads = usize::from(args.threads);
    let (mut sockets, mut doors, mut twins) = (BTreeMap::new(), Vec::new(), Vec::new());
    for number in 0..2 * threads {
        let (replica, [door, twin]) = (number / threads, [2 * number, 2 * number + 1].map(Apart::port));
        if let Some(apart) = args.apart.as_ref().filter(|_| !args.runs(replica)) {
            doors.push(apart.address(replica, door)?);
            twins.push(apart.address(replica, twin)?);
        } else {
            let own = Sockets { gateways: socket(args, door)?, twin: socket(args, twin)? };
            doors.push(own.gateways.local_addr()?);
            twins.push(own.twin.local_addr()?);
            sockets.insert(number, own);
        }
    }
    let folder = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let logs = (0..2).filter(|&it| args.runs(it)).map(|replica| Ok((replica, Log::create(&folder)?)));
    let logs: Vec<_> = logs.collect::<io::Result<_>>()?;
    let loads = (0..args.load_threads).filter(|_| args.runs(Apart::GATEWAYS));
    let loads = loads.map(|index| Ok(Gateways::new(args, index, socket(args, 0)?, &doors)));
    let loads: Vec<_> = loads.collect::<io::Result<_>>()?;

    // The clock starts once every worker has opened its accounts.
    let (opened, schedule) = (&Barrier::new(sockets.len() + 1), &OnceLock::<Schedule>::new());
    thread::scope(|scope| {
        let mut servers = Vec::new();
        for (replica, log) in logs {
            let (colleagues, inboxes, frames) = Colleagues::new(threads);
            for (index, inbox) in inboxes.into_iter().enumerate() {
                let (number, colleagues) = (replica * threads + index, colleagues.clone());
                let (sockets, twin) = (&sockets[&number], twins[(number + threads) % (2 * threads)]);
                servers.push(scope.spawn(move || {
                    net::host::Priority::Urgent.adopt();
                    let worker = Worker::new(args, number, sockets, twin, colleagues, inbox);
                    opened.wait();
                    Ok(worker.run(schedule.wait()))
                }));
            }
            servers.push(scope.spawn(move || log.run(&frames, &colleagues, schedule.wait())));
        }
        let loads = Vec::from_iter(loads.into_iter().map(|it| scope.spawn(move || it.run(schedule.wait()))));
        opened.wait();
        if let Some(Err(error)) = args.apart.as_ref().map(Apart::meet) {
            schedule.get_or_init(|| Schedule::new(args.seconds)).end();
            anyhow::bail!("cannot meet the other parts: {error}");
        }
        let stolen_before = load::stolen_seconds();
        schedule.get_or_init(|| Schedule::new(args.seconds));

        let loads = loads.into_iter().map(|it| it.join().expect("a gateway does not panic")).collect();
        if !args.runs(Apart::GATEWAYS) {
            thread::sleep(Duration::from_secs(args.seconds) + Apart::OUTLASTS_LOAD_BY);
        }
        schedule.wait().end();
        let servers = servers.into_iter().map(|it| it.join().expect("the replicas agree"));
        Ok(Report::new(
            args,
            loads,
            servers.sum::<io::Result<f64>>()?,
            load::stolen_seconds() - stolen_before,
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The workers panic if the replicas' results differ.
    #[test]
    fn requests_are_answered_however_many_threads_share_the_accounts() {
        for ledgers in [1, 2] {
            let flags = format!(
                "floor --rate 2000 --accounts 100 --gateways 16 --seconds 1 --threads 2 --load-threads 1 --ledger-threads {ledgers}"
            );
            let report = run(&Args::parse_from(flags.split(' '))).unwrap();
            assert!(report.offered_per_s > 1_000.0 && report.unanswered == 0, "{report:?}");
        }
    }
}
