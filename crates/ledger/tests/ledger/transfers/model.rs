//! Random walks over real ledgers, with the test as every courier.
//!
//! Each shard has a slot clock of its own, and any errand may arrive again at any later time. Entries are undone as in a failover,
//! replicas restart from checkpoints, budgets are four rows, shards split and lose the ends of their logs, and the cluster is
//! restored to any slot with another division of the buckets. `TRANSFER_WALKS` sets how many walks there are.

use std::collections::{BTreeMap, BTreeSet};

use clockwork_ledger::{Ledger, Memory, Resharder};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::feed::Change;
use types::{
    AccountHash, AccountId, BucketId, Buckets, Class, Debt, Digest, Entry, Errand, Instruction, Kind,
    Outcome, Point, Reader, RequestId, Scope, Settings, Settled, ShardId, Slot, Transfer, UnixTime,
};

use super::{errand, transfer};
use crate::support::{Ask, HASH_KEY, Reply, START_MILLIS, Shard};

/// The last is opened only during a walk, if at all.
const ACCOUNTS: u64 = 6;

struct Node {
    shard: Shard,
    /// The checkpoint that its log follows.
    base: Shard,
    log: Vec<Entry>,
    slot: Slot,
    /// The state's digest when the running snapshot began.
    snapshot: Option<Digest>,
}

impl Node {
    fn new(base: Shard, id: ShardId, buckets: Buckets) -> Self {
        let scope = Some(Scope::new(id, buckets, Vec::new()));
        let (slot, shard) = (base.image.applied.slot, Shard { id, scope, ..Shard::new(settings()) });
        let mut node = Self { shard, base, log: Vec::new(), slot, snapshot: None };
        node.go_back_to(slot);
        node
    }

    fn ledger_at(&self, cut: Slot) -> Ledger {
        let mut ledger = self.base.load().unwrap();
        self.log.iter().filter(|it| it.point.slot <= cut).for_each(|entry| ledger.apply(entry, |_, _| {}));
        ledger
    }

    fn go_back_to(&mut self, cut: Slot) {
        self.log.retain(|entry| entry.point.slot <= cut);
        let Shard { id, scope, epoch, .. } = &self.shard;
        let (id, scope, epoch, ledger) = (*id, scope.clone(), *epoch, self.ledger_at(cut));
        let parts = self.base.parts.clone();
        (self.shard, self.snapshot) =
            (Shard { id, scope, epoch, ledger, parts, ..Shard::new(settings()) }, None);
        self.shard.ledger.leave_trails();
    }

    fn next_entry(&self, ask: &Ask) -> Entry {
        self.shard.entry_after(
            Point { slot: self.slot, ..self.shard.ledger.applied() },
            &[std::slice::from_ref(ask)],
        )
    }

    fn debts(&self) -> Vec<Debt> {
        let all = self.shard.ledger.transfers().debts(Slot(0), Slot::NEVER);
        all.filter(|it| self.shard.has(it.transfer.payer.0)).collect()
    }
}

fn settings() -> Settings {
    Settings { account_memory: 8_192, id_memory: 64 << 10, ..Settings::default() }
}

struct Walk {
    rng: Xoshiro256PlusPlus,
    nodes: Vec<Node>,
    /// Every errand that a courier has made since the last restore.
    errands: Vec<Errand>,
    asks: Vec<Ask>,
    /// The feed of the history that stands.
    changes: Vec<Change>,
    /// The transfers of which an accepted loss has taken a step.
    cut_in_half: BTreeSet<Transfer>,
    has_losses: bool,
    ids: u128,
    seen: BTreeSet<(u8, Outcome)>,
}

impl Walk {
    fn new(seed: u64) -> Self {
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (nodes, errands, asks, changes, cut_in_half, seen) = Default::default();
        let mut walk =
            Self { rng, nodes, errands, asks, changes, cut_in_half, has_losses: seed % 2 == 1, ids: 0, seen };
        walk.restore(Slot(0));
        (0..ACCOUNTS - 1).for_each(|account| walk.open(account));
        walk
    }

    fn new_id(&mut self) -> RequestId {
        self.ids += 1;
        RequestId::new(START_MILLIS, self.ids)
    }

    fn open(&mut self, account: u64) {
        let ask = Ask::open(account, self.new_id(), 20, -5, &[]);
        self.send(&ask);
    }

    fn owner(&self, account: u64) -> usize {
        self.nodes.iter().position(|it| it.shard.has(account)).unwrap()
    }

