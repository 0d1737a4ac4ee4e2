//! The histograms among a gateway's metrics.

use prometheus::core::Collector;
use prometheus::{Histogram, HistogramOpts};

/// The buckets' upper bounds, in seconds. They include 0.25 and 1, which are the targets for freshness.
const BUCKETS: [f64; 16] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 5.0, 15.0, 60.0];

/// How long a gateway's clients wait for each kind of thing.
pub(crate) struct Latencies {
    pub freshness: Histogram,
    pub batches: Histogram,
    pub statements: Histogram,
    pub reads: Histogram,
}

impl Latencies {
    pub(crate) fn collectors(&self) -> [&dyn Collector; 4] {
        [&self.freshness, &self.batches, &self.statements, &self.reads]
    }
}

impl Default for Latencies {
    fn default() -> Self {
        let histogram = |name: &str, help: &str| {
            let options = HistogramOpts::new(name, help).namespace("deltaflow").buckets(BUCKETS.into());
            Histogram::with_opts(options).expect("the name and the buckets are valid")
        };
        Self {
            freshness: histogram(
                "freshness_seconds",
                "The age of the slowest view's answer, sampled four times a second.",
            ),
            batches: histogram(
                "batch_duration_seconds",
                "The time from a batch's last byte to its receipt or refusal.",
            ),
            statements: histogram(
                "statement_duration_seconds",
                "The time that a SQL statement takes, without sending rows.",
            ),
            reads: histogram(
                "read_duration_seconds",
                "The time that a GET of a view or a table takes, without sending rows.",
            ),
        }
    }
}
