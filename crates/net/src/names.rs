//! Host names, looked up so that a slow or failing name server holds up nobody who has had an answer before.
//!
//! A lookup can take many seconds, and cannot be interrupted. So each runs on a thread of its own, and the process keeps every
//! name's last good address. An address that is out of date does no harm, as TLS proves who answers there.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{process, thread};

use once_cell::race::OnceBox;

/// A name that is in use is looked up again this long after its last lookup ended.
const FRESH_FOR: Duration = Duration::from_millis(250);
/// How long a lookup is waited for when there is another answer to go on with.
const PATIENCE: Duration = Duration::from_millis(20);
const NEVER_POISONED: &str = "nothing panics while it holds the names";

/// Where to dial `host:port`. It waits long only for a name that this process has never looked up.
pub fn look_up(address: &str) -> io::Result<SocketAddr> {
    look_up_any(&[address]);
    last_known(address)
}

/// The same, without any wait. It fails until the name's first lookup has ended.
pub fn last_known(address: &str) -> io::Result<SocketAddr> {
    names_of(process::id()).last_known(address)
}

/// Looks up all these at once, and waits until one has an address or all have failed.
pub fn look_up_any(addresses: &[impl AsRef<str>]) {
    names_of(process::id()).wait_for(addresses);
}

/// A forked child begins anew. It lacks its parent's threads, which may have been in a lookup or have held the lock.
fn names_of(id: u32) -> &'static Names {
    struct Process {
        id: u32,
        names: Names,
        child: OnceBox<Process>,
    }
    static FIRST: OnceBox<Process> = OnceBox::new();
    let new = || Box::new(Process { id, names: Names::new(ask_the_system), child: OnceBox::new() });
    let mut process = FIRST.get_or_init(new);
    while process.id != id {
        process = process.child.get_or_init(new);
    }
    &process.names
}

fn ask_the_system(host: &str) -> io::Result<Vec<SocketAddr>> {
    (host, 0).to_socket_addrs().map(Vec::from_iter)
}

/// An address to which this machine has a route comes first, and then IPv4, so that machines make the same choice if they can.
fn choose(found: Vec<SocketAddr>) -> io::Result<SocketAddr> {
    let rank = |it: &SocketAddr| (crate::host::route_mtu(*it).is_err(), it.is_ipv6());
    found.into_iter().min_by_key(rank).ok_or_else(|| io::Error::other("it has no address"))
}

struct Names {
    ask: fn(&str) -> io::Result<Vec<SocketAddr>>,
    hosts: Mutex<Hosts>,
    answered: Condvar,
}

type Hosts = BTreeMap<String, Host>;

#[derive(Default)]
struct Host {
    /// The last good address, or else why the last lookup failed.
    found: Option<Result<SocketAddr, String>>,
    /// When the lookup that is under way began.
    asked_at: Option<Instant>,
    answered_at: Option<Instant>,
}

impl Names {
    const fn new(ask: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { ask, hosts: Mutex::new(BTreeMap::new()), answered: Condvar::new() }
    }

