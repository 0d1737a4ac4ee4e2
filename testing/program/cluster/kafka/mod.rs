//! Sources and sinks, between real engines and a real broker.

mod broker;
mod debezium;
mod engine;
mod sinks;
mod sources;
mod strikes;
mod topic;

use std::time::{Duration, Instant};

use crate::rig::TIMEOUT;

async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(began.elapsed() < TIMEOUT, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
