//! Replays what the fuzzer has learned, and tries a few neighbours of each input.

use std::fs;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};

use clockwork_fuzz::{TARGETS, Target, target};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(name)
}

fn corpus(name: &str) -> Vec<Vec<u8>> {
    let packed = fs::read(path("corpus").join(name)).expect("every target has a corpus");
    postcard::from_bytes(&packed).unwrap()
}

fn survive(name: &str, target: Target, input: &[u8]) {
    if catch_unwind(|| target(input)).is_err() {
        let file = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-failure"));
        fs::write(&file, input).unwrap();
        panic!("to replay it, copy {} into testing/fuzz/found and run this crate's tests", file.display());
    }
}

#[test]
fn every_input_that_once_failed_now_passes() {
    for file in fs::read_dir(path("found")).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        let target = name.split('-').next().and_then(target).expect("a file is named TARGET-what-it-found");
        assert!(catch_unwind(|| target(&fs::read(file.path()).unwrap())).is_ok(), "{name} fails");
    }
}

#[test]
fn the_corpus_passes() {
    for &(name, target) in TARGETS {
        corpus(name).iter().for_each(|input| survive(name, target, input));
    }
}

#[test]
fn the_corpus_passes_with_a_few_bytes_changed() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for &(name, target) in TARGETS {
        for mut input in corpus(name).into_iter().filter(|input| !input.is_empty()) {
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(..input.len());
                input[at] = random.random();
            }
            survive(name, target, &input);
        }
    }
}
