//! What each command does, and what it is answered.
//!
//! The checks come in a fixed order: is it valid, is its account this shard's, is its ID too old, has it been answered before,
//! is there space to remember it. Only then is it decided, and whatever is decided is remembered, declines too.
//!
//! Whatever moves money is decided by a [`LiveAccount`]. The main job, an authorization with a new ID, has a
//! [short way](short_way) there, and mostly comes in [runs].
//! A purchase's [events] are decided by the rules of `cards`, with its [whole record](records).

mod beside_events;
mod effort;
mod events;
mod moved_rows;
mod padded;
mod records;
mod resolving;
mod room;
mod runs;
mod short_way;
mod transfers;

use types::{
    AccountId, Annotations, Answer, Budgets, CardId, CardRequest, Class, Currency, Errand, Event,
    ExceptionKey, FirstAttempt, HashKey, Instruction, Kind, Late, Lineage, Outcome, Position, Posting,
    Request, RequestId, Resolution, RulesVersion, Scope, Settings, ShardId, Slot, Unwrapped, UpgradeState,
};

use self::beside_events::Beside;
pub use self::runs::Payments;
use crate::accounts::{ACCOUNT_BYTES, Account, AccountKey, Accounts, Row};
use crate::annex::{Author, Controls, Day, Hold};
use crate::earlier::Earlier;
use crate::fence::Fence;
use crate::idempotency::{Detail, Framed, IdempotencyTable, RequestKey, StoredResponse};
use crate::live_account::{Decided, LiveAccount};
use crate::profiles::{LABEL_BYTES, ProfileRow, Profiles};
use crate::resolutions::Resolutions;
use crate::self_check::Checked;
use crate::tidying::Tidying;
use crate::trail::{Balances, Notes};
use crate::transfers::Transfers;
use crate::undo::{Seldom, UndoStep, Value};
use crate::{Memory, OutOfMemory, hashing};

/// No request takes more of `account_memory`.
const MOST_BYTES_ADDED: u64 = ACCOUNT_BYTES + LABEL_BYTES + Request::MAX_PROFILE_BYTES as u64;
/// Below this many bytes, a budget can be multiplied without overflow.
const BEYOND_ANY_ADDRESS_SPACE: u64 = 1 << 57;

/// A request with what prefetching has worked out.
#[derive(Clone, Copy)]
pub struct Command<'a> {
    pub request: Request<'a>,
    pub account: AccountKey,
    pub key: RequestKey,
    /// Only a hint, which differs between replicas. See [`Ids::was_new`](crate::idempotency::Ids::was_new).
    pub was_new: bool,
}

/// A valid request that must be applied at most once.
#[derive(Clone, Copy)]
enum Change<'a> {
    Authorize(u64),
    Credit(u64),
    Reverse { leaving: u64 },
    Open { balance: i64, limit: i64, profile: &'a [u8] },
    WriteProfile(&'a [u8]),
    Instruction(Instruction),
    Event(Event),
    Resolve(ExceptionKey),
    ResolveEvent,
    Card(CardId, CardRequest),
}

impl<'a> Change<'a> {
    /// The request is valid, and has no wrappings.
    #[inline(always)]
    fn parse(request: &Request<'a>) -> Option<Self> {
        let &Request { kind, amount, payload, .. } = request;
        match kind {
            Kind::AUTHORIZE => Some(Self::Authorize(amount)),
            Kind::CREDIT => Some(Self::Credit(amount)),
            Kind::REVERSE => Some(Self::Reverse { leaving: 0 }),
            Kind::REVERSE_PART => Some(Self::Reverse { leaving: amount }),
            Kind::EVENT => Event::parse(request).map(Self::Event),
            Kind::RESOLVE => Resolution::parse(request).map(|it| Self::Resolve(it.key)),
            Kind::RESOLVE_EVENT => Some(Self::ResolveEvent),
            Kind::OPEN => {
                let (limit, profile) = payload.split_first_chunk()?;
                Some(Self::Open { balance: amount.cast_signed(), limit: i64::from_le_bytes(*limit), profile })
            }
            Kind::WRITE_PROFILE => Some(Self::WriteProfile(payload)),
            _ => (Instruction::parse(request).map(Self::Instruction))
                .or_else(|| CardRequest::parse(request).map(|(card, asked)| Self::Card(card, asked))),
        }
    }

    /// What a retry must repeat, besides the kind.
    #[inline(always)]
    fn terms(self, hash_key: &HashKey, request: &Request) -> u64 {
        match self {
            Self::Authorize(_) | Self::Credit(_) => request.amount,
            Self::Reverse { leaving } => leaving,
            Self::Event(_) => Event::tag_in(request).into(),
            Self::ResolveEvent => 0,
            Self::Open { .. }
            | Self::WriteProfile(_)
            | Self::Instruction(_)
            | Self::Resolve(_)
            | Self::Card(..) => hashing::of_terms(hash_key, request),
        }
    }
}

/// A command that is valid and timely, and is not a read.
struct Valid<'a> {
    /// Its request has neither annotations nor the archive's word.
    command: Command<'a>,
    change: Change<'a>,
    terms: u64,
    currency: Option<Currency>,
    is_card_blocked: bool,
    is_retry_only: bool,
    is_row: bool,
    is_vouched: bool,
    least_part: u64,
    /// Whether it carries out a person's choice.
    is_remedy: bool,
    /// The name in its sender's certificate, if it records one.
    author: &'a str,
    late: Option<Late>,
    framed: Framed,
    now_millis: u64,
    rules: RulesVersion,
}

