//! The gateway's promises, under nodes that fail and answer at random.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clockwork_client::Options;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::gateway::ToGateway;
use types::{Class, Grid, Moment, Outcome};

use crate::world::{World, millis};

const OUTCOMES: [Outcome; 5] =
    [Outcome::OK, Outcome::UNKNOWN, Outcome::UNAVAILABLE, Outcome::OVERLOADED, Outcome::TOO_OLD];

/// A world, and what its nodes know but the gateway may not.
struct Run {
    world: World,
    random: Xoshiro256PlusPlus,
    deadlines: BTreeMap<u64, Moment>,
    landed: BTreeSet<u64>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let grid = Grid::new(random.random_range(1..=3), random.random_range(1..=2));
        let options = Options { max_outstanding: random.random_range(1..30), ..Options::default() };
        Self {
            world: World::with(grid, options),
            random,
            deadlines: BTreeMap::new(),
            landed: BTreeSet::new(),
        }
    }

    fn step(&mut self) {
        let Self { world, random, .. } = self;
        let node = random.random_range(0..world.nodes.len());
        match random.random_range(0..100) {
            0..25 => {
                let (id, timeout) = (self.deadlines.len() as u64, millis(random.random_range(1..400)));
                self.deadlines.insert(id, world.now + timeout);
                world.submit(id, timeout);
            }
            25..65 => self.answer(node),
            65..67 => {
                self.landed.extend(world.nodes[node].ids());
                world.crash(node);
            }
            67..69 => world.nodes[node].is_frozen = true,
            69..71 => world.set_serving(node, false),
            71..73 => {
                let period = millis(random.random_range(0..5));
                world.say(node, &ToGateway::SendWindow { period, first_in: period / 2 });
            }
            73..82 => self.heal(node),
            _ => world.run(Duration::from_micros(random.random_range(0..30_000))),
        }
    }

    fn answer(&mut self, node: usize) {
        let Some(&id) = self.world.nodes[node].ids().choose(&mut self.random) else { return };
        let outcome = *OUTCOMES.choose(&mut self.random).unwrap();
        if outcome.class() != Class::Refused {
            self.landed.insert(id);
        }
        self.world.answer(node, id, outcome);
    }

    fn heal(&mut self, node: usize) {
        (self.world.nodes[node].is_down, self.world.nodes[node].is_frozen) = (false, false);
        self.world.set_serving(node, true);
    }

    fn check(mut self) -> Result<(), String> {
        for node in 0..self.world.nodes.len() {
            self.heal(node);
            self.landed.extend(self.world.nodes[node].ids());
        }
        self.world.run(millis(5_000));
        for (at, completion) in &self.world.completions {
            let (id, class) = (completion.token, completion.outcome.class());
            let deadline = self.deadlines.remove(&id).ok_or(format!("{id} ended twice"))?;
            if *at > deadline {
                return Err(format!("{id} ended after its deadline"));
            } else if class == Class::Refused && self.landed.contains(&id) {
                return Err(format!("{id} was reported as refused, but may have landed"));
            } else if class == Class::Decided && completion.balance != id as i64 {
                return Err(format!("{id} got the answer to {}", completion.balance));
            }
        }
        if !self.deadlines.is_empty() {
            return Err(format!("these never ended: {:?}", self.deadlines));
        }
        match self.world.route() {
            [Some(0), standby] if standby.is_some() || self.world.nodes.len() == 1 => Ok(()),
            route => Err(format!("the route did not heal: {route:?}")),
        }
    }
}

#[test]
fn every_request_ends_once_in_time_with_its_own_answer_and_is_never_falsely_refused() {
    for seed in 0..1_000 {
        let mut run = Run::new(seed);
        (0..1_000).for_each(|_| run.step());
        if let Err(breach) = run.check() {
            panic!("seed {seed}: {breach}; the seeds are fixed, so running this test again replays it");
        }
    }
}
