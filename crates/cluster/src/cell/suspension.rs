//! Suspends a view by way of the log, so that twins, and every later replay, stop it at the same tick.

use deltaflow_log::Writer;
use deltaflow_model::{Code, Error, ViewId};
use deltaflow_plan::{Catalog, Edit};

use super::amend::amend;

/// Returns once the view is suspended or dropped, by whomever.
pub(super) async fn suspend(writer: Writer, view: ViewId, reason: String) {
    tracing::warn!(view = view.0, "suspending a view: {reason}");
    let is_running = |catalog: &Catalog| catalog.view(view).is_some() && catalog.suspension(view).is_none();
    amend(&writer, |catalog| is_running(catalog).then(|| Edit::Suspend { view, reason: reason.clone() })).await;
}

/// What the readers of a suspended view are told.
pub(super) fn error(name: &str, reason: &str) -> Error {
    Error::new(Code::ViewSuspended, format!("materialized view \"{name}\" is suspended: {reason}"))
        .with_hint("Drop it, and create it again in a cheaper form or on larger machines.")
}
