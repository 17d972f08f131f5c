//! The floor on three machines: one for each replica, and one for the gateways. Several such trios at once stand for several shards.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::thread;
use std::time::{Duration, Instant};

/// The shortest of so many round trips tells the time.
const READINGS: usize = 200;
const BEGINS_AFTER: Duration = Duration::from_secs(5);
const BETWEEN_CALLS: Duration = Duration::from_millis(100);
const MOST_CALLS: usize = 1_200;

#[derive(Clone, Debug, clap::Args)]
pub struct Apart {
    /// The hosts of replica 0 and replica 1
    #[arg(long, required = false, num_args = 2, value_name = "HOST", requires = "part")]
    replicas: Vec<String>,
    /// Run only replica 0, replica 1, or with 2 the gateways
    #[arg(long, required = false, requires = "replicas", value_parser = clap::value_parser!(u8).range(..=2))]
    pub part: u8,
}

impl Apart {
    pub const GATEWAYS: usize = 2;
    /// A replica is not told when the gateways have all their answers.
    pub const OUTLASTS_LOAD_BY: Duration = Duration::from_secs(4);
    /// Replica 0 tells the time here. The workers' sockets have the ports after it.
    const PORT: u16 = 7_950;

    pub fn port(socket: usize) -> u16 {
        Self::PORT + 1 + socket as u16
    }

    pub fn address(&self, replica: usize, port: u16) -> io::Result<SocketAddr> {
        let mut addresses = (&*self.replicas[replica], port).to_socket_addrs()?;
        addresses.find(SocketAddr::is_ipv4).ok_or(io::ErrorKind::AddrNotAvailable.into())
    }

    /// Waits for the other two parts, and returns at the moment that replica 0 chooses.
    pub fn meet(&self) -> io::Result<()> {
        let start = if self.part == 0 { tell_start()? } else { ask_start(self.address(0, Self::PORT)?)? };
        thread::sleep(start.saturating_duration_since(Instant::now()));
        Ok(())
    }
}

fn tell_start() -> io::Result<Instant> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, Apart::PORT))?;
    let others = [listener.accept()?.0, listener.accept()?.0];
    let start = Instant::now() + BEGINS_AFTER;
    for mut other in others {
        for _ in 0..READINGS {
            other.read_exact(&mut [0])?;
            let left = start.checked_duration_since(Instant::now()).ok_or(io::ErrorKind::TimedOut)?;
            other.write_all(&(left.as_nanos() as u64).to_le_bytes())?;
        }
    }
    Ok(start)
}

fn ask_start(first: SocketAddr) -> io::Result<Instant> {
    let call = |_| TcpStream::connect(first).inspect_err(|_| thread::sleep(BETWEEN_CALLS)).ok();
    let mut stream = (0..MOST_CALLS).find_map(call).ok_or(io::ErrorKind::TimedOut)?;
    let mut best = (Duration::MAX, Instant::now());
    for _ in 0..READINGS {
        let (asked, mut left) = (Instant::now(), [0; 8]);
        stream.write_all(&[0])?;
        stream.read_exact(&mut left)?;
        let round_trip = asked.elapsed();
        best =
            best.min((round_trip, asked + round_trip / 2 + Duration::from_nanos(u64::from_le_bytes(left))));
    }
    Ok(best.1)
}
