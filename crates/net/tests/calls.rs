//! Calls over real loopback sockets.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use clockwork_net::{Connection, Link, NetError, Server, Service, Terms, greeting};
use tls::fixture::{CLUSTER, Fixture, secure_client};
use tls::{Credentials, Identity, Role};

const TERMS: Terms =
    Terms { service: Service::Arbiter, message_bytes: 1024, timeout: Duration::from_secs(30) };

fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn arbiter() -> Identity {
    Identity::named_after(CLUSTER, Role::Arbiter)
}

/// A server that repeats what `r0s0` says, and hangs up on anybody else.
struct Echo {
    address: SocketAddr,
    fixture: Fixture,
}

impl Echo {
    fn start(max_connections: usize) -> Self {
        let ((listener, address), fixture) = (listen(), Fixture::default());
        let server = Server::new(listener, TERMS, fixture.credentials("arbiter"), max_connections).unwrap();
        thread::spawn(|| {
            server.run(|session, text: String| (session.peer().identity().name() == "r0s0").then_some(text))
        });
        Self { address, fixture }
    }

    fn dial(&self, name: &str, terms: Terms) -> Result<Connection, NetError> {
        Connection::dial(self.address, &arbiter(), terms, &self.fixture.credentials(name))
    }

    fn connection(&self) -> Connection {
        self.dial("r0s0", TERMS).unwrap()
    }
}

fn echo(connection: &mut Connection) -> Result<String, NetError> {
    connection.call(&"hello")
}

#[test]
fn the_handler_learns_who_calls_and_may_hang_up() {
    let server = Echo::start(4);
    assert_eq!(echo(&mut server.connection()).unwrap(), "hello");
    assert!(matches!(echo(&mut server.dial("r1s0", TERMS).unwrap()), Err(NetError::Closed)));
}

#[test]
fn a_caller_is_told_that_it_has_reached_another_cluster_or_service() {
    let server = Echo::start(4);
    let dialled =
        Connection::dial(server.address, &arbiter(), TERMS, &Fixture::default().credentials("r0s0"));
    assert!(matches!(dialled, Err(NetError::Untrusted(_))));
    let dialled = server.dial("r0s0", Terms { service: Service::Admin, ..TERMS });
    assert!(matches!(dialled, Err(NetError::OtherService(Service::Arbiter))));
}

#[test]
fn a_caller_with_the_wrong_role_is_told_so_and_takes_no_connection() {
    let server = Echo::start(1);
    let mut connected = server.connection();
    assert!(matches!(server.dial("issuer", TERMS), Err(NetError::WrongRole(Service::Arbiter))));
    echo(&mut connected).unwrap();
}

#[test]
fn callers_of_one_role_take_no_connection_from_another() {
    let server = Echo::start(1);
    let mut node = server.connection();
    let _operators = [(); 3].map(|()| server.dial("operator", TERMS).unwrap());
    echo(&mut node).unwrap();
}

#[test]
fn a_reader_may_get_a_long_reply_but_not_send_a_long_request() {
    let ((listener, address), fixture) = (listen(), Fixture::default());
    let (node, terms) = (fixture.credentials("r0s0"), Terms { timeout: TERMS.timeout, ..Terms::FEED });
    let mut link = Link::new(address, node.identity().clone(), terms, fixture.credentials("settlement"));
    let server = Server::new(listener, terms, node, 1).unwrap();
    thread::spawn(|| server.run(|_, text: String| Some(text.repeat(100))));
    let long: String = link.call(&"a".repeat(1_000)).unwrap();
    assert!(link.call::<String>(&long).is_err());
}

#[test]
fn a_link_dials_a_name_by_ipv4() {
    let server = Echo::start(1);
    let name = format!("localhost:{}", server.address.port());
    let mut link = Link::new(name, arbiter(), TERMS, server.fixture.credentials("r0s0"));
    assert_eq!(link.call::<String>(&"hello").unwrap(), "hello");
}

#[test]
fn a_long_or_malformed_message_ends_only_its_own_stream() {
    let server = Echo::start(4);
    let mut bystander = server.connection();
    for message in [vec![b'a'; 2000], vec![0xff; 10]] {
        let mut offender = server.dial("r0s0", Terms { message_bytes: 1 << 20, ..TERMS }).unwrap();
        assert!(matches!(offender.call::<String>(&message), Err(NetError::Closed)));
    }
    assert_eq!(echo(&mut bystander).unwrap(), "hello");
}

