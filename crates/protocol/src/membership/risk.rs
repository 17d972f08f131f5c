//! Carrying the record of a configuration that was rebuilt at a risk from the arbiter into the next configuration.
//!
//! An epoch has one configuration, so the operator cannot change the one that the nodes have. Only the arbiter's copy is marked. A node
//! takes the mark off whatever it reads, and records it in what it proposes. It is for readers of the feed, and decides nothing here.

use types::{ArbiterReply, Configuration, Epoch, Loss};

/// The last epoch that the arbiter has shown as rebuilt at a risk.
#[derive(Default)]
pub struct Risk(Option<Epoch>);

impl Risk {
    pub fn take_from(&mut self, reply: &mut ArbiterReply) {
        if let ArbiterReply::Current { configuration, .. } = reply
            && std::mem::take(&mut configuration.is_rebuilt_at_risk)
        {
            self.0 = Some(configuration.epoch);
        }
    }

    /// Marks a `proposal` that would end that epoch. A configuration that has been stored before must stay as it is.
    pub fn record_in(&self, proposal: &mut Configuration) {
        if let Some(ended) = proposal.ended.last_mut().filter(|it| Some(it.epoch) == self.0) {
            ended.loss.get_or_insert(Loss::Risked);
        }
        proposal.children.iter_mut().for_each(|child| self.record_in(child));
    }
}

#[cfg(test)]
mod tests {
    use types::{ClusterId, Ended, HashKey, Point, Settings, ShardId};

    use super::*;

    fn after(epoch: u64, loss: Option<Loss>) -> Configuration {
        let ended = vec![Ended { epoch: Epoch(epoch), cut: Point::default(), loss }];
        let genesis = Configuration::genesis(ClusterId(1), ShardId(0), Settings::default(), HashKey::NONE);
        Configuration { epoch: Epoch(epoch + 1), ended, ..genesis }
    }

    #[test]
    fn the_mark_is_kept_from_the_node_and_ends_only_its_own_epoch() {
        let plain = after(4, None);
        let marked = Configuration { is_rebuilt_at_risk: true, ..plain.clone() };
        assert_eq!(marked.fingerprint(), plain.fingerprint());
        let showing = |it: &Configuration| ArbiterReply::Current {
            version_in_use: Default::default(),
            mark: None,
            configuration: it.clone(),
            clocks: vec![],
        };
        let (mut risk, mut reply) = (Risk::default(), showing(&marked));
        risk.take_from(&mut reply);
        assert_eq!(reply, showing(&plain));

        let recorded = |mut proposal| {
            risk.record_in(&mut proposal);
            proposal.ended[0].loss
        };
        let accepted = Some(Loss::MembersMayRun);
        let proposals = [after(5, None), after(5, accepted), after(6, None)];
        assert_eq!(proposals.map(recorded), [Some(Loss::Risked), accepted, None]);
    }
}
