//! Finding a card's account.
//!
//! The edge asks the ledger each time and keeps no card, so a card that has been blocked is blocked at every edge.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use client::{CardKey, Client, FoundCard, KeyFit, Outcome, Reply};
use tokio::time::sleep;
use types::{CardId, CardRequest, LinkedCard, RequestId};

use crate::caller::Caller;
use crate::{ASK_AGAIN_AFTER, Order};

/// While the ledger has not said whether the key is right, one payment in this long waits for another try.
const BETWEEN_COMPARISONS: Duration = Duration::from_secs(1);

/// A key that cannot be compared, as a shard is down or the cards are from release 0.1, is taken for a wrong one once it has missed so
/// many cards and found none.
const MOST_MISSES: usize = 16;
/// It gets another chance after this long, since those cards may have been unknown to every key.
const MISSES_COUNT_FOR: Duration = Duration::from_secs(10);

/// An edge's card key, and what the ledger has said of it.
#[derive(Debug)]
pub struct Cards {
    file: PathBuf,
    state: Mutex<State>,
    /// Somebody has asked whether the edge is ready.
    is_probed: AtomicBool,
}

#[derive(Debug)]
struct State {
    key: Arc<CardKey>,
    fit: Option<KeyFit>,
    /// When a card that is found next has the key compared. `None` once the ledger has the key's fingerprints.
    next_comparison: Option<Instant>,
    /// The first cards that the key has missed. `None` once it has found one.
    missed: Option<BTreeSet<CardId>>,
    last_miss: Instant,
}

impl State {
    fn new(key: CardKey) -> Self {
        Self {
            key: Arc::new(key),
            fit: None,
            next_comparison: Some(Instant::now()),
            missed: Some(BTreeSet::new()),
            last_miss: Instant::now(),
        }
    }

    fn note(&mut self, found: FoundCard) {
        if found.link.is_some() {
            self.missed = None;
        } else if let Some(missed) = self.missed.as_mut().filter(|it| it.len() < MOST_MISSES) {
            missed.insert(found.id);
            self.last_miss = Instant::now();
        }
    }

    fn verdict(&mut self, now: Instant) -> Option<KeyFit> {
        if self.seems_wrong() && now > self.last_miss + MISSES_COUNT_FOR {
            self.missed = Some(BTreeSet::new());
        }
        self.seems_wrong().then_some(KeyFit::Wrong).or(self.fit)
    }

    /// Whether neither the ledger nor a card has spoken for the key. Its file is then as good, as it would be after a restart.
    fn is_unproven(&self) -> bool {
        matches!(self.fit, None | Some(KeyFit::Unproven)) && self.missed.is_some()
    }

    fn seems_wrong(&self) -> bool {
        self.is_unproven() && self.missed.as_ref().is_some_and(|it| it.len() == MOST_MISSES)
    }
}

impl Cards {
    /// Reads the key. The file is read again once a second, and whenever the ledger has a key that it lacks.
    pub fn load(file: &Path) -> io::Result<Self> {
        let state = Mutex::new(State::new(CardKey::load(file)?));
        Ok(Self { file: file.into(), state, is_probed: false.into() })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it has the lock")
    }

    pub(crate) fn key(&self) -> Arc<CardKey> {
        Arc::clone(&self.state().key)
    }

    /// What the latest comparison with the ledger showed.
    fn fit(&self) -> Option<KeyFit> {
        self.state().fit
    }

    /// The same, for a load balancer. Until there has been a comparison, the cards are all that tells.
    pub(crate) fn probe(&self) -> Option<KeyFit> {
        self.is_probed.store(true, Relaxed);
        self.state().verdict(Instant::now())
    }

    /// Keeps the key in step with its file and with the ledger. Cards cannot see to that, as an edge that is not ready gets none.
    pub(crate) async fn watch(self: Arc<Self>, client: Client) {
        let mut last_exact = None;
        loop {
            self.reload(&client).await;
            let key = self.key();
            // An edge whose key no card has used yet leaves an idle ledger alone.
            if self.is_probed.swap(false, Relaxed)
                || self.fit() != Some(KeyFit::Ahead)
                || last_exact.is_some()
            {
                match self.compare_for(&key, &client).await {
                    Ok(KeyFit::Exact) => last_exact = Some(key),
                    // A shard has lost a fingerprint, and the other shards may still have cards under that key.
                    Ok(KeyFit::Ahead | KeyFit::Unproven) if last_exact.as_ref() == Some(&key) => {
                        _ = key.register_proven(&client).await;
                    }
                    _ => {}
                }
            }
            sleep(if self.fit().is_some() { BETWEEN_COMPARISONS } else { ASK_AGAIN_AFTER }).await;
        }
    }

    /// Compares the key with the ledger's fingerprints.
    pub async fn compare(&self, client: &Client) -> Result<KeyFit, Outcome> {
        self.compare_for(&self.key(), client).await
    }

