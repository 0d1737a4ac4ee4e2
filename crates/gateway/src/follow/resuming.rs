//! Decides whether a subscriber that resumes holds the answer whose changes it is about to get.
//!
//! Invariant: a position is accepted only by the answer that gave it. A bare time is accepted only if this log knows of
//! no other answer that the same request could have been given at that time. See `journal/a-position-names-its-answer.md`.

use std::collections::BTreeSet;

use deltaflow_catalog::{LiveQuery, split_name};
use deltaflow_log::{Position, QueryOutline};
use deltaflow_model::{CommitTime, Error, Result, ResumePoint, TableId, Value};
use deltaflow_sql::widths_read;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::start_again;
use crate::Gateway;
use crate::access::Principal;
use crate::live::LiveRequest;
use crate::read::declared;

/// What the positions of a live query name, in the log that has this `history_id`.
pub(crate) fn answer_id(history_id: u64, query: &LiveQuery, values: &[Value]) -> u64 {
    let meaning = postcard::to_stdvec(&(query.digest, values)).expect("values are plain data");
    xxh3_64_with_seed(&meaning, history_id)
}

/// Returns the time of `after`, unless that may be of another log, or is of another answer than `answer`.
pub(super) fn time_in(answer: u64, after: ResumePoint, head: &Position) -> Result<CommitTime> {
    match after.answer {
        Some(other) if other != answer => {
            Err(start_again("the position is of another engine, or of another query or other values".into()))
        }
        None if head.is_restored() => Err(ambiguous("the engine that this one was restored from")),
        _ if head.stood_still_at(after.time) => Err(start_again(format!(
            "this engine was not running at time {}, so a copy of it declared that",
            after.time
        ))),
        _ => declared(after.time, head),
    }
}

impl Gateway {
    /// Fails if a subscriber that makes `request` may have held another answer at the bare `time`.
    pub(super) async fn check_only_answer(
        &self,
        caller: &Principal,
        head: &Position,
        request: &LiveRequest,
        time: CommitTime,
    ) -> Result<()> {
        if request.signed_at.is_some_and(|signed_at| signed_at >= time)
            && self.had_other_answer(head, request, time).await?
        {
            return Err(ambiguous("another signed token's answer"));
        }
        let head = head.clone();
        let query = request.query.clone();
        let search_path = request.text.search_path.clone().unwrap_or_default();
        let check = move || {
            let others = head.live_queries_since(&query.role, time);
            let widths = widths_read(&query);
            match others.iter().any(|other| may_share_text(&query, &widths, &search_path, other)) {
                true => Err(ambiguous("the same text, from when it meant other tables or columns")),
                false => Ok(()),
            }
        };
        self.interpret(caller, check).await
    }
}

/// Whether the text of `query`, which reads these `widths`, may have been bound to a different query with the outline `other`.
///
/// A live query is dropped with whatever it reads. So two that ran side by side have one text only if a name has passed to
/// another schema of the `search_path`, or if one of them reads a column that was added after the other was bound.
fn may_share_text(query: &LiveQuery, widths: &[(u64, usize)], search_path: &[String], other: &QueryOutline) -> bool {
    let names = &query.view.dependencies;
    let [these, those] =
        [names, &other.names].map(|names| BTreeSet::from_iter(names.iter().map(|it| split_name(it).1)));
    let is_searched = |name: &String| search_path.iter().any(|schema| schema == split_name(name).0);
    let is_wider = |&(id, width): &(u64, usize)| other.widths.get(&TableId(id)).is_some_and(|&known| width > known);
    these == those
        && query.parameters().len() == other.parameters
        && match *names == other.names {
            true => widths.iter().any(is_wider),
            false => names.symmetric_difference(&other.names).all(is_searched),
        }
}

fn ambiguous(other: &str) -> Error {
    start_again(format!("a bare time does not say which answer it belongs to, and this one may be of {other}"))
        .with_hint("Start again. Ask for positions, by positions=true or WITH POSITION, and resume after those.")
}
