//! The configurations in etcd, through its JSON gateway.
//!
//! Every call is one transaction that ends by reading the configuration, and any member may be asked. A call is not
//! made until something has failed, and the same fault may have taken a member of etcd. Waiting does not tell which:
//! a member may be dead, silent, or cut off from the others, and a healthy one says nothing for seconds about
//! what it has passed to a dead leader. So a call is sent again at short gaps, to each member in turn. No
//! attempt is given up for a later one, and the first reply wins. Further members are then read in the same way, until
//! [most agree](agreement).
//!
//! That is safe because a transaction changes the configuration only if it finds the very value that it replaces. A second
//! copy, however late, finds its own configuration or a later one, and only reports it. Nobody asks which copy won:
//! the configuration says whether the swap did (Rule 7).

mod agreement;
mod command;
mod empty_folder;
mod guard;
mod http;
mod member;
mod old_folder;
mod pace;
mod pin;
mod run;
mod stamp;
mod transaction;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

pub use command::MemberStart;
use config::{Cluster, EtcdUrl};
use crossbeam_channel::{Sender, bounded};
pub use guard::Guard;
pub use member::MemberStatus;
use net::NetError;
use tls::TrustError;
pub use transaction::Key;
use types::{ArbiterRequest, ClusterId, Configuration, MachineTime, ShardId, UnixTime};

use self::agreement::{Agreement, Shown};
use self::http::Response;
use self::member::Member;
use self::pace::{LEAST_GAP, Pace};
use self::pin::{Origin, Pin};
use self::run::Run;
use self::stamp::Stamp;
use self::transaction::{Found, Transaction};
use self::watch::Watch;
use crate::{Arbiter, ArbiterError, CALL_TIMEOUT, PROBE_LASTS, Report, decide};

/// With the timing that `clockwork` gives etcd it is a tenth of this.
const LONGEST_ELECTION: Duration = Duration::from_secs(1);

