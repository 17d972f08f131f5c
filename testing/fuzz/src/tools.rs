//! What the operator's tools read: a file of accounts, a clearing file, another doctor's probes, and a position in the feed.

use std::time::Duration;

use admin::bulk::Line;
use admin::doctor::Link;
use admin::import::Rows;
use client::feed::FeedPosition;
use types::{AccountId, Request, RulesVersion, UnixTime};

pub fn accounts(input: &[u8]) {
    let Ok(mut rows) = Rows::new(input) else { return };
    let lines_by = |ending: u8| input.split(|&byte| byte == ending).count() as u64;
    let (mut previous, last) = (Line(1), Line(lines_by(b'\n').max(lines_by(b'\r'))));
    while let Ok(Some(line)) = rows.advance() {
        assert!(previous < line && line <= last, "a bookmark relies on rows having rising lines");
        previous = line;
        if let Ok(row) = rows.row() {
            assert!(row.balance >= row.limit && row.profile.len() <= Request::MAX_PROFILE_BYTES);
        }
    }
}

/// A row that passes must not be refused half-way through a file.
pub fn clearing_file(input: &[u8]) {
    let Ok(mut rows) = admin::clear::Rows::new(input, UnixTime(1_830_297_599_000_000_000)) else { return };
    while let Ok(Some((_, row))) = rows.read() {
        assert!(row.iter().all(|row| {
            row.order(AccountId(1), Some(types::CardId(u128::MAX)), 1)
                .request()
                .is_valid_under(RulesVersion::CURRENT)
        }));
    }
}

pub fn probes(input: &[u8]) {
    const MOST: usize = 1_472;
    let mut link = Link::default();
    for (datagram, millis) in input.split(|&byte| byte == b'\n').zip(0..) {
        let now = Duration::from_millis(millis);
        link.receive(now, datagram);
        link.probe(now);
        assert!(link.padded_probe(now, MOST).is_none_or(|probe| probe.len() <= MOST));
    }
    assert!(link.traffic(28).is_none_or(|traffic| (0.0..=100.0).contains(&traffic.loss_percent)));
}

pub fn position(input: &[u8]) {
    if let Ok(position) = String::from_utf8_lossy(input).parse::<FeedPosition>() {
        assert_eq!(position.to_string().parse(), Ok(position));
    }
}
