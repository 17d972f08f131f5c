//! What the main job costs. A request that uses no other feature pays for none: these are the sizes from before the
//! ledger had postings, references or late requests.

use types::{Kind, Outcome, RequestId, Settings};

use crate::support::{Ask, Shard};

const ACCOUNTS: u64 = 1_000;
const PAYMENTS: u64 = 10_000;

#[test]
fn plain_authorizations_take_no_more_bytes_than_they_did() {
    let mut shard = Shard::new(Settings::default());
    (1..=ACCOUNTS).for_each(|account| assert_eq!(shard.open(account, 1_000_000, 0, &[]), Outcome::OK));
    shard.ledger.leave_trails();
    let payment = |number: u64| {
        let id =
            RequestId::new(shard.now_millis, u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39d));
        Ask::new(Kind::AUTHORIZE, 1 + number % ACCOUNTS, id, 1_250)
    };
    let payments: Vec<_> = (1..=PAYMENTS).map(payment).collect();
    let entry = shard.entry_after(shard.ledger.applied(), &[&payments]);

    let (mut results, mut feed) = (0, Vec::new());
    shard.ledger.apply(&entry, |_, bytes| results += bytes.len());
    shard.ledger.take_trails(usize::MAX).iter().for_each(|trail| trail.encode(&mut feed));
    shard.snapshot(1 << 20);
    let stats = shard.ledger.stats();
    assert_eq!(payments[0].request().encoded_len(), 35, "a request on the wire");
    assert_eq!(entry.body.len(), 350_005, "the log");
    assert_eq!(results, 100_000, "the results");
    assert_eq!(feed.len(), 197_518 + 16, "the feed, whose block now names its branch");
    assert_eq!(stats.id_bytes, 2_174_752, "the idempotency table");
    assert_eq!(stats.account_bytes, 80_000, "the accounts");
    assert_eq!(shard.parts.values().map(Vec::len).sum::<usize>(), 235_038, "the checkpoint");
}
