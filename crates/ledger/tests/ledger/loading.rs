//! What a loader does with bad parts, and with memory.

use clockwork_ledger::{Ledger, LoadError, Loader, Memory};
use proptest::prelude::*;
use proptest::sample::Index;
use types::{Kind, Settings};

use crate::support::{HASH_KEY, SHARD, Shard, tiny};

fn checkpointed() -> Shard {
    let mut shard = Shard::new(Settings { account_memory: 4096, ..tiny() });
    for account in 0..20 {
        shard.open(account * 0x0123_4567_89ab, 100, -5, &[account as u8; 20]);
        shard.send_new(Kind::AUTHORIZE, account, 30);
    }
    shard.snapshot(128);
    shard
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_part_of_garbage_is_an_error(part: Index, garbage: Vec<u8>) {
        let mut shard = checkpointed();
        shard.parts.insert(*part.get(&shard.image.parts), garbage);
        prop_assert!(matches!(shard.load(), Err(LoadError::Malformed(_))));
    }

    /// A few bits of a part mean nothing, so not every change is an error.
    #[test]
    fn a_changed_byte_never_gives_another_ledger(part: Index, byte: Index, change in 1..=u8::MAX) {
        let mut shard = checkpointed();
        *byte.get_mut(shard.parts.get_mut(part.get(&shard.image.parts)).unwrap()) ^= change;
        if let Ok(loaded) = shard.load() {
            prop_assert_eq!(loaded.state_digest(), shard.ledger.state_digest());
        }
    }

    #[test]
    fn a_changed_image_causes_no_panic(byte: Index, new: Vec<u8>) {
        let shard = checkpointed();
        let mut bytes = types::tagged::encode(&shard.image);
        let place = byte.index(bytes.len());
        bytes.splice(place..=place, new.into_iter().take(10));
        if let Ok(image) = types::tagged::decode::<clockwork_ledger::Image>(&bytes)
            && let Ok(mut loader) = Loader::new(SHARD, &shard.settings, HASH_KEY, &Memory::default(), &image)
            && image.parts.iter().zip(shard.parts.values()).all(|(key, part)| loader.add(*key, part).is_ok())
            && let Ok(loaded) = loader.finish()
        {
            prop_assert_eq!(loaded.state_digest(), shard.ledger.state_digest());
        }
    }
}

#[test]
fn a_checkpoint_without_one_of_its_parts_is_an_error() {
    for missing in 0..checkpointed().image.parts.len() {
        let mut shard = checkpointed();
        shard.image.parts.remove(missing);
        assert!(matches!(shard.load(), Err(LoadError::Malformed(_))));
    }
}

#[test]
fn a_budget_beyond_the_address_space_is_an_error() {
    for settings in
        [Settings { id_memory: u64::MAX, ..tiny() }, Settings { account_memory: u64::MAX, ..tiny() }]
    {
        assert!(Ledger::new(SHARD, &settings, HASH_KEY, &Memory::default()).is_err());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_memory_for_ids_is_resident_once_the_start_is_finished() {
    let resident_bytes = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kibibytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        kibibytes.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
    };
    let ((memory, warmer), settings) =
        (Memory::warmed_at_start(), Settings { id_memory: 128 << 20, ..Settings::default() });
    let _ledger = Ledger::new(SHARD, &settings, HASH_KEY, &memory).unwrap();
    warmer.finish_start();
    assert!(resident_bytes() >= settings.id_memory / 10 * 9);
}

#[test]
#[allow(clippy::disallowed_methods, reason = "the warmer is the one part that runs on a thread")]
fn a_warmer_changes_nothing_and_ends_with_its_ledger() {
    let (memory, warmer) = Memory::warmed();
    let warming = std::thread::spawn(|| warmer.run());
    let (mut plain, mut warmed) = (Shard::new(Settings::default()), Shard::new(Settings::default()));
    warmed.ledger = Ledger::new(SHARD, &warmed.settings, HASH_KEY, &memory).unwrap();
    for shard in [&mut warmed, &mut plain] {
        for account in 0..10_000 {
            shard.open(account, 1, 0, &[0xa5; 700]);
        }
    }
    for account in 0..10_000 {
        assert_eq!(warmed.read_profile(account), plain.read_profile(account));
    }
    assert_eq!(warmed.ledger.state_digest(), plain.ledger.state_digest());
    drop((memory, warmed));
    warming.join().unwrap();
}
