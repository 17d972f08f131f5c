//! Hands libFuzzer's inputs to the target that `FUZZ_TARGET` names.
#![no_main]

use std::alloc::System;
use std::sync::LazyLock;

use cap::Cap;
use fuzz::Target;

/// An input is a few kilobytes, so a target that asks for this much has believed a length.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 64 << 20);

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    fuzz::target(&name).expect("FUZZ_TARGET names a file in testing/fuzz/corpus")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET(input));
