//! `clockwork resolve`.

use std::process::ExitCode;

use admin::exceptions::{EarlierTally, Resolver, Wish};
use anyhow::ensure;
use serde_json::json;
use types::{Choice, ExceptionKey, RequestId, Step};

use super::exceptions::{Books, RATE};
use super::request::parse_id;
use crate::output::{count, say};

const AFTER_HELP: &str = "\
The first choice for an exception stands for good, so two operators cannot post it twice. If the
command is interrupted, run it again.

It exits with 1, and says why, if:
  - the event has been applied since, somebody has chosen otherwise, or the row's reference has
    been posted;
  - a conflict or a gap in the archive has arisen since it was listed. It is listed anew, and your
    next choice counts as your word;
  - the event can be applied under its own ID and step, and you chose others. --new then uses its
    own;
  - the chosen step does not take it, or a row's chosen purchase does not exist;
  - a message or a capture of the row's own purchase has paid it, or --new could be paid again by a
    capture of its plain hold;
  - --dismiss would drop another listed exception, or hide a posting.";

#[derive(Debug, clap::Args)]
#[command(
    group = clap::ArgGroup::new("choice").required(true).args(["purchase", "dismiss", "new", "earlier"]),
    after_help = AFTER_HELP
)]
pub struct Args {
    /// The exception's key, as `clockwork exceptions` shows it
    #[arg(required_unless_present = "earlier")]
    key: Option<ExceptionKey>,
    #[command(flatten)]
    books: Books,
    /// Apply it to the purchase with this life-cycle ID
    #[arg(long, value_name = "ID", value_parser = parse_id, requires = "step")]
    purchase: Option<RequestId>,
    /// As this step of that purchase, such as P02
    #[arg(long, value_name = "STEP", requires = "purchase", conflicts_with_all = ["dismiss", "new", "earlier"])]
    step: Option<Step>,
    /// Close it without moving money
    #[arg(long)]
    dismiss: bool,
    /// Post a row that nothing else has posted, as a purchase of its own
    #[arg(long)]
    new: bool,
    /// Post the rows from before the upgrade whose holds are open and uncaptured, and dismiss those whose amount has been
    /// posted. Without a KEY it does so for all
    #[arg(long)]
    earlier: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let (cluster, archive) = args.books.open()?;
    let sender = Books::sender(&cluster, RATE)?;
    let mut resolver = Resolver::new(sender, &archive)?;
    let Some(key) = args.key.filter(|_| !args.earlier) else {
        return args.show_earlier(resolver.resolve_earlier(args.key)?);
    };
    let wish = match args.purchase.zip(args.step) {
        Some((purchase, step)) => Wish::Purchase(purchase, step),
        None if args.new => Wish::New,
        None => Wish::Dismiss,
    };
    args.show(key, resolver.resolve(key, wish)?);
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn show(&self, key: ExceptionKey, choice: Choice) {
        let purchase = match choice {
            Choice::Dismiss => None,
            Choice::Purchase(id, _) | Choice::New(id) | Choice::Earlier(id) => Some(format!("{:032x}", id.0)),
        };
        match purchase {
            _ if self.json => {
                let result = if purchase.is_some() { "applied" } else { "dismissed" };
                say!("{}", json!({ "key": key.to_string(), "result": result, "life_cycle": purchase }));
            }
            Some(purchase) => {
                say!("Exception {key} is closed, and has been applied once, to purchase {purchase}.")
            }
            None => say!("Exception {key} is dismissed, and has moved no money."),
        }
    }

    fn show_earlier(&self, tally: EarlierTally) -> anyhow::Result<ExitCode> {
        if self.json {
            say!("{}", serde_json::to_string(&tally)?);
        } else {
            let [posted, dismissed, left] = [tally.posted, tally.dismissed, tally.left].map(count);
            say!(
                "Rows from before the upgrade: {posted} posted, {dismissed} dismissed, {left} left for a person."
            );
        }
        ensure!(
            tally.left == 0 || self.key.is_none(),
            "nothing shows whether that row has been posted; see its account's transactions, and give --new or --dismiss"
        );
        Ok(ExitCode::SUCCESS)
    }
}
