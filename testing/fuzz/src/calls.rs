//! What arrives on the streams of the arbiter and of operators.

use arbitrary::Arbitrary;
use net::{Service, greeting};
use server::admin::ProcessReport;
use types::fault_injection::Faults;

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
            if let Some(&bytes) = edited(&honest, &edits).first_chunk()
                && greeting::check(Service::Admin, bytes).is_ok()
            {
                assert_eq!(honest, bytes, "no part of a greeting is ignored");
            }
        }
        Call::ToArbiter(bytes) => _ = types::tagged::decode::<arbiter::message::ToVoter>(bytes),
        Call::FromArbiter(script) => script::play(script, Channel::Arbiter),
        Call::Faults(bytes) => _ = postcard::from_bytes::<Faults>(bytes).map(|faults| faults.validate()),
        Call::Status(bytes) => _ = postcard::from_bytes::<ProcessReport>(bytes),
    }
}