    fn send(&mut self, ask: &Ask) -> Reply {
        let owner = self.owner(ask.account);
        let node = &mut self.nodes[owner];
        node.slot.0 += self.rng.random_range(0..8u64).saturating_sub(5).pow(3);
        let entry = node.next_entry(ask);
        if node.shard.ledger.can_speculate(&entry) && self.rng.random_ratio(1, 4) {
            let before = node.shard.ledger.state_digest();
            node.shard.apply_speculatively(&entry);
            node.shard.ledger.undo_after(node.slot);
            assert_eq!(node.shard.ledger.state_digest(), before);
        }
        let reply = node.shard.replies_to(&entry, |ledger, results| ledger.apply(&entry, results)).remove(0);
        node.slot = entry.point.slot;
        node.log.push(entry);
        self.changes.extend(node.shard.take_changes());
        self.seen.insert((ask.kind.0, reply.outcome));
        reply
    }

    fn run(&mut self, sent: Errand) {
        let Reply { outcome, position, payload, .. } = self.send(&errand(sent));
        match sent {
            _ if outcome.class() != Class::Decided => {}
            Errand::Deliver(transfer, _) => {
                self.errands.push(Errand::Settle { transfer, verdict: outcome, after: position.slot })
            }
            // The answer may go astray, to any shard.
            Errand::Ask { .. } => {
                let settled = Settled::decode(&mut Reader::new(&payload)).unwrap();
                let is_asked_for =
                    |it: &AccountId| settled.payees.contains(AccountHash::of(&HASH_KEY, *it).bucket());
                let payees = (0..)
                    .map(AccountId)
                    .find(is_asked_for)
                    .into_iter()
                    .chain([AccountId(self.rng.random_range(0..ACCOUNTS))]);
                self.errands.extend(payees.map(|payee| Errand::Forget {
                    payee,
                    settled,
                    after: position.slot,
                }));
            }
            _ => {}
        }
    }

    fn take_up(&mut self, Debt { transfer, currency, verdict }: Debt) {
        let settle = |verdict| Errand::Settle { transfer, verdict, after: transfer.debited };
        self.errands.push(verdict.map_or(Errand::Deliver(transfer, currency), settle));
    }

    fn step(&mut self) {
        let [account, other] = [(); 2].map(|()| self.rng.random_range(0..ACCOUNTS));
        let (owner, id) = (self.owner(account), self.new_id());
        match self.rng.random_range(0..200) {
            0..30 if account != other => {
                // Another payer may have used the ID.
                let id = self.asks.last().filter(|it| it.account != account).map_or(id, |it| it.id);
                let ask = transfer(account, id, other, self.rng.random_range(1..12));
                self.asks.push(ask.clone());
                self.ask(&ask);
            }
            30..42 if let Some(ask) = self.asks.choose(&mut self.rng).cloned() => self.ask(&ask),
            42..72 if let Some(&debt) = self.nodes[owner].debts().choose(&mut self.rng) => self.take_up(debt),
            72..84 => {
                let payees = self.nodes[self.owner(other)].shard.buckets();
                self.run(Errand::Ask { payer: AccountId(account), payees });
            }
            84 => _ = self.send(&Ask::instruct(account, id, Instruction::CloseAccount)),
            85 => self.open(ACCOUNTS - 1),
            86..90 => {
                let balance = self.send(&Ask::new(Kind::READ, account, id, 0)).balance;
                let (kind, amount) = match balance > 1_000 {
                    true => (Kind::POST, balance.abs_diff(20)),
                    false => (Kind::CREDIT, i64::MAX.abs_diff(balance.max(0) + 2)),
                };
                self.send(&Ask::new(kind, account, id, amount));
            }
            90..100 => self.checkpoint(owner),
            100 | 101 if self.nodes.len() < 4 => self.split(owner),
            102..108 if self.has_losses => self.lose_end_of_log(owner),
            108 | 109 => {
                let end = self.nodes.iter().map(|it| it.slot).min().unwrap();
                let first = self.nodes[0].base.image.applied.slot;
                let cut = Slot(end.0.saturating_sub(self.rng.random_range(0..12)));
                self.restore(cut.max(first));
            }
            _ => {
                let recent =
                    if self.rng.random_ratio(7, 10) { self.errands.len().saturating_sub(8) } else { 0 };
                if let Some(&errand) = self.errands[recent..].choose(&mut self.rng) {
                    self.run(errand);
                }
            }
        }
    }

