//! What `status` says of the edges that the cluster file lists. Each is asked as a load balancer would ask it.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use config::EdgeConfig;
use serde_json::{Value, json};
use server::admin::CALL_TIMEOUT;
use types::Version;

/// A health page has a few headers and one line, and the metrics begin with the release and the revocation list.
const LONGEST_PAGE: u64 = 4 << 10;

pub struct Edge<'a> {
    pub config: &'a EdgeConfig,
    pub state: &'static str,
    /// Why it does not serve.
    pub trouble: Option<String>,
    pub release: Option<String>,
    pub lacks_revocation_list: bool,
}

impl<'a> Edge<'a> {
    pub fn ask(config: &'a EdgeConfig) -> Self {
        let (state, trouble) = match get(config, "/readyz") {
            Ok(page) if page.split(' ').nth(1) == Some("200") => ("serving", None),
            Ok(page) => {
                ("not ready", Some(page.lines().next_back().unwrap_or_default().escape_debug().to_string()))
            }
            Err(error) => ("down", Some(format!("cannot reach it at {}: {error}", config.metrics))),
        };
        let metrics = (state != "down").then(|| get(config, "/metrics").ok()).flatten().unwrap_or_default();
        let release = release_in(&metrics).map(|(release, _)| release);
        let lacks_revocation_list = metrics.lines().any(|it| it == "clockwork_edge_lacks_revocation_list 1");
        Self { config, state, trouble, release, lacks_revocation_list }
    }

    pub fn to_json(&self) -> Value {
        let EdgeConfig { name, metrics } = self.config;
        json!({ "name": name, "state": self.state, "version": self.release, "metrics_url": format!("http://{metrics}/metrics") })
    }
}

/// The release that an edge runs, and the newest version that this speaks.
pub fn edge_release(config: &EdgeConfig) -> Option<(String, Version)> {
    release_in(&get(config, "/metrics").ok()?)
}

fn release_in(page: &str) -> Option<(String, Version)> {
    let sample = page.lines().find_map(|line| line.strip_prefix("clockwork_version_newest{release=\""))?;
    let (release, newest) = sample.split_once("\"} ")?;
    Some((release.escape_debug().to_string(), Version(newest.parse().ok()?)))
}

fn get(EdgeConfig { metrics, .. }: &EdgeConfig, path: &str) -> io::Result<String> {
    let mut stream = TcpStream::connect_timeout(&metrics.resolve()?, CALL_TIMEOUT)?;
    stream.set_read_timeout(Some(CALL_TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {metrics}\r\n\r\n").as_bytes())?;
    io::read_to_string(stream.take(LONGEST_PAGE))
}
