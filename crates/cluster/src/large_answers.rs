//! Passes the large answer of an ad-hoc query from a worker to a gateway, in the blocks in which it is stored.
//!
//! A gateway's calls share one connection, on which a response is sent whole. So the worker responds with a ticket, and
//! the gateway fetches the rows as a stream.
//!
//! Invariant: neither side unpacks the rows. Their blocks keep to each [`RowStore`]'s share of memory, and the rest are on
//! disk, however many answers are under way.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::{Changes, RowSet, RowStore, SortedRun, SortedRunBuilder};
use deltaflow_model::containment::contain;
use deltaflow_model::{CommitTime, Result};
use deltaflow_wire::{Client, Replies};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::feed::Content;
use crate::protocol::{WorkerProtocol, WorkerRequest, WorkerResponse};
use crate::reading::unreadable;
use crate::threads::blocking_if;

/// An answer of up to this size is sent whole, since a further connection would take longer than its rows do.
const MAX_WHOLE_BYTES: usize = 1 << 20;
/// The size of a part. A connection queues 16 of them.
const PART_BYTES: usize = 64 << 10;
/// A gateway fetches an answer at once, so one that has waited this long has been abandoned.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// The rows that a worker keeps until gateways fetch them, by their tickets.
#[derive(Clone, Default)]
pub(crate) struct UnfetchedAnswers(Arc<Mutex<HashMap<u64, Arc<SortedRun>>>>);

/// An answer whose rows have yet to be fetched.
#[derive(Serialize, Deserialize)]
pub(crate) struct LargeAnswer {
    time: CommitTime,
    /// The answer's errors, and an empty chunk of its layouts.
    without_rows: Changes,
    /// It is random, so that it names no other answer after the worker has restarted.
    ticket: u64,
    row_count: usize,
}

impl UnfetchedAnswers {
    /// Keeps the rows of `answer` to be fetched, unless it is small enough to be sent whole.
    pub(crate) fn offer(&self, answer: &Content) -> Option<LargeAnswer> {
        let run = answer.rows.runs().exactly_one().ok().filter(|run| run.value_bytes() > MAX_WHOLE_BYTES)?;
        let ticket = RandomState::new().hash_one(());
        self.0.lock().insert(ticket, run.clone());
        let answers = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(KEPT_FOR).await;
            answers.0.lock().remove(&ticket);
        });
        let without_rows = Changes { rows: answer.rows.chunk().clone(), errors: answer.errors.clone() };
        Some(LargeAnswer { time: answer.time, without_rows, ticket, row_count: run.len() })
    }

    /// Streams the rows that have this `ticket`, and stops at a part that cannot be read.
    pub(crate) async fn send(&self, ticket: u64, replies: &Replies<WorkerProtocol>) {
        let Some(run) = self.0.lock().remove(&ticket) else { return };
        for part in run.parts(PART_BYTES) {
            let run = run.clone();
            let Ok(blocks) = blocking_if(true, move || contain(|| run.encode(part))).await else { return };
            if replies.send(&WorkerResponse::AnswerRows(blocks)).await.is_err() {
                return;
            }
        }
    }
}

impl LargeAnswer {
    /// Fetches the rows from the `worker` into `store`. Returns `None` if the worker does not send them all.
    pub(crate) async fn fetch(self, worker: &Client<WorkerProtocol>, store: &RowStore) -> Option<Result<Content>> {
        let Self { time, without_rows: Changes { rows: no_rows, errors }, ticket, row_count } = self;
        let mut parts = worker.stream(&WorkerRequest::AnswerRows { ticket }).await.ok()?;
        let mut run = SortedRunBuilder::new(store);
        while let Some(WorkerResponse::AnswerRows(blocks)) = parts.next().await.ok()? {
            let append = move || {
                blocks.into_iter().for_each(|block| run.push_encoded(block));
                run
            };
            run = match blocking_if(true, || contain(append)).await {
                Ok(run) => run,
                Err(reason) => return Some(Err(unreadable(reason))),
            };
        }
        let rows = RowSet::of_runs(no_rows, [run.finish()]);
        (rows.len() == row_count).then_some(Ok(Content { time, rows, errors }))
    }
}
