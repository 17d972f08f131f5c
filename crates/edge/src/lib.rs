//! The listeners for programs that do not link the client: `docs/gateways/http.md` and `docs/gateways/iso8583.md`.
//!
//! ```text
//!   port --Stream--> http or iso8583 --Order--> Caller --> Client --> the cluster
//! ```
//!
//! An edge only translates. Each request brings its own ID, in a header or in its fields, and the ledger
//! remembers that. So an edge keeps nothing, may be killed at any moment, and any other can take the retry.
//! Draining it first only spares its callers those retries.
//!
//! Calls contain card numbers, so nothing that a caller sends is ever logged.

mod archived;
mod caller;
mod cards;
mod closing;
mod complaint;
mod exceptions;
pub mod http;
pub mod iso8583;
mod keyless;
mod metrics;
mod monitor;
mod order;
mod port;
mod share;
mod stream;
mod workers;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use archive::Archive;
use client::{Client, Credentials};

use archived::Archived;
pub use cards::Cards;
use closing::Closing;
use keyless::Keyless;
use metrics::Metrics;
pub use order::Order;
pub use port::{ListenerKind, Port, PortError};
use share::Shares;
pub use stream::Stream;
use workers::Workers;

/// Enough for a call that has just begun: ten seconds for its body, and two for the ledger.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(15);
/// The pause after the ledger has failed to say which card key it has.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// An edge. Its threads run until the process ends.
#[derive(Debug)]
pub struct Edge {
    workers: Workers,
    credentials: Credentials,
    cards: Option<Arc<Cards>>,
    keyless: Option<Arc<Keyless>>,
    metrics: Arc<Metrics>,
    closing: Closing,
    readiness: Arc<monitor::Readiness>,
    archive: Option<Arc<Archived>>,
    shares: Arc<Shares>,
    reserve: Option<Client>,
    ports: Vec<port::OpenPort>,
}

impl Edge {
    /// An edge that serves nothing yet.
    pub fn new(credentials: Credentials) -> io::Result<Self> {
        net::host::keep_freed_memory();
        let (metrics, closing, readiness) = Default::default();
        Ok(Self {
            workers: Workers::start()?,
            credentials,
            archive: None,
            cards: None,
            keyless: None,
            metrics,
            closing,
            readiness,
            shares: Shares::new(),
            reserve: None,
            ports: Vec::new(),
        })
    }

    /// Has the ports that are opened from now on answer lookups and settle late requests with `archive`.
    pub fn use_archive(&mut self, archive: Archive) {
        self.archive = Some(Arc::new(Archived::new(archive)));
    }

    /// Gives the ports that are opened from now on a second gateway, for the modest holders whom another's flood gets refused on the first.
    pub fn use_reserve(&mut self, reserve: Client) {
        self.reserve = Some(reserve);
    }

    /// Answers `/metrics`, `/healthz` and `/readyz` from now on.
    pub fn monitor(&self, listener: std::net::TcpListener) -> io::Result<()> {
        monitor::serve(listener, self)
    }

    /// Has the ports and the monitor that are opened from now on find each card's account by its keyed hash.
    pub fn use_cards(&mut self, cards: Arc<Cards>) {
        self.cards = Some(cards);
    }

    /// Has them take a card's number for its account's instead, for as long as the ledger has no card key. This is for tests.
    pub fn use_numbers_as_accounts(&mut self) {
        self.keyless = Some(Arc::default());
    }

    /// Lets callers in. `client` speaks with the edge's credentials.
    pub fn open(&mut self, ports: Vec<Port>, client: &Client) -> io::Result<()> {
        for port in ports {
            self.ports.push(port.open(self, client)?);
        }
        self.readiness.follow(client.clone());
        let (worker, client) = (self.workers.least_busy(), client.clone());
        if let Some(cards) = self.cards.clone() {
            worker.runtime.spawn(cards.watch(client));
        } else if let Some(keyless) = self.keyless.clone() {
            worker.runtime.spawn(async move {
                while keyless.check(&client).await.is_err() && keyless.lacks_key().is_none() {
                    tokio::time::sleep(ASK_AGAIN_AFTER).await;
                }
            });
        }
        Ok(())
    }

    /// Refuses new connections, and closes each open one once it has the answers that it is owed.
    pub fn drain(self) {
        self.closing.announce();
        self.ports.iter().for_each(port::OpenPort::stop_listening);
        let emptied = async {
            for port in &self.ports {
                port.emptied().await;
            }
        };
        match self
            .workers
            .least_busy()
            .runtime
            .block_on(async { tokio::time::timeout(DRAIN_TIMEOUT, emptied).await })
        {
            Ok(()) => tracing::info!("drained: every request that was taken has been answered"),
            Err(_) => {
                tracing::warn!("hanging up on the callers that are still busy after {DRAIN_TIMEOUT:?}")
            }
        }
    }
}