    /// A decided answer is what the feed has, and `ok` comes only once the payee has the money.
    fn ask(&mut self, ask: &Ask) {
        let Reply { outcome, position, balance, .. } = self.send(ask);
        let Some(change) = self.changes.iter().find(|it| it.position == position.into()) else {
            return assert_ne!(outcome.class(), Class::Decided);
        };
        assert_eq!(
            (change.account.0, change.id, change.outcome, change.balance),
            (ask.account, ask.id, outcome, balance)
        );
        let credits = |it: &Change| {
            (it.kind, it.outcome, it.transfer()) == (Kind::DELIVER, Outcome::OK, change.transfer())
        };
        let is_credited = self.changes.iter().any(credits);
        assert!(
            is_credited == (outcome == Outcome::OK) || self.cut_in_half.contains(&change.transfer().unwrap())
        );
    }

    /// A snapshot runs beside the entries, and its replica restarts from it if none has come meanwhile.
    fn checkpoint(&mut self, index: usize) {
        let Node { shard, snapshot, .. } = &mut self.nodes[index];
        if snapshot.is_none() {
            shard.ledger.begin_snapshot(64);
            *snapshot = Some(shard.ledger.state_digest());
        }
        if (0..self.rng.random_range(0..16)).any(|_| shard.poll().is_some()) {
            let loaded = shard.load().unwrap();
            assert_eq!(Some(loaded.state_digest()), snapshot.take());
            if loaded.applied() == shard.ledger.applied() {
                shard.ledger = loaded;
                shard.ledger.leave_trails();
            }
        }
    }

    fn split(&mut self, index: usize) {
        let number = ShardId(self.nodes.len() as u16);
        let parent = &mut self.nodes[index];
        let base = Shard {
            id: parent.base.id,
            image: parent.base.image.clone(),
            parts: parent.base.parts.clone(),
            ..Shard::new(settings())
        };
        let mut child = Node::new(base, parent.shard.id, parent.shard.buckets());
        (child.log, child.slot) = (parent.log.clone(), parent.slot);
        (child.shard.scope, child.shard.epoch) = (parent.shard.scope.clone(), parent.shard.epoch);
        child.go_back_to(child.slot);
        parent.shard.split(number, false);
        child.shard.split(number, true);
        self.nodes.push(child);
    }

    /// Nothing undoes a split (Rule 24), and the slots go on with the clock.
    fn lose_end_of_log(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let split = node.shard.scope.as_ref().and_then(|it| it.splits.last()).map_or(Slot(0), |it| it.cut);
        let cut = Slot(node.slot.0.saturating_sub(self.rng.random_range(0..60))).max(split);
        let cut = cut.max(node.base.image.applied.slot);
        // A verdict that was only noted is a step too.
        let noted = node.debts().into_iter().filter(|it| it.verdict.is_some()).map(|it| it.transfer);
        self.cut_in_half.extend(noted);
        node.go_back_to(cut);
        let lost = self.changes.extract_if(.., |it| it.position.slot > cut && node.shard.has(it.account.0));
        self.cut_in_half.extend(lost.filter_map(|it| it.transfer()));
    }

    fn restore(&mut self, cut: Slot) {
        let middle = BucketId(self.rng.random_range(1..4) * 4_096);
        let start = Point { slot: Slot(cut.0 + 10_000), ..Point::default() };
        let halves = [Buckets { end: middle, ..Buckets::ALL }, Buckets { first: middle, ..Buckets::ALL }];
        let restored = (0..).map(ShardId).zip(halves).map(|(id, buckets)| {
            let (memory, time) = (Memory::default(), UnixTime(START_MILLIS * 1_000_000));
            let mut new = Resharder::new(id, &settings(), HASH_KEY, &memory, start, time).unwrap();
            for old in &self.nodes {
                let is_wanted =
                    |it| buckets.contains(AccountHash::of(&HASH_KEY, it).bucket()) && old.shard.has(it.0);
                new.take_from(old.ledger_at(cut), is_wanted).unwrap();
            }
            let mut base = Shard { id, ledger: new.finish(), ..Shard::new(settings()) };
            base.snapshot(64);
            Node::new(base, id, buckets)
        });
        self.nodes = restored.collect();
        self.errands.clear();
        self.changes.retain(|it| it.position.slot <= cut);
    }

