//! Calling the built-in arbiter.

use config::{Address, Cluster};
use net::Link;
use tls::{Credentials, Identity, Role};
use types::{ArbiterRequest, Configuration, MachineTime};

use super::message::{Call, Reply, TERMS};
use crate::{Arbiter, ArbiterError, Report};

pub(crate) struct BuiltIn {
    address: Address,
    machine: u32,
    link: Link<Address>,
}

impl BuiltIn {
    pub(crate) fn new(cluster: &Cluster, address: &Address, credentials: Credentials) -> Self {
        let link =
            Link::new(address.clone(), Identity::named_after(cluster.id, Role::Arbiter), TERMS, credentials);
        Self { address: address.clone(), machine: cluster.arbiter_machines()[0], link }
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
