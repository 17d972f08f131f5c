//! Messages between two members, over TCP and the same mutual TLS as Clockwork's links.

use std::io::{self, ErrorKind};
use std::marker::PhantomData;

use anyhow::{Context, ensure};
use bytes::{Buf, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tls::Session;
use tokio::io::Interest;
use tokio::net::TcpStream;

const LENGTH_BYTES: usize = size_of::<u32>();
const READ_BYTES: usize = 128 << 10;

/// One end. Its user bounds the messages in flight, and so its buffers.
pub struct Pipe<Out, In> {
    socket: TcpStream,
    session: Session,
    unsent: BytesMut,
    encrypted: Box<[u8]>,
    received: BytesMut,
    messages: PhantomData<fn(Out) -> In>,
}

impl<Out: Serialize, In: DeserializeOwned> Pipe<Out, In> {
    pub async fn shake_hands(socket: TcpStream, mut session: Session) -> anyhow::Result<Self> {
        socket.set_nodelay(true)?;
        // A handshake is too small to fill a socket, so it only ever waits to read.
        socket.writable().await?;
        while !session.shake_hands(&mut Ready(&socket))? {
            socket.readable().await?;
        }
        let mut received = BytesMut::new();
        session.receive(&[], |plain| received.extend_from_slice(plain))?;
        let encrypted = vec![0; READ_BYTES].into();
        Ok(Self { socket, session, unsent: BytesMut::new(), encrypted, received, messages: PhantomData })
    }

    /// It leaves during [`receive`](Self::receive), in one write with whatever else is queued by then.
    pub fn queue(&mut self, message: &Out) {
        let bytes = postcard::to_stdvec(message).expect("a message can be encoded");
        self.unsent.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
        self.unsent.extend_from_slice(&bytes);
    }

    /// Sends what is queued until a message has come. Nothing is lost if it is cancelled.
    pub async fn receive(&mut self) -> anyhow::Result<In> {
        loop {
            let sent = self.session.send(&self.unsent, &mut Ready(&self.socket))?;
            self.unsent.advance(sent);
            if let Some(message) = self.take_message() {
                return postcard::from_bytes(&message).context("a member's message is malformed");
            }
            match self.socket.try_read(&mut self.encrypted) {
                Ok(count) => {
                    ensure!(count > 0, "the member closed the connection");
                    self.session
                        .receive(&self.encrypted[..count], |plain| self.received.extend_from_slice(plain))?;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let both = Interest::READABLE | Interest::WRITABLE;
                    self.socket.ready(if self.unsent.is_empty() { Interest::READABLE } else { both }).await?;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn take_message(&mut self) -> Option<BytesMut> {
        let length = LENGTH_BYTES + u32::from_le_bytes(*self.received.first_chunk()?) as usize;
        (self.received.len() >= length).then(|| self.received.split_to(length).split_off(LENGTH_BYTES))
    }
}

/// A socket as a session wants it: it never waits.
struct Ready<'a>(&'a TcpStream);

impl io::Read for Ready<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(buffer)
    }
}

impl io::Write for Ready<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
