//! Builds a ledger from an image and its parts, trusting neither.

use crate::Damage;
use crate::ledger::accounts::AccountKey;
use crate::ledger::fence::Fence;
use crate::ledger::rules::State;
use crate::ledger::{Image, Ledger, PartKey, Rules};
use crate::types::{AccountId, Budgets, HashKey, Malformed, Reader, Settings, ShardId};

impl Ledger {
    /// Loads a checkpoint whose `parts` come in the order of its image, and checks that the result has its digest.
    pub(crate) fn load<E: From<Damage>>(
        (shard, settings, hash_key, rules): (ShardId, &Settings, HashKey, Rules),
        image: &Image,
        parts: impl Iterator<Item = Result<impl AsRef<[u8]>, E>>,
    ) -> Result<Self, E> {
        if !settings.is_plausible() {
            return Err(Damage("the settings are impossible".into()).into());
        }
        let mut state = State::new(shard, settings, hash_key);
        state.lineage = *image.lineage;
        state.profiles.expect(image.totals.profiles, image.totals.profile_size).map_err(Damage::from)?;
        state.idempotency_table.expect(image.totals.horizon_millis);
        for (&key, part) in image.parts.iter().zip(parts) {
            state.load(key, part?.as_ref()).map_err(Damage::from)?;
        }
        (state.rules, state.idempotency_table.rules) = (rules, rules);
        let ledger = Self {
            state,
            applied: image.applied,
            applied_epoch: image.applied_epoch,
            bytes_since_checkpoint: image.totals.bytes_since_checkpoint,
            checkpoint_every: settings.checkpoint_every,
        };
        if ledger.state_digest() != image.digest {
            return Err(Damage("the checkpoint's parts do not have its digest".into()).into());
        }
        Ok(ledger)
    }
}

impl State {
    fn load(&mut self, key: PartKey, bytes: &[u8]) -> Result<(), Malformed> {
        match key {
            PartKey::Budgets => self.load_budgets(bytes),
            PartKey::ForgottenNames => self.idempotency_table.load_names(bytes),
            PartKey::ForgottenRows => self.accounts.forgotten_rows_mut().load(bytes),
            PartKey::Fence => Fence::load(bytes).map(|fence| self.fence = fence),
            PartKey::Accounts(_) => self.accounts.load(&self.hash_key, bytes),
            PartKey::Profiles(_) => self.load_profiles(bytes),
            PartKey::IdempotencyTable(page) => self.idempotency_table.load(&self.hash_key, page, bytes),
        }
    }

    fn load_budgets(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader::new(bytes);
        let budgets = Budgets { account_memory: reader.u64()?, id_memory: reader.u64()? };
        let is_sound = reader.is_empty() && self.raise_budgets(budgets);
        is_sound.then_some(()).ok_or(Malformed("the checkpoint's budgets are more than the settings allow"))
    }

    fn load_profiles(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        let (mut reader, size) = (Reader::new(bytes), self.profiles.size());
        if size == 0 {
            return Err(Malformed("a part of profiles is out of place"));
        }
        while !reader.is_empty() {
            let (account, profile) = (AccountId(reader.u64()?), reader.bytes(size)?);
            let row = self.accounts.find(AccountKey::new(&self.hash_key, account));
            let written =
                self.load_profile(row.ok_or(Malformed("a profile has no account"))?, account, profile);
            written.or(Err(Malformed("the checkpoint's profiles do not fit in account_memory")))?;
        }
        Ok(())
    }
}