    async fn compare_for(&self, key: &CardKey, client: &Client) -> Result<KeyFit, Outcome> {
        let fit = key.fit(client).await?;
        if self.state().fit.replace(fit) != Some(fit) && !fit.finds_every_card() {
            let (which, file) =
                (if fit == KeyFit::Unproven { "unknown cards" } else { "cards" }, self.file.display());
            tracing::warn!("refusing {which} as `wrong_card_key`: {file}: {}", CardKey::ADVICE);
        }
        Ok(fit)
    }

    /// The card with this number. It is without a link only if no key of the cluster leads to one.
    pub(crate) async fn find(&self, caller: &Caller, number: u64) -> Result<FoundCard, Outcome> {
        let found = self.find_with(&self.key(), caller, number).await;
        if found == Err(Outcome::WRONG_CARD_KEY) && self.reload(caller.client()).await {
            return self.find_with(&self.key(), caller, number).await;
        }
        found
    }

    async fn find_with(&self, key: &CardKey, caller: &Caller, number: u64) -> Result<FoundCard, Outcome> {
        let links = key.read_links(number, |card| read_card(caller, card)).await?;
        let found = FoundCard::among(links.iter().copied());
        block_if_in_dispute(&links, caller.client()).await;
        self.state().note(found);
        let is_trusted = if found.link.is_some() {
            self.confirm(key, caller.client()).await;
            self.fit() != Some(KeyFit::Wrong)
        } else {
            self.compare_for(key, caller.client()).await?.finds_every_card()
        };
        is_trusted.then_some(found).ok_or(Outcome::WRONG_CARD_KEY)
    }

    /// A key that finds a card is in use. So the ledger gets its fingerprint, if whoever linked the cards left none.
    async fn confirm(&self, key: &CardKey, client: &Client) {
        {
            let mut state = self.state();
            let Some(next) = state.next_comparison.as_mut().filter(|next| **next <= Instant::now()) else {
                return;
            };
            *next = Instant::now() + BETWEEN_COMPARISONS;
        }
        let is_settled = match self.compare_for(key, client).await {
            Ok(KeyFit::Ahead | KeyFit::Unproven) => {
                key.register_proven(client).await != Err(Outcome::UNAVAILABLE)
            }
            Ok(fit) => fit != KeyFit::Wrong,
            Err(_) => false,
        };
        if is_settled {
            self.state().next_comparison = None;
        }
    }

    /// Has the ledger know the key, before a card is linked under it.
    pub(crate) async fn register(&self, number: u64, client: &Client) -> Result<(), Outcome> {
        match self.key().register_for(number, client).await {
            Err(Outcome::WRONG_CARD_KEY) if self.reload(client).await => {
                self.key().register_for(number, client).await
            }
            registered => registered,
        }
    }

    /// Takes up the file, unless it finds fewer cards than the key in use, as a copy that was cut short does. Returns whether
    /// the key in use is then the file's.
    async fn reload(&self, client: &Client) -> bool {
        let (file, old) = (self.file.clone(), self.key());
        let Ok(Ok(changed)) = tokio::task::spawn_blocking(move || old.reload(&file)).await else {
            return false;
        };
        let Some(key) = changed else { return true };
        let Some(fit) = key.fit(client).await.ok().filter(|&fit| fit != KeyFit::Unproven) else {
            let mut state = self.state();
            return state.is_unproven().then(|| *state = State::new(key)).is_some();
        };
        let is_as_good = fit.finds_every_card()
            || (fit == KeyFit::Outdated && key.covers(&self.key(), client).await == Ok(true));
        if is_as_good {
            let mut state = self.state();
            (state.key, state.fit) = (Arc::new(key), Some(fit));
        }
        is_as_good
    }
}

/// Only its number shows that a card's links lead to different accounts. Whoever has one of its IDs, or an older key, reads a single
/// link, so the block goes into the ledger. That needs an issuer's role, and the next search tries again.
async fn block_if_in_dispute(links: &[FoundCard], client: &Client) {
    let linked = || links.iter().filter_map(|it| Some((it.id, it.link?)));
    if linked().zip(linked().skip(1)).any(|((_, older), (_, newer))| older.account != newer.account) {
        let unblocked = linked().filter(|(_, link)| !link.is_blocked);
        for sent in Vec::from_iter(unblocked.map(|(card, _)| client.block_card(card, client.new_id()))) {
            _ = sent.await;
        }
    }
}

fn read_card(caller: &Caller, card: CardId) -> impl Future<Output = Reply> + use<> {
    caller.send(Order::about_card(card, RequestId::default(), CardRequest::Read).request())
}

/// The account of the card with this ID, or else why a payment with it is refused.
pub(crate) async fn find_by_id(caller: &Caller, card: CardId) -> Result<LinkedCard, Outcome> {
    match read_card(caller, card).await {
        // Only the read was decided. Nothing remembers the payment, so its retry may find the card linked.
        Reply::Decided(decision) => decision.card().ok_or(decision.outcome),
        // The payment has not been sent, so it is not in doubt.
        Reply::Unknown => Err(Outcome::UNAVAILABLE),
        Reply::Refused(refusal) => Err(refusal),
    }
}