/// Why one member gave no reply that can be used.
#[derive(Debug, thiserror::Error)]
pub enum MemberError {
    /// The stream failed.
    #[error(transparent)]
    Net(#[from] NetError),
    /// The client's own files cannot be used.
    #[error(transparent)]
    Certificate(#[from] TrustError),
    /// etcd replied with an error.
    #[error("it replied with {0}")]
    Refused(String),
    /// It is not of the etcd that keeps the configurations.
    #[error("it is of the etcd {0}, and most members are not known to be")]
    OtherEtcd(String),
    /// The reply is not etcd's.
    #[error("its reply is not that of etcd 3.4 or later ({0})")]
    Malformed(String),
}

impl MemberError {
    /// Whether etcd has said that it takes no writes, because its quota or its disk is used up.
    fn is_no_space(&self) -> bool {
        matches!(self, Self::Refused(why) if why.contains("space exceeded"))
    }

    fn malformed(why: impl ToString) -> Self {
        Self::Malformed(why.to_string())
    }
}

impl From<io::Error> for MemberError {
    fn from(error: io::Error) -> Self {
        Self::Net(error.into())
    }
}

/// Asks every member about itself, all at once. It blocks for at most [`CALL_TIMEOUT`].
pub fn survey(etcd: &config::Etcd) -> Vec<Result<MemberStatus, MemberError>> {
    thread::scope(|scope| {
        let ask = |url: &EtcdUrl| {
            let member = Member::new(url, &etcd.files);
            scope.spawn(move || member.status())
        };
        let asked: Vec<_> = etcd.members.iter().map(|member| ask(&member.url)).collect();
        asked.into_iter().map(|asked| asked.join().expect("asking a member does not panic")).collect()
    })
}

/// The same, but it shows two leaders only if that outlasts an election. Members answer at different moments, and a leader takes a
/// while to notice that it has been deposed.
pub fn survey_past_election(etcd: &config::Etcd) -> Vec<Result<MemberStatus, MemberError>> {
    let first = survey(etcd);
    if first.iter().flatten().filter(|it| it.is_leader).count() <= 1 {
        return first;
    }
    thread::sleep(LONGEST_ELECTION);
    survey(etcd)
}

/// Marks the members among `statuses` that have [other contents](agreement) than most of the others. Every write raises
/// etcd's revision, so no read of a sound etcd shows a lower one than a read that came before it.
pub fn find_strays(
    cluster: ClusterId,
    etcd: &config::Etcd,
    statuses: &mut [Result<MemberStatus, MemberError>],
) {
    let read = Key::of(cluster, ShardId(0)).read().to_string();
    let revision = |member: &Member| -> Option<u64> {
        let response = member.post(transaction::PATH, &read, Instant::now() + CALL_TIMEOUT).ok()?;
        response.body["header"]["revision"].as_str()?.parse().ok()
    };
    let serving = (etcd.members.iter().zip(statuses))
        .filter_map(|(member, status)| Some((member, status.as_mut().ok().filter(|it| it.has_leader)?)))
        .map(|(member, status)| (Member::new(&member.url, &etcd.files), status));
    let read_once: Vec<_> = serving.filter_map(|it| Some((revision(&it.0)?, it))).collect();
    let (spans, statuses): (Vec<_>, Vec<_>) = read_once
        .into_iter()
        .filter_map(|(first, (member, status))| Some(((first, revision(&member)?), status)))
        .unzip();
    for (own, status) in spans.iter().zip(statuses) {
        let others = spans.iter().filter(|other| other.0 > own.1 || own.0 > other.1).count();
        status.is_stray = others > 0 && 2 * others >= spans.len();
    }
}

/// The stored value, if any, and the member's clock in the bytes of a reply to a transaction.
pub fn decode_reply(mut bytes: impl io::Read) -> Result<(Option<Vec<u8>>, UnixTime), MemberError> {
    let response = http::decode(&mut bytes)?;
    Ok((transaction::value(&response.body)?, response.date))
}

pub(crate) struct Etcd {
    config: config::Etcd,
    cluster: ClusterId,
    nodes: usize,
    /// Whether all members have been seen to be of one etcd.
    is_surveyed: bool,
    members: Vec<Arc<Member>>,
    /// The machine of each.
    machines: Vec<u32>,
    /// The order in which they are asked. Those that agreed last come first.
    order: Vec<usize>,
    /// Whether this caller runs for long, as only a node does.
    is_node: bool,
    /// A random number of this caller's own.
    caller: u64,
    pace: Pace,
    pin: Pin,
    /// When a read last found that etcd takes no writes.
    found_full_at: Option<Instant>,
    watches: BTreeMap<ShardId, Watch>,
    /// When the call that is under way is given up.
    deadline: Instant,
}

/// Which member was asked, and what came of it.
type Outcome = (usize, Result<(Response, Option<Run>), MemberError>);

impl Etcd {
    pub(crate) fn new(cluster: &Cluster, config: &config::Etcd) -> Self {
        let members = config.members.iter().map(|member| Member::new(&member.url, &config.files).into());
        Self {
            config: config.clone(),
            cluster: cluster.id,
            nodes: cluster.grid.size(),
            is_surveyed: false,
            members: members.collect(),
            machines: cluster.arbiter_machines(),
            order: (0..config.members.len()).collect(),
            is_node: false,
            caller: run::random(),
            pace: Pace::new(Instant::now(), cluster.grid.size()),
            pin: Pin::default(),
            found_full_at: None,
            watches: BTreeMap::new(),
            deadline: Instant::now(),
        }
    }

    /// A seal cannot be undone, so a member first makes sure of the arbiter, by reading. A full etcd would still allow that,
    /// and then no swap. So a read also tries a write.
    fn read(&mut self, key: Key) -> Result<Report, ArbiterError> {
        if self.found_full_at.is_none_or(|at| at.elapsed() >= PROBE_LASTS) {
            let probe = self.commit(key, &key.probe());
            if !matches!(probe, Err(ArbiterError::EtcdFull)) {
                return probe;
            }
            self.found_full_at = Some(Instant::now());
        }
        Ok(Report { is_full: true, ..self.commit(key, &key.read())? })
    }

    /// Carries out a swap or a catching up, on the value that was last found or else on the one that is there now.
    fn change(&mut self, key: Key, request: &ArbiterRequest) -> Result<Report, ArbiterError> {
        let mut is_fresh = false;
        loop {
            let replacement = self.replacement(key, request)?;
            let report = self.commit(key, replacement.as_ref().unwrap_or(&key.read()))?;
            if is_fresh || decide(report.configuration.as_ref(), report.doubt, request).is_none() {
                return Ok(report);
            }
            is_fresh = true;
        }
    }

    fn replacement(&self, key: Key, request: &ArbiterRequest) -> Result<Option<Transaction>, ArbiterError> {
        let Some(watch) = self.watches.get(&key.shard()) else { return Ok(None) };
        let (found, replier) = (watch.found(), &self.members[self.order[0]]);
        let next = decide(key.configuration_of(found)?.as_ref(), found.doubt(), request);
        let replace =
            |next| key.replace(found.value.as_deref(), next, &watch.stamp(watch.term_for(next, replier)));
        Ok(next.map(replace))
    }

    fn note(&mut self, key: Key, found: Found, runs: Vec<Run>) {
        let earlier = self.watches.remove(&key.shard());
        self.watches.insert(key.shard(), Watch::after(earlier, found, runs));
    }

    /// Passes the response of the member at `index` if it is of the [pinned](pin) etcd.
    fn check_origin(&mut self, key: Key, index: usize, response: &Response) -> Result<(), MemberError> {
        let Origin { etcd, .. } =
            Origin::of(&response.body).ok_or_else(|| MemberError::malformed("it has no header"))?;
        let stored = transaction::pinned_etcd(&response.body);
        if !self.pin.accepts(&etcd, stored.as_deref(), &self.origins()) {
            return Err(MemberError::OtherEtcd(etcd));
        }
        if stored.as_deref() != Some(etcd.as_bytes()) && transaction::value(&response.body)?.is_some() {
            // Nobody waits for this. Until it is there, a new caller has to hear most of the members.
            self.attempt(index, &key.pin(&etcd), Instant::now() + CALL_TIMEOUT, bounded(1).0);
        }
        Ok(())
    }

    fn origins(&self) -> Vec<Option<Origin>> {
        self.members.iter().map(|member| member.last_origin()).collect()
    }

    /// Has one member carry out `transaction`, and returns what most members then show.
    fn commit(&mut self, key: Key, transaction: &Transaction) -> Result<Report, ArbiterError> {
        let report = self.agree(key, transaction)?;
        let watch = &self.watches[&key.shard()];
        let found = watch.found();
        let write = match &report.configuration {
            // Others may hear other members, and a guard knows only its own. All must see the doubt, so that it can end.
            Some(stored) if self.is_node && found.has_outlived_its_members() => {
                key.replace(found.value.as_deref(), stored, &watch.stamp(Found::NO_TERM))
            }
            Some(stored) if self.is_node && report.doubt.is_none() && self.has_new_run(watch) => {
                let renewal = key.replace(found.value.as_deref(), stored, &watch.stamp(found.term));
                self.attempt(self.order[0], &renewal, Instant::now() + CALL_TIMEOUT, bounded(1).0);
                return Ok(report);
            }
            _ if found.lacks_stamp() => key.stamp(found.stamp.as_deref(), &watch.stamp(found.term)),
            _ => return Ok(report),
        };
        // A caller may have no right to that, or etcd no room. The doubt is reported all the same.
        let (sender, outcome) = bounded(1);
        self.attempt(self.order[0], &write, self.deadline.max(Instant::now() + CALL_TIMEOUT / 2), sender);
        match outcome.recv_deadline(self.deadline) {
            Ok((_, Ok(_))) => self.agree(key, &key.read()).or(Ok(report)),
            _ => Ok(report),
        }
    }

    /// Whether a member has started since the value was written. It counts only once the value names its [run](run).
    fn has_new_run(&self, watch: &Watch) -> bool {
        let (named, known) = (Stamp::runs_in(watch.found().first_line()), watch.stamp(Found::NO_TERM).runs);
        self.members
            .iter()
            .filter_map(|it| it.present_run())
            .any(|it| known.contains(&it) && !named.contains(&it))
    }

    fn agree(&mut self, key: Key, transaction: &Transaction) -> Result<Report, ArbiterError> {
        let mut runs: Vec<_> = self.members.iter().map(|member| member.last_run()).collect();
        let agreement = self.seek_agreement(key, transaction)?;
        let (majority, found) =
            agreement.majority().zip(agreement.found()).ok_or(ArbiterError::EtcdDisagrees)?;
        majority.iter().for_each(|it| runs[it.member] = it.run);
        self.order
            .sort_by_key(|&member| majority.iter().position(|it| it.member == member).unwrap_or(usize::MAX));
        let found = found.shown_to(self.caller);
        let (configuration, doubt) = (key.configuration_of(&found)?, found.doubt());
        self.note(key, found, runs.into_iter().flatten().collect());
        let clocks = self.clocks(majority[0].member, majority[0].clock);
        Ok(Report { configuration, doubt, clocks, is_full: false, pid: None })
    }

    fn seek_agreement(&mut self, key: Key, transaction: &Transaction) -> Result<Agreement, ArbiterError> {
        const MOST_READS_OF_A_MEMBER: usize = 3;
        let mut agreement = Agreement::among(self.members.len());
        agreement.add(self.first_reply(key, transaction, &self.order.clone())?);
        for _ in 0..MOST_READS_OF_A_MEMBER * self.members.len() {
            let awaited = agreement.awaited(&self.order);
            if awaited.is_empty() {
                break;
            }
            match self.first_reply(key, &key.read(), &awaited) {
                Ok(reply) => agreement.add(reply),
                Err(_) if agreement.majority().is_some() => break,
                Err(error) => return Err(error),
            }
        }
        Ok(agreement)
    }

    /// Sends `transaction` to each of the members in `asked` in turn, until one replies.
    fn first_reply(
        &mut self,
        key: Key,
        transaction: &Transaction,
        asked: &[usize],
    ) -> Result<Shown, ArbiterError> {
        let (deadline, count) = (self.deadline, asked.len());
        let (sender, outcomes) = bounded(count);
        let mut failures: BTreeMap<_, _> =
            asked.iter().map(|&it| (it, MemberError::Net(NetError::TimedOut))).collect();
        let mut attempts = 0;
        while Instant::now() < deadline {
            self.attempt(asked[attempts % count], transaction, deadline, sender.clone());
            attempts += 1;
            let now = Instant::now();
            let next_attempt = deadline.min(now + self.pace.gap(now));
            while let Ok((member, outcome)) = outcomes.recv_deadline(next_attempt) {
                let shown = outcome.and_then(|(response, run)| {
                    self.check_origin(key, member, &response)?;
                    Ok(Shown { member, found: Found::in_reply(&response.body)?, clock: response.date, run })
                });
                match shown {
                    Ok(shown) => return Ok(shown),
                    Err(error) if error.is_no_space() => return Err(ArbiterError::EtcdFull),
                    Err(error) => _ = failures.insert(member, error),
                }
                // A member that has not been tried yet need not wait for one that has failed.
                if attempts < count {
                    break;
                }
            }
            self.pace.note_hedge(Instant::now());
        }
        let etcds: BTreeSet<_> = self.origins().into_iter().flatten().map(|origin| origin.etcd).collect();
        if etcds.len() > 1 && failures.values().all(|error| matches!(error, MemberError::OtherEtcd(_))) {
            return Err(ArbiterError::SeparateEtcds);
        }
        let describe = |(member, error): (usize, _)| format!("{}: {error}", self.config.members[member].url);
        let failures: Vec<_> = failures.into_iter().map(describe).collect();
        Err(ArbiterError::EtcdUnreachable(failures.join("; ")))
    }

    /// The `time` of the member that has `replied`, and what the others last said when their streams were tried.
    fn clocks(&self, replied: usize, time: UnixTime) -> Vec<MachineTime> {
        let others = (0..self.members.len()).filter(|&index| index != replied).filter_map(|index| {
            let (time, age) = self.members[index].last_date()?;
            Some(MachineTime { machine: self.machines[index], time, age })
        });
        let recent = others.filter(|clock| clock.age <= MachineTime::MAX_AGE);
        [MachineTime::fresh(self.machines[replied], time)].into_iter().chain(recent).collect()
    }

    /// Each attempt has a thread, which ends with the call's deadline unless a name server or a disk hangs.
    fn attempt(&self, index: usize, transaction: &Transaction, deadline: Instant, outcomes: Sender<Outcome>) {
        const MOST_THREADS: usize = 2 * (CALL_TIMEOUT.as_millis() / LEAST_GAP.as_millis()) as usize;
        let (member, body) = (Arc::clone(&self.members[index]), transaction.to_string());
        if Arc::strong_count(&member) <= MOST_THREADS {
            let attempt = move || {
                let outcome = member.post(transaction::PATH, &body, deadline).and_then(|response| {
                    let run = member.run_behind(&response, deadline)?;
                    Ok((response, run))
                });
                outcomes.send((index, outcome)).is_ok()
            };
            // An attempt that gets no thread is one more that gets no reply.
            _ = thread::Builder::new().name("etcd-call".into()).spawn(attempt);
        }
    }
}

impl Arbiter for Etcd {
    fn ask(&mut self, request: &ArbiterRequest) -> Result<Report, ArbiterError> {
        let key = Key::of(self.cluster, request.shard());
        self.deadline = Instant::now() + CALL_TIMEOUT;
        if let ArbiterRequest::Read(_) = request { self.read(key) } else { self.change(key, request) }
    }

    /// URLs of separate etcds could each be given the configuration, and would then each let a swap win.
    fn offer(&mut self, configuration: &Configuration) -> Result<Report, ArbiterError> {
        if !self.is_surveyed {
            let statuses: Vec<_> = survey(&self.config).into_iter().flatten().collect();
            if statuses.iter().any(|status| status.etcd != statuses[0].etcd) {
                return Err(ArbiterError::SeparateEtcds);
            }
            self.is_surveyed = statuses.len() == self.members.len();
        }
        let key = Key::of(self.cluster, configuration.shard);
        let report = self.report(configuration.shard)?;
        if report.configuration.is_some() {
            return Ok(report);
        }
        let watch = &self.watches[&configuration.shard];
        let creation = key.replace(None, configuration, &watch.stamp(watch.found().term));
        self.deadline = Instant::now() + CALL_TIMEOUT;
        self.commit(key, &creation)
    }

    /// A reply has the clocks only of the members that have been heard. The first would otherwise lack those that are further away,
    /// and one of them may be all that forbids a leap of ledger time after a cold start (Rule 5).
    fn keep_warm(&mut self) -> io::Result<()> {
        self.is_node = true;
        thread::scope(|scope| {
            let hear =
                |member| thread::Builder::new().spawn_scoped(scope, move || Member::status(member)).map(drop);
            self.members.iter().map(Arc::as_ref).try_for_each(hear)
        })?;
        self.members.iter().try_for_each(|member| member.keep_warm(self.nodes))
    }
}

#[cfg(test)]
mod tests;
