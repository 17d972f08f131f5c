//! `clockwork check`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use serde::Serialize;

use crate::{ClockFault, HistoryFile, Report, SecondOpinion, Terms};

/// Checks histories against the promises, and exits with 1 if one was broken.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Every history since the accounts were opened, in any order.
    #[arg(required = true, value_name = "HISTORY")]
    pub histories: Vec<PathBuf>,
    /// Accounts 1 to N were opened.
    #[arg(long, value_name = "N")]
    pub accounts: u64,
    /// The balance that each was opened with.
    #[arg(long, allow_negative_numbers = true)]
    pub opening_balance: i64,
    /// The limit that each was opened with.
    #[arg(long, allow_negative_numbers = true)]
    pub limit: i64,
    /// How long the cluster remembers an ID.
    #[arg(long, default_value_t = 120_000)]
    pub retry_window_ms: u32,
    /// How far ledger time may be from the clock of the load tool.
    #[arg(long, default_value_t = 5_000)]
    pub ledger_time_error_ms: u32,
    /// How far apart the clocks were, if the histories come from several machines.
    #[arg(long, default_value_t = 0)]
    pub clock_error_us: u32,
    /// Only for a run that injected clock faults: from when until when (Unix milliseconds) slot clocks were beyond their
    /// skew bound, and how many milliseconds apart. Requests on different shards may then be that far out of order.
    #[arg(long, value_name = "FROM,UNTIL,SKEW")]
    pub clock_fault: Vec<ClockFault>,
    /// Also search each small account for a legal order, without trusting positions.
    #[arg(long)]
    pub second_opinion: bool,
    /// End with the verdict as one line of JSON.
    #[arg(long)]
    pub json: bool,
}

#[derive(Serialize)]
struct Verdict {
    ok: bool,
    #[serde(flatten)]
    report: Report,
    second_opinion: Option<SecondOpinion>,
}

/// Runs the command.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let terms = Terms {
        retry_window: Duration::from_millis(args.retry_window_ms.into()),
        ledger_time_error: Duration::from_millis(args.ledger_time_error_ms.into()),
        clock_error: Duration::from_micros(args.clock_error_us.into()),
        ..Terms::new(args.accounts, args.opening_balance, args.limit)
    };
    let files = args.histories.iter().map(|path| HistoryFile::open(path)).collect::<Result<Vec<_>, _>>()?;
    let histories: Vec<_> = files.iter().map(HistoryFile::records).collect();
    eprintln!("checking {} records", histories.iter().map(|history| history.len()).sum::<usize>());

    let report = crate::check_despite(&histories, &terms, &args.clock_fault)?;
    println!("{report}");
    let second_opinion = args.second_opinion.then(|| crate::second_opinion(&histories, &terms));
    if let Some(opinion) = &second_opinion {
        println!("{opinion}");
    }
    let ok = report.is_clean() && second_opinion.as_ref().is_none_or(SecondOpinion::is_clean);
    if args.json {
        println!("{}", serde_json::to_string(&Verdict { ok, report, second_opinion })?);
    }
    Ok(if ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
