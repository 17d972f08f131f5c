//! Entries under released rules get the answers, the feed and the state that the released programs gave them.

#[path = "../examples/odd_entries/replay.rs"]
mod replay;

use types::{Requests, RulesVersion};

const CORPUS: &[u8] = include_bytes!("../../../testing/released-rules/entries");
const RELEASE_0_2: &str = include_str!("../../../testing/released-rules/release-0.2-rules-7.txt");
const RELEASE_0_3: [&str; 2] = [
    include_str!("../../../testing/released-rules/release-0.3-rules-7.txt"),
    include_str!("../../../testing/released-rules/release-0.3-rules-8.txt"),
];
const RELEASE_0_4: &str = include_str!("../../../testing/released-rules/release-0.4-rules-9.txt");
const RELEASE_0_5: &str = include_str!("../../../testing/released-rules/release-0.5-rules-10.txt");

fn expect_results(rules: RulesVersion, results: &str) {
    let mut ledgers = replay::Ledgers::new(rules);
    assert_eq!(replay::entries(CORPUS).count(), results.lines().count());
    for ((line, expected), (millis, commands)) in (1..).zip(results.lines()).zip(replay::entries(CORPUS)) {
        let requests = Vec::from_iter(Requests::new(commands));
        assert_eq!(ledgers.apply(millis, commands), expected, "entry {line} has {requests:?}");
    }
}

#[test]
fn rules_7_decide_as_in_release_0_3() {
    expect_results(RulesVersion::FIRST, RELEASE_0_3[0]);
}

#[test]
fn rules_8_decide_as_in_release_0_3() {
    expect_results(RulesVersion::SPLITS, RELEASE_0_3[1]);
}

#[test]
fn rules_9_decide_as_in_release_0_4() {
    expect_results(RulesVersion::CHECKED, RELEASE_0_4);
}

#[test]
fn rules_10_decide_as_in_release_0_5() {
    expect_results(RulesVersion::RELEASE_0_5, RELEASE_0_5);
}

#[test]
fn releases_0_2_and_0_3_differ_only_on_what_a_router_kept_out_of_the_log() {
    let [older, newer] = [RELEASE_0_2, RELEASE_0_3[0]].map(|it| it.trim_end().rsplit_once('\n').unwrap());
    assert!(older.0 == newer.0, "they differ before the last entry");
    let requests = Requests::new(replay::entries(CORPUS).last().unwrap().1);
    let outcomes = older.1.split(' ').zip(newer.1.split(' ')).skip(3);
    let divisive = Vec::from_iter(requests.zip(outcomes).filter(|(_, (older, newer))| older != newer));
    assert!(divisive.len() >= 2, "{divisive:?}");
    for (request, _) in divisive {
        let buffer = &mut Vec::new();
        let logged = request.sent_by(request.claimed_author(), buffer);
        let reason =
            logged.unwrapped().and_then(|it| types::Exception::parse(&it.request)).map(|it| it.reason);
        assert!(logged != request || reason == Some(types::Outcome::MOVED), "{request:?}");
    }
}
