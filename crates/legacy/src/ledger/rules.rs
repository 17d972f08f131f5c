//! What each command does, and what it is answered.
//!
//! The checks come in a fixed order: is it valid, is its ID too old, has it been answered before, is there
//! space to remember it. Only then is it decided, and whatever is decided is remembered, declines too.
//!
//! The main job, an authorization on an account with no holds, controls or arrears, has a short way of its own.
//! Whatever else moves money is decided by a [`LiveAccount`].

use crate::types::{
    AccountId, Advice, Annotations, Answer, Approval, Budgets, CardId, CardRequest, Checked, Class, Currency,
    FollowUp, HashKey, Instruction, Kind, Late, Lineage, Outcome, Position, Posting, Pricing, Request,
    RequestId, Reversal, Settings, ShardId, Slot, Unwrapped, are_one_message,
};

use crate::ledger::accounts::{ACCOUNT_BYTES, Account, AccountKey, Accounts, Row};
use crate::ledger::annex::{Author, Day, Reference};
use crate::ledger::earlier::Earlier;
use crate::ledger::fence::Fence;
use crate::ledger::idempotency::{
    Detail, Framed, IdempotencyTable, Likeness, Recalled, RequestKey, Search, StoredResponse,
};
use crate::ledger::live_account::{Decided, LiveAccount};
use crate::ledger::profiles::{LABEL_BYTES, ProfileRow, Profiles};
use crate::ledger::trail::{Balances, Notes};
use crate::ledger::{Rules, hashing};

/// How many expired holds that nobody has looked at are swept away before each entry.
const SWEPT_BEFORE_ENTRY: u64 = 64;
/// No request takes more of `account_memory`.
const MOST_BYTES_ADDED: u64 = ACCOUNT_BYTES + LABEL_BYTES + Request::MAX_PROFILE_BYTES as u64;
/// How many partial reversals one ID may have. They share its place in a hash table.
const MOST_PARTIAL_REVERSALS: usize = 4;

/// A request with the hashes of its account and ID.
#[derive(Clone, Copy)]
pub struct Command<'a> {
    pub request: Request<'a>,
    pub account: AccountKey,
    pub key: RequestKey,
}

impl<'a> Command<'a> {
    pub fn new(hash_key: &HashKey, request: Request<'a>) -> Self {
        let Request { account, id, .. } = request;
        Self {
            request,
            account: AccountKey::new(hash_key, account),
            key: RequestKey::new(hash_key, account, id),
        }
    }
}

