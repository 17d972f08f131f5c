use std::collections::BTreeMap;

use super::*;

fn shape() -> Shape {
    Shape {
        seed: 1,
        rate: 50_000.0,
        duration: Duration::from_secs(6),
        accounts: 100_000,
        funds: 1_000_000,
        gateways: 20,
        part: Part::WHOLE,
        hot_share: 0.0,
        pattern: Pattern::Usual,
        mix: Mix::All,
    }
}

fn count_by<K: Ord>(arrivals: impl Iterator<Item = Arrival>, key: fn(Arrival) -> K) -> BTreeMap<K, u64> {
    let mut counts = BTreeMap::new();
    arrivals.for_each(|arrival| *counts.entry(key(arrival)).or_default() += 1);
    counts
}

#[test]
fn the_seed_decides_the_traffic() {
    assert!(Traffic::new(shape()).eq(Traffic::new(shape())));
    assert!(Traffic::new(shape()).ne(Traffic::new(Shape { seed: 2, ..shape() })));
}

#[test]
fn arrivals_are_sorted_and_keep_the_mean_rate_through_their_bursts() {
    assert!(Traffic::new(shape()).is_sorted_by_key(|arrival| arrival.at_ns));
    let seconds = count_by(Traffic::new(shape()), |arrival| arrival.at_ns / 1_000_000_000);
    assert_eq!(seconds.len(), 6);
    assert!(seconds.values().all(|count| (49_000..51_000).contains(count)), "{seconds:?}");
    let hundredths = count_by(Traffic::new(shape()), |arrival| arrival.at_ns / 10_000_000);
    assert!(hundredths.values().any(|&count| count > 800));
}

#[test]
fn every_gateway_sends_but_some_far_more() {
    let gateways = count_by(Traffic::new(shape()), |arrival| arrival.gateway);
    assert!(gateways.keys().copied().eq(0..20));
    assert!(gateways[&0] > 4 * gateways[&19]);
}

#[test]
fn a_few_accounts_are_hot_and_they_change() {
    let hottest_in = |second: u64| {
        let arrivals = Traffic::new(shape()).filter(|arrival| arrival.at_ns / 1_000_000_000 == second);
        let mut accounts: Vec<_> = count_by(arrivals, |arrival| arrival.account).into_iter().collect();
        accounts.sort_by_key(|&(_, count)| Reverse(count));
        assert!(accounts[0].0.0 <= HOTTEST_ACCOUNTS);
        assert!(accounts[..10].iter().map(|(_, count)| count).sum::<u64>() > 9_000);
        accounts[..3].iter().map(|&(account, _)| account).collect::<Vec<_>>()
    };
    assert_eq!(hottest_in(0), hottest_in(1));
    assert_ne!(hottest_in(1), hottest_in(4));
}

#[test]
fn every_account_can_be_drawn() {
    for accounts in [1, 2, 60] {
        let traffic = Traffic::new(Shape { accounts, mix: Mix::Authorize, ..shape() }).take(20_000);
        assert!(count_by(traffic, |arrival| arrival.account.0).into_keys().eq(1..=accounts.into()));
    }
}

#[test]
fn one_account_can_take_half_of_the_authorizations() {
    let traffic = Traffic::new(Shape { hot_share: 0.5, mix: Mix::Authorize, ..shape() });
    assert!(traffic.clone().all(|arrival| arrival.kind == Kind::AUTHORIZE));
    let accounts = count_by(traffic.take(100_000), |arrival| arrival.account.0);
    assert!((49_000..54_000).contains(&accounts[&1]));
}

#[test]
fn retries_and_reversals_come_in_every_order_and_their_id_counts_them() {
    let mut families: BTreeMap<_, Vec<_>> = BTreeMap::new();
    Traffic::new(shape()).for_each(|arrival| families.entry(arrival.id).or_default().push(arrival));
    families.retain(|_, family| family[0].at_ns < 5_000_000_000);
    assert!(families.iter().all(|(&id, family)| family.len() == usize::from(sendings(id))));

    for kinds in [&[1, 1][..], &[1, 4], &[4, 1], &[1, 4, 4], &[1, 4, 1], &[2, 2], &[2, 4], &[3]] {
        let has_kinds = |family: &Vec<Arrival>| family.iter().map(|arrival| &arrival.kind.0).eq(kinds);
        assert!(families.values().any(has_kinds), "{kinds:?}");
    }
    let races_through_another_gateway = |family: &Vec<Arrival>| match family[..] {
        [first, second] => first.gateway != second.gateway && second.at_ns - first.at_ns < 100_000,
        _ => false,
    };
    assert!(families.values().any(races_through_another_gateway));
}

fn parts() -> impl Iterator<Item = Traffic> {
    (0..4).map(|index| Traffic::new(Shape { part: Part::new(index, 4).unwrap(), ..shape() }))
}

#[test]
fn the_parts_together_give_each_gateway_its_rate_and_never_share_an_id() {
    let whole = count_by(Traffic::new(shape()), |arrival| arrival.gateway);
    let together = count_by(parts().flatten(), |arrival| arrival.gateway);
    assert!(
        whole.iter().all(|(gateway, &count)| count.abs_diff(together[gateway]) < count / 20),
        "{together:?}"
    );
    assert!((0..).zip(parts()).all(|(index, mut part)| part.all(|arrival| arrival.gateway % 4 == index)));
    let ids = |arrivals: &mut dyn Iterator<Item = Arrival>| count_by(arrivals, |arrival| arrival.id).len();
    assert_eq!(ids(&mut parts().flatten()), parts().map(|mut part| ids(&mut part)).sum::<usize>());
}

#[test]
fn the_parts_have_the_same_hot_accounts_and_burst_together() {
    let hottest = |traffic: Traffic| {
        let counts = count_by(traffic, |arrival| (arrival.at_ns / 3_000_000_000, arrival.account));
        let mut keys: Vec<_> = counts.keys().copied().collect();
        keys.sort_by_key(|key| Reverse(counts[key]));
        keys[..4].iter().copied().collect::<std::collections::BTreeSet<_>>()
    };
    assert!(parts().all(|part| hottest(part) == hottest(Traffic::new(shape()))));

    let hundredth = |arrival: Arrival| arrival.at_ns / 10_000_000;
    let (whole, together) =
        (count_by(Traffic::new(shape()), hundredth), count_by(parts().flatten(), hundredth));
    let bursts: Vec<_> = whole.iter().filter(|&(_, &count)| count > 800).collect();
    assert!(!bursts.is_empty() && bursts.iter().all(|(time, _)| together[time] > 700));
}

#[test]
fn the_other_patterns_have_no_hot_account_or_one_large_gateway_and_common_flushes() {
    let share_of_commonest = |pattern, key: fn(&Arrival) -> u64| {
        let mut counts = std::collections::BTreeMap::<u64, f64>::new();
        Traffic::new(Shape { pattern, ..shape() }).for_each(|it| *counts.entry(key(&it)).or_default() += 1.0);
        counts.values().copied().fold(0.0, f64::max) / counts.values().sum::<f64>()
    };
    let [usual, even] = [Pattern::Usual, Pattern::Even].map(|it| share_of_commonest(it, |it| it.account.0));
    assert!(even < usual / 10.0, "{even} against {usual}");
    let largest = share_of_commonest(Pattern::Together, |it| it.gateway.into());
    assert!((largest - 2_f64.log(21.0)).abs() < 0.01, "{largest}");
    assert_eq!(share_of_commonest(Pattern::Together, |it| it.at_ns % FLUSH_EVERY_NS), 1.0);
}
