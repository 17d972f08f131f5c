//! Starting the Rust client, and calling its methods.

use std::fmt::Display;
use std::path::PathBuf;
use std::process;
use std::sync::Mutex;
use std::time::Duration;

use client::{
    AccountId, Annotations, CardId, Client, Credentials, Currency, Endpoints, Folder, Grid, Options,
    RequestId,
};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use types::{EncodedAnnotations, Event, Malformed, UpgradeState};

use crate::ConnectError;
use crate::pending::{Pending, lock};

type Addresses = Vec<String>;

/// The nodes' addresses for gateways, one list for each replica set; the routers'; the spares'; and the folder of certificates.
#[pyfunction]
pub fn read_cluster_file(path: PathBuf) -> PyResult<(Vec<Addresses>, Addresses, Addresses, PathBuf)> {
    let cluster = config::Cluster::load(&path).map_err(cannot_connect)?;
    let replicas = cluster.nodes.chunks(cluster.grid.shards.into());
    let addresses =
        |nodes: &[config::NodeConfig]| nodes.iter().map(|node| node.gateways.to_string()).collect();
    Ok((
        replicas.map(addresses).collect(),
        addresses(&cluster.routers),
        addresses(&cluster.spares),
        cluster.certificates.folder.0,
    ))
}

/// The annotations, in the order of the arguments of `with_annotations`.
type Given = (u16, String, String, String, Option<u16>, Option<u128>, bool);

/// What all calls of one Python client have in common, converted once.
#[pyclass(frozen, module = "clockwork._native")]
pub struct Terms {
    timeout: Duration,
    annotations: EncodedAnnotations,
}

#[pymethods]
impl Terms {
    #[new]
    fn new(timeout: Duration, annotations: Given) -> Self {
        let &(currency, ref retrieval_number, ref merchant, ref name, category, card, is_card_blocked) =
            &annotations;
        let annotations = Annotations {
            currency: Currency::new(currency),
            retrieval_number,
            merchant,
            merchant_name: &Annotations::fitted_name(name),
            category,
            card: card.map(CardId),
            is_card_blocked,
            ..Annotations::default()
        };
        Self { timeout, annotations: EncodedAnnotations::new(&annotations) }
    }
}

/// A [`Client`] that can be closed.
#[pyclass(frozen, module = "clockwork._native")]
pub struct Gateway {
    client: Mutex<Option<Client>>,
    /// A forked child has this value but not the gateway's thread, and would wait for ever.
    process: u32,
}

#[pymethods]
impl Gateway {
    /// Blocks for up to ten seconds. A cluster file is followed, in place of the grid and the addresses.
    #[new]
    fn connect(
        python: Python<'_>,
        grid: (u8, u16, u16, u16),
        addresses: Vec<String>,
        cluster_file: Option<PathBuf>,
        certificate: (PathBuf, String),
        options: (u32, usize, Duration),
    ) -> PyResult<Self> {
        let ((replicas, shards, routers, spares), (folder, holder)) = (grid, certificate);
        let (number, max_outstanding, patience) = options;
        let options = Options { number, max_outstanding, patience };
        python.detach(|| {
            let (grid, folder) = (Grid { replicas, shards, routers, spares }, Folder(folder));
            let credentials = Credentials::load(&folder, &folder.holder(&holder))
                .and_then(Credentials::watch)
                .map_err(cannot_connect)?;
            let endpoints = match cluster_file {
                Some(path) => {
                    let cluster = config::Cluster::load(&path).map_err(cannot_connect)?;
                    Endpoints::follow(credentials, cluster.follow_gateways())
                }
                None => Endpoints::resolve(credentials, grid, addresses),
            };
            let client = endpoints
                .and_then(|endpoints| Client::connect(endpoints, options))
                .map_err(cannot_connect)?;
            Ok(Self { client: Mutex::new(Some(client)), process: process::id() })
        })
    }

    /// Calls the method of [`Client`] with this name. `arguments` are those after the account and the ID.
    fn send(
        &self,
        method: &str,
        account: u64,
        id: u128,
        arguments: &Bound<'_, PyTuple>,
        terms: &Terms,
    ) -> PyResult<Pending> {
        let client = self.if_open(|client| client.with_timeout(terms.timeout))?;
        let client = client.with_annotations(&terms.annotations.get());
        call(&client, method, AccountId(account), RequestId(id), arguments).map(Pending::new)
    }

    /// Another handle on the same connections, which stays open when this one is closed.
    fn kept_open(&self) -> PyResult<Self> {
        Ok(Self { client: Mutex::new(Some(self.if_open(Client::clone)?)), process: self.process })
    }

    /// The connections close once the requests in flight have ended.
    fn close(&self) {
        lock(&self.client).take();
    }
}

