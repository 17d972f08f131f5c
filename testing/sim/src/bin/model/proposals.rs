//! Every configuration that anyone could propose: the real `plan`, asked about every view that a node could have.

use dashmap::DashMap;
use protocol::datagram::Report;
use protocol::plan::{Plan, View, plan};
use protocol::recover::Consent;
use protocol::{Heard, Stuck, Unhealthy};
use types::{Configuration, ReplicaId, Slot};

use crate::model::{Flaw, Protocol};
use crate::world::{Shared, Word};

/// All that a proposal can rest on.
type Grounds = (Shared, Vec<Word>, Option<Consent>);

/// What has been worked out already. Few states differ in what has been said.
#[derive(Default)]
pub struct Proposals {
    by_words: DashMap<Grounds, &'static [Shared]>,
    records: DashMap<Configuration, Shared>,
}

impl Proposals {
    pub fn share(&self, configuration: Configuration) -> Shared {
        if let Some(known) = self.records.get(&configuration) {
            return *known;
        }
        *self
            .records
            .entry(configuration.clone())
            .or_insert_with(|| Shared(Box::leak(Box::new(configuration))))
    }
}

/// If some node has said several of the `words`, the same words with each one of those alone. A proposer has heard one word of each
/// node at most, so the proposals for these are those for all. Many states share them, which spares most calls of `plan`.
pub fn narrow<W: Copy>(words: &[W], speaker: impl Fn(&W) -> ReplicaId) -> Option<Vec<Vec<W>>> {
    let said_by = |node| words.iter().filter(|it| speaker(it) == node).collect::<Vec<_>>();
    let node = words.iter().map(&speaker).find(|&node| said_by(node).len() > 1)?;
    let others = || words.iter().filter(|it| speaker(it) != node);
    Some(said_by(node).into_iter().map(|word| others().chain([word]).copied().collect()).collect())
}

/// Each of `proposals` once, for all states to share.
pub fn distinct(proposals: impl Iterator<Item = Shared>) -> &'static [Shared] {
    let mut found = Vec::new();
    for next in proposals {
        if !found.contains(&next) {
            found.push(next);
        }
    }
    found.leak()
}

impl Protocol {
    /// The configurations that could follow `configuration`, once `words` have been said. A proposer may or may not have the
    /// operator's `consent`.
    pub fn proposals(
        &self,
        configuration: Shared,
        words: Vec<Word>,
        consent: Option<Consent>,
    ) -> &'static [Shared] {
        let key = (configuration, words, consent);
        if let Some(known) = self.proposals.by_words.get(&key) {
            return *known;
        }
        let found = if let Some(choices) = narrow(&key.1, |word| word.from) {
            distinct(
                choices.into_iter().flat_map(|words| self.proposals(configuration, words, consent)).copied(),
            )
        } else {
            let without_consent =
                consent.map_or(&[][..], |_| self.proposals(configuration, key.1.clone(), None));
            let views = self.views(&key.1);
            let planned = views.iter().flat_map(|heard| as_known(heard)).filter_map(|heard| {
                let plan = plan_from(&configuration, heard, consent).ok()?;
                Some(self.proposals.share(self.configuration_of(plan, heard)))
            });
            distinct(without_consent.iter().copied().chain(planned))
        };
        *self.proposals.by_words.entry(key).or_insert(found)
    }

    /// Each node is unheard, or was last heard saying any of its words. It is healthy, draining, or unhealthy, which
    /// stands for every other reason to leave out a node that was heard.
    fn views(&self, words: &[Word]) -> Vec<Vec<Option<Heard>>> {
        let hears = self.bounds.replicas();
        let healthy = Report { hears, ..Report::default() };
        let healths = [
            healthy,
            Report { is_draining: true, ..healthy },
            Report { unhealthy: Some(Unhealthy::Clock), ..healthy },
        ];
        hears.iter().fold(vec![Vec::new()], |views, node| {
            let own = words.iter().filter(|word| word.from == node);
            let choices = own.flat_map(|word| healths.map(|health| Some(word.heard(health)))).chain([None]);
            choices.flat_map(|choice| views.iter().map(move |view| [view, &[choice][..]].concat())).collect()
        })
    }

    fn configuration_of(
        &self,
        Plan { mut configuration, fetching, .. }: Plan,
        heard: &[Option<Heard>],
    ) -> Configuration {
        // No arbiter here forgets a swap unseen, and states that differ only in their past are one.
        configuration.lineage.clear();
        configuration.feed_holders = Default::default();
        if self.has(Flaw::JoinerLowersCut) {
            for (node, heard) in fetching.iter().filter_map(|node| Some((node, heard[node.index()]?))) {
                let ended = configuration.ended.last_mut().expect("a plan ends an epoch");
                let cut = &mut ended.cut;
                *cut = heard.report.standing.durable().map_or(*cut, |durable| durable.min(*cut));
                configuration.members.insert(node, heard.incarnation);
            }
        }
        if self.has(Flaw::StartAtTheCut) {
            configuration.first_slot = configuration.last_cut().slot.max(Slot(1));
        }
        configuration.ended.drain(..configuration.ended.len().saturating_sub(self.bounds.cuts_kept.into()));
        configuration
    }
}

/// The real `plan`, for a proposer that has `heard` this from each replica in its cluster file.
pub fn plan_from(
    configuration: &Configuration,
    heard: &[Option<Heard>],
    loss_accepted: Option<Consent>,
) -> Result<Plan, Stuck> {
    let sets = heard.len() as u8;
    let by_node =
        (0..).map(ReplicaId).zip(heard).filter_map(|(node, heard)| Some((node, (*heard)?))).collect();
    plan(View { loss_accepted, ..View::calm(configuration, sets, &by_node) })
}

/// A proposer's cluster file may have fewer replicas than there are. It then hears nothing of the others.
fn as_known(heard: &[Option<Heard>]) -> impl Iterator<Item = &[Option<Heard>]> {
    (1..=heard.len()).filter(|&known| heard[known..].iter().all(Option::is_none)).map(|known| &heard[..known])
}
