//! A blocking socket with a deadline.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};

/// Probes find a peer whose machine has gone, and keep firewalls from forgetting a quiet stream.
const KEEPALIVE: Duration = Duration::from_secs(5);

const EARNING_BYTES: usize = 8 << 10;

/// A socket's own timeouts start again with every byte. This one's deadline stays where it is, unless it is [earned](Self::earning).
#[derive(Debug)]
pub struct TimedStream {
    socket: TcpStream,
    /// When reads and writes give up.
    pub deadline: Instant,
    /// What every [`EARNING_BYTES`] add to the deadline.
    earned: Duration,
}

impl TimedStream {
    /// Connects by `deadline`, which then stays in force.
    pub fn connect(address: SocketAddr, deadline: Instant) -> io::Result<Self> {
        Self::new(TcpStream::connect_timeout(&address, time_left(deadline)?)?, deadline)
    }

    /// Takes over a socket that is connected.
    pub fn new(socket: TcpStream, deadline: Instant) -> io::Result<Self> {
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        Ok(Self { socket, deadline, earned: Duration::ZERO })
    }

    /// Has every 8 KiB that pass move the deadline on by `time`, though never further than that from now. So a slow link carries a message of any length, and a drip or a silence still ends it.
    #[must_use]
    pub fn earning(self, time: Duration) -> Self {
        Self { earned: time, ..self }
    }

    fn count(&mut self, bytes: usize) {
        let later = self.deadline + self.earned.mul_f64(bytes as f64 / EARNING_BYTES as f64);
        self.deadline = later.min(Instant::now() + self.earned).max(self.deadline);
    }
}

impl AsFd for TimedStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn time_left(deadline: Instant) -> io::Result<Duration> {
    let left = deadline.saturating_duration_since(Instant::now());
    if left.is_zero() { Err(ErrorKind::TimedOut.into()) } else { Ok(left) }
}

/// A call with a timeout is interrupted whenever the process has been stopped and continued.
fn uninterrupted(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match call() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

impl Read for TimedStream {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        uninterrupted(|| {
            self.socket.set_read_timeout(Some(time_left(self.deadline)?))?;
            self.socket.read(bytes)
        })
        .inspect(|&read| self.count(read))
    }
}

impl Write for TimedStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        uninterrupted(|| {
            self.socket.set_write_timeout(Some(time_left(self.deadline)?))?;
            self.socket.write_vectored(pieces)
        })
        .inspect(|&written| self.count(written))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn bytes_earn_time_in_proportion_but_none_for_a_later_silence() {
        const TIME: Duration = Duration::from_secs(4_000);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let first = Instant::now() + TIME / 4;
        let mut stream = TimedStream::connect(listener.local_addr().unwrap(), first).unwrap().earning(TIME);
        listener.accept().unwrap().0.write_all(&[0; 3 * EARNING_BYTES]).unwrap();
        stream.read_exact(&mut [0; EARNING_BYTES / 4]).unwrap();
        assert_eq!((stream.deadline - first).as_secs_f64().round(), 1_000.0);
        stream.read_exact(&mut [0; 2 * EARNING_BYTES]).unwrap();
        assert!((first + TIME / 2..=Instant::now() + TIME).contains(&stream.deadline));
    }
}