/// Everything that commands read and change.
pub struct State {
    /// The shard that began the log.
    first_shard: ShardId,
    /// That of the last entry that had one. It changes only with a committed entry.
    pub scope: Checked<Option<Scope>>,
    /// This is no part of the state.
    pub tidying: Option<Tidying>,
    pub hash_key: HashKey,
    /// Those of the settings, and those that are in force.
    first_budgets: Checked<Budgets>,
    budgets: Value<Checked<Budgets>>,
    pub accounts: Accounts,
    pub profiles: Profiles,
    pub idempotency_table: IdempotencyTable,
    pub resolutions: Seldom<Resolutions>,
    pub transfers: Seldom<Box<Transfers>>,
    pub fence: Value<Checked<Fence>>,
    /// Of the entry that is being applied, if the ledger leaves trails.
    pub notes: Option<Notes>,
    /// See [`Start::upgraded_millis`](crate::Start::upgraded_millis). No command changes it.
    pub upgraded_millis: Checked<u64>,
    /// How much earlier that was on the first of the shards that a restore has merged into this one.
    pub upgrade_span_millis: Checked<u64>,
    /// As of the entry that is being applied. It is set as each begins, and so needs no undoing.
    pub lineage: Lineage,
    /// Likewise.
    pub rules: RulesVersion,
    /// How many expired holds that entry has swept away for requests that lacked room.
    swept_for_room: u64,
    /// Lent to the latest answer.
    payload: Vec<u8>,
    /// How much effort has been used or has lapsed since slot 0, as of the last request that took any.
    pub effort_spent: Value<Checked<u64>>,
    pub calendar: Value<Checked<Option<crate::Calendar>>>,
    /// The later of ledger time and the wall clocks. It is set as each entry begins.
    pub latest_millis: u64,
    /// Older IDs are refused, although they may be remembered. It is zero unless that entry enforces the retry window.
    pub oldest_millis: u64,
}

impl State {
    pub fn new(
        shard: ShardId,
        settings: &Settings,
        hash_key: HashKey,
        memory: &Memory,
    ) -> Result<Self, OutOfMemory> {
        let first_budgets = Budgets::at_first(settings);
        if first_budgets.total() > BEYOND_ANY_ADDRESS_SPACE {
            return Err(OutOfMemory { bytes: first_budgets.total() });
        }
        let mut state = Self {
            first_shard: shard,
            scope: Checked::default(),
            tidying: None,
            hash_key,
            first_budgets: Checked::new(first_budgets),
            budgets: Value::new(Checked::new(first_budgets)),
            accounts: Accounts::new(settings.account_memory, hash_key, &memory.only_as_needed())?,
            profiles: Profiles::new(settings.account_memory, hash_key, &memory.only_as_needed())?,
            idempotency_table: IdempotencyTable::new(settings, memory)?,
            resolutions: Seldom::new(Resolutions::new(), Resolutions::undo_step),
            transfers: Seldom::new(Box::new(Transfers::new(hash_key)), |it, step| it.undo_step(step)),
            fence: Value::default(),
            notes: None,
            upgraded_millis: Checked::default(),
            upgrade_span_millis: Checked::default(),
            lineage: Lineage::default(),
            rules: RulesVersion::CURRENT,
            swept_for_room: 0,
            payload: Vec::new(),
            effort_spent: Value::default(),
            calendar: Value::default(),
            latest_millis: 0,
            oldest_millis: 0,
        };
        state.share_out_budgets();
        Ok(state)
    }

    pub fn budgets(&self) -> Budgets {
        **self.budgets
    }

    /// The budgets in force, if they are not those of the settings.
    pub fn raised_budgets(&self) -> Option<Budgets> {
        Some(self.budgets()).filter(|&budgets| budgets != *self.first_budgets)
    }

    /// Whether all that an image takes from it is as it was left.
    pub fn has_sound_totals(&self) -> bool {
        self.scope.is_sound()
            && [&self.first_budgets, &self.budgets].into_iter().all(Checked::is_sound)
            && [&self.upgraded_millis, &self.upgrade_span_millis, &self.effort_spent]
                .into_iter()
                .all(Checked::is_sound)
            && self.fence.is_sound()
            && self.calendar.is_sound()
            && self.idempotency_table.has_sound_totals()
            && self.profiles.has_sound_totals()
    }

