//! Summarises delays as percentiles, and formats numbers for people to read.

use itertools::Itertools;
use serde::Serialize;

/// Percentiles of a delay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Delays {
    pub p50_ms: u64,
    pub p99_ms: u64,
    pub max_ms: u64,
}

impl Delays {
    /// Computes the percentiles from pairs of a delay and the number of rows that had it. Returns `None` if there were
    /// no rows.
    pub(crate) fn of(delays: impl IntoIterator<Item = (u64, u64)>) -> Option<Self> {
        let delays = delays.into_iter().filter(|(_, rows)| *rows > 0).sorted_unstable().collect_vec();
        let total: u64 = delays.iter().map(|(_, rows)| rows).sum();
        let percentile = |percent: u64| {
            let mut rows_so_far = 0;
            delays.iter().find_map(|&(delay, rows)| {
                rows_so_far += rows;
                (100 * rows_so_far >= percent * total).then_some(delay)
            })
        };
        Some(Self { p50_ms: percentile(50)?, p99_ms: percentile(99)?, max_ms: percentile(100)? })
    }
}

/// Formats a count with separators, such as `1,234,567`.
pub(crate) fn grouped(count: u64) -> String {
    match count {
        ..1000 => count.to_string(),
        _ => format!("{},{:03}", grouped(count / 1000), count % 1000),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_counts_once_for_each_row_that_suffered_it() {
        let delays = Delays::of([(900, 1), (10, 98), (5000, 0), (70, 1)]);
        assert_eq!(delays, Some(Delays { p50_ms: 10, p99_ms: 70, max_ms: 900 }));
        assert_eq!(Delays::of([]), None);
    }
}
