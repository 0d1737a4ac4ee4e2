//! Bounds the memory that a Kafka consumer takes for what it has fetched.
//!
//! librdkafka expands every compressed batch of a fetch as soon as it arrives, and its settings count compressed bytes.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// gzip expands its input at most about this many times, and LZ4 and Snappy less. zstd has no such bound.
const MAX_GZIP_RATIO: usize = 1032;
/// Larger fetches gain little, since one thread decodes the records.
const MAX_FETCH_BYTES: usize = 4 << 20;
/// The least that librdkafka accepts is 1,000 bytes, but each fetch costs a round trip.
const MIN_FETCH_BYTES: usize = 16 << 10;
/// The client's own defaults for the size of an expanded batch, and for the records that it keeps ready.
const DEFAULT_BATCH_BYTES: usize = 100_000_000;
const DEFAULT_QUEUE_BYTES: usize = 64 << 20;

/// The process's `--memory`.
static BUDGET_BYTES: AtomicUsize = AtomicUsize::new(0);

/// How much the consumers of this process may expand.
#[derive(Clone, Copy)]
pub struct KafkaLimits {
    /// A batch that expands to more than this is unreadable.
    pub batch_bytes: usize,
    /// What the batches of one fetch may expand to together, unless there is only one.
    pub fetch_bytes: usize,
    queue_bytes: usize,
}

impl KafkaLimits {
    pub(crate) fn set_budget(budget_bytes: usize) {
        BUDGET_BYTES.store(budget_bytes, Relaxed);
    }

    /// The limits that follow from the process's memory.
    pub fn current() -> Self {
        let budget_bytes = BUDGET_BYTES.load(Relaxed);
        Self {
            batch_bytes: (budget_bytes / 4).clamp(DEFAULT_BATCH_BYTES, i32::MAX as usize),
            fetch_bytes: budget_bytes / 8,
            queue_bytes: (budget_bytes / 32).min(DEFAULT_QUEUE_BYTES),
        }
    }

    /// The settings of a consumer. A broker sends one whole batch however little is asked for.
    pub(super) fn settings(self) -> [(&'static str, String); 4] {
        let compressed_bytes = (self.fetch_bytes / MAX_GZIP_RATIO).clamp(MIN_FETCH_BYTES, MAX_FETCH_BYTES);
        [
            ("fetch.max.bytes", compressed_bytes),
            // The client requires that this be no larger, though it limits only what is produced.
            ("message.max.bytes", compressed_bytes),
            ("receive.message.max.bytes", self.batch_bytes),
            ("queued.max.messages.kbytes", (self.queue_bytes >> 10).max(1)),
        ]
        .map(|(name, value)| (name, value.to_string()))
    }
}
