//! Ends a subscription to all views once there is a view that it does not follow.
//!
//! Invariant: such a subscription is told a complete time only if it follows every view that its caller could read at
//! that time. A client resumes with nothing but that time, and is then taken to have the content of all those views.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, Privilege};
use deltaflow_model::{Code, Error, Result, ViewId};

use crate::access::Rights;

/// The names of the views that a subscription to all views leaves out, although the caller may read them.
pub(crate) fn suspended_views(catalog: &Catalog, rights: &Rights) -> Vec<String> {
    let suspended =
        catalog.materialized_views().filter(|view| !view.is_shadow() && catalog.suspension(view.id).is_some());
    suspended.map(|view| view.name.clone()).filter(|name| rights.may(Privilege::Select, name)).collect()
}

/// The views that have appeared since a subscription to all views was opened.
#[derive(Default)]
pub(super) struct NewViews {
    /// The version of the catalog in which they were found.
    found_in: Option<u64>,
    ids: Vec<ViewId>,
}

impl NewViews {
    /// Fails if a view has begun in `catalog` that the caller may read, and whose origin is not among those `followed`.
    /// A view that is being backfilled in slices has no time yet, so the subscription goes on meanwhile.
    pub(super) fn check(
        &mut self,
        catalog: &Catalog,
        followed: &[ViewId],
        rights: impl FnOnce() -> Result<Rights>,
    ) -> Result<()> {
        if self.found_in.replace(catalog.version()) != Some(catalog.version()) {
            let rights = rights()?;
            let followed = BTreeSet::from_iter(followed);
            let views = catalog.materialized_views().filter(|view| !followed.contains(&catalog.origin(view.id)));
            let running = views.filter(|view| !view.is_shadow() && catalog.suspension(view.id).is_none());
            self.ids = running.filter(|view| rights.may(Privilege::Select, &view.name)).map(|view| view.id).collect();
        }
        if self.ids.iter().all(|&id| catalog.is_backfilling(id)) {
            return Ok(());
        }
        Err(Error::new(Code::HistoryGone, "a view was created, resumed or granted after the subscription opened")
            .with_hint("Start again from the views' present content, or resume with the names of the views you have."))
    }
}
