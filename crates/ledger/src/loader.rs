//! Builds a ledger from an image and its parts, trusting neither.

use types::{AccountId, Budgets, Digest, HashKey, Malformed, Reader, Settings, ShardId};

use crate::accounts::Lookups;
use crate::image::{Sums, Totals};
use crate::region::BATCH;
use crate::rules::State;
use crate::{Image, Ledger, Memory, OutOfMemory, PartKey};

/// Why a checkpoint could not be loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LoadError {
    /// No other checkpoint would do better.
    #[error(transparent)]
    OutOfMemory(#[from] OutOfMemory),
    /// The checkpoint is damaged. Copy another node's.
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// A ledger that is being loaded. After an error it is of no further use.
#[derive(Debug)]
pub struct Loader {
    ledger: Ledger,
    awaited: std::vec::IntoIter<PartKey>,
    digest: Digest,
    sums: Sums,
}

impl Loader {
    /// Starts to load `image`, and has all the memory that it needs warmed, in the order of its use.
    /// `shard` is as for [`Ledger::new`].
    pub fn new(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
        image: &Image,
    ) -> Result<Self, LoadError> {
        let mut loader = Self::untrusting(shard, settings, hash_key, memory, image)?;
        let pages = image.parts.iter().filter(|key| matches!(key, PartKey::IdempotencyTable(_))).count();
        loader.expect(image.totals, pages)?;
        Ok(loader)
    }

    /// The same for an image whose sizes and budgets may be made up. It takes memory only as the parts come.
    pub fn untrusting(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
        image: &Image,
    ) -> Result<Self, LoadError> {
        if let Some(scope) = &image.scope {
            scope.check()?;
        }
        let mut loader = Self {
            ledger: Ledger::at(image, shard, settings, hash_key, memory)?,
            awaited: image.parts.clone().into_iter(),
            digest: image.digest,
            sums: Sums::default(),
        };
        loader.expect(Totals { accounts: 0, profiles: image.totals.profiles.min(1), ..image.totals }, 0)?;
        Ok(loader)
    }

    fn expect(&mut self, totals: Totals, pages: usize) -> Result<(), Malformed> {
        let State { accounts, profiles, idempotency_table, .. } = &mut self.ledger.state;
        accounts.expect(totals.accounts as usize);
        profiles.expect(totals.profiles as usize, totals.profile_size as usize)?;
        idempotency_table.expect(pages, totals.horizon_millis);
        Ok(())
    }

    /// Takes the next part, in the order of [`Image::parts`].
    pub fn add(&mut self, key: PartKey, bytes: &[u8]) -> Result<(), LoadError> {
        if self.awaited.next() != Some(key) {
            return Err(Malformed("a part is not the next one that the image lists").into());
        }
        let state = &mut self.ledger.state;
        match key {
            PartKey::Budgets => load_budgets(state, bytes)?,
            PartKey::Accounts(_) => self.sums.accounts += state.accounts.load(bytes)?,
            PartKey::Profiles(part) => load_profiles(state, part, bytes)?,
            PartKey::Resolutions(_) => state.resolutions.load(bytes)?,
            PartKey::Transfers(_) => state.transfers.load(bytes)?,
            PartKey::IdempotencyTable(page) => {
                self.sums.pages += state.idempotency_table.load(&state.hash_key, page, bytes)?
            }
        }
        Ok(())
    }

    /// Checks that what was loaded has the image's digest.
    pub fn finish(mut self) -> Result<Ledger, LoadError> {
        if self.awaited.len() > 0 {
            return Err(Malformed("a part of the checkpoint is missing").into());
        }
        self.sums.accounts += self.ledger.state.resolutions.sum() + self.ledger.state.transfers.sum();
        let sums = Sums { profiles: self.ledger.state.profiles.sum(), ..self.sums };
        if self.ledger.digest_of(sums) != self.digest {
            return Err(Malformed("the checkpoint's parts do not have its digest").into());
        }
        self.ledger.state.accounts.finish_loading();
        self.ledger.state.transfers.finish_loading();
        Ok(self.ledger)
    }
}

fn load_budgets(state: &mut State, bytes: &[u8]) -> Result<(), Malformed> {
    let mut reader = Reader::new(bytes);
    let budgets = Budgets { account_memory: reader.u64()?, id_memory: reader.u64()? };
    let is_sound = reader.is_empty() && state.raise_budgets(budgets);
    if is_sound {
        Ok(())
    } else {
        Err(Malformed("the checkpoint's budgets are more than the settings allow"))
    }
}

fn load_profiles(state: &mut State, part: u32, bytes: &[u8]) -> Result<(), Malformed> {
    state.profiles.begin_loading_part(part)?;
    let (mut reader, size) = (Reader::new(bytes), state.profiles.size());
    let (mut batch, mut lookups) = (Vec::with_capacity(BATCH), Lookups::new());
    while !reader.is_empty() {
        while batch.len() < BATCH && !reader.is_empty() {
            lookups.numbers[batch.len()] = reader.u64()?;
            batch.push(reader.bytes(size)?);
        }
        state.accounts.look_up(&mut lookups, batch.len());
        for (index, profile) in batch.drain(..).enumerate() {
            if !state.accounts.is_own(lookups.key(index)) {
                state.profiles.note_dead_record();
                continue;
            }
            let account = AccountId(lookups.numbers[index]);
            let row = state.accounts.find(lookups.key(index)).ok_or(Malformed("a profile has no account"))?;
            let written = state.load_profile(row, account, profile);
            let written =
                written.or(Err(Malformed("the checkpoint's profiles do not fit in account_memory")))?;
            state.profiles.move_into_last_part(written);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_untrusting_loader_takes_no_memory_on_the_word_of_an_image() {
        let settings = Settings { account_memory: 4 << 30, ..Settings::default() };
        let pages_warmed_for = |totals| {
            let ((memory, _warmer), image) = (Memory::warmed(), Image { totals, ..Image::empty() });
            let _loader = Loader::untrusting(ShardId(0), &settings, HashKey::NONE, &memory, &image).unwrap();
            memory.waiting_pages()
        };
        let claiming =
            |count| Totals { accounts: count, profiles: count, profile_size: 8, ..Totals::default() };
        assert_eq!(pages_warmed_for(claiming(1 << 30)), pages_warmed_for(claiming(1)));
    }
}
