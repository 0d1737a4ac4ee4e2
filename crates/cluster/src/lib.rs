//! Turns the log into views, and keeps doing so while machines fail.
#![allow(dead_code)]

mod cells;
mod feed;
mod stats;

pub use cells::Cells;
pub use feed::{Advance, Changes, Content, Feed, Subscription, Update, View};
pub use stats::{NodeStats, ProcessStats, WorkerStats};
