//! Skips the tests that this machine cannot run.

use std::env;

/// Says that a test is skipped for the given `reason`. In CI that fails the test, since nobody would read the line.
pub fn skip(reason: &str) {
    assert!(!is_forbidden(), "CI may skip no test, but {reason}");
    eprintln!("skipped: {reason}");
}

/// Whether every test must run.
pub fn is_forbidden() -> bool {
    env::var_os("CI").is_some()
}
