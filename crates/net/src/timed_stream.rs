//! A blocking socket with a deadline.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use socket2::{SockRef, TcpKeepalive};

/// Probes find a peer whose machine has gone, and keep firewalls from forgetting a quiet stream.
const KEEPALIVE: Duration = Duration::from_secs(5);

/// A socket's own timeouts start again with every byte. This one's deadline stays where it is.
#[derive(Debug)]
pub struct TimedStream {
    socket: TcpStream,
    /// When reads and writes give up.
    pub deadline: Instant,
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
        Ok(Self { socket, deadline })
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
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}