    /// Returns false, and changes nothing, if that is more than the ledger has reserved. No budget is ever lowered, so a
    /// command that comes twice or late does no harm, and needs no space in an idempotency table that may be full.
    pub fn raise_budgets(&mut self, wanted: Budgets) -> bool {
        let is_possible = self.first_budgets.can_grow_to(wanted);
        if is_possible {
            self.budgets.change(|it| *it = it.raised_to(wanted));
            self.share_out_budgets();
        }
        is_possible
    }

    fn share_out_budgets(&mut self) {
        self.accounts.annexes_mut().set_budget(self.budgets.account_memory);
        self.idempotency_table.set_budget(self.budgets.id_memory);
    }

    pub fn undo_step(&mut self, undo_step: UndoStep) {
        let Self {
            accounts,
            profiles,
            idempotency_table,
            resolutions,
            transfers,
            fence,
            first_shard: _,
            scope: _,
            tidying: _,
            hash_key: _,
            budgets,
            first_budgets: _,
            notes: _,
            upgraded_millis: _,
            upgrade_span_millis: _,
            lineage: _,
            rules: _,
            swept_for_room: _,
            payload: _,
            effort_spent,
            calendar,
            latest_millis: _,
            oldest_millis: _,
        } = self;
        calendar.undo_step(undo_step);
        accounts.undo_step(undo_step);
        profiles.undo_step(undo_step);
        idempotency_table.undo_step(undo_step);
        resolutions.undo_step(undo_step);
        transfers.undo_step(undo_step);
        fence.undo_step(undo_step);
        budgets.undo_step(undo_step);
        effort_spent.undo_step(undo_step);
        if undo_step == UndoStep::Undo {
            self.share_out_budgets();
        }
    }

    /// A shard that has no account yet has had no choice either.
    pub fn fence(&self) -> Fence {
        if self.accounts.count() == 0 && self.fence.is_default() { Fence::NEEDLESS } else { **self.fence }
    }

    /// Keeps that from being lost with the first account. From rules 11 on this is done as each entry begins, so that it does not
    /// matter by which way the account is opened.
    fn settle_fence(&mut self) {
        let fence = self.fence();
        self.fence.set(fence);
    }

    /// How much of `account_memory` is taken.
    pub fn account_bytes(&self) -> u64 {
        self.bytes_without_annexes() + self.accounts.annexes().charged_bytes()
    }

    /// This cannot overflow. Without a check for that, it costs nothing where it is not used.
    #[inline(always)]
    fn bytes_without_annexes(&self) -> u64 {
        self.accounts
            .count()
            .wrapping_mul(ACCOUNT_BYTES)
            .wrapping_add(self.profiles.charged_bytes())
            .wrapping_add(self.resolutions.charged_bytes())
    }

