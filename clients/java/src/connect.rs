//! Starting the Rust client, from what `Options.java` and `Endpoints.java` have written.

use std::fmt::Display;
use std::path::Path;

use client::{Client, Credentials, Endpoints, Folder, Grid, Options};

use crate::Thrown;
use crate::arguments::Arguments;

/// Blocks for up to ten seconds.
pub fn connect(it: &mut Arguments) -> Result<Client, Thrown> {
    let options = Options { number: it.number()?, max_outstanding: it.number()?, patience: it.duration()? };
    let (holder, path, is_cluster_file) = (it.text()?, Path::new(it.text()?), it.flag()?);
    let credentials = |folder: &Folder| {
        Credentials::load(folder, &folder.holder(holder)).and_then(Credentials::watch).map_err(cannot_connect)
    };
    let endpoints = if is_cluster_file {
        let cluster = config::Cluster::load(path).map_err(cannot_connect)?;
        Endpoints::follow(credentials(&cluster.certificates.folder)?, cluster.follow_gateways())
    } else {
        let grid = Grid {
            replicas: it.number()?,
            shards: it.number()?,
            routers: it.number()?,
            spares: it.number()?,
        };
        let addresses = (0..it.number::<usize>()?).map(|_| it.text()).collect::<Result<Vec<_>, _>>()?;
        Endpoints::resolve(credentials(&Folder(path.into()))?, grid, addresses)
    };
    endpoints.and_then(|endpoints| Client::connect(endpoints, options)).map_err(cannot_connect)
}

fn cannot_connect(cause: impl Display) -> Thrown {
    Thrown::Io(cause.to_string())
}
