//! A connection for async code, plain or inside one of the cluster's TLS sessions.
//!
//! Going through [`Session`] gives callers of an edge what gateways have: the same checks, and an end to the
//! session when the certificate is revoked.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tls::Session;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The most that is decrypted or encrypted in one step, and so the bound on either buffer.
const PIECE_BYTES: usize = 16 << 10;

/// Either end of a connection. What is written may stay here until it is flushed.
#[derive(Debug)]
pub struct Stream {
    socket: TcpStream,
    tls: Option<Box<Tls>>,
}

#[derive(Debug)]
struct Tls {
    session: Session,
    unread: VecDeque<u8>,
    unsent: Vec<u8>,
}

impl Stream {
    /// Takes over a socket on the current runtime. If there is a session, its handshake is over.
    pub fn new(socket: std::net::TcpStream, session: Option<Session>) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        socket.set_nodelay(true)?;
        let mut tls =
            session.map(|session| Box::new(Tls { session, unread: VecDeque::new(), unsent: Vec::new() }));
        // The handshake may have read past its end.
        tls.as_mut().map_or(Ok(()), |tls| tls.decrypt(&[]))?;
        Ok(Self { socket: TcpStream::from_std(socket)?, tls })
    }

    pub(crate) fn is_secure(&self) -> bool {
        self.tls.is_some()
    }
}

impl Tls {
    fn decrypt(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.session.receive(bytes, |plain| self.unread.extend(plain)).map_err(io::Error::other)
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { socket, tls } = self.get_mut();
        let Some(tls) = tls else { return Pin::new(socket).poll_read(context, out) };
        while tls.unread.is_empty() {
            let mut buffer = [MaybeUninit::uninit(); PIECE_BYTES];
            let mut piece = ReadBuf::uninit(&mut buffer);
            ready!(Pin::new(&mut *socket).poll_read(context, &mut piece))?;
            if piece.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            tls.decrypt(piece.filled())?;
        }
        let count = tls.unread.read(out.initialize_unfilled_to(out.remaining().min(tls.unread.len())))?;
        out.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let Some(tls) = &mut self.tls else { return Pin::new(&mut self.socket).poll_write(context, bytes) };
        tls.unsent.extend_from_slice(&bytes[..bytes.len().min(PIECE_BYTES)]);
        Poll::Ready(Ok(tls.unsent.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { socket, tls } = self.get_mut();
        while let Some(tls) = tls.as_mut().filter(|tls| !tls.unsent.is_empty()) {
            ready!(socket.poll_write_ready(context))?;
            let sent = tls.session.send(&tls.unsent, &mut Unblocking(socket)).map_err(io::Error::other)?;
            tls.unsent.drain(..sent);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// A socket as a session wants it. When it would block, the runtime learns that it is no longer ready.
struct Unblocking<'a>(&'a TcpStream);

impl Write for Unblocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
