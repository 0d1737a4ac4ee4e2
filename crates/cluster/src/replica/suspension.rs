//! Acts on a replica's troubles: asks the other replicas how they are doing, and then suspends views or resigns. Their
//! answers also show whether this replica could take over from them.
//!
//! A suspension is written to the log, so that every replica and every later replay stops the view at the same tick.

use std::time::{Duration, Instant};

use deltaflow_catalog::{Build, Catalog, Doubt, Edit, SuspensionCause, View};
use deltaflow_log::{Position, Writer};
use deltaflow_model::containment::retry_pause;
use deltaflow_model::{Code, Error, ViewId};
use futures::future::BoxFuture;

use super::amend::amend;
use super::build::{head, reload};
use super::takeover::{TakeoverCheck, TakeoverGoal};
use super::trouble::{Condition, SuspensionPolicy, Trouble};
use crate::Host;
use crate::stats::{OtherCheckpoint, SharedHealth};

/// Half the interval of the driver's periodic checks.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

/// Asks the shard's other replicas for their conditions. Those that do not answer soon are left out.
pub(crate) type OtherReplicas<'a> = &'a (dyn Fn() -> BoxFuture<'a, Vec<Condition>> + Sync);

/// Reviews the replica's troubles periodically. Returns, with [`Code::Overloaded`], only if the replica should resign.
/// `others` is `None` if it is the only replica.
pub(super) async fn keep_reviewing(
    host: &Host,
    health: &SharedHealth,
    writer: &Writer,
    build: Build,
    others: Option<OtherReplicas<'_>>,
) -> Error {
    let goal_at = |it: &Position| TakeoverGoal { time: it.time, next_view: ViewId(it.catalog.next_id()) };
    let first_goal = goal_at(&head(writer).await);
    let mut takeover = TakeoverCheck::new(first_goal);
    let started = Instant::now();
    let mut policy = SuspensionPolicy::default();
    loop {
        tokio::time::sleep(REVIEW_EVERY).await;
        let others = match others {
            Some(ask) => Some(ask().await),
            None => None,
        };
        let has_backfills = health.lock().has_backfills;
        health.lock().other_needs_rest = has_backfills && others.iter().flatten().any(|other| other.needs_rest);
        if let Some(others) = others.as_ref().filter(|others| !others.is_empty()) {
            health.lock().other_saves_as_of = others.iter().any(|other| other.has_recent_checkpoint).then(Instant::now);
        }
        health.lock().other_checkpoint = others.iter().flatten().filter_map(OtherCheckpoint::of).max();
        health.lock().is_other_behind =
            others.iter().flatten().any(|other| !other.is_current || !other.troubles.is_empty());
        let own = health.lock().condition();
        let latest = writer.latest();
        let catalog = &latest.catalog;
        if let Some(others) = &others {
            // Any role may start live queries, so those that are younger than this replica are not waited for. Nor
            // are ad-hoc queries.
            let is_named = |view| !catalog.live_queries().contains_key(&view);
            let counts = |view| catalog.is_running(view) && (is_named(view) || view < first_goal.next_view);
            health.lock().views_lacked = takeover.review(started.elapsed(), goal_at(&latest), &own, others, counts);
        }

        // A reload stops every replica, so this one rather waits while another may have room.
        let has_no_room = |replica: &Condition| !replica.tables_to_reload.is_empty();
        if has_no_room(&own) && others.iter().flatten().all(has_no_room) && host.is_serving() {
            reload(writer, host.pool(), build, &own.tables_to_reload).await;
        }

        let mut own = if own.troubles.is_empty() { Condition::default() } else { own };
        // A replica that is replaying meets again the failures of views that the log has since suspended or dropped.
        own.troubles.retain(|&view, _| view == Trouble::WHOLE_REPLICA || is_running(catalog, view));

        let verdict = policy.review(started.elapsed(), &own, others.as_deref());
        health.lock().is_degraded = verdict.is_degraded;
        health.lock().are_stragglers_reviewed = own.has_only_stragglers;
        // The serving pool may have no trouble with these views, so a standby pool only fails to catch up.
        if !verdict.suspend.is_empty() && host.is_serving() {
            suspend(writer, &verdict.suspend).await;
        } else if let Some(reason) = verdict.resign {
            return Error::new(Code::Overloaded, format!("this replica resigns, since {reason}"));
        }
    }
}

/// Returns once the log shows the views as suspended or dropped, whichever replica or user did that. An ad-hoc query
/// among them is withdrawn.
pub(super) async fn suspend(writer: &Writer, views: &[(ViewId, String)]) {
    for (view, reason) in views {
        tracing::warn!(view = view.0, "suspending a view: {reason}");
    }
    let edits = |catalog: &Catalog| {
        let running = views.iter().filter(|(view, _)| is_running(catalog, *view)).cloned();
        let stop = |(view, reason): (_, String)| match catalog.ad_hoc_queries().contains_key(&view) {
            true => Edit::EndQuery(view),
            false => Edit::suspend(
                view,
                retry_pause(&reason).map_or(SuspensionCause::Stopped, SuspensionCause::Deaths),
                reason,
            ),
        };
        Vec::from_iter(running.map(stop))
    };
    amend(writer, edits).await;
}

fn is_running(catalog: &Catalog, view: ViewId) -> bool {
    catalog.view(view).is_some() && catalog.suspension(view).is_none() || catalog.ad_hoc_queries().contains_key(&view)
}

/// The error that the readers of a suspended view get.
pub(super) fn error(catalog: &Catalog, view: ViewId, reason: &str) -> Error {
    if catalog.live_queries().contains_key(&view) {
        return Error::new(Code::ViewSuspended, format!("the subscription's query was stopped: {reason}"))
            .with_hint("Make it cheaper, or let it read a materialized view. It can be tried again in a minute.");
    }
    let View { name, doubt, .. } = &**catalog.view(view).expect("a suspended view exists");
    // The reader may have no right to know the name of the view beneath.
    let is_inherited = catalog.suspension_cause(view) == Some(SuspensionCause::Inherited);
    let reason = if is_inherited { "it reads another view, which is suspended" } else { reason };
    let quoted = name.replace('"', "\"\"");
    let error = Error::new(Code::ViewSuspended, format!("materialized view \"{name}\" is suspended: {reason}"));
    if doubt.is_some() {
        return error.with_hint(Doubt::HINT);
    }
    error.with_hint(format!(
        "Once the cause is gone, an administrator can run ALTER MATERIALIZED VIEW \"{quoted}\" RESUME. \
         If the query is the cause, replace it with a cheaper one."
    ))
}
