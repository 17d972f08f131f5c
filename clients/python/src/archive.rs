//! Lookups in the archive, as plain values from which `_archive.py` makes its own types.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{mem, process, thread};

use archive::{Change, Coverage, FeedPosition, Place, Query};
use client::{AccountId, Annotations, Currency, RequestId};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use types::{Slot, UnixTime};

use crate::ArchiveError;
use crate::pending::BETWEEN_SIGNAL_CHECKS;

#[pyclass(frozen, module = "clockwork._native")]
pub struct Archive {
    archive: Arc<archive::Archive>,
    /// A forked child has this value but not its threads, and would wait for ever.
    process: u32,
}

/// The Unix nanoseconds between which the archive was complete.
type Times = (Option<u64>, u64);

#[pymethods]
impl Archive {
    #[new]
    fn at(place: &str) -> PyResult<Self> {
        let place = Place::at(place).map_err(|error| PyValueError::new_err(error.to_string()))?;
        Ok(Self { archive: Arc::new(archive::Archive::at(place)), process: process::id() })
    }

    /// The request's first decision, its reversals, and whether they gave it back in full.
    fn history(
        &self,
        python: Python<'_>,
        account: u64,
        id: u128,
    ) -> PyResult<(Option<Record>, Vec<Record>, bool, Times)> {
        let history = self.look(python, move |archive| archive.history(AccountId(account), RequestId(id)))?;
        let reversals = history.reversals().map(Record::from).collect();
        Ok((
            history.original().map(|it| Record::from(&history.as_it_stands(it))),
            reversals,
            history.is_reversed(),
            times(history.coverage),
        ))
    }

    fn accounts_with(&self, python: Python<'_>, id: u128) -> PyResult<Vec<u64>> {
        let found =
            self.look(python, move |archive| archive.read(|view| view.accounts_with(RequestId(id))))?;
        Ok(found.into_iter().map(|account| account.0).collect())
    }

    /// One page, and where the next begins. `within` is in Unix nanoseconds.
    fn transactions(
        &self,
        python: Python<'_>,
        account: u64,
        within: (Option<u64>, Option<u64>),
        before: Option<&str>,
        through: Option<u64>,
        limit: usize,
    ) -> PyResult<(Vec<Record>, Option<String>, Times)> {
        let before = before.map(str::parse::<FeedPosition>).transpose();
        let before = before.map_err(|_| PyValueError::new_err("before must be the `next` of a page"))?;
        let query = Query::new(within.0.map(UnixTime), within.1.map(UnixTime), before, Some(limit));
        let query = query.map_err(|advice| PyValueError::new_err(format!("limit: {advice}")))?;
        let page = self.look(python, move |archive| {
            through.map(|slot| archive.wait_for_answer(Slot(slot), Some(AccountId(account)))).transpose()?;
            archive.transactions(AccountId(account), &query)
        })?;
        let records = page.changes.iter().map(Record::from).collect();
        Ok((records, page.next.map(|position| position.to_string()), times(page.coverage)))
    }
}

impl Archive {
    /// A silent bucket takes minutes, so the lookup has a thread of its own, and a signal's handler can end the wait.
    fn look<T: Send + 'static>(
        &self,
        python: Python<'_>,
        lookup: impl FnOnce(&archive::Archive) -> Result<T, archive::ArchiveError> + Send + 'static,
    ) -> PyResult<T> {
        if self.process != process::id() {
            return Err(PyRuntimeError::new_err("this archive was opened before a fork; open it after"));
        }
        let (archive, (tell, mut told)) = (Arc::clone(&self.archive), mpsc::channel());
        let work = move || _ = tell.send(lookup(&archive));
        thread::Builder::new().name("lookup".into()).spawn(work).map_err(unreadable)?;
        loop {
            let told = &mut told;
            match python.detach(move || told.recv_timeout(BETWEEN_SIGNAL_CHECKS)) {
                Err(RecvTimeoutError::Timeout) => python.check_signals()?,
                found => return found.map_err(unreadable)?.map_err(unreadable),
            }
        }
    }
}

impl Drop for Archive {
    /// In a forked child, the locks of the threads that it lacks may be held for ever.
    fn drop(&mut self) {
        if self.process != process::id() {
            mem::forget(Arc::clone(&self.archive));
        }
    }
}

fn unreadable(error: impl ToString) -> PyErr {
    ArchiveError::new_err(error.to_string())
}

fn times(coverage: Coverage) -> Times {
    (coverage.since.map(|since| since.0), coverage.through.time.0)
}

#[derive(IntoPyObject)]
struct Record {
    id: u128,
    kind: &'static str,
    outcome: u8,
    time: u64,
    wall: u64,
    position: (u64, i64),
    amount: i64,
    available_change: i64,
    posted_change: i64,
    arrears_change: i64,
    balance: i64,
    hold: Option<u128>,
    currency: Option<u16>,
    category: Option<u16>,
    retrieval_number: String,
    merchant: String,
    merchant_name: String,
    card: Option<u128>,
    author: String,
    on_behalf_of: String,
    counterparty: Option<u64>,
}

impl From<&Change> for Record {
    fn from(change: &Change) -> Self {
        let annotations: Annotations = change.annotations();
        Self {
            id: change.id.0,
            kind: change.kind_name(),
            outcome: change.outcome.0,
            time: change.time.0,
            wall: change.wall.0,
            position: (change.position.slot.0, change.position.place),
            amount: change.amount,
            available_change: change.available_change,
            posted_change: change.posted_change,
            arrears_change: change.arrears_change,
            balance: change.balance,
            hold: change.hold.map(|hold| hold.0),
            currency: annotations.currency.map(Currency::code),
            category: annotations.category,
            retrieval_number: annotations.retrieval_number.into(),
            merchant: annotations.merchant.into(),
            merchant_name: annotations.merchant_name.into(),
            card: annotations.card.map(|card| card.0),
            author: annotations.author.into(),
            on_behalf_of: annotations.on_behalf_of.into(),
            counterparty: change.counterparty().map(|it| it.0),
        }
    }
}