    fn has_room_for_any_request(&self) -> bool {
        self.has_space_for(MOST_BYTES_ADDED)
    }

    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.account_bytes() + bytes <= self.budgets.account_memory
    }

    #[inline]
    pub fn shard(&self) -> ShardId {
        self.scope.as_ref().map_or(self.first_shard, |scope| scope.shard)
    }

    /// The shard that ordered the entry in `slot`: this one, or an ancestor.
    pub fn shard_at(&self, slot: Slot) -> ShardId {
        self.scope.as_ref().map_or(self.first_shard, |scope| scope.shard_at(slot))
    }

    /// See [`StoredResponse::as_answer`].
    fn as_answer(&self, stored: &StoredResponse, id: RequestId) -> StoredResponse {
        stored.as_answer(id, self.shard_at(stored.framed.slot))
    }

    #[inline]
    fn position(&self, framed: Framed) -> Position {
        Position::new(framed.slot, self.shard(), framed.sequencer, framed.index)
    }

    /// The account as it is now.
    #[inline(always)]
    fn live(&mut self, row: Row, now_millis: u64) -> LiveAccount<'_> {
        let annex_budget = self.budgets.account_memory.saturating_sub(self.bytes_without_annexes());
        let (account, annexes) = self.accounts.edit(row);
        LiveAccount::new(account, annexes, now_millis, annex_budget, |expiry| {
            self.notes.iter_mut().for_each(|notes| notes.expiries.push(expiry));
        })
    }

    /// The same, for this request.
    fn live_for(&mut self, row: Row, valid: &Valid) -> LiveAccount<'_> {
        let mut live = self.live(row, valid.now_millis);
        (live.is_card_blocked, live.author) = (valid.is_card_blocked, Author::named(valid.author));
        live
    }

    #[inline(always)]
    fn find_account(&self, command: &Command) -> Option<Row> {
        self.row_of(command.account)
    }

    /// The account's row, unless that is a card's.
    #[inline(always)]
    fn row_of(&self, account: AccountKey) -> Option<Row> {
        self.accounts.find(account).filter(|&row| !self.accounts.get(row).is_card())
    }

    /// The hold with this ID on the command's account, which may not have given back its expired holds yet.
    fn hold(&self, command: &Command, id: RequestId) -> Option<Hold> {
        self.accounts.annexes().hold(self.accounts.get(self.find_account(command)?), id)
    }

    /// Of an account that has a row.
    fn is_own(&self, account: AccountId) -> bool {
        !self.accounts.has_foreign_rows() || self.accounts.is_own(self.accounts.key(account))
    }

    pub fn row_of_holder(&self, account: AccountId) -> Row {
        self.accounts.find(self.accounts.key(account)).expect("a hold or a profile has an account")
    }

    /// Appends the answer to a command to `results`.
    #[inline(never)]
    pub fn execute(&mut self, command: &Command, framed: Framed, now_millis: u64, results: &mut Vec<u8>) {
        let position = self.position(framed);
        // Budgets are the shard's, whatever account their command names.
        if !self.accounts.is_own(command.account) && command.request.kind != Kind::RAISE_BUDGETS {
            let is_valid = command.request.is_valid_under(self.rules);
            let refusal = if is_valid { Outcome::MOVED } else { Outcome::INVALID };
            return Answer::undecided(refusal).encode_result(position, results);
        }
        let request = &command.request;
        if request.id.millis() < self.oldest_millis && request.takes_id_memory() && !request.kind.is_late() {
            return Answer::undecided(Outcome::TOO_OLD).encode_result(position, results);
        }
        self.payload.clear();
        if let Some(first) = self.repeated_authorization(command) {
            return self.answer(&first).encode_result(position, results);
        }
        match self.decide_shortly(command, framed, now_millis) {
            Some(decided) => encode_first_answer(decided, results),
            None => self.execute_in_full(command, framed, now_millis).encode_result(position, results),
        }
    }

    #[inline(never)]
    fn execute_in_full(&mut self, command: &Command, framed: Framed, now_millis: u64) -> Answer<'_> {
        let position = self.position(framed);
        let carried_out = Answer { outcome: Outcome::OK, position, balance: 0, payload: &[] };
        if !command.request.is_valid_under(self.rules) {
            return Answer::undecided(Outcome::INVALID);
        } else if command.request.kind.is_read() {
            return self.read(command, position, now_millis);
        } else if let Some(wanted) = Budgets::parse(&command.request) {
            return if self.raise_budgets(wanted) {
                carried_out
            } else {
                Answer::undecided(Outcome::INVALID)
            };
        } else if command.request.kind.base() == Kind::RESOLVE_EVENT {
            return self.resolve_event(command, framed, now_millis);
        } else if command.request.kind.base() == Kind::EXCEPTION {
            if self.is_resolved_exception(command) {
                return Answer::undecided(Outcome::RESOLVED);
            }
            self.note_exception(command, position, now_millis);
            return carried_out;
        } else if let Some(errand) = Errand::parse(&command.request) {
            return self.run_errand(command, errand, framed, now_millis);
        }
        let decided = match command.request.kind.base() {
            Kind::TRANSFER => self.transfer(command, framed, now_millis),
            _ => self.change_once(command, framed, now_millis),
        };
        match decided {
            Ok(stored_response) => self.answer(&stored_response),
            Err(refusal) => Answer::undecided(refusal),
        }
    }

    fn answer(&mut self, stored_response: &StoredResponse) -> Answer<'_> {
        let &StoredResponse { kind, outcome, balance, framed, detail, .. } = stored_response;
        let Detail { amount, to_arrears, from_hold, first_shard, event, .. } = detail.unwrap_or_default();
        match (event, amount) {
            (Some(event), _) if outcome == Outcome::OK => self.payload.extend(event.applied.to_bytes()),
            (_, 0) => {}
            _ if kind.base().is_forced() => {
                self.payload.extend(Posting { amount, to_arrears, from_hold }.to_bytes())
            }
            _ => self.payload.extend(amount.to_le_bytes()),
        }
        let shard = first_shard.unwrap_or_else(|| self.shard_at(framed.slot));
        let position = Position::new(framed.slot, shard, framed.sequencer, framed.index);
        Answer { outcome, position, balance, payload: &self.payload }
    }

    fn upgrade_state(&self) -> UpgradeState {
        match *self.upgraded_millis {
            _ if self.rules < RulesVersion::RELEASE_0_5 => UpgradeState::Unfinalized,
            0 => UpgradeState::NeverMigrated,
            _ => UpgradeState::Migrated,
        }
    }

    fn read(&mut self, command: &Command, position: Position, now_millis: u64) -> Answer<'_> {
        let kind = command.request.kind;
        if kind == Kind::READ_LINEAGE {
            self.lineage.encode(&mut self.payload);
            types::ProfileKey::of(&self.hash_key, command.request.account).encode(&mut self.payload);
            let balance =
                if self.rules >= RulesVersion::RELEASE_0_5 && command.request.amount == Lineage::WITH_TIME {
                    now_millis.cast_signed()
                } else if self.rules >= RulesVersion::RELEASE_0_6
                    && command.request.amount == Lineage::WITH_BUCKETS
                {
                    Lineage::balance_for_buckets(self.accounts.buckets())
                } else if self.rules >= RulesVersion::CHECKED {
                    Lineage::balance_for(self.currency_of(command))
                } else {
                    0
                };
            return Answer { outcome: Outcome::OK, position, balance, payload: &self.payload };
        }
        if let Some((card, _)) = CardRequest::parse(&command.request) {
            let found = self.find_card(command, card).map(|(_, linked)| linked.encode(&mut self.payload));
            let balance = match command.request.amount {
                1 => self.resolutions.has_any(card.key()).into(),
                UpgradeState::ASKED_BY => self.upgrade_state() as i64,
                _ => 0,
            };
            return Answer {
                outcome: found.err().unwrap_or(Outcome::OK),
                position,
                balance,
                payload: &self.payload,
            };
        }
        let Some(row) = self.find_account(command) else {
            return Answer { outcome: Outcome::UNKNOWN_ACCOUNT, position, balance: 0, payload: &[] };
        };
        if kind.reads_statement() {
            let lists_holds = matches!(kind, Kind::READ_STATEMENT | Kind::READ_FULL_STATEMENT);
            let statement = self.live(row, now_millis).statement(lists_holds);
            statement.encode(&mut self.payload);
            if matches!(kind, Kind::READ_FULL_SUMMARY | Kind::READ_FULL_STATEMENT) {
                statement.encode_trailer(&mut self.payload);
            }
        } else if self.accounts.get(row).annex.is_some() {
            self.live(row, now_millis);
        }
        let account = self.accounts.get(row);
        let payload =
            if kind == Kind::READ_PROFILE { self.profiles.read(account.profile()) } else { &self.payload };
        Answer { outcome: Outcome::OK, position, balance: account.balance(), payload }
    }

    /// Returns the request's stored response, old or new, or the refusal.
    fn change_once(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Result<StoredResponse, Outcome> {
        let valid = self.validate(command, framed, now_millis)?;
        if let Some(encoded) = self.as_stored_with_padding(command, &valid)? {
            return self.change_in_place_of(command, encoded, framed, now_millis);
        }
        let answered = self.change_valid(&valid);
        if let (Change::Event(event), Err(refusal)) = (valid.change, answered)
            && event.is_exception(refusal)
        {
            self.note_exception(command, self.position(framed), now_millis);
        }
        answered
    }

    /// Whether the ID is not from the future. One that was taken while the wall clocks were ahead stays valid when they come back.
    fn is_timely(&self, account: AccountId, id: RequestId) -> bool {
        let is_known = || self.idempotency_table.recall(&RequestKey::new(&self.hash_key, account, id));
        self.admits_new(id) || (self.calendar.is_some() && !is_known().is_ok_and(|it| it.is_empty()))
    }

    #[inline(always)]
    fn admits_new(&self, id: RequestId) -> bool {
        id.millis() <= self.latest_millis + RequestId::MOST_MILLIS_AHEAD
    }

    fn validate<'a>(
        &self,
        command: &Command<'a>,
        framed: Framed,
        now_millis: u64,
    ) -> Result<Valid<'a>, Outcome> {
        let Unwrapped { request, annotations, late } = command.request.unwrapped().ok_or(Outcome::INVALID)?;
        let change = Change::parse(&request)
            .filter(|_| self.is_timely(command.request.account, request.id))
            .ok_or(Outcome::INVALID)?;
        let (command, terms) = (Command { request, ..*command }, change.terms(&self.hash_key, &request));
        let Annotations { currency, is_card_blocked, is_retry_only, is_row, is_vouched, author, .. } =
            annotations;
        Ok(Valid {
            command,
            change,
            terms,
            currency,
            is_card_blocked,
            is_retry_only,
            is_row,
            is_vouched,
            least_part: annotations.least_part,
            is_remedy: false,
            author,
            late,
            framed,
            now_millis,
            rules: self.rules,
        })
    }

    fn change_valid(&mut self, valid: &Valid) -> Result<StoredResponse, Outcome> {
        if let Change::Event(event) = valid.change {
            self.afford_record(valid, valid.command.request.id)?;
            return self.take_event(valid, event).map(|answer| answer.for_sender_of(valid.terms));
        }
        match (self.change_in_time(valid), &valid.late) {
            (Err(Outcome::TOO_OLD), Some(late)) => self.change_late(valid, late),
            (answered, _) => answered,
        }
    }

    /// Its record in the feed has the account's balance, as every other has.
    fn note_exception(&mut self, command: &Command, position: Position, now_millis: u64) {
        let balance =
            self.find_account(command).map_or(0, |row| self.live(row, now_millis).balances().available);
        self.notes.iter_mut().for_each(|notes| notes.exceptions.push((position, balance)));
    }

    fn change_in_time(&mut self, valid: &Valid) -> Result<StoredResponse, Outcome> {
        let &Valid { ref command, framed, now_millis, .. } = valid;
        let (table, key) = (&self.idempotency_table, &command.key);
        let recalled = table.recall(key)?;
        if let Some(first) = self.first_answer(valid, &recalled)? {
            return self.answer_again(valid, first);
        }
        let mut all = Vec::new();
        if !recalled.is_empty() {
            self.afford_own_record(valid, &recalled)?;
            all = self.idempotency_table.chain_from(&self.hash_key, key, recalled).entries;
        }
        let mut earlier = Earlier::stored(&all);
        earlier.is_reversed |= self.rules >= RulesVersion::RELEASE_0_5
            && command.request.kind.is_debit()
            && Earlier::has_lost_part(&all);
        let beside = self.prepare(valid, &earlier, all.iter().any(|stored| stored.kind == Kind::EVENT))?;
        let table = &mut self.idempotency_table;
        if table.is_old(key.id, now_millis) || beside.hold().is_some() {
            table.mark_if_old(&self.hash_key, key, framed, now_millis)?;
        }
        let reservation = table.reserve(key, command.request.kind, now_millis)?;
        let stored_response = self.decide(valid, &earlier, &beside)?;
        self.idempotency_table.remember(reservation, key, &stored_response);
        self.note_decision(valid, &earlier, &beside, stored_response.outcome);
        Ok(stored_response)
    }

    /// Refuses a new request whose sender is beyond its share of the memory for IDs.
    fn check_share(&mut self, valid: &Valid) -> Result<(), Outcome> {
        self.idempotency_table.refusals += u64::from(valid.is_retry_only);
        if valid.is_retry_only { Err(Outcome::OVERLOADED) } else { Ok(()) }
    }

    /// For a request whose ID is behind the horizon, and which comes with the archive's word.
    fn change_late(&mut self, valid: &Valid, late: &Late) -> Result<StoredResponse, Outcome> {
        let &Valid { ref command, terms, now_millis, .. } = valid;
        let (table, Request { kind, id, .. }) = (&self.idempotency_table, command.request);
        if !self.lineage.has(late.branch) {
            return Err(Outcome::ARCHIVE_BEHIND);
        }
        let since = late.complete_before_millis;
        if let Some(first) =
            table.recall_late(&self.hash_key, &command.key, (kind, terms), since, now_millis)?
        {
            return self.answer_again(valid, first);
        }
        // The archive has missed the request that placed this hold.
        if kind.opens_hold() && self.hold(command, id).is_some() {
            return Err(Outcome::ID_CONFLICT);
        }
        let earlier = Earlier::archived(late);
        let beside =
            self.prepare(valid, &earlier, late.facts_of(id).is_some_and(|it| it.has_sent_events()))?;
        let reservation =
            self.idempotency_table.reserve_late(&self.hash_key, &command.key, kind, now_millis)?;
        let stored_response = self.decide(valid, &earlier, &beside)?;
        self.idempotency_table.remember_late(reservation, &stored_response, now_millis);
        self.note_decision(valid, &earlier, &beside, stored_response.outcome);
        Ok(stored_response)
    }

    /// The answer that a retry gets, if this is one. The error is the refusal of an ID that is taken.
    fn first_answer(
        &self,
        valid: &Valid,
        recalled: &[StoredResponse],
    ) -> Result<Option<StoredResponse>, Outcome> {
        let request = &valid.command.request;
        let plain = || recalled.iter().filter(|it| it.is_original() || it.kind.is_reversal());
        // A request that was restored from a backup of format 1 has its terms hashed without a key.
        let has_same_terms =
            |terms| terms == valid.terms || terms == valid.change.terms(&HashKey::NONE, request);
        let decisions = Vec::from_iter(plain().map(|it| (it.first_attempt(), has_same_terms(it.terms))));
        Ok(FirstAttempt::find(request.kind, &decisions)?.and_then(|index| plain().nth(index).copied()))
    }

    /// Gives a retry its `first` answer, unless it names another currency than the first did.
    fn answer_again(&self, valid: &Valid, first: StoredResponse) -> Result<StoredResponse, Outcome> {
        // An earlier release took any currency on an account that had none.
        let id = valid.command.request.id;
        let may_be_migrated = match self.rules < RulesVersion::CHECKED {
            true => id.millis() < *self.upgraded_millis,
            false => self.is_before_upgrade(id),
        };
        let named = valid.currency.filter(|_| !may_be_migrated);
        let is_the_same = first.first_attempt().allows_currency(named, self.currency_of(&valid.command));
        if is_the_same { Ok(first) } else { Err(Outcome::ID_CONFLICT) }
    }

    fn currency_of(&self, command: &Command) -> Option<Currency> {
        self.accounts.get(self.find_account(command)?).currency()
    }

    /// What a retry will need of the currency of a request that has just been decided.
    fn currency_to_keep(&self, valid: &Valid, outcome: Outcome) -> Option<Currency> {
        let event = if let Change::Event(event) = valid.change { Some(event) } else { None };
        let currency = valid.currency.filter(|_| self.rules >= RulesVersion::CHECKED);
        FirstAttempt { kind: valid.command.request.kind, outcome, event, currency }.currency_to_keep()
    }

    /// Makes the change or declines it. The error is a refusal, which is not to be remembered.
    fn decide(
        &mut self,
        valid: &Valid,
        earlier: &Earlier,
        beside: &Beside,
    ) -> Result<StoredResponse, Outcome> {
        let &Valid { ref command, change, terms, framed, .. } = valid;
        let Request { kind, id, account, .. } = command.request;
        if self.accounts.count() == 0 && self.rules == RulesVersion::RELEASE_0_5 && kind != Kind::AUTHORIZE {
            self.settle_fence();
        }
        let transfer = valid.transfer(framed.slot);
        transfer.iter().try_for_each(|it| self.admit_debt(it))?;
        // An authorization needs none, and must leave the same state by either way.
        let mut room =
            if kind == Kind::AUTHORIZE { Ok(()) } else { self.make_room_for_any_request(valid.now_millis) };
        let moves_nothing =
            |done: Result<(), Outcome>| (done.map(|()| Detail::default()), Balances::default(), None);
        let (decided, before, after) = match (change, self.find_account(command)) {
            (Change::Card(card, asked), _) => moves_nothing(self.change_card(command, card, asked)),
            (Change::Resolve(key), _) if key.0 != account.0 => moves_nothing(Ok(())),
            (Change::Resolve(key), _) => moves_nothing(self.resolve(command, key)),
            (Change::Open { balance, limit, profile }, None) => {
                let opened = self.open_account(command, (balance, limit), valid.currency, profile);
                (opened.map(|_| Detail::default()), Balances::default(), opened.ok())
            }
            (_, None) => moves_nothing(Err(Outcome::UNKNOWN_ACCOUNT)),
            (_, Some(row)) => {
                if kind.opens_hold() || matches!(beside, Beside::Events(_)) {
                    room = self.make_room_for_hold(valid);
                }
                let (decided, before) = self.change_account(row, valid, earlier, beside);
                (decided, before, Some(self.accounts.annexes().balances(self.accounts.get(row))))
            }
        };
        let (outcome, after) = (decided.err().unwrap_or(Outcome::OK), after.unwrap_or_default());
        if outcome.class() == Class::Refused {
            return Err(outcome);
        } else if outcome == Outcome::LEDGER_FULL {
            room?;
        } else if let Ok(done) = decided {
            self.note_effect(valid, after.since(before), done.day, earlier);
            transfer.into_iter().for_each(|it| self.open_debt(valid, it, after.available));
        }
        let mut detail =
            Detail { currency: self.currency_to_keep(valid, outcome), ..decided.unwrap_or_default() };
        if (kind == Kind::REVERSE || (kind, outcome) == (Kind::REVERSE_PART, Outcome::UNKNOWN_ACCOUNT))
            && self.rules >= RulesVersion::CHECKED
        {
            // These mean more than under the earlier rules, and the day marks them. See `Facts::add_plain`.
            detail.day = Controls::NONE.today;
            self.note_cap_day(framed, detail.day);
        }
        let detail = detail.if_needed(kind, outcome);
        Ok(StoredResponse { account, id, kind, terms, outcome, balance: after.available, framed, detail })
    }

    /// Tells the feed what the answer to an approved request does not.
    fn note_effect(&mut self, valid: &Valid, effect: Balances, day: Day, earlier: &Earlier) {
        self.note_cap_day(valid.framed, day);
        let (position, Some(notes)) = (self.position(valid.framed), self.notes.as_mut()) else { return };
        if let (Change::Reverse { .. }, Some((hold, _))) = (valid.change, earlier.capture()) {
            notes.reversed_holds.push((position, hold));
        }
        match valid.change {
            Change::Authorize(amount) if effect.available.unsigned_abs() == amount => {}
            Change::Authorize(_) => notes.reduced.push((position, effect.available)),
            _ => notes.effects.push(effect),
        }
    }

    #[inline(always)]
    fn note_cap_day(&mut self, framed: Framed, day: Day) {
        if day != Day::UNCOUNTED {
            let position = self.position(framed);
            self.notes.iter_mut().for_each(|notes| notes.cap_days.push((position, day)));
        }
    }

    /// Returns the account's balances before the change too. The error may be a refusal.
    fn change_account(
        &mut self,
        row: Row,
        valid: &Valid,
        earlier: &Earlier,
        beside: &Beside,
    ) -> (Decided, Balances) {
        let Request { kind, account, .. } = valid.command.request;
        let has_no_currency = self.accounts.get(row).currency().is_none();
        let mut live = self.live_for(row, valid);
        let before = live.balances();
        // A reversal in full names no amount. It is decided once, so a decline would leave the money where it is for good.
        let currency = valid.currency.filter(|_| kind != Kind::REVERSE);
        let decided = match (valid.change, live.check_currency(currency)) {
            _ if currency.is_some() && has_no_currency && kind.moves_money() => Err(Outcome::NO_CURRENCY),
            _ if earlier.is_reversed && kind.is_reversible() && !matches!(beside, Beside::Events(_)) => {
                Err(Outcome::ALREADY_REVERSED)
            }
            (Change::Open { .. }, _) => Err(Outcome::ACCOUNT_EXISTS),
            (_, Err(_)) if matches!(beside, Beside::Events(_)) => Err(Outcome::ID_CONFLICT),
            (_, Err(decline)) => Err(decline),
            (Change::WriteProfile(profile), _) => {
                self.write_profile(row, account, profile).map(|_| Detail::default())
            }
            _ => beside.decide(&mut live, valid, earlier, |live| decide_plainly(live, valid, earlier)),
        };
        (decided, before)
    }

    /// Returns the new account's balances, or the decline.
    #[inline]
    fn open_account(
        &mut self,
        command: &Command,
        (balance, limit): (i64, i64),
        currency: Option<Currency>,
        profile: &[u8],
    ) -> Result<Balances, Outcome> {
        let mut new = Account::new(command.request.account, balance, limit);
        new.set_currency(currency);
        self.open(command, new, profile).map(|()| self.accounts.annexes().balances(&new))
    }

    /// Adds a row for an account or a card.
    #[inline]
    pub fn open(&mut self, command: &Command, account: Account, profile: &[u8]) -> Result<(), Outcome> {
        if self.accounts.find(command.account).is_some() {
            return Err(Outcome::ACCOUNT_EXISTS);
        }
        if !profile.is_empty() && !self.profiles.accepts(profile) {
            return Err(Outcome::WRONG_PROFILE_SIZE);
        }
        let profile_bytes = if profile.is_empty() { 0 } else { LABEL_BYTES + profile.len() as u64 };
        if !self.has_space_for(ACCOUNT_BYTES + profile_bytes) {
            return Err(Outcome::LEDGER_FULL);
        }
        let row = self.accounts.open(command.account, account).ok_or(Outcome::LEDGER_FULL)?;
        if !profile.is_empty() {
            self.accounts.edit(row).0.set_profile(self.profiles.write(
                None,
                command.request.account,
                profile,
            ));
        }
        Ok(())
    }

    /// Returns where the profile is, or the decline.
    pub fn write_profile(
        &mut self,
        row: Row,
        account: AccountId,
        profile: &[u8],
    ) -> Result<ProfileRow, Outcome> {
        self.write_profile_with_slack(row, account, profile, 0)
    }

    /// The same for a checkpoint. Holds and controls have memory of their own, so a state that they have taken beyond its budget
    /// is still loaded: to call it damaged would lose the shard.
    pub fn load_profile(
        &mut self,
        row: Row,
        account: AccountId,
        profile: &[u8],
    ) -> Result<ProfileRow, Outcome> {
        self.write_profile_with_slack(row, account, profile, self.accounts.annexes().charged_bytes())
    }

    fn write_profile_with_slack(
        &mut self,
        row: Row,
        account: AccountId,
        profile: &[u8],
        slack: u64,
    ) -> Result<ProfileRow, Outcome> {
        if !self.profiles.accepts(profile) {
            return Err(Outcome::WRONG_PROFILE_SIZE);
        }
        let old = self.accounts.get(row).profile();
        let needed = self.account_bytes() + LABEL_BYTES + profile.len() as u64;
        if old.is_none() && needed > self.budgets.account_memory + slack {
            return Err(Outcome::LEDGER_FULL);
        }
        let written = self.profiles.write(old, account, profile);
        self.accounts.edit(row).0.set_profile(written);
        Ok(written)
    }
}

