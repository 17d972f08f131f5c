//! `cargo xtask model` runs this with the model of the protocol.

use std::process::ExitCode;

use clap::Parser;
use clockwork_purchases::{Story, run, search_resolutions, search_versions, suites};

/// Tries every order, loss and repeat of a purchase's messages on the real ledger.
#[derive(Parser)]
struct Options {
    /// The most messages that a story may have. The longest have 9, and each one more takes several times as long.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u8).range(2..))]
    messages: u8,
    /// Print the stories as JSON, one on each line, and search nothing.
    #[arg(long)]
    stories: bool,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let suites = suites(options.messages.into());
    if options.stories {
        for (name, stories) in suites {
            for mut story in stories.iter().filter_map(Story::to_json) {
                story["suite"] = name.into();
                println!("{story}");
            }
        }
        return ExitCode::SUCCESS;
    }
    let mut is_right = true;
    for (name, stories) in suites {
        let totals = run(&stories);
        let (count, wrong) = (stories.len(), totals.breaches.len());
        println!(
            "{name}: {count} stories, {} finished, {} states, {} steps, {wrong} wrong",
            totals.finished, totals.states, totals.steps
        );
        totals.breaches.iter().min_by_key(|breach| breach.len()).inspect(|breach| println!("    {breach}"));
        is_right &= wrong == 0;
    }
    for (name, totals) in [("resolutions", search_resolutions()), ("versions of rows", search_versions())] {
        println!("{name}: {} states, {} steps, {} wrong", totals.states, totals.steps, totals.breaches.len());
        totals.breaches.iter().for_each(|breach| println!("    {breach}"));
        is_right &= totals.breaches.is_empty();
    }
    if is_right { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
