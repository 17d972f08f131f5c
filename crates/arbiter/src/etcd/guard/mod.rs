//! What stands before a member of the cluster's own etcd, which knows nothing of roles, shards or revocations.
//!
//! The guard has the member's port, and etcd listens only on loopback. Nodes, spares and operators speak to the guard with
//! their own certificates. It checks the certificate again for every request, so a revocation also ends a stream that is
//! open, and it passes on only what its holder [may ask](permission). Any other caller is handed to etcd unread, and there
//! needs a certificate of etcd's own authority, which only members have.

mod callers;
mod permission;
mod request;

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use config::{Cluster, EtcdUrl};
use net::TimedStream;
use serde_json::Value;
use tls::{EtcdFiles, Identity, MemberCredentials};

use self::callers::Callers;
use self::request::{Refusal, Request};
use super::MemberError;
use super::command::own_member;
use super::http::Response;
use super::member::Member;
use super::run::Run;
use super::transaction::{self, Found, Key};
use crate::{ArbiterError, CALL_TIMEOUT};

const TIME_FOR_HANDSHAKE: Duration = Duration::from_secs(5);
/// A caller dials again by itself.
const MOST_IDLE: Duration = Duration::from_secs(600);
const READ_FILES_EVERY: Duration = Duration::from_millis(250);
/// For a process that is out of descriptors or threads.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(10);

/// The guard of one member.
pub struct Guard {
    cluster: Cluster,
    url: EtcdUrl,
    files: EtcdFiles,
    /// Where etcd listens.
    inner: SocketAddr,
    /// And when they were read.
    credentials: Mutex<(MemberCredentials, Instant)>,
    callers: Callers,
    run: Run,
}

impl Guard {
    /// For the member that has this place in the cluster file's list, and listens at `inner`.
    pub fn new(cluster: &Cluster, index: usize, inner: SocketAddr) -> Result<Self, ArbiterError> {
        let (member, files) = own_member(cluster, index)?;
        let credentials = MemberCredentials::for_holders(&files, &cluster.certificates.folder)?;
        let credentials = Mutex::new((credentials, Instant::now()));
        let callers = Callers::new(net::descriptor_limit());
        let (url, run) = (member.url.clone(), Run::fresh());
        Ok(Self { cluster: cluster.clone(), url, files, inner, credentials, callers, run })
    }

    /// Serves each caller on a thread of its own.
    pub fn run(self, listener: &TcpListener) -> ! {
        let guard = Arc::new(self);
        loop {
            let started = listener.accept().and_then(|(socket, _)| {
                let (guard, socket) = (Arc::clone(&guard), Arc::new(socket));
                guard.callers.enter(None, &socket);
                thread::Builder::new().name("etcd-guard".into()).spawn(move || _ = guard.serve(&socket))
            });
            if started.is_err() {
                thread::sleep(REST_AFTER_FAILURE);
            }
        }
    }

    fn serve(&self, socket: &Arc<TcpStream>) -> Result<(), MemberError> {
        let mut timed = TimedStream::new(socket.try_clone()?, Instant::now() + TIME_FOR_HANDSHAKE)?;
        let hello = first_record(&mut timed)?;
        if !MemberCredentials::is_from_holder(&hello) {
            return Ok(self.hand_over(&hello, socket)?);
        }
        let mut stream = self.credentials().accept(&hello, timed).map_err(net::NetError::from)?;
        stream.conn.complete_io(&mut stream.sock)?;
        let trusted = |stream: &_| {
            self.credentials().caller(stream).filter(|caller| permission::has_business(&self.cluster, caller))
        };
        let Some(holder) = trusted(&stream) else { return Ok(turn_away(&mut stream)?) };
        self.callers.enter(Some(&holder), socket);
        let etcd = Member::at(self.inner, &self.url, &self.files);
        loop {
            stream.sock.deadline = Instant::now() + MOST_IDLE;
            let request = Request::read(&mut stream)?;
            let caller = trusted(&stream);
            let outcome = self.pass_on(caller.as_ref(), &request, &etcd);
            stream.write_all(&request::response(&outcome))?;
            stream.flush()?;
            if let Err(Refusal::Forbidden) = outcome {
                let who = caller
                    .map_or("a caller whose certificate is no longer trusted".into(), |it| it.to_string());
                tracing::warn!("hung up on {who}, which may not ask that of etcd");
                return Ok(());
            }
        }
    }

    fn pass_on(
        &self,
        caller: Option<&Identity>,
        request: &Request<Vec<u8>>,
        etcd: &Member,
    ) -> Result<Response, Refusal> {
        let (caller, request) = (caller.ok_or(Refusal::Forbidden)?, request.with_json()?);
        let deadline = Instant::now() + CALL_TIMEOUT;
        // What was checked is written out anew, so etcd cannot read the caller's bytes in another way.
        let post = |path, body: &Value| etcd.post(path, &body.to_string(), deadline).map_err(Refusal::Failed);
        let stored =
            |key: Key| Found::in_reply(&post(transaction::PATH, &key.read())?.body).map_err(Refusal::Failed);
        permission::check(&self.cluster, caller, &request, stored)?;
        let mut response = post(&request.path, &request.body)?;
        self.run.add_to(&mut response.body);
        Ok(response)
    }

    /// Joins the caller to etcd until either hangs up.
    fn hand_over(&self, hello: &[u8], caller: &TcpStream) -> io::Result<()> {
        let etcd = &TcpStream::connect(self.inner)?;
        etcd.set_nodelay(true)?;
        caller.set_read_timeout(None)?;
        (&mut &*etcd).write_all(hello)?;
        let copy = |mut from: &TcpStream, mut to: &TcpStream| {
            let mut bytes = [0; 16 << 10];
            while let Ok(read @ 1..) = from.read(&mut bytes)
                && to.write_all(&bytes[..read]).is_ok()
            {}
            _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
        };
        thread::scope(|scope| {
            thread::Builder::new().spawn_scoped(scope, || copy(etcd, caller))?;
            copy(caller, etcd);
            Ok(())
        })
    }

    /// The earlier files stay in force while one is half replaced.
    fn credentials(&self) -> MemberCredentials {
        let (credentials, read_at) =
            &mut *self.credentials.lock().expect("nothing panics while it reads the files");
        if read_at.elapsed() >= READ_FILES_EVERY {
            *read_at = Instant::now();
            if let Ok(fresh) = MemberCredentials::for_holders(&self.files, &self.cluster.certificates.folder)
            {
                *credentials = fresh;
            }
        }
        credentials.clone()
    }
}

/// Refuses a caller unheard. What it sends is dropped until it leaves or the time for its handshake is over, as closing
/// on unread bytes could lose the refusal.
fn turn_away(stream: &mut (impl Read + Write)) -> io::Result<()> {
    stream.write_all(&request::response(&Err(Refusal::Forbidden)))?;
    stream.flush()?;
    io::copy(stream, &mut io::sink()).map(drop)
}

/// A record of TLS has its length in the last two bytes of a header of five.
fn first_record(socket: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut record = vec![0; 5];
    socket.read_exact(&mut record)?;
    record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
    socket.read_exact(&mut record[5..])?;
    Ok(record)
}
