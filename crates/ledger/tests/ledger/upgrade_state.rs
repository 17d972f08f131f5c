//! What a shard says of the releases that it has run.

use types::{AccountId, CardId, RulesVersion, Settings, UpgradeState};

use crate::purchases::migrated_at;
use crate::support::Shard;

#[test]
fn only_a_finalized_shard_says_whether_it_was_migrated() {
    let said = |mut shard: Shard| {
        [RulesVersion::CHECKED, RulesVersion::RELEASE_0_5].map(|rules| {
            shard.rules = rules;
            UpgradeState::from_balance(
                shard.ask(&UpgradeState::request(CardId(7), &mut [0; _]).into()).balance,
            )
        })
    };
    assert_eq!(
        said(Shard::new(Settings::default())),
        [UpgradeState::Unfinalized, UpgradeState::NeverMigrated]
    );
    assert_eq!(said(migrated_at(1, AccountId(1)).0), [UpgradeState::Unfinalized, UpgradeState::Migrated]);
}
