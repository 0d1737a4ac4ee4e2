//! Builds the fuzzer, with the coverage counters that guide it, and runs one target. Stable Rust will do.

use std::fs;

const COVERAGE: &str = "-Coverflow-checks -Cpasses=sancov-module -Cllvm-args=-sanitizer-coverage-level=4 \
    -Cllvm-args=-sanitizer-coverage-inline-8bit-counters -Cllvm-args=-sanitizer-coverage-pc-table \
    -Cllvm-args=-sanitizer-coverage-trace-compares";
/// Naming the target keeps the counters out of build scripts, which couldn't link with them.
const RUN: &str =
    "run --release -p deltaflow-fuzz --features libfuzzer --target host-tuple --target-dir target/fuzz --";
const LIMITS: &str = "-max_total_time=300 -max_len=65536 -timeout=10 -rss_limit_mb=2048";

/// `options` are libFuzzer's, and override the limits.
pub(crate) fn finds_nothing(target: &str, options: &[String]) -> bool {
    // What it learns, and any input that fails, goes here. The corpus in the repository is only read.
    let found = format!("target/fuzz/found/{target}");
    fs::create_dir_all(&found).expect("the target folder can be written to");
    let mut cargo =
        crate::cargo(&format!("{RUN} {found} testing/fuzz/corpus/{target} -artifact_prefix={found}- {LIMITS}"));
    cargo.args(options).env("RUSTFLAGS", COVERAGE).env("FUZZ_TARGET", target).status().expect("cargo runs").success()
}
