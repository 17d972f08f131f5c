//! The log on standard error.
//!
//! Standard error may be a pipe that nobody reads, and no slot or swap may wait for it. So one thread writes
//! the lines, and when too many wait for it the newest are dropped.

use std::env;
use std::io::{self, Write};

use anyhow::bail;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

/// For `--help`.
pub const HELP: &str = "Environment:
  CLOCKWORK_LOG         How much is logged to standard error: error, warn, info (the default) or debug
  CLOCKWORK_LOG_FORMAT  text (the default), or json for one object on each line";

const WAITING_LINES: usize = 4_096;

#[derive(Clone, Copy)]
pub enum Format {
    Text,
    Json,
}

impl Format {
    pub fn chosen() -> anyhow::Result<Self> {
        match env::var("CLOCKWORK_LOG_FORMAT").unwrap_or_default().as_str() {
            "" | "text" => Ok(Self::Text),
            "json" => Ok(Self::Json),
            other => bail!("CLOCKWORK_LOG_FORMAT is `{other}`; set it to text or json"),
        }
    }

    /// Logs until the guard is dropped, which writes what still waits.
    pub fn start(self) -> WorkerGuard {
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(WAITING_LINES)
            .thread_name("log")
            .finish(io::stderr());
        let chosen = env::var("CLOCKWORK_LOG").ok().and_then(|text| text.parse().ok());
        let filter = chosen.unwrap_or_else(|| Targets::new().with_default(LevelFilter::INFO));
        // A log that cannot be written must not stop a node.
        let lines = fmt::layer().with_writer(writer).with_target(false).log_internal_errors(false);
        let lines = match self {
            Self::Text => lines.boxed(),
            Self::Json => lines.json().flatten_event(true).boxed(),
        };
        tracing_subscriber::registry().with(lines).with(filter).init();
        guard
    }

    /// Says why the process ends. Unlike other lines, this one is never dropped or filtered out.
    pub fn last_words(self, error: &anyhow::Error) {
        let message = crate::output::one_sentence(error);
        _ = match self {
            Self::Text => writeln!(io::stderr(), "error: {message}"),
            Self::Json => {
                writeln!(io::stderr(), "{}", serde_json::json!({ "level": "ERROR", "message": message }))
            }
        };
    }
}