    /// The posted balances, with the debts that no receipt has credited, are what came from outside.
    fn demand_conservation(&self) {
        let mut sum: i128 = 0;
        for node in &self.nodes {
            let own = node.shard.ledger.list_accounts().filter(|it| node.shard.has(it.0.0));
            sum += own.map(|(_, balance, ..)| i128::from(balance)).sum::<i128>();
            for Debt { transfer, .. } in node.debts() {
                let receipt =
                    self.nodes[self.owner(transfer.payee.0)].shard.ledger.transfers().receipt(&transfer);
                let is_on_its_way = receipt != Some(Outcome::OK) && !self.cut_in_half.contains(&transfer);
                sum += i128::from(transfer.amount) * i128::from(is_on_its_way);
            }
        }
        let is_from_outside = |it: &&Change| it.transfer().is_none_or(|it| self.cut_in_half.contains(&it));
        assert_eq!(
            sum,
            self.changes.iter().filter(is_from_outside).map(|it| i128::from(it.available_change)).sum()
        );
    }

    /// Each step of a transfer comes once, in a later slot than the one before. So every slot is a consistent cut.
    fn demand_order(&self) {
        let mut steps = BTreeMap::<Transfer, Vec<&Change>>::new();
        for change in &self.changes {
            change.transfer().into_iter().for_each(|it| steps.entry(it).or_default().push(change));
        }
        for (transfer, steps) in steps {
            let kinds = Vec::from_iter(steps.iter().map(|it| it.kind.0));
            let is_whole = match steps[..] {
                _ if self.cut_in_half.contains(&transfer) => {
                    kinds.iter().collect::<BTreeSet<_>>().len() == kinds.len()
                }
                [debit] => debit.kind == Kind::TRANSFER && debit.outcome != Outcome::OK,
                [debit, delivery, end] => {
                    kinds == [Kind::TRANSFER.0, Kind::DELIVER.0, Kind::SETTLE.0]
                        && debit.position.slot < delivery.position.slot
                        && delivery.position.slot < end.position.slot
                        && delivery.outcome == end.outcome
                }
                _ => false,
            };
            assert!(is_whole, "{steps:#?}");
        }
    }

    /// Once the clocks agree, and the balances have room, every debt is settled and every receipt forgotten.
    fn finish(&mut self) {
        for account in 0..ACCOUNTS {
            let id = self.new_id();
            if self.send(&Ask::new(Kind::READ, account, id, 0)).balance > 1_000 {
                self.send(&Ask::new(Kind::POST, account, id, 1_000));
            }
        }
        for _ in 0..20 {
            self.errands.clear();
            self.nodes
                .iter()
                .flat_map(Node::debts)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|it| self.take_up(it));
            for payees in Vec::from_iter(self.nodes.iter().map(|it| it.shard.buckets())) {
                self.errands
                    .extend((0..ACCOUNTS).map(|payer| Errand::Ask { payer: AccountId(payer), payees }));
            }
            let mut done = 0;
            while let Some(&next) = self.errands.get(done) {
                let latest = self.nodes.iter().map(|it| it.slot).max().unwrap();
                self.nodes.iter_mut().for_each(|it| it.slot = latest);
                self.run(next);
                done += 1;
            }
            if self
                .nodes
                .iter()
                .map(|it| it.shard.ledger.stats().transfers)
                .all(|it| it.debts + it.receipts == 0)
            {
                return;
            }
        }
        panic!("a debt or a receipt stays for ever");
    }
}

#[test]
fn money_is_conserved_and_every_transfer_ends_whatever_the_couriers_do() {
    let walks = std::env::var("TRANSFER_WALKS").map_or(600, |it| it.parse().unwrap());
    let mut seen = BTreeSet::new();
    for seed in 0..walks {
        let walk = std::panic::catch_unwind(|| {
            let mut walk = Walk::new(seed);
            for _ in 0..300 {
                walk.step();
                walk.demand_conservation();
            }
            walk.finish();
            walk.demand_conservation();
            walk.demand_order();
            walk.seen
        });
        seen.extend(walk.unwrap_or_else(|_| panic!("walk {seed} has failed")));
    }
    let rare = [
        (Kind::TRANSFER, Outcome::OVERLOADED),
        (Kind::SETTLE, Outcome::VERDICT_LOST),
        (Kind::TRANSFER, Outcome::PAYEE_OVERFLOW),
        (Kind::DELIVER, Outcome::OVERLOADED),
        (Kind::DELIVER, Outcome::UNAVAILABLE),
        (Kind::SETTLE, Outcome::IN_TRANSIT),
        (Kind::FORGET_RECEIPTS, Outcome::INVALID),
    ];
    assert_eq!(rare.into_iter().find(|(kind, outcome)| !seen.contains(&(kind.0, *outcome))), None);
}
