//! Searches of half a year, which on a large archive take longer than anybody waits for a response.
//!
//! Each remembers how far it has come. The sender's next try reads only what has been added since, and goes on from there.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use client::Decision;
use client::feed::{Change, FeedPosition, Progress};
use types::{AccountId, Branch, ClusterId, Lineage, RequestId, SECONDS_IN_A_DAY, Slot, UnixTime};

use crate::late::shared_branch;
use crate::lookup::{Coverage, Query, THREADS};
use crate::manifest::{self, Extent, Manifest};
use crate::table::{Filter, MOST_NAMESAKES};
use crate::{Archive, ArchiveError, Result};

/// How many of an account's changes are kept in memory for one search, and for all that wait. A forged archive may have any number.
pub(crate) const MOST_CHANGES: usize = 1 << 18;
const MOST_SEARCHES: usize = 4_096;
/// Every try reads again what was added after the first.
const LIFETIME: Duration = Duration::from_secs(SECONDS_IN_A_DAY as u64);

/// All that decides which changes a search keeps.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Sought {
    /// The ID has no time, since each repeat may have a new one.
    Name(AccountId, RequestId),
    /// By the bytes of its request, and a hash of its [clues](crate::clues) if it goes by those.
    Completion(Vec<u8>, Option<u64>),
    /// By the ID of the hold.
    Placement(AccountId, RequestId),
}

/// It has read the changes from `before` up to `through`.
#[derive(Clone, Debug)]
struct Search {
    began: Instant,
    /// The archive has other changes in the same slots only if one of these differs, or the shard has lost the `branch`.
    edition: (ClusterId, u32, Option<UnixTime>),
    branch: Branch,
    earliest_millis: u64,
    through: Progress,
    before: FeedPosition,
    found: Vec<Change>,
}

/// The searches that somebody may come back for.
#[derive(Debug, Default)]
pub struct Searches(Mutex<HashMap<Sought, Search>>);

impl Searches {
    /// Where an earlier try has stopped, if what that read still stands, and otherwise the start.
    fn resume(
        &self,
        sought: &Sought,
        manifest: &Manifest,
        lineage: &Decision,
        earliest_millis: u64,
    ) -> Result<Search> {
        let unconfirmed = || ArchiveError::Unconfirmed(FeedPosition::from(lineage.position).shard());
        let new = Search {
            began: Instant::now(),
            edition: (manifest.cluster, manifest.rewinds, manifest.gapless_since),
            branch: shared_branch(manifest, lineage).ok_or_else(unconfirmed)?,
            earliest_millis,
            through: manifest.progress(),
            before: FeedPosition::start_of(Slot::NEVER),
            found: Vec::new(),
        };
        let stands = |old: &&Search| {
            old.edition == new.edition
                && old.through.slot <= new.through.slot
                && old.earliest_millis <= earliest_millis
                && old.began.elapsed() < LIFETIME
                && Lineage::decode(&lineage.payload).is_ok_and(|theirs| theirs.has(old.branch))
        };
        let old = self.0.lock().unwrap().get(sought).filter(stands).cloned();
        let mut search = old.unwrap_or(new);
        // The branch does not vouch for later changes, which are read again.
        search.found.retain(|change| change.position.slot <= search.through.slot);
        Ok(search)
    }

    /// The oldest make way, as most of those have had their result.
    fn keep(&self, sought: &Sought, search: &Search) {
        let mut searches = self.0.lock().unwrap();
        searches.retain(|_, it| it.began.elapsed() < LIFETIME);
        searches.insert(sought.clone(), search.clone());
        let mut changes: usize = searches.values().map(|it| it.found.len()).sum();
        while searches.len() > MOST_SEARCHES || changes > MOST_CHANGES {
            let oldest = searches.iter().min_by_key(|(_, it)| it.began).map(|(sought, _)| sought.clone());
            changes -= oldest.and_then(|it| searches.remove(&it)).map_or(0, |it| it.found.len());
        }
    }
}

