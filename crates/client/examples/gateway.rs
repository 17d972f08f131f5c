//! A small gateway: it opens an account, takes payments against it, and settles any that are in doubt.
//!
//! ```text
//! cargo run --release -- dev --dir /tmp/ledger
//! cargo run -p clockwork-client --example gateway -- /tmp/ledger/cluster.toml
//! ```

use std::path::PathBuf;

use anyhow::{Context, bail};
use clockwork_client::{AccountId, Client, Endpoints, Options, Outcome, Reply, RequestId, Role};

fn main() -> anyhow::Result<()> {
    let file: PathBuf = std::env::args_os().nth(1).context("give the path of a cluster file")?.into();
    let cluster = config::Cluster::load(&file)?;
    let addresses = cluster.gateway_addresses();
    // Only an issuer may open accounts. A gateway's certificate would do for the rest.
    let credentials = cluster.credentials_for(Role::Issuer)?.watch()?;
    let client =
        Client::connect(Endpoints::resolve(credentials, cluster.grid, addresses)?, Options::default())?;

    let account = AccountId(rand::random());
    match client.open(account, client.new_id(), 10_000, 0, &[]).wait() {
        Reply::Decided(decision) if decision.is_ok() => {
            println!("opened an account with {}", decision.balance)
        }
        other => bail!("cannot open an account: {other:?}"),
    }

    // All four are in flight before the first reply is read.
    let payments = [2_500, 4_000, 9_000, 1_250].map(|amount| {
        let id = client.new_id();
        (amount, id, client.authorize(account, id, amount))
    });
    for (amount, id, pending) in payments {
        match pending.wait() {
            Reply::Decided(decision) if decision.is_ok() => println!("{amount}: approved"),
            Reply::Decided(decision) => println!("{amount}: declined, {}", decision.outcome),
            Reply::Refused(outcome) => println!("{amount}: not tried, {outcome}"),
            Reply::Unknown => {
                println!("{amount}: declined, no answer in time");
                make_sure_nothing_is_charged(&client, account, id)?;
            }
        }
    }
    if let Reply::Decided(decision) = client.balance(account).wait() {
        println!("{} left", decision.balance);
    }
    Ok(())
}

/// A decided reversal gives the money back, or blocks the authorization if that is still on its way.
fn make_sure_nothing_is_charged(client: &Client, account: AccountId, id: RequestId) -> anyhow::Result<()> {
    loop {
        match client.reverse(account, id).wait() {
            Reply::Decided(decision) if decision.outcome != Outcome::OVERFLOW => return Ok(()),
            Reply::Unknown | Reply::Refused(Outcome::UNAVAILABLE) => {}
            Reply::Refused(Outcome::OVERLOADED) => std::thread::sleep(std::time::Duration::from_millis(100)),
            other => bail!("the payment has to be reconciled by hand: {other:?}"),
        }
    }
}