impl Gateway {
    fn if_open(&self, copy: impl FnOnce(&Client) -> Client) -> PyResult<Client> {
        if self.process != process::id() {
            return Err(PyRuntimeError::new_err("a client does not survive a fork; connect in each process"));
        }
        lock(&self.client).as_ref().map(copy).ok_or_else(|| PyRuntimeError::new_err("the client is closed"))
    }
}

fn call(
    client: &Client,
    method: &str,
    account: AccountId,
    id: RequestId,
    arguments: &Bound<'_, PyTuple>,
) -> PyResult<client::Pending> {
    macro_rules! argument {
        ($index:literal) => {
            arguments.get_item($index)?.extract()?
        };
    }
    Ok(match method {
        "authorize" => client.authorize(account, id, argument!(0)),
        "authorize_up_to" => client.authorize_up_to(account, id, argument!(0)),
        "reverse" => client.reverse(account, id),
        "credit" => client.credit(account, id, argument!(0)),
        "transfer" => client.transfer(account, id, AccountId(argument!(0)), argument!(1)),
        "place_hold" => client.place_hold(account, id, argument!(0), argument!(1)),
        "place_hold_up_to" => client.place_hold_up_to(account, id, argument!(0), argument!(1)),
        "increase_hold" => client.increase_hold(account, id, RequestId(argument!(0)), argument!(1)),
        "capture" => client.capture(account, id, RequestId(argument!(0)), argument!(1)),
        "release" => client.release(account, id, RequestId(argument!(0)), argument!(1)),
        "close_hold" => client.close_hold(account, id, RequestId(argument!(0))),
        "reduce_hold" => client.reduce_hold(account, id, RequestId(argument!(0)), argument!(1)),
        "reverse_part" => client.reverse_part(account, id, argument!(0)),
        "verify" => client.verify(account, id),
        "force_hold" => client.force_hold(account, id, argument!(0), argument!(1)),
        "post" => client.post(account, id, argument!(0), Option::map(argument!(1), RequestId)),
        "post_part" => client.post_part(account, id, argument!(0), RequestId(argument!(1))),
        "authorize_refund" => client.authorize_refund(account, id, argument!(0), argument!(1)),
        "post_refund" => client.post_refund(account, id, argument!(0), Option::map(argument!(1), RequestId)),
        "event" => {
            let (event, text) = event(arguments)?;
            client.send(event.request_digesting(&text, account, id, &mut Vec::new()))
        }
        "set_currency" => {
            let currency =
                Currency::new(argument!(0)).ok_or_else(|| PyValueError::new_err("no such currency"))?;
            client.set_currency(account, id, currency)
        }
        "close_account" => client.close_account(account, id),
        "link_card" => client.link_card(CardId(argument!(0)), id, account),
        "block_card" => client.block_card(CardId(argument!(0)), id),
        "unblock_card" => client.unblock_card(CardId(argument!(0)), id),
        "read_card" => client.read_card(CardId(argument!(0))),
        "read_upgrade_state" => client.send(UpgradeState::request(CardId(argument!(0)), &mut [0; _])),
        "open" => client.open(account, id, argument!(0), argument!(1), argument!(2)),
        "write_profile" => client.write_profile(account, id, argument!(0)),
        "freeze" => client.freeze(account, id),
        "unfreeze" => client.unfreeze(account, id),
        "set_payment_cap" => client.set_payment_cap(account, id, argument!(0)),
        "set_daily_cap" => client.set_daily_cap(account, id, argument!(0), argument!(1)),
        "set_limit" => client.set_limit(account, id, argument!(0)),
        "balance" => client.balance(account),
        "read_summary" => client.read_summary(account),
        "read_statement" => client.read_statement(account),
        "read_profile" => client.read_profile(account),
        _ => return Err(PyValueError::new_err(format!("the Rust client has no method {method}"))),
    })
}

/// With the text of its digest.
fn event(arguments: &Bound<'_, PyTuple>) -> PyResult<(Event, String)> {
    let (step, class, amount, fee, is_refund, up_to, keep_hold, digest): (
        String,
        String,
        _,
        _,
        _,
        _,
        _,
        String,
    ) = arguments.extract()?;
    let wrong = |Malformed(advice)| PyValueError::new_err(advice);
    let event = Event::new(step.parse().map_err(wrong)?, class.parse().map_err(wrong)?, amount);
    let event = Event { fee, is_refund, up_to, ..event }.digesting(&digest).ending_hold_unless(keep_hold);
    event.check().map(|()| (event, digest)).map_err(PyValueError::new_err)
}

fn cannot_connect(cause: impl Display) -> PyErr {
    ConnectError::new_err(cause.to_string())
}
