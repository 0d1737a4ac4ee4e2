//! The entry point for libFuzzer. libFuzzer takes over the command line, so `FUZZ_TARGET` names the target.
#![no_main]

use std::sync::LazyLock;

use deltaflow_fuzz::cost::run_within_limits;
use deltaflow_fuzz::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let wanted = std::env::var("FUZZ_TARGET").unwrap_or_default();
    let found = TARGETS.iter().find(|(name, _)| *name == wanted);
    found.unwrap_or_else(|| panic!("FUZZ_TARGET must be one of {:?}", TARGETS.map(|(name, _)| name))).1
});

libfuzzer_sys::fuzz_target!(init: TARGET(&[]), |bytes: &[u8]| {
    run_within_limits(*TARGET, bytes);
});