#[test]
fn idle_sockets_neither_lock_out_a_caller_nor_displace_one() {
    let server = Echo::start(2);
    let mut early = server.connection();
    echo(&mut early).unwrap();
    let mut idle: Vec<_> = (0..400).map(|_| TcpStream::connect(server.address).unwrap()).collect();
    echo(&mut server.connection()).unwrap();
    echo(&mut early).unwrap();
    idle[0].read_to_end(&mut Vec::new()).expect("the oldest idle socket was hung up on");
}

#[test]
fn a_link_whose_connection_went_stale_dials_again_within_the_call() {
    let server = Echo::start(1);
    let mut link = Link::new(server.address, arbiter(), TERMS, server.fixture.credentials("r0s0"));
    assert_eq!(link.call::<String>(&"first").unwrap(), "first");
    let _takes_the_only_connection = server.connection();
    assert_eq!(link.call::<String>(&"second").unwrap(), "second");
}

#[test]
fn a_drip_of_bytes_does_not_stretch_the_deadline() {
    let (listener, address) = listen();
    thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        let head_of_a_long_record = [22, 3, 3, 16, 0];
        for byte in head_of_a_long_record.into_iter().chain(std::iter::repeat(0)) {
            socket.write_all(&[byte])?;
            thread::sleep(Duration::from_millis(100));
        }
        std::io::Result::Ok(())
    });
    let terms = Terms { timeout: Duration::from_millis(250), ..TERMS };
    let dialled = Connection::dial(address, &arbiter(), terms, &Fixture::default().credentials("r0s0"));
    assert!(matches!(dialled, Err(NetError::TimedOut)));
}

#[test]
fn a_holder_who_dials_again_and_again_loses_only_its_own_connections() {
    let server = Echo::start(3);
    let mut modest = server.connection();
    let _greedy = [(); 6].map(|()| server.dial("r1s0", TERMS));
    echo(&mut modest).unwrap();
}

#[test]
fn an_idle_caller_is_hung_up_on_once_it_is_revoked() {
    let ((listener, address), fixture) = (listen(), Fixture::default());
    let server = Server::new(listener, TERMS, fixture.credentials("arbiter").watch().unwrap(), 4).unwrap();
    thread::spawn(|| server.run(|_, text: String| Some(text)));
    let mut idle =
        call_without_waiting(address, &arbiter(), &fixture.credentials("r0s0"), TERMS.service, &[]).unwrap();
    fixture.authority().revoke(|issued| issued.certificate.identity.name() == "r0s0").unwrap();
    assert_eq!(idle.read(&mut [0]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

/// Greets and sends `bytes`. It fails if the server does not greet in return.
fn call_without_waiting(
    address: SocketAddr,
    server: &Identity,
    caller: &Credentials,
    service: Service,
    bytes: &[u8],
) -> std::io::Result<impl Read + use<>> {
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(TERMS.timeout))?;
    let mut stream = secure_client(socket, caller, server);
    stream.write_all(&[&greeting::encode(service, true), bytes].concat())?;
    stream.read_exact(&mut greeting::encode(service, true))?;
    Ok(stream)
}

/// How many of `times` calls of one holder begin, if none ever ends.
fn endless_calls(holder: &str, service: Service, times: usize) -> usize {
    let ((listener, address), fixture) = (listen(), Fixture::default());
    let (node, caller) = (fixture.credentials("r0s0"), fixture.credentials(holder));
    let server = Server::new(listener, Terms { service, ..TERMS }, node.clone(), 4).unwrap();
    let (begin, begun) = mpsc::channel();
    thread::spawn(|| {
        server.run(move |_, (): ()| -> Option<()> {
            _ = begin.send(());
            loop {
                thread::park();
            }
        })
    });
    let call = |_| call_without_waiting(address, node.identity(), &caller, service, &[0; 4]).ok();
    let _open = Vec::from_iter((0..times).map(call));
    begun.try_iter().count()
}

#[test]
fn calls_that_outlive_their_connections_still_count() {
    assert!(endless_calls("operator", Service::Admin, 100) <= 20);
}

#[test]
fn only_a_few_calls_of_a_reader_are_under_way_at_once() {
    assert!(endless_calls("settlement", Service::Feed, 100) <= 8);
    assert!(endless_calls("backup", Service::Transfer, 100) <= 8);
}