/// A valid request that must be applied at most once.
#[derive(Clone, Copy)]
enum Change<'a> {
    Authorize(u64),
    Credit(u64),
    Reverse(Reversal),
    Open { balance: i64, limit: i64, profile: &'a [u8] },
    WriteProfile(&'a [u8]),
    Instruction(Instruction),
    FollowUp(FollowUp),
    Card(CardId, CardRequest),
}

impl<'a> Change<'a> {
    fn parse(request: &Request<'a>, rules: Rules) -> Option<Self> {
        let &Request { kind, amount, payload, .. } = Some(request).filter(|request| request.is_valid())?;
        match FollowUp::parse(request) {
            Some(_) if rules < Rules::Sixth => return None,
            Some(FollowUp::ReversePart { leaving, replaced }) => {
                return Some(Self::Reverse(Reversal { leaving, replaced }));
            }
            Some(follow_up) => return Some(Self::FollowUp(follow_up)),
            None => {}
        }
        match kind {
            Kind::AUTHORIZE => Some(Self::Authorize(amount)),
            Kind::CREDIT => Some(Self::Credit(amount)),
            Kind::REVERSE => Some(Self::Reverse(Reversal::leaving(0))),
            Kind::REVERSE_PART => Some(Self::Reverse(Reversal::leaving(amount))),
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
    fn terms(self, hash_key: &HashKey, request: &Request) -> u64 {
        match self {
            Self::Authorize(_) | Self::Credit(_) => request.amount,
            Self::Reverse(reversal) => reversal.leaving,
            Self::Open { .. }
            | Self::WriteProfile(_)
            | Self::Instruction(_)
            | Self::FollowUp(_)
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
    checked: Option<Checked>,
    is_retry_only: bool,
    pricing: Option<Pricing>,
    is_preauthorized: bool,
    has_archive: bool,
    is_repeat: bool,
    /// The name in its sender's certificate, if it records one.
    author: &'a str,
    retrieval_number: &'a str,
    merchant: &'a str,
    framed: Framed,
    now_millis: u64,
}

/// Everything that commands read and change.
pub struct State {
    pub shard: ShardId,
    pub hash_key: HashKey,
    slot_micros: u64,
    /// Those of the settings, and those that are in force.
    first_budgets: Budgets,
    budgets: Budgets,
    pub fence: Fence,
    pub accounts: Accounts,
    pub profiles: Profiles,
    pub idempotency_table: IdempotencyTable,
    /// Of the entry that is being applied, if the ledger leaves trails.
    pub notes: Option<Notes>,
    /// See [`Ledger::follow`](crate::ledger::Ledger::follow).
    pub rules: Rules,
    /// As of the entry that is being applied. It is set as each begins, and so needs no undoing.
    pub lineage: Lineage,
    /// Lent to the latest answer.
    payload: Vec<u8>,
}

impl State {
    pub fn new(shard: ShardId, settings: &Settings, hash_key: HashKey) -> Self {
        let first_budgets = Budgets::at_first(settings);
        let mut state = Self {
            shard,
            hash_key,
            slot_micros: settings.slot_micros.into(),
            first_budgets,
            budgets: first_budgets,
            fence: Fence::default(),
            accounts: Accounts::new(settings.account_memory),
            profiles: Profiles::default(),
            idempotency_table: IdempotencyTable::new(settings),
            notes: None,
            rules: Rules::Sixth,
            lineage: Lineage::default(),
            payload: Vec::new(),
        };
        state.share_out_budgets();
        state
    }

    /// The budgets in force, if they are not those of the settings.
    pub fn raised_budgets(&self) -> Option<Budgets> {
        Some(self.budgets).filter(|&budgets| budgets != self.first_budgets)
    }

    /// Returns false, and changes nothing, if that is more than the ledger has reserved. No budget is ever lowered, so a
    /// command that comes twice or late does no harm, and needs no space in an idempotency table that may be full.
    pub fn raise_budgets(&mut self, wanted: Budgets) -> bool {
        let is_possible = self.first_budgets.can_grow_to(wanted);
        if is_possible {
            self.budgets = self.budgets.raised_to(wanted);
            self.share_out_budgets();
        }
        is_possible
    }

    fn share_out_budgets(&mut self) {
        self.accounts.set_budget(self.budgets.account_memory);
        self.idempotency_table.set_budget(self.budgets.id_memory);
    }

    /// How much of `account_memory` is taken.
    pub fn account_bytes(&self) -> u64 {
        self.accounts.count() * ACCOUNT_BYTES
            + self.profiles.charged_bytes()
            + self.accounts.annexes().charged_bytes()
    }

    pub fn has_space_for(&self, bytes: u64) -> bool {
        self.account_bytes() + bytes <= self.budgets.account_memory
    }

    fn position(&self, framed: Framed) -> Position {
        Position::new(framed.slot, self.shard, framed.sequencer, framed.index)
    }

    /// The account as it is now.
    fn live(&mut self, row: Row, now_millis: u64) -> LiveAccount<'_> {
        let free_bytes = self.budgets.account_memory.saturating_sub(self.account_bytes());
        let (account, annexes) = self.accounts.edit(row);
        LiveAccount::new(account, annexes, now_millis, self.rules, free_bytes, |expiry| {
            self.notes.iter_mut().for_each(|notes| notes.expiries.push(expiry));
        })
    }

    /// The row of the command's account, unless that is a card's.
    fn find_account(&self, command: &Command) -> Option<Row> {
        self.accounts.find(command.account).filter(|&row| !self.accounts.get(row).is_card())
    }

    /// Does a bounded part of what time has made due.
    pub fn begin_entry(&mut self, now_millis: u64) {
        self.sweep(SWEPT_BEFORE_ENTRY, now_millis);
    }

    /// Frees the memory of expired holds, an account at a time, until this many are gone or none is left.
    fn sweep(&mut self, holds: u64, now_millis: u64) {
        let enough = self.accounts.annexes().hold_count().saturating_sub(holds);
        while self.accounts.annexes().hold_count() > enough
            && let Some(account) = self.accounts.annexes().first_expired(now_millis)
        {
            self.holder(account, now_millis);
        }
    }

    /// Forgets the oldest cleared holds for as long as they may keep out what a request adds.
    fn make_room(&mut self, adds_hold: bool, now_millis: u64) {
        while let Some(account) = self.accounts.annexes().first_cleared()
            && (!self.has_space_for(MOST_BYTES_ADDED)
                || adds_hold && !self.accounts.annexes().has_space_for_hold(Author::UNKNOWN))
        {
            self.holder(account, now_millis).forget_oldest_cleared();
        }
    }

    /// An account that has a hold, as it is now.
    fn holder(&mut self, account: AccountId, now_millis: u64) -> LiveAccount<'_> {
        let row = self.accounts.find(AccountKey::new(&self.hash_key, account));
        self.live(row.expect("a hold has an account"), now_millis)
    }

    /// Appends the command's answer to `results`.
    pub fn execute(&mut self, command: &Command, framed: Framed, now_millis: u64, results: &mut Vec<u8>) {
        let position = self.position(framed);
        match self.authorize_plainly(command, framed, now_millis) {
            Some(Ok((outcome, balance))) => {
                Answer { outcome, position, balance, payload: &[] }.encode_result(position, results);
            }
            Some(Err(refusal)) => Answer::undecided(refusal).encode_result(position, results),
            None => self.execute_in_full(command, framed, now_millis).encode_result(position, results),
        }
    }

    /// The short way, for a valid authorization whose ID is new and whose account is plain. Returns the outcome and
    /// the balance, or the refusal. For any other command it does nothing.
    fn authorize_plainly(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Option<Result<(Outcome, i64), Outcome>> {
        let Request { kind: kind @ Kind::AUTHORIZE, id, account, amount, payload: [] } = command.request
        else {
            return None;
        };
        // An ID with a whole second may have been repeated with another.
        let is_fresh = is_timely(id, now_millis)
            && !self.idempotency_table.is_old(id, now_millis)
            && !id.has_whole_second();
        let debit = Some(amount.cast_signed()).filter(|&debit| debit > 0 && is_fresh)?;
        let row = self.accounts.find(command.account);
        let row = row.filter(|&row| self.accounts.get(row).is_plain())?;
        let recalled = self.idempotency_table.recall(&command.key).ok();
        let recalled = recalled.filter(|recalled| recalled.is_new)?;
        Some(self.idempotency_table.reserve(&command.key, &recalled, now_millis).map(|reservation| {
            let &Account { balance, limit, .. } = self.accounts.get(row);
            let (outcome, balance) = match balance.checked_sub(debit).filter(|&left| left >= limit) {
                Some(left) => {
                    self.accounts.set_balance(row, left);
                    (Outcome::OK, left)
                }
                None => (Outcome::INSUFFICIENT_FUNDS, balance),
            };
            let stored_response =
                StoredResponse { account, id, kind, terms: amount, outcome, balance, framed, detail: None };
            self.idempotency_table.remember(reservation, &command.key, &stored_response);
            (outcome, balance)
        }))
    }

    fn execute_in_full(&mut self, command: &Command, framed: Framed, now_millis: u64) -> Answer<'_> {
        self.payload.clear();
        if self.rules == Rules::First && !matches!(command.request.kind.0, 1..=12 | 16..=24) {
            return Answer::undecided(Outcome::INVALID);
        }
        if command.request.kind.is_read() && command.request.is_valid() {
            return self.read(command, self.position(framed), now_millis);
        }
        if let Some(wanted) = Budgets::parse(&command.request) {
            let answer =
                Answer { outcome: Outcome::OK, position: self.position(framed), balance: 0, payload: &[] };
            return if self.raise_budgets(wanted) { answer } else { Answer::undecided(Outcome::INVALID) };
        }
        match self.change_once(command, framed, now_millis) {
            Ok(StoredResponse { kind, outcome, balance, framed, detail, .. }) => {
                let Detail { amount, to_arrears, from_hold, first_shard, .. } = detail.unwrap_or_default();
                match amount {
                    0 => {}
                    _ if kind.base().is_forced() => {
                        self.payload.extend(Posting { amount, to_arrears, from_hold }.to_bytes())
                    }
                    _ => self.payload.extend(amount.to_le_bytes()),
                }
                let position = Position::new(
                    framed.slot,
                    first_shard.unwrap_or(self.shard),
                    framed.sequencer,
                    framed.index,
                );
                Answer { outcome, position, balance, payload: &self.payload }
            }
            Err(refusal) => Answer::undecided(refusal),
        }
    }

    fn read(&mut self, command: &Command, position: Position, now_millis: u64) -> Answer<'_> {
        let kind = command.request.kind;
        if kind == Kind::READ_LINEAGE {
            self.lineage.encode(&mut self.payload);
            if self.rules >= Rules::Sixth {
                crate::types::ProfileKey::of(&self.hash_key, command.request.account)
                    .encode(&mut self.payload);
            }
            return Answer { outcome: Outcome::OK, position, balance: 0, payload: &self.payload };
        }
        if let Some((card, _)) = CardRequest::parse(&command.request) {
            let found = self.find_card(command, card).map(|(_, linked)| linked.encode(&mut self.payload));
            return Answer {
                outcome: found.err().unwrap_or(Outcome::OK),
                position,
                balance: 0,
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
        } else if !self.accounts.get(row).is_plain() {
            self.live(row, now_millis);
        }
        let account = self.accounts.get(row);
        let payload =
            if kind == Kind::READ_PROFILE { self.profiles.read(account.profile()) } else { &self.payload };
        Answer { outcome: Outcome::OK, position, balance: account.balance, payload }
    }

    /// Returns the request's stored response, old or new, or the refusal.
    fn change_once(
        &mut self,
        command: &Command,
        framed: Framed,
        now_millis: u64,
    ) -> Result<StoredResponse, Outcome> {
        let Unwrapped { request, annotations, late } = command.request.unwrapped().ok_or(Outcome::INVALID)?;
        let change = Change::parse(&request, self.rules)
            .filter(|_| is_timely(request.id, now_millis))
            .filter(|it| {
                self.rules >= Rules::Sixth || annotations.checked.is_none() || !matches!(it, Change::Card(..))
            })
            .ok_or(Outcome::INVALID)?;
        let (command, terms) = (Command { request, ..*command }, change.terms(&self.hash_key, &request));
        let Annotations {
            currency,
            is_card_blocked,
            checked,
            pricing,
            is_preauthorized,
            has_archive,
            is_repeat,
            is_retry_only,
            author,
            retrieval_number,
            merchant,
            ..
        } = annotations;
        // Under earlier rules these bits made a currency that does not exist.
        if self.rules < Rules::Sixth && (is_preauthorized || has_archive || is_repeat) {
            return Err(Outcome::INVALID);
        }
        let valid = Valid {
            command,
            change,
            terms,
            currency,
            is_card_blocked,
            checked,
            is_retry_only,
            pricing,
            is_preauthorized,
            has_archive,
            is_repeat,
            author,
            retrieval_number,
            merchant,
            framed,
            now_millis,
        };
        if let Change::FollowUp(FollowUp::FindOriginal) = change {
            let (Request { kind, id, account, .. }, outcome) = (request, Outcome::OK);
            let answer =
                StoredResponse { account, id, kind, terms, outcome, balance: 0, framed, detail: None };
            let Some(Checked::Row(row)) = checked else {
                return self.find_original(&valid, late).map(|()| answer);
            };
            self.fence.check(row)?;
            self.fence.note(row, framed.slot);
            return Ok(answer);
        }
        match (self.change_in_time(&valid), late) {
            (Err(Outcome::TOO_OLD), Some(late)) => self.change_late(&valid, late),
            (answered, _) => answered,
        }
    }

    fn change_in_time(&mut self, valid: &Valid) -> Result<StoredResponse, Outcome> {
        let &Valid { ref command, framed, now_millis, .. } = valid;
        let mut recalled = self.idempotency_table.recall(&command.key)?;
        if let Some(first) = self.first_answer(valid, &recalled)? {
            return Ok(first);
        }
        let likeness = self.likeness(valid);
        let winner = self.idempotency_table.winner(&self.hash_key, &command.key, likeness, now_millis);
        let mut earlier = self.earlier(&command.key, &recalled);
        earlier.follow_ups.is_ended |= self.is_overtaken_by_reference(valid);
        earlier.is_repeated = winner.is_some();
        if recalled.is_new
            && self.idempotency_table.has_doubtful_repeat(&self.hash_key, &command.key, likeness)
        {
            return Err(Outcome::TOO_OLD);
        }
        let has_lost = recalled.is_new && winner.is_some_and(|winner| winner != command.request.id);
        if has_lost || self.redirect(&command.request, &earlier, now_millis).is_some() {
            return Err(Outcome::RENAMED);
        } else if recalled.is_new && self.idempotency_table.may_miss_repeat(&command.key, now_millis) {
            return Err(Outcome::TOO_OLD);
        }
        self.check_share(valid)?;
        let must_mark =
            self.idempotency_table.is_old(command.request.id, now_millis) && self.rules > Rules::First;
        if must_mark {
            self.idempotency_table.mark(&self.hash_key, &command.key, framed, now_millis)?;
            self.idempotency_table.mark_name(&self.hash_key, &command.key, framed, now_millis)?;
            recalled = self.idempotency_table.recall(&command.key)?;
        }
        let reservation = self.idempotency_table.reserve(&command.key, &recalled, now_millis)?;
        let vacated = self.hold_to_vacate(valid, &earlier);
        let mut stored_response = self.decide(valid, &earlier)?;
        if likeness.reference != 0 {
            stored_response.detail.get_or_insert_default().reference = likeness.reference;
        }
        if let Some(row) = winner.and_then(|_| self.find_account(command)) {
            self.live(row, now_millis).note_repeat(command.request.id);
        }
        self.idempotency_table.remember(reservation, &command.key, &stored_response);
        if let Some(hold) = vacated.filter(|_| stored_response.outcome == Outcome::OK) {
            self.leave_note(hold, Earlier::VACANCY, stored_response, now_millis);
        }
        for purchase in self.purchases_without_hold(valid, &stored_response).into_iter().flatten() {
            self.leave_note(
                purchase,
                (Kind::END_PURCHASE, Outcome::UNKNOWN_HOLD),
                stored_response,
                now_millis,
            );
        }
        Ok(stored_response)
    }

    /// Refuses a new request whose sender is beyond its share of the memory for IDs.
    fn check_share(&mut self, valid: &Valid) -> Result<(), Outcome> {
        if valid.is_retry_only { Err(Outcome::OVERLOADED) } else { Ok(()) }
    }

    /// What tells a message from another with its trace number. One that has another's ID says nothing of that one.
    fn likeness(&self, valid: &Valid) -> Likeness {
        if self.rules < Rules::Sixth || !valid.command.request.id.has_whole_second() {
            return Likeness::default();
        }
        let request = FollowUp::sought_by(&valid.command.request).unwrap_or(valid.command.request);
        let reference = Likeness::reference_of(valid.retrieval_number);
        match Change::parse(&request, self.rules) {
            Some(change @ (Change::Authorize(_) | Change::Credit(_) | Change::Instruction(_))) => {
                let is_refund =
                    self.rules >= Rules::Sixth && matches!(request.kind, Kind::CREDIT | Kind::POST_REFUND);
                let earlier_hold = request.earlier_hold().filter(|_| self.rules >= Rules::Sixth);
                Likeness {
                    request: Some((request.kind, change.terms(&self.hash_key, &request))),
                    reference,
                    earlier_hold,
                    is_refund,
                    repeats_a_request: valid.is_repeat,
                }
            }
            Some(Change::FollowUp(FollowUp::FindOriginal)) => Likeness { reference, ..Likeness::default() },
            _ => Likeness::default(),
        }
    }

    /// For a request whose ID is behind the horizon, and which comes with the archive's word.
    fn change_late(&mut self, valid: &Valid, late: Late) -> Result<StoredResponse, Outcome> {
        let &Valid { ref command, terms, now_millis, .. } = valid;
        let (table, Request { kind, id, .. }) = (&self.idempotency_table, command.request);
        if !self.is_of_this_history(&late) && self.rules >= Rules::Sixth {
            return Err(Outcome::ARCHIVE_BEHIND);
        }
        let since = late.complete_before_millis;
        if let Some(first) =
            table.recall_late(&self.hash_key, &command.key, (kind, terms), since, now_millis)?
        {
            return Ok(first);
        }
        // The archive has missed the request that placed this hold.
        let open = self
            .find_account(command)
            .and_then(|row| self.accounts.annexes().hold(self.accounts.get(row), id));
        if kind.opens_hold() && open.is_some() {
            return Err(Outcome::ID_CONFLICT);
        }
        self.check_vacancy_is_archived(valid, &late)?;
        let earlier = Earlier::archived(&late);
        if earlier.redirects(kind).is_some() {
            return Err(Outcome::RENAMED);
        }
        table.check_copies(&self.hash_key, &command.key, &late, now_millis)?;
        let is_first = late.approval.is_none() && late.follow_ups.original.is_none();
        if is_first && table.is_overtaken(&self.hash_key, &command.key, self.likeness(valid), now_millis) {
            return Err(Outcome::TOO_OLD);
        }
        self.check_share(valid)?;
        self.idempotency_table.mark_name(&self.hash_key, &command.key, valid.framed, now_millis)?;
        let reservation = self.idempotency_table.reserve_late(&self.hash_key, &command.key, now_millis)?;
        let stored_response = self.decide(valid, &earlier)?;
        self.idempotency_table.remember_late(reservation, &stored_response, now_millis);
        self.idempotency_table.note_late_name(&stored_response);
        Ok(stored_response)
    }

    /// Refuses the late advice of a hold, if the archive may have missed the reversal of another advice that has placed it.
    fn check_vacancy_is_archived(&self, valid: &Valid, late: &Late) -> Result<(), Outcome> {
        let request @ Request { kind, id, account, .. } = valid.command.request;
        let is_asked =
            self.rules >= Rules::Sixth && kind == Kind::OVERRULE_HOLD && request.hold() == Some(id);
        let placed = late.approval.filter(|it| is_asked && it.kind == Kind::FORCE_HOLD && it.hold != id);
        let Some(Approval { hold: advice, .. }) = placed else { return Ok(()) };
        let (table, key) = (&self.idempotency_table, RequestKey::new(&self.hash_key, account, advice));
        match table.recall(&key).map(|recalled| self.earlier(&key, &recalled)) {
            Ok(it) if it.is_reversed && it.follow_ups.overruled > 0 => Err(Outcome::ARCHIVE_BEHIND),
            Ok(_) => Ok(()),
            Err(_) => {
                table.check_is_archived(&self.hash_key, &key, late.complete_before_millis, valid.now_millis)
            }
        }
    }

    fn is_of_this_history(&self, late: &Late) -> bool {
        late.branch.is_some_and(|branch| self.lineage.has(branch))
    }

    /// The answer that a retry gets, if this is one. The error is the refusal of an ID that is taken.
    fn first_answer(&self, valid: &Valid, recalled: &Recalled) -> Result<Option<StoredResponse>, Outcome> {
        let Command { request, key, .. } = &valid.command;
        if request.kind == Kind::REVERSE_PART || request.kind.is_follow_up() {
            let mut others = self.idempotency_table.all_under(key);
            others.retain(|it| {
                it.kind == request.kind || (it.kind.is_follow_up() && request.kind.is_follow_up())
            });
            let first = others.iter().find(|it| (it.kind, it.terms) == (request.kind, valid.terms)).copied();
            let most = if request.kind.is_follow_up() { FollowUp::MOST } else { MOST_PARTIAL_REVERSALS };
            let is_allowed = first.is_some() || others.len() < most;
            return if is_allowed { Ok(first) } else { Err(Outcome::ID_CONFLICT) };
        }
        let first = if request.kind == Kind::REVERSE { recalled.reversal } else { recalled.original };
        let Some(first) = first.map(|offset| self.idempotency_table.read(offset)) else { return Ok(None) };
        // A request that was restored from a backup of format 1 has its terms hashed without a key.
        let is_same = |it: &StoredResponse| {
            it.kind == request.kind
                && (it.terms == valid.terms || it.terms == valid.change.terms(&HashKey::NONE, request))
        };
        if is_same(&first) {
            Ok(Some(first))
        } else if request.kind.overrules(first.kind, first.outcome) {
            Ok(None)
        } else {
            // It may be a retry of the hold that `first` overruled.
            self.idempotency_table
                .all_under(key)
                .into_iter()
                .find(is_same)
                .map(Some)
                .ok_or(Outcome::ID_CONFLICT)
        }
    }

    fn earlier(&self, key: &RequestKey, recalled: &Recalled) -> Earlier {
        if recalled.is_new {
            return Earlier::default();
        }
        let original = recalled.original.map(|offset| self.idempotency_table.read(offset));
        Earlier::stored(original, &self.idempotency_table.all_under(key))
    }

    /// The ID that the request with this name goes by, and what has been decided under it, unless that is forgotten.
    fn look_up(&self, account: AccountId, name: RequestId, now_millis: u64) -> Option<(RequestId, Earlier)> {
        let key_of = |id| RequestKey::new(&self.hash_key, account, id);
        let winner =
            self.idempotency_table.winner(&self.hash_key, &key_of(name), Likeness::default(), now_millis);
        let key = key_of(winner.unwrap_or(name));
        Some((key.id, self.earlier(&key, &self.idempotency_table.recall(&key).ok()?)))
    }

    /// Whether nothing has been approved or reversed under this ID, although it still can be.
    fn is_awaited(&self, account: AccountId, id: RequestId, now_millis: u64) -> bool {
        self.look_up(account, id, now_millis).is_some_and(|(_, it)| it.approval.is_none() && !it.is_reversed)
    }

    /// The ID under which the request belongs instead. The end of an increase waits for its hold, if that is yet to come.
    fn redirect(&self, request: &Request, earlier: &Earlier, now_millis: u64) -> Option<RequestId> {
        let awaited = earlier.named_hold().filter(|&hold| {
            self.rules >= Rules::Sixth
                && FollowUp::parse(request) == Some(FollowUp::EndHold)
                && self.is_awaited(request.account, hold, now_millis)
        });
        earlier.redirects(request.kind).or(awaited)
    }

    /// The open hold that the advice with this request's ID has placed, if the request is about to undo that advice.
    fn hold_to_vacate(&self, valid: &Valid, earlier: &Earlier) -> Option<RequestId> {
        let Request { kind, id, account, .. } = valid.command.request;
        let name = match valid.change {
            _ if self.rules < Rules::Sixth => None,
            Change::FollowUp(FollowUp::OverruleHold { quoted, .. }) if earlier.is_reversed => quoted,
            _ => earlier.increased().filter(|_| kind == Kind::REVERSE),
        }?;
        let (placed, placement) = self.look_up(account, name, valid.now_millis)?;
        let hold =
            self.accounts.annexes().hold(self.accounts.get(self.find_account(&valid.command)?), placed)?;
        // The hold does not keep the name of an advice that is known to be an increment's.
        let is_all_of_it = self.rules >= Rules::Sixth
            && kind == Kind::REVERSE
            && (hold.provenance.granted, hold.captured) == (0, 0)
            && earlier.approval.is_some_and(|it| it.amount >= hold.remaining);
        (placement.follow_ups.original == Some(Kind::FORCE_HOLD)
            && (hold.provenance.alias.names(id) || is_all_of_it))
            .then_some(placed)
    }

    /// By which a card network knows the purchase, if the request is a network's.
    fn reference(&self, valid: &Valid) -> Reference {
        let Request { kind, id, .. } = valid.command.request;
        // An 0200 that completes a hold must quote it, and so must its advice.
        let is_quoting = self.rules >= Rules::Sixth && valid.command.request.hold().is_some();
        let is_sale =
            matches!(kind, Kind::AUTHORIZE | Kind::AUTHORIZE_UP_TO | Kind::OVERRULE_DEBIT) && !is_quoting;
        let is_row =
            self.rules >= Rules::Sixth && matches!(valid.change, Change::FollowUp(FollowUp::Clear(_)));
        let has_reference = is_row || (self.rules >= Rules::Sixth && id.has_whole_second() && !is_sale);
        Reference::of(if has_reference { valid.retrieval_number } else { "" }, valid.merchant)
    }

    /// The IDs that stand for the reference of a final completion, if that has found no hold: for the holds that it has ended,
    /// and for those that it may have.
    fn purchases_without_hold(&self, valid: &Valid, posted: &StoredResponse) -> [Option<RequestId>; 2] {
        let is_alone = matches!(valid.change, Change::Instruction(Instruction::Post { is_final: true, .. }))
            && !matches!(valid.checked, Some(Checked::Row(_)))
            && posted.outcome == Outcome::OK
            && posted.detail.unwrap_or_default().from_hold == 0;
        let (reference, request) = (self.reference(valid), valid.command.request);
        if !is_alone || self.rules < Rules::Sixth {
            return [reference.id_at(posted.id.millis()).filter(|_| is_alone), None];
        }
        // A new purchase may follow it within its own second, and have the same number.
        let second_before = posted.id.millis().saturating_sub(1_000);
        let noted = if valid.is_preauthorized { reference } else { reference.with_amount(request.amount) };
        [
            noted.id_at(second_before).filter(|_| request.hold().is_none()),
            reference.in_doubt().id_at(posted.id.millis()),
        ]
    }

    /// Whether a completion that is no older than the request has been noted under this `reference`.
    fn is_noted(&self, valid: &Valid, reference: Reference) -> bool {
        let Request { id, account, .. } = valid.command.request;
        let key = reference.id_at(id.millis()).map(|id| RequestKey::new(&self.hash_key, account, id));
        key.is_some_and(|key| self.idempotency_table.has_name_since(&key))
    }

    /// Whether the request would place a hold that such a completion, which is no older, has ended.
    fn is_overtaken_by_reference(&self, valid: &Valid) -> bool {
        let (Request { kind, amount, .. }, reference) = (valid.command.request, self.reference(valid));
        let is_noted = |reference| self.is_noted(valid, reference);
        kind.opens_hold()
            && kind != Kind::AUTHORIZE_REFUND
            && (is_noted(reference)
                || (self.rules >= Rules::Sixth && is_noted(reference.with_amount(amount))))
    }

    /// Tells later requests under another `id` of a `decision`. If there is no space, they are decided without the note.
    fn leave_note(
        &mut self,
        id: RequestId,
        (kind, outcome): (Kind, Outcome),
        decision: StoredResponse,
        now_millis: u64,
    ) {
        let (table, key) =
            (&mut self.idempotency_table, RequestKey::new(&self.hash_key, decision.account, id));
        if let Ok(reservation) =
            table.recall(&key).and_then(|recalled| table.reserve(&key, &recalled, now_millis))
        {
            let detail = Some(Detail::default());
            table.remember(
                reservation,
                &key,
                &StoredResponse { id, kind, terms: 0, outcome, detail, ..decision },
            );
        }
    }

    /// The increase that this request quotes, if it is the advice of a purchase and has a name of its own.
    fn quoted_increase(&self, valid: &Valid, earlier: &Earlier) -> Option<RequestId> {
        let Change::FollowUp(FollowUp::OverruleHold { quoted, advice: Advice::Whole | Advice::Part, .. }) =
            valid.change
        else {
            return None;
        };
        let quoted = quoted.filter(|_| earlier.follow_ups.original.is_none())?;
        let (id, found) = self.look_up(valid.command.request.account, quoted, valid.now_millis)?;
        (found.follow_ups.original == Some(Kind::INCREASE_HOLD)).then_some(id)
    }

    /// The hold that this follow-up is about, and how it was placed, if that is remembered.
    fn placement(&self, valid: &Valid, earlier: &Earlier) -> Option<(RequestId, Approval)> {
        let (Change::FollowUp(follow_up), Request { account, id, .. }) =
            (valid.change, valid.command.request)
        else {
            return None;
        };
        let hold = earlier.increased().or(follow_up.hold());
        let (id, approval) = match hold {
            Some(hold) => self.look_up(account, hold, valid.now_millis).map(|(id, it)| (id, it.approval))?,
            None => (id, earlier.approval),
        };
        approval.filter(|it| it.kind.opens_hold()).map(|it| (id, it))
    }

    /// Answers with the ID under which a repeat is to be decided.
    fn find_original(&mut self, valid: &Valid, late: Option<Late>) -> Result<(), Outcome> {
        let &Valid { ref command, framed, now_millis, .. } = valid;
        if self.rules >= Rules::Sixth && late.is_some_and(|late| !self.is_of_this_history(&late)) {
            return Err(Outcome::ARCHIVE_BEHIND);
        }
        let (hash_key, key, likeness) = (&self.hash_key, &command.key, self.likeness(valid));
        let has_no_archive = FollowUp::has_no_archive(&command.request);
        let search = Search { hash_key, key, likeness, late, has_no_archive, now_millis };
        let winner = self.idempotency_table.find_original(&search, framed)?;
        if let Some(row) = self.find_account(command).filter(|_| winner != command.request.id) {
            self.live(row, now_millis).note_repeat(winner);
        }
        let redirected = FollowUp::sought_by(&command.request).and_then(|sought| {
            self.redirect(&sought, &self.look_up(sought.account, winner, now_millis)?.1, now_millis)
        });
        self.payload.extend(redirected.unwrap_or(winner).0.to_le_bytes());
        Ok(())
    }

    /// Makes the change or declines it. The error is a refusal, which is not to be remembered.
    fn decide(&mut self, valid: &Valid, earlier: &Earlier) -> Result<StoredResponse, Outcome> {
        let &Valid { ref command, change, terms, framed, .. } = valid;
        let Request { kind, id, account, .. } = command.request;
        if earlier.follow_ups.overruled > 0 && !kind.is_follow_up() && !kind.is_reversal() {
            // Its advice has come first, and taken its place.
            return Err(Outcome::ID_CONFLICT);
        } else if kind == Kind::BLOCK_CARD && self.was_checked_in_an_earlier_epoch(valid) {
            return Err(Outcome::HISTORY_NEEDED);
        }
        self.make_room(false, valid.now_millis);
        let (decided, before, after) = match (change, self.find_account(command)) {
            (Change::Card(card, asked), _) => (
                self.change_card(command, card, asked).map(|()| Detail::default()),
                Balances::default(),
                None,
            ),
            (Change::Open { balance, limit, profile }, None) => {
                let mut new = Account::new(account, balance, limit);
                new.set_currency(valid.currency);
                let opened = self.open(command, new, profile);
                (
                    opened.map(|()| Detail::default()),
                    Balances::default(),
                    opened.ok().map(|()| Balances::of(&new)),
                )
            }
            (_, None) => (Err(Outcome::UNKNOWN_ACCOUNT), Balances::default(), None),
            (_, Some(row)) => {
                let (decided, before) = self.change_behind_fence(row, valid, earlier)?;
                (decided, before, Some(Balances::of(self.accounts.get(row))))
            }
        };
        let (outcome, after) = (decided.err().unwrap_or(Outcome::OK), after.unwrap_or_default());
        if outcome.class() == Class::Refused {
            return Err(outcome);
        } else if decided.is_ok() {
            self.note_effect(valid, after.since(before), decided.unwrap_or_default().day);
        }
        let detail = self.detail_of(valid, earlier, decided).if_needed(kind, outcome);
        Ok(StoredResponse { account, id, kind, terms, outcome, balance: after.available, framed, detail })
    }

    /// Tells the feed what the answer to an approved request does not.
    fn note_effect(&mut self, valid: &Valid, effect: Balances, day: Day) {
        let (position, Some(notes)) = (self.position(valid.framed), self.notes.as_mut()) else { return };
        if day != Day::UNCOUNTED {
            notes.cap_days.push((position, day));
        }
        match valid.change {
            Change::Authorize(amount) if effect.available.unsigned_abs() == amount => {}
            Change::Authorize(_) => notes.reduced.push((position, effect.available)),
            _ => notes.effects.push(effect),
        }
    }

    /// Adds what later requests under the same ID need to know of this one, whether or not it was approved.
    fn detail_of(&self, valid: &Valid, earlier: &Earlier, decided: Decided) -> Detail {
        let (detail, Request { kind, amount, .. }) = (decided.unwrap_or_default(), valid.command.request);
        match valid.change {
            _ if self.rules < Rules::Sixth => detail,
            Change::Reverse(reversal) if kind == Kind::REVERSE_PART => {
                Detail { stated: reversal.replaced, ..detail }
            }
            Change::Instruction(Instruction::IncreaseHold(hold, _)) if decided.is_err() => {
                Detail { hold, ..detail }
            }
            _ if kind == Kind::OVERRULE_HOLD && decided == Err(Outcome::UNKNOWN_HOLD) => Detail {
                stated: amount,
                hold: self.quoted_increase(valid, earlier).unwrap_or_default(),
                ..detail
            },
            _ if kind.is_follow_up() => Detail { stated: amount, ..detail },
            _ => detail,
        }
    }

    /// Whether the 0200 with this `name` was approved, and still costs something.
    fn is_debited(&self, account: AccountId, name: RequestId, now_millis: u64) -> bool {
        let found = self.look_up(account, name, now_millis).filter(|&(id, _)| are_one_message(id, name));
        let standing = found.filter(|(_, it)| !it.is_reversed).and_then(|(_, it)| it.standing());
        standing.is_some_and(|it| it.kind.is_debit() && !it.kind.is_forced() && it.amount > 0)
    }

    /// Whether the 0200 with this `name` may have come since its row was looked up in the slot `looked`, and be forgotten again.
    /// One that came when it was old has counted as a completion, so a row that is looked up again gets past this.
    fn may_have_forgotten_debit(&self, name: RequestId, looked: Slot, valid: &Valid) -> bool {
        let slots = valid.framed.slot.0.saturating_sub(looked.0);
        let looked_millis =
            valid.now_millis.saturating_sub(slots.saturating_mul(self.slot_micros).div_ceil(1_000));
        self.rules >= Rules::Sixth
            && name.millis() < self.idempotency_table.horizon_millis()
            && !self.idempotency_table.is_old(name, looked_millis)
    }

    /// An accepted loss may have ended that epoch, and taken the marker of a row's batch, or the rows of a marker's.
    fn was_checked_in_an_earlier_epoch(&self, valid: &Valid) -> bool {
        let Some(Checked::Row(checked)) = valid.checked else { return false };
        self.rules >= Rules::Sixth
            && self.lineage.newest().is_some_and(|it| checked.files_before < it.first.slot)
    }

    /// The error is the refusal of a clearing row that another file or an 0200 may have posted.
    fn change_behind_fence(
        &mut self,
        row: Row,
        valid: &Valid,
        earlier: &Earlier,
    ) -> Result<(Decided, Balances), Outcome> {
        let Some(Checked::Row(checked)) = valid.checked else {
            return Ok(self.change_account(row, valid, earlier));
        };
        self.fence.check(checked)?;
        if self.was_checked_in_an_earlier_epoch(valid) {
            return Err(Outcome::HISTORY_NEEDED);
        }
        let may_be_debited = |name| {
            self.is_debited(valid.command.request.account, name, valid.now_millis)
                || self.may_have_forgotten_debit(name, checked.completions_before, valid)
        };
        if checked.debit.is_some_and(may_be_debited) {
            return Err(Outcome::HOLD_ENDED);
        }
        let (decided, before) = self.change_account(row, valid, earlier);
        if decided.is_ok() {
            self.fence.note(checked, valid.framed.slot);
        }
        Ok((decided, before))
    }

    /// Returns the account's balances before the change too.
    fn change_account(&mut self, row: Row, valid: &Valid, earlier: &Earlier) -> (Decided, Balances) {
        let request @ Request { kind, id, account, amount, .. } = valid.command.request;
        let is_remembered = matches!(valid.change, Change::FollowUp(FollowUp::Clear(_)))
            || (kind == Kind::POST_PART && matches!(valid.checked, Some(Checked::Row(_))));
        if kind.opens_hold() || is_remembered {
            // So the sweep keeps up with any rate of holds, and no hold is declined for the sake of expired ones.
            self.sweep(1, valid.now_millis);
            self.make_room(true, valid.now_millis);
        }
        let author = Author::named(if self.rules >= Rules::Sixth { valid.author } else { "" });
        let (reference, approval_code) = (self.reference(valid), self.position(valid.framed).approval_code());
        let placement = self.placement(valid, earlier);
        let may_have_placed =
            self.rules >= Rules::Sixth && kind == Kind::OVERRULE_HOLD && earlier.is_unnamed_increase();
        let is_hard_to_find = self.rules >= Rules::Sixth
            && (earlier.is_repeated || self.idempotency_table.is_old(id, valid.now_millis));
        let may_be_completed =
            self.rules >= Rules::Sixth && kind.opens_hold() && self.is_noted(valid, reference.in_doubt());
        let is_late_hold = kind.opens_hold() && id.millis() < self.idempotency_table.horizon_millis();
        let has_new_time = valid.is_repeat
            && !valid.has_archive
            && self.idempotency_table.has_new_time(&self.hash_key, &valid.command.key);
        let unnoted_until_millis = self.fence.unnoted_until_millis;
        let mut live = self.live(row, valid.now_millis);
        live.unnoted_until_millis = unnoted_until_millis;
        (live.is_card_blocked, live.has_new_time) = (valid.is_card_blocked, has_new_time);
        (live.author, live.is_repeat) = (author, earlier.is_repeated || valid.is_repeat);
        (live.pricing, live.reference) = (valid.pricing, reference);
        (live.is_preauthorized, live.has_archive) = (valid.is_preauthorized, valid.has_archive);
        live.approval_code = approval_code;
        (live.checked, live.slot) = (valid.checked, valid.framed.slot);
        let (before, arrears) = (live.balances(), live.arrears());
        // A reversal in full names no amount. It is decided once, so a decline would leave the money where it is for good.
        let currency = valid.currency.filter(|_| !matches!(kind, Kind::REVERSE | Kind::REVERSE_REFUND));
        let quoted = request.hold().filter(|&hold| hold != id);
        let is_link = quoted.is_some() && matches!(kind, Kind::OVERRULE_HOLD | Kind::INCREASE_HOLD);
        let checks = live
            .check_currency(currency)
            .and_then(|()| if is_link { live.check_link_not_cleared(id) } else { Ok(()) });
        let decided = match (valid.change, checks) {
            _ if earlier.stops(kind, amount) => Err(Outcome::ALREADY_REVERSED),
            (Change::Open { .. } | Change::Card(..), _) => Err(Outcome::ACCOUNT_EXISTS),
            (_, Err(decline)) => Err(decline),
            (Change::Reverse(reversal), _) => match earlier.standing() {
                Some(standing) => live.reverse(id, standing, earlier.day, earlier.left_after(reversal)),
                None => Err(Outcome::NOTHING_TO_REVERSE),
            },
            (Change::Authorize(amount), _) => {
                live.check_debit_not_cleared(id, amount, amount).and_then(|()| live.authorize(amount))
            }
            (Change::Credit(amount), _) => live.credit_once(id, amount),
            (Change::Instruction(instruction), _) => live.follow(id, instruction),
            (Change::FollowUp(follow_up), _) => {
                if let Some((hold, placed)) = placement {
                    live.recall_placement(hold, placed.amount);
                    if may_have_placed && (placed.kind, placed.amount) == (Kind::FORCE_HOLD, amount) {
                        live.recall_advice(hold, id);
                    }
                }
                live.follow_up(id, follow_up, earlier)
            }
            (Change::WriteProfile(profile), _) => {
                return (self.write_profile(row, account, profile).map(|_| Detail::default()), before);
            }
        };
        let decided = decided.map(|done| live.settle(&request, done, earlier, arrears));
        let completes = matches!(
            kind,
            Kind::POST | Kind::POST_PART | Kind::POST_REFUND | Kind::CAPTURE | Kind::OVERRULE_DEBIT
        );
        // The idempotency table may forget such a debit before its row comes to ask, or have it under another time.
        let is_old_debit =
            kind.is_debit() && id.has_whole_second() && (live.is_delayed(id) || is_hard_to_find);
        if (completes || is_old_debit) && decided.is_ok() {
            live.note_completion();
        }
        if matches!(kind, Kind::POST | Kind::AUTHORIZE)
            && id.has_whole_second()
            && decided.is_ok_and(|done| done.from_hold == 0)
        {
            live.note_possible_completion(&request, Reference::of(valid.retrieval_number, valid.merchant));
        }
        if (kind.opens_hold() || is_link) && decided.is_ok() {
            live.note_no_forgotten_row(id);
        }
        if may_be_completed && decided.is_ok() {
            live.mark_as_possibly_completed(id);
        } else if is_late_hold && decided.is_ok() {
            live.note_late_hold(id);
        }
        match quoted {
            Some(quoted) if is_link && decided != Err(Outcome::ALREADY_POSTED) => {
                live.note_name_after_row(id, quoted)
            }
            Some(quoted) if decided.is_err_and(|it| it.class() == Class::Decided) => {
                live.note_quote_after_row(id, quoted)
            }
            _ => {}
        }
        let is_decided = decided.err().is_none_or(|it| it.class() == Class::Decided);
        if let Some(quoted) = quoted.filter(|_| is_link && is_decided) {
            live.renew_rows_linked_by(id, quoted);
        }
        let has_missed = (kind, decided) == (Kind::OVERRULE_HOLD, Err(Outcome::UNKNOWN_HOLD));
        (if has_missed { Err(self.miss_of_advice(valid, earlier)) } else { decided }, before)
    }

    /// The outcome of an advice that has found no open hold.
    fn miss_of_advice(&self, valid: &Valid, earlier: &Earlier) -> Outcome {
        let is_early = earlier.follow_ups.original == Some(Kind::INCREASE_HOLD)
            && earlier.follow_ups.hold != RequestId::default()
            && self.is_awaited(valid.command.request.account, earlier.follow_ups.hold, valid.now_millis);
        if is_early {
            Outcome::TOO_EARLY
        } else if (earlier.is_reversed || earlier.follow_ups.is_ended)
            && self.quoted_increase(valid, earlier).is_some()
        {
            // Its reversal found nothing, so the sender must now reverse the increase.
            Outcome::NOTHING_TO_REVERSE
        } else {
            Outcome::UNKNOWN_HOLD
        }
    }

    /// Adds a row for an account or a card.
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
            self.accounts.set_profile(row, self.profiles.write(None, command.request.account, profile));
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
        self.accounts.set_profile(row, written);
        Ok(written)
    }
}

fn is_timely(id: RequestId, now_millis: u64) -> bool {
    id.millis() <= now_millis + RequestId::MOST_MILLIS_AHEAD
}