    fn hosts(&self) -> MutexGuard<'_, Hosts> {
        self.hosts.lock().expect(NEVER_POISONED)
    }

    fn last_known(&'static self, address: &str) -> io::Result<SocketAddr> {
        if let Ok(literal) = address.parse() {
            return Ok(literal);
        }
        let (name, port) = split(address)?;
        let found = self.refresh(&mut self.hosts(), name).found.clone();
        let mut found =
            found.unwrap_or_else(|| Err("no name server has answered yet".into())).map_err(|why| {
                io::Error::new(ErrorKind::NotFound, format!("cannot find the host {name}: {why}"))
            })?;
        found.set_port(port);
        Ok(found)
    }

    fn wait_for(&'static self, addresses: &[impl AsRef<str>]) {
        let named = addresses.iter().map(AsRef::as_ref).filter(|it| it.parse::<SocketAddr>().is_err());
        let names = Vec::from_iter(named.flat_map(split).map(|(name, _)| name));
        let mut hosts = self.hosts();
        let Some(asked_at) = names.iter().filter_map(|name| self.refresh(&mut hosts, name).asked_at).max()
        else {
            return;
        };
        let has_nothing = |hosts: &mut Hosts| {
            let found = || names.iter().map(|&name| &hosts[name].found);
            names.len() == addresses.len()
                && !found().flatten().any(Result::is_ok)
                && found().any(Option::is_none)
        };
        let hosts = self.answered.wait_while(hosts, has_nothing).expect(NEVER_POISONED);
        let is_asking = |hosts: &mut Hosts| names.iter().any(|&name| hosts[name].asked_at.is_some());
        drop(self.answered.wait_timeout_while(hosts, PATIENCE.saturating_sub(asked_at.elapsed()), is_asking));
    }

    /// Begins a lookup, unless one is under way or has just ended.
    fn refresh<'a>(&'static self, hosts: &'a mut Hosts, name: &str) -> &'a Host {
        let host = hosts.entry(name.into()).or_default();
        if host.asked_at.is_none() && host.answered_at.is_none_or(|at| at.elapsed() >= FRESH_FOR) {
            let name = name.to_owned();
            host.asked_at = Some(Instant::now());
            let asking = thread::Builder::new().name("look-up".into()).spawn(move || {
                let answer = (self.ask)(&name).and_then(choose);
                self.hosts().entry(name).or_default().take(answer);
                self.answered.notify_all();
            });
            if let Err(error) = asking {
                host.take(Err(error));
            }
        }
        host
    }
}

impl Host {
    fn take(&mut self, answer: io::Result<SocketAddr>) {
        if answer.is_ok() || !matches!(self.found, Some(Ok(_))) {
            self.found = Some(answer.map_err(|error| error.to_string()));
        }
        (self.asked_at, self.answered_at) = (None, Some(Instant::now()));
    }
}

fn split(address: &str) -> io::Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, "it has no port"))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

    use super::*;

    fn never() -> ! {
        loop {
            thread::park();
        }
    }

    #[test]
    fn a_name_follows_its_host_and_keeps_its_address_while_lookups_fail_or_hang() {
        static LOOKUPS: AtomicU8 = AtomicU8::new(0);
        static NAMES: Names = Names::new(|_| match LOOKUPS.fetch_add(1, Relaxed) {
            count @ (0 | 1) => Ok(vec![([10, 0, 0, count], 0).into()]),
            2 => Err(ErrorKind::NotFound.into()),
            _ => never(),
        });
        let look_up = || {
            NAMES.wait_for(&["host:7"]);
            NAMES.last_known("host:7").unwrap().to_string()
        };
        while LOOKUPS.load(Relaxed) < 4 {
            look_up();
            thread::sleep(PATIENCE);
        }
        assert_eq!(look_up(), "10.0.0.1:7");
    }

    #[test]
    fn a_name_with_addresses_of_both_kinds_is_dialled_by_ipv4() {
        static NAMES: Names =
            Names::new(|_| Ok(["[::1]:0", "127.0.0.1:0"].map(|it| it.parse().unwrap()).into()));
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("both:{}", listener.local_addr().unwrap().port());
        NAMES.wait_for(&[&address]);
        std::net::TcpStream::connect(NAMES.last_known(&address).unwrap()).unwrap();
    }

    #[test]
    fn a_forked_child_does_not_need_its_parents_lock() {
        let _held = names_of(u32::MAX).hosts();
        assert!(names_of(u32::MAX - 1).hosts.try_lock().is_ok());
        assert!(names_of(u32::MAX).hosts.try_lock().is_err());
    }

    #[test]
    fn a_name_that_is_lost_or_hangs_holds_up_no_other() {
        static NAMES: Names = Names::new(|name| match name {
            "good" => Ok(vec![([10, 0, 0, 1], 0).into()]),
            "lost" => Err(ErrorKind::NotFound.into()),
            _ => never(),
        });
        let addresses = ["hung:7", "lost:7", "good:7"];
        NAMES.wait_for(&addresses);
        assert_eq!(addresses.map(|it| NAMES.last_known(it).is_ok()), [false, false, true]);
    }
}
