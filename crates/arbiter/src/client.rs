//! Calling the built-in arbiter.

use config::{Address, Cluster};
use net::Link;
use trust::{Credentials, Identity, Role};
use wire::{ArbiterReply, ArbiterRequest, Record};

use crate::message::{Call, Reply, TERMS};
use crate::{Arbiter, ArbiterError, Report};

pub(crate) struct BuiltIn {
    address: Address,
    link: Link<Address>,
    /// A node keeps calling through an outage. Its log gets one line for all of it.
    is_failing: bool,
}

impl BuiltIn {
    pub(crate) fn new(cluster: &Cluster, credentials: Credentials) -> Self {
        let address = cluster.arbiter.address.clone();
        let link =
            Link::new(address.clone(), Identity::named_after(cluster.id, Role::Arbiter), TERMS, credentials);
        Self { address, link, is_failing: false }
    }

    fn exchange(&mut self, call: &Call) -> Result<Reply, ArbiterError> {
        self.link.call(call).map_err(|error| ArbiterError::Unreachable(self.address.clone(), error))
    }
}

impl Arbiter for BuiltIn {
    fn call(&mut self, request: &ArbiterRequest) -> ArbiterReply {
        let reply = self.exchange(&Call::Ask(request.clone()));
        let was_failing = std::mem::replace(&mut self.is_failing, reply.is_err());
        match reply {
            Ok(Reply { record: Some(record), clock, .. }) => ArbiterReply::Current { record, clock },
            Ok(Reply { record: None, .. }) => ArbiterReply::Missing,
            Err(error) => {
                if !was_failing {
                    tracing::warn!("{error}");
                }
                ArbiterReply::Unreachable
            }
        }
    }

    fn report(&mut self) -> Result<Report, ArbiterError> {
        let Reply { record, pid, .. } = self.exchange(&Call::Ask(ArbiterRequest::Read))?;
        Ok(Report { record, pid })
    }

    fn create(&mut self, record: &Record) -> Result<(), ArbiterError> {
        match self.exchange(&Call::Create(record.clone()))?.record {
            Some(stored) if stored != *record => Err(ArbiterError::Exists(stored.epoch)),
            _ => Ok(()),
        }
    }
}
