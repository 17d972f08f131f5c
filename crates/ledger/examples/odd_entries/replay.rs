//! Applies the corpus to three ledgers, and sums up all that they make of each entry.

use clockwork_ledger::{AccountRecord, Builder, HoldRecord, Ledger, Memory, Start};
use types::{
    AccountId, Currency, Digest, Entry, Epoch, HashKey, Position, Reader, ReplicaId, RequestId, Results,
    RulesVersion, Settings, ShardId, UnixTime,
};

pub const START_MILLIS: u64 = 1_800_000_000_000;
/// The holds of account 1 in the migrated ledger have the IDs from 1 to this, with a time just before the start.
pub const EARLIER_HOLDS: u128 = 20;
const SHARD: ShardId = ShardId(0);
const HASH_KEY: HashKey = HashKey::new([1; 16]);

/// Each is `Unix milliseconds u64 | length u32 | commands`.
pub fn entries(corpus: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let mut reader = Reader::new(corpus);
    std::iter::from_fn(move || Some((reader.u64().ok()?, reader.sized().ok()?)))
}

/// One that is short of all memory, one that forgets nothing, and one that was migrated.
pub struct Ledgers {
    pub all: [Ledger; 3],
    /// The first one's block of the feed for the last entry.
    pub block: Vec<u8>,
    rules: RulesVersion,
}

impl Ledgers {
    pub fn new(rules: RulesVersion) -> Self {
        let ample = Settings {
            account_memory: 1 << 20,
            id_memory: 1 << 22,
            retry_window_millis: 100,
            ..Settings::default()
        };
        let short = Settings { account_memory: 24_000, id_memory: 1 << 15, ..ample };
        let new = |settings| Ledger::new(SHARD, settings, HASH_KEY, &Memory::default()).expect("it is small");
        let all = [new(&short), new(&ample), migrated(&Settings { id_memory: 1 << 16, ..ample })];
        let mut ledgers = Self { all, block: Vec::new(), rules: RulesVersion(7) };
        ledgers.all.iter_mut().for_each(Ledger::leave_trails);
        // Late requests name the digest of the log's first entry, which covers its rules.
        ledgers.apply(START_MILLIS, &[]);
        Self { rules, ..ledgers }
    }

    /// Returns a digest of each ledger's answers, feed and state, and then the first one's outcomes.
    pub fn apply(&mut self, millis: u64, commands: &[u8]) -> String {
        let (mut body, mut words, mut outcomes) = (Vec::new(), Vec::new(), Vec::new());
        Entry::push_frame(&mut body, ReplicaId(0), commands);
        for (number, ledger) in self.all.iter_mut().enumerate() {
            let (last, time) = (ledger.applied(), UnixTime(millis * 1_000_000));
            let entry =
                Entry::under(self.rules, last.digest, Epoch(1), last.slot.next(), time, body.clone().into());
            let (mut answers, mut block) = (Vec::new(), Vec::new());
            ledger.apply(&entry, |_, bytes| answers.extend(bytes));
            ledger.take_trails(usize::MAX).iter().for_each(|trail| trail.encode(&mut block));
            words
                .push(format!("{:08x}", Digest::then(ledger.state_digest(), &answers).then(&block).0 as u32));
            if number == 0 {
                let mut results = Results::new(Position::default(), &answers);
                outcomes.extend(std::iter::from_fn(|| Some(results.take().ok()?.outcome.0.to_string())));
                self.block = block;
            }
        }
        [words, outcomes].concat().join(" ")
    }
}

fn migrated(settings: &Settings) -> Ledger {
    let (point, lineage) = Default::default();
    let time = UnixTime(START_MILLIS * 1_000_000);
    let start = Start {
        point,
        epoch: Epoch(0),
        time,
        lineage,
        horizon_millis: 0,
        budgets: None,
        upgraded_millis: START_MILLIS,
    };
    let mut builder =
        Builder::new(SHARD, settings, HASH_KEY, &Memory::default(), start).expect("it is small");
    let hold = |number| HoldRecord {
        id: RequestId::new(START_MILLIS - 1, number),
        remaining: 60,
        expires_millis: u64::MAX,
        ..HoldRecord::default()
    };
    let (currency, holds) = (Currency::new(978), (1..=EARLIER_HOLDS).map(hold).collect());
    let account =
        AccountRecord { account: AccountId(1), balance: 5_000, currency, holds, ..Default::default() };
    builder.add_account(account).expect("it has room");
    builder.finish()
}
