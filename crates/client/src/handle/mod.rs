//! One gateway on a thread of its own, for any number of threads or tasks to share.

mod cards;
mod clearing;
mod pending;
mod purchases;
mod worker;

use std::sync::Arc;
use std::time::{Duration, Instant};

use types::{AccountId, Annotations, EncodedAnnotations, Instruction, Kind, Request, RequestId};

pub use self::pending::{Pending, wait_for};
use self::worker::{Job, Worker};
use crate::driver::wall_clock;
use crate::{Endpoints, Error, Options, Reply};

const CONNECT_LIMIT: Duration = Duration::from_secs(10);
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(2);

/// A handle to one gateway. Clones share its connections, which close after the last request of the last.
///
/// Every call returns at once, so requests can be pipelined. Those in flight together may be ordered either way.
#[derive(Clone, Debug)]
pub struct Client {
    worker: Arc<Worker>,
    timeout: Duration,
    annotations: EncodedAnnotations,
}

impl Client {
    /// Starts a gateway, and waits up to ten seconds for a node that serves. From then on it replaces
    /// connections by itself.
    pub fn connect(endpoints: Endpoints, options: Options) -> Result<Self, Error> {
        Self::connect_within(endpoints, options, CONNECT_LIMIT)
    }

    /// The same, but waits only up to `limit`.
    pub fn connect_within(endpoints: Endpoints, options: Options, limit: Duration) -> Result<Self, Error> {
        Worker::start(endpoints, options, limit, false).map(Self::of)
    }

    /// The same, but if no node serves by then, it logs why and goes on trying. Requests meanwhile end as in any outage.
    pub fn start(endpoints: Endpoints, options: Options, limit: Duration) -> Result<Self, Error> {
        Worker::start(endpoints, options, limit, true).map(Self::of)
    }

    fn of(worker: Worker) -> Self {
        Self {
            worker: Arc::new(worker),
            timeout: DEFAULT_TIMEOUT,
            annotations: EncodedAnnotations::default(),
        }
    }

    /// A handle to the same gateway whose requests are tried for `timeout`, instead of two seconds.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// A handle to the same gateway whose requests, but for reads, carry this currency and reference to the ledger and the feed.
    pub fn with_annotations(&self, annotations: &Annotations) -> Self {
        Self {
            worker: Arc::clone(&self.worker),
            timeout: self.timeout,
            annotations: EncodedAnnotations::new(annotations),
        }
    }

    /// Whether some node takes its requests just now.
    pub fn is_served(&self) -> bool {
        self.worker.is_served()
    }

    /// A fresh ID. Keep it for as long as the request may have to be retried or reversed.
    pub fn new_id(&self) -> RequestId {
        RequestId::new(wall_clock().millis(), rand::random())
    }

    /// Debits `amount` if the balance stays at or above the limit.
    pub fn authorize(&self, account: AccountId, id: RequestId, amount: u64) -> Pending {
        self.send(Request { kind: Kind::AUTHORIZE, id, account, amount, payload: &[] })
    }

    /// Adds `amount`.
    pub fn credit(&self, account: AccountId, id: RequestId, amount: u64) -> Pending {
        self.send(Request { kind: Kind::CREDIT, id, account, amount, payload: &[] })
    }

    /// Moves `amount` from `payer` to another account of the same currency: both sides or neither.
    ///
    /// After `ok`, a read of either account reflects it. After a decline, the payer has the money. It cannot be reversed, and one that
    /// ends as unknown is finished by the cluster, so retry it to learn how.
    pub fn transfer(&self, payer: AccountId, id: RequestId, to: AccountId, amount: u64) -> Pending {
        self.instruct(payer, id, Instruction::Transfer { to, amount })
    }

    /// Gives back the debit, hold or increase with this `id`, or has it declined if it has not
    /// arrived yet.
    pub fn reverse(&self, account: AccountId, id: RequestId) -> Pending {
        self.send(Request { kind: Kind::REVERSE, id, account, amount: 0, payload: &[] })
    }

    /// Reads the available balance, which reflects every request that was answered before this call.
    pub fn balance(&self, account: AccountId) -> Pending {
        self.read(Kind::READ, account)
    }

    /// Opens an account whose balance never goes below `limit`. The profile may be empty.
    pub fn open(
        &self,
        account: AccountId,
        id: RequestId,
        balance: i64,
        limit: i64,
        profile: &[u8],
    ) -> Pending {
        let payload = &[&limit.to_le_bytes(), profile].concat();
        self.send(Request { kind: Kind::OPEN, id, account, amount: balance.cast_unsigned(), payload })
    }

    /// Replaces the profile.
    pub fn write_profile(&self, account: AccountId, id: RequestId, profile: &[u8]) -> Pending {
        self.send(Request { kind: Kind::WRITE_PROFILE, id, account, amount: 0, payload: profile })
    }

    /// Reads the profile and the balance.
    pub fn read_profile(&self, account: AccountId) -> Pending {
        self.read(Kind::READ_PROFILE, account)
    }

    fn read(&self, kind: Kind, account: AccountId) -> Pending {
        self.send(Request { kind, id: RequestId::default(), account, amount: 0, payload: &[] })
    }

    /// Sends any request.
    pub fn send(&self, request: Request<'_>) -> Pending {
        let (pending, deliver) = Pending::new();
        self.submit(request, deliver);
        pending
    }

    /// Sends any request, and calls `done` once with its reply.
    ///
    /// `done` runs on the gateway's thread, or on this one if the gateway is full. It must not block or panic.
    pub fn submit(&self, request: Request<'_>, done: impl FnOnce(Reply) + Send + 'static) {
        let mut buffer = Vec::new();
        let Request { kind, id, account, amount, payload } = self.annotations.apply(request, &mut buffer);
        self.worker.hand_over(Job {
            head: Request { kind, id, account, amount, payload: &[] },
            payload: payload.to_vec(),
            submitted: Instant::now(),
            timeout: self.timeout,
            done: Box::new(done),
        });
    }
}
