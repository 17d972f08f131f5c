//! What arrives on the streams of the arbiter and of operators.

use arbitrary::Arbitrary;
use net::greeting::{self, Greeting};
use net::{NetError, Service};
use server::admin::ProcessReport;
use types::fault_injection::Faults;
use types::{Versions, tagged};

use crate::cluster::Channel;
use crate::edit::{Edit, edited};
use crate::script::{self, Script};

#[derive(Arbitrary, Debug)]
pub enum Call<'a> {
    Greeting(Vec<Edit>),
    ToArbiter(&'a [u8]),
    FromArbiter(Script),
    Faults(&'a [u8]),
    Status(&'a [u8]),
}

pub fn receive(call: Call<'_>) {
    match call {
        Call::Greeting(edits) => {
            let honest = greeting::encode(Service::Admin, true);
            let bytes = edited(&honest, &edits);
            let mut words = bytes.as_chunks().0.iter().copied();
            if let Ok(read) = Greeting::read(|| words.next().ok_or(NetError::Closed))
                && read.check(Service::Admin).is_ok()
            {
                assert_eq!(
                    [&honest[..4], &honest[6..8]],
                    [&bytes[..4], &bytes[6..8]],
                    "only versions may differ"
                );
                let own = Versions::CURRENT;
                assert!(read.speaks.contains(own.oldest) || read.speaks.contains(own.newest));
            }
        }
        Call::ToArbiter(bytes) => _ = tagged::decode::<arbiter::message::ToVoter>(bytes),
        Call::FromArbiter(script) => script::play(script, Channel::Arbiter),
        Call::Faults(bytes) => _ = tagged::decode::<Faults>(bytes).map(|faults| faults.validate()),
        Call::Status(bytes) => _ = tagged::decode::<ProcessReport>(bytes),
    }
}
