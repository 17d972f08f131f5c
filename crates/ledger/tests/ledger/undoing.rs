//! Undo at sizes that the random logs do not reach.

use types::{Kind, Outcome, Settings};

use crate::support::{Ask, Shard};

/// Each slot opens accounts and pays from older ones, so tables split while the horizon moves.
fn traffic(shard: &mut Shard, slot: u64, salt: u64) -> Vec<Ask> {
    shard.now_millis += 10;
    let accounts = slot * 200..(slot + 1) * 200;
    let asks = accounts.flat_map(|account| {
        [
            Ask::open(account + salt, shard.new_id(), 1_000, 0, &[salt as u8; 16]),
            Ask::new(Kind::AUTHORIZE, account / 2, shard.new_id(), 1 + salt % 7),
        ]
    });
    asks.collect()
}

#[test]
fn growing_tables_and_moving_the_horizon_are_undone_without_a_trace() {
    let settings = Settings {
        account_memory: 1 << 21,
        id_memory: 1 << 18,
        retry_window_millis: 30,
        ..Settings::default()
    };
    let (mut steady, mut undoing) = (Shard::new(settings), Shard::new(settings));
    let mut horizons_undone = 0;
    for slot in 0..60 {
        let (cut, mut last) = (undoing.ledger.applied(), undoing.ledger.applied());
        for later in slot..slot + 3 {
            let asks = traffic(&mut undoing, later, 1_000_003);
            let entry = undoing.entry_after(last, &[&asks]);
            undoing.apply_speculatively(&entry);
            last = entry.point;
        }
        horizons_undone +=
            u32::from(undoing.ledger.stats().horizon_millis > steady.ledger.stats().horizon_millis);
        undoing.ledger.undo_after(cut.slot);
        assert_eq!(undoing.ledger.state_digest(), steady.ledger.state_digest());
        assert_eq!(undoing.ledger.stats(), steady.ledger.stats());

        let asks = traffic(&mut steady, slot, 0);
        undoing.now_millis = steady.now_millis;
        let replies = steady.apply_frames(&[&asks]);
        assert!(replies.iter().all(|reply| reply.outcome == Outcome::OK));
        assert_eq!(undoing.apply_frames(&[&asks]), replies);
    }
    assert!(horizons_undone > 10);
}
