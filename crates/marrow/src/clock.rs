//! The wall clock, and the units of the two kinds of time as a client meets them.
//!
//! Commit times and due times are Unix milliseconds, in names that end in `_ms` or are called a stamp. Event times are
//! Unix microseconds.

use std::time::Duration;

pub(crate) use deltaflow_client::now_ms;

/// An event time, or a span of it.
pub(crate) type Micros = i64;

pub(crate) const SECOND: Micros = 1_000_000;
pub(crate) const MINUTE: Micros = 60 * SECOND;
pub(crate) const HOUR: Micros = 60 * MINUTE;

pub(crate) async fn sleep_until(at_ms: u64) {
    let early_ms = at_ms.saturating_sub(now_ms());
    if early_ms > 0 {
        tokio::time::sleep(Duration::from_millis(early_ms)).await;
    }
}

pub(crate) fn micros(ms: u64) -> Micros {
    ms as Micros * 1000
}

/// Rounds `time` down to a multiple of `unit`, as `date_trunc` does.
pub(crate) fn truncate(time: Micros, unit: Micros) -> Micros {
    time - time.rem_euclid(unit)
}

/// Reads a timestamp as the API writes it.
pub(crate) fn parse(text: &str) -> Option<Micros> {
    Some(chrono::DateTime::parse_from_rfc3339(text).ok()?.timestamp_micros())
}