impl Search {
    fn add(&mut self, changes: impl IntoIterator<Item = Change>, most: usize) -> Result<()> {
        self.found.extend(changes);
        self.found.sort_by_key(|change| change.position);
        self.found.dedup();
        if self.found.len() < most { Ok(()) } else { Err(ArchiveError::TooMany) }
    }
}

impl Archive {
    /// The changes whose IDs have the name of `id`, and a time from `earliest_millis` on. There may be others with that name too.
    pub(crate) fn far_namesakes(
        &self,
        manifest: &Manifest,
        lineage: &Decision,
        (account, id): (AccountId, RequestId),
        earliest_millis: u64,
    ) -> Result<Vec<Change>> {
        let (sought, filter) = (Sought::Name(account, RequestId::new(0, id.0)), Filter::Name(id));
        let mut search = self.searches.resume(&sought, manifest, lineage, earliest_millis)?;
        let Search { through, before, earliest_millis, .. } = search;
        let may_have = |extent: &Extent| extent.id_millis.is_some_and(|span| earliest_millis <= span.1);
        let is_unread =
            |it: &Extent| it.slots.1 > through.slot || FeedPosition::start_of(it.slots.0) < before;
        let deadline = self.deadline();
        let mut runs = manifest::runs_until(deadline, &self.place, &manifest.entries, |it| {
            may_have(it) && is_unread(it)
        });
        let began = Instant::now();
        loop {
            let wave: Vec<_> = runs.by_ref().take(THREADS).collect::<Result<_>>()?;
            let Some(oldest) = wave.last() else { break };
            search.add(self.find(&wave, account, &filter, deadline)?, MOST_NAMESAKES)?;
            search.before = search.before.min(FeedPosition::start_of(oldest.extent.slots.0));
            self.pause_if_slow(&sought, &search, began)?;
        }
        // A straggler joins its list after later slots have joined the other, so that list is always read whole.
        search.add(self.find_by_id(&[&manifest.stragglers], account, &filter, may_have)?, MOST_NAMESAKES)?;
        search.found.retain(|change| !change.is_expiry());
        Ok(search.found)
    }

    /// Those changes of an account `from` some time on that are `wanted`, oldest first. They must be fewer than `most`, and the
    /// try that needs them `began` at this time.
    pub(crate) fn wanted_transactions(
        &self,
        sought: &Sought,
        lineage: &Decision,
        (account, from): (AccountId, UnixTime),
        (most, began): (usize, Instant),
        wanted: impl Fn(&Change) -> bool,
    ) -> Result<(Vec<Change>, Coverage)> {
        let resume = |manifest: &Manifest| {
            Ok((self.searches.resume(sought, manifest, lineage, from.millis())?, Coverage::of(manifest)?))
        };
        let (mut search, coverage) = self.with_manifest(resume)?;
        let read_page = |search: &mut Search, from, before| {
            let query = Query::new(Some(from), None, before, Some(1_000)).expect("that limit is allowed");
            let page = self.transactions(account, &query)?;
            search.add(page.changes.into_iter().filter(&wanted), most).map(|()| page.next)
        };
        if search.through.slot < coverage.through.slot {
            let (since, mut before) = (from.max(search.through.time), None);
            while let Some(next) = read_page(&mut search, since, before)? {
                self.check_patience(began)?;
                before = Some(next);
            }
        }
        let end = FeedPosition::start_of(Slot(0));
        while search.before > end {
            let before = Some(search.before);
            search.before = read_page(&mut search, from, before)?.unwrap_or(end);
            self.pause_if_slow(sought, &search, began)?;
        }
        Ok((search.found, coverage))
    }

    /// A search is kept well before its time is up, since its caller has waited for other things too, and may miss its end.
    fn pause_if_slow(&self, sought: &Sought, search: &Search, began: Instant) -> Result<()> {
        if search.began.min(began).elapsed() >= self.patience / 4 {
            self.searches.keep(sought, search);
        }
        self.check_patience(began)
    }
}