/// Decides a request that moves money or sets a control.
fn decide_plainly(live: &mut LiveAccount, valid: &Valid, earlier: &Earlier) -> Decided {
    let (Request { kind, id, amount, .. }, arrears) = (valid.command.request, live.arrears());
    let done = match valid.change {
        Change::Reverse { leaving } => {
            return live.reverse(
                id,
                earlier.approval.ok_or(Outcome::NOTHING_TO_REVERSE)?,
                earlier.day,
                leaving,
            );
        }
        Change::Authorize(amount) => live.authorize(amount).map(|day| Detail { day, ..Detail::default() }),
        Change::Credit(amount) => live.credit(amount),
        Change::Instruction(Instruction::Verify) if valid.rules >= RulesVersion::CHECKED => live.verify(),
        Change::Instruction(instruction) => live.follow(id, instruction),
        _ => unreachable!("the others do not change an account that exists"),
    }?;
    if kind.opens_hold() && !earlier.is_new {
        live.note_capture(id);
    }
    let Some(leaving) = earlier.leaving.filter(|_| kind.is_debit()) else { return Ok(done) };
    live.leave(leaving, if kind == Kind::AUTHORIZE { amount } else { done.amount }, done.day);
    // An archive must be able to give the same answer, and has only the net effect.
    let amount = if kind == Kind::AUTHORIZE_UP_TO { done.amount.min(leaving) } else { done.amount };
    Ok(Detail { amount, to_arrears: live.arrears().saturating_sub(arrears), ..done })
}

/// An answer that has its command's own position does not spell that out.
#[inline(always)]
fn encode_first_answer((outcome, balance): (Outcome, i64), results: &mut Vec<u8>) {
    let position = Position::default();
    Answer { outcome, position, balance, payload: &[] }.encode_result(position, results);
}
