//! `clockwork card import`.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use admin::bulk::Sender;
use admin::link::{Tally, link_cards};
use anyhow::ensure;

use super::cards::{KeyFile, unknown_cards};
use super::connect_for_a_file;
use crate::cluster_file::ClusterFile;
use crate::output::{count, say};
use crate::progress::Progress;

#[derive(Debug, clap::Args)]
#[command(after_help = "The first line is `card,account`. If it is interrupted, run the same command again.")]
pub struct Args {
    /// The cards' numbers, and their accounts'
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    #[command(flatten)]
    cluster: ClusterFile,
    #[command(flatten)]
    key: KeyFile,
    /// Requests a second. Each card takes three, and one more for each change of the key
    #[arg(long, value_name = "R", default_value = "100000")]
    rate: NonZero<u32>,
    /// Print the counts as one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let cluster = args.cluster.load()?;
    let key = args.key.load(&cluster)?;
    let client = connect_for_a_file(&cluster)?;
    let sender = Sender::new(client, args.rate, &cluster.settings);
    let tally @ Tally { rows, linked, done_before, errors } =
        link_cards(&args.file, &key, &unknown_cards(&cluster, &key), sender, Progress::new(&args.file))?;
    if args.json {
        say!("{}", serde_json::to_string(&tally)?);
    } else {
        let [rows, linked, done_before, errors] = [rows, linked, done_before, errors].map(count);
        say!("{rows} rows: {linked} linked, {done_before} done before, {errors} wrong.");
    }
    ensure!(errors == 0, "all but those lines were linked; correct them, and run this again");
    Ok(ExitCode::SUCCESS)
}
