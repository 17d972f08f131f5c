//! From the frozen types of earlier releases to today's. This is the one place that knows both.

use client::CardKey;
use ledger::{
    AccountRecord, AnswerRecord, Builder, ControlsRecord, HoldRecord, Ledger, Memory, Misfit, OutOfMemory,
    Start,
};
use types::{
    AccountId, Branch, Budgets, CardId, ClusterId, Currency, Digest, Ended, Epoch, HashKey, Kind, Lineage,
    Loss, Origin, Outcome, Point, Position, ReplicaId, RequestId, Settings, ShardId, Slot, UnixTime,
};

/// What a ledger is made with.
pub(crate) struct Terms<'a> {
    pub shard: ShardId,
    pub settings: &'a Settings,
    pub hash_key: HashKey,
    pub memory: &'a Memory,
    /// For the accounts that have none.
    pub currency: Option<Currency>,
    /// When the old rules ended on the last of all shards. A restore may put any two shards' accounts together.
    pub upgraded: UnixTime,
    /// Whether the cluster has cards, for the shard that gets [`CardKey::DEMAND_FOR_PROOF`].
    pub demands_proof: Option<bool>,
}

/// A ledger with all that `old` has, which is at ledger time `time`.
pub(crate) fn ledger(
    old: &legacy::Ledger,
    terms: &Terms,
    time: UnixTime,
) -> Result<Result<Ledger, Misfit>, OutOfMemory> {
    let start = Start {
        point: point(old.applied()),
        epoch: Epoch(old.applied_epoch().0),
        time,
        lineage: lineage(old.lineage()),
        horizon_millis: old.horizon_millis(),
        budgets: old
            .raised_budgets()
            .map(|it| Budgets { account_memory: it.account_memory, id_memory: it.id_memory }),
        upgraded_millis: terms.upgraded.millis(),
    };
    let mut builder = Builder::new(terms.shard, terms.settings, terms.hash_key, terms.memory, start)?;
    Ok(fill(&mut builder, old, terms).map(|()| builder.finish()))
}

fn fill(builder: &mut Builder, old: &legacy::Ledger, terms: &Terms) -> Result<(), Misfit> {
    old.accounts().try_for_each(|it| builder.add_account(account(it, terms.currency)))?;
    old.cards().try_for_each(|it| builder.add_card(CardId(it.id), AccountId(it.account), it.is_blocked))?;
    if let Some(is_blocked) = terms.demands_proof {
        builder.add_card(CardKey::DEMAND_FOR_PROOF, AccountId(0), is_blocked)?;
    }
    old.remembered().try_for_each(|it| builder.add_answer(answer(it)))
}

fn account(old: legacy::Account, usual_currency: Option<Currency>) -> AccountRecord {
    let legacy::Account {
        number,
        balance,
        limit,
        arrears,
        currency,
        is_closed,
        controls,
        holds,
        profile,
        rows_through_millis,
    } = old;
    let controls = controls.map(|it| {
        let legacy::Controls {
            payment_cap,
            daily_cap,
            today,
            spent_today,
            day_ends_millis,
            day_starts,
            is_frozen,
        } = it;
        ControlsRecord { payment_cap, daily_cap, today, spent_today, day_ends_millis, day_starts, is_frozen }
    });
    let holds = holds.into_iter().map(|it| {
        let legacy::Hold {
            id,
            remaining,
            captured,
            expires_millis,
            day,
            counted,
            is_refund,
            author,
            may_have_row,
        } = it;
        HoldRecord {
            id: RequestId(id),
            remaining,
            captured,
            expires_millis,
            day,
            counted,
            is_refund,
            author,
            may_have_row,
        }
    });
    let (account, currency) = (AccountId(number), currency.and_then(Currency::new).or(usual_currency));
    AccountRecord {
        account,
        balance,
        limit,
        arrears,
        currency,
        is_closed,
        controls,
        holds: holds.collect(),
        profile,
        rows_through_millis,
    }
}

fn answer(old: legacy::Remembered) -> AnswerRecord {
    let legacy::Remembered { terms, balance, amount, day, to_arrears, from_hold, standing, .. } = old;
    AnswerRecord {
        account: AccountId(old.account),
        id: RequestId(old.id),
        kind: Kind(old.kind),
        outcome: Outcome(old.outcome),
        position: Position::new(Slot(old.slot), ShardId(old.shard), ReplicaId(old.sequencer), old.index),
        hold: RequestId(old.hold),
        terms,
        balance,
        amount,
        day,
        to_arrears,
        from_hold,
        standing,
    }
}

pub(crate) fn point(old: legacy::Point) -> Point {
    Point { slot: Slot(old.slot.0), digest: Digest(old.digest.0) }
}

pub(crate) fn lineage(old: legacy::Lineage) -> Lineage {
    let branches = old.branches().map(|it| Branch { first: point(it.first), through: Slot(it.through.0) });
    let mut lineage: Lineage = branches.collect();
    lineage.origin = old.origin.map(|it| Origin {
        cluster: ClusterId(it.cluster.0),
        slot: Slot(it.slot.0),
        settled: Slot(it.settled.0),
    });
    lineage
}

pub(crate) fn ended(old: &legacy::Ended) -> Ended {
    let loss = old.loss.map(|loss| match loss {
        legacy::Loss::MembersStopped => Loss::MembersStopped,
        legacy::Loss::MembersMayRun => Loss::MembersMayRun,
        legacy::Loss::Risked => Loss::Risked,
    });
    Ended { epoch: Epoch(old.epoch.0), cut: point(old.cut), loss }
}

pub(crate) fn settings(old: legacy::Settings) -> Settings {
    let legacy::Settings {
        shards,
        slot_micros,
        min_copies,
        retry_window_millis,
        id_memory,
        account_memory,
        frame_bytes,
        checkpoint_every,
    } = old;
    Settings {
        shards,
        slot_micros,
        min_copies,
        retry_window_millis,
        id_memory,
        account_memory,
        frame_bytes,
        checkpoint_every,
    }
}
