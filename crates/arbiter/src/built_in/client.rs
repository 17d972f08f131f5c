//! Calling the built-in arbiter.

use config::{Address, Cluster, VoterConfig};
use net::Link;
use tls::Credentials;
use types::{ArbiterRequest, Configuration, MachineTime};

use super::message::{Call, Reply, TERMS};
use crate::{Arbiter, ArbiterError, Report};

pub(crate) struct BuiltIn {
    address: Address,
    machine: u32,
    link: Link<Address>,
}

impl BuiltIn {
    pub(crate) fn new(cluster: &Cluster, voter: &VoterConfig, credentials: Credentials) -> Self {
        let link = Link::new(voter.address.clone(), cluster.voter_identity(), TERMS, credentials);
        Self { address: voter.address.clone(), machine: cluster.voter_machine(voter), link }
    }

    fn exchange(&mut self, call: &Call) -> Result<Report, ArbiterError> {
        let unreachable = |error| ArbiterError::Unreachable(self.address.clone(), error);
        let Reply { configuration, doubt, clock, is_full, pid } =
            self.link.call(call).map_err(unreachable)?;
        Ok(Report {
            configuration,
            doubt,
            clocks: vec![MachineTime::fresh(self.machine, clock)],
            is_full,
            pid: Some(pid),
        })
    }
}

impl Arbiter for BuiltIn {
    fn ask(&mut self, request: &ArbiterRequest) -> Result<Report, ArbiterError> {
        self.exchange(&Call::Ask(request.clone()))
    }

    fn offer(&mut self, configuration: &Configuration) -> Result<Report, ArbiterError> {
        self.exchange(&Call::Create(configuration.clone()))
    }
}
