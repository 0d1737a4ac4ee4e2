//! Says from which times a client may resume a view that it knows only by name.
//!
//! A view's history belongs to its id, but a client resumes by name. The two part when a view is renamed, and when a
//! name passes to a new plan that has a history of its own.
//!
//! Invariant: a time is allowed for a name only if the view that has the name now had, at that time, the content that
//! clients were given under the name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltaflow_catalog::{Catalog, CatalogChange, Edit, Item, View};
use deltaflow_model::{Code, CommitTime, Error, Result, ViewId};
use serde::{Deserialize, Serialize};

use crate::Position;

/// When the names of materialized views changed hands, and when views were last lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewNames {
    /// The names whose views have a history from before they took the name.
    takeovers: BTreeMap<String, NameTakeover>,
    /// The names that renamed views have given up, and that no other materialized view has had since.
    vacated: BTreeMap<String, VacatedName>,
    /// The last time at which a view was dropped, suspended or renamed.
    last_loss: CommitTime,
    /// For each role, the last time at which that happened to a view that it could see, or it gained or lost a grant on one.
    last_loss_by_role: BTreeMap<String, CommitTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct NameTakeover {
    at: CommitTime,
    /// The first and the last of the earlier times at which the view is known to equal the name's former holder.
    agreed: Option<(CommitTime, CommitTime)>,
}

/// What a view gets back if it returns to a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct VacatedName {
    by: ViewId,
    takeover: Option<NameTakeover>,
}

impl Position {
    /// Fails unless the view that is called `name` stood for that name at `time`, if its history reaches back that far.
    pub fn check_view_had_name(&self, name: &str, time: CommitTime) -> Result<()> {
        match self.view_names.as_ref().and_then(|names| names.takeovers.get(name)) {
            Some(&NameTakeover { at, agreed })
                if time < at && !agreed.is_some_and(|(from, through)| (from..=through).contains(&time)) =>
            {
                Err(history_gone(format!("\"{name}\" has been another view, or has had another plan, since time {at}")))
            }
            _ => Ok(()),
        }
    }

    /// Fails if a view that could be followed at `time` no longer can be. A `role` limits this to the views that it saw.
    pub fn check_no_view_lost(&self, role: Option<&str>, time: CommitTime) -> Result<()> {
        let lost_at = self.view_names.as_ref().and_then(|names| match role {
            Some(role) => names.last_loss_by_role.get(role).copied(),
            None => Some(names.last_loss),
        });
        match lost_at.filter(|&lost_at| time < lost_at) {
            Some(at) => {
                Err(history_gone(format!("a view was dropped, suspended, renamed, granted or revoked at time {at}")))
            }
            None => Ok(()),
        }
    }

    /// Takes note of the `change` that the last tick has made to the catalog `before`. If it `has_rows`, those come with
    /// the next tick.
    pub(crate) fn note_view_names(&mut self, before: &Catalog, change: &CatalogChange, has_rows: bool) {
        let mut names = self.view_names.as_deref().cloned().unwrap_or_default();
        names.note_takeovers(before, &self.catalog, change, self.time);
        if has_rows {
            names.note_unfilled(before, &self.catalog, self.time);
        }
        names.note_losses(before, &self.catalog, self.time);
        self.view_names = (names != ViewNames::default()).then(|| Arc::new(names));
    }
}

impl ViewNames {
    fn note_takeovers(&mut self, before: &Catalog, after: &Catalog, change: &CatalogChange, at: CommitTime) {
        for former in before.materialized_views().filter(|former| !former.is_shadow()) {
            if after.view(former.id).is_some_and(|view| view.name != former.name) {
                let takeover = self.takeovers.get(&former.name).copied();
                self.vacated.insert(former.name.clone(), VacatedName { by: former.id, takeover });
            }
        }
        self.takeovers.retain(|name, _| origin_of(before, name) == origin_of(after, name));
        let compared = change.edits.iter().find_map(|edit| match *edit {
            Edit::PlansAgreed { from, through } => Some((from, through)),
            _ => None,
        });
        for view in after.materialized_views() {
            let vacated = self.vacated.remove(&view.name);
            // A view that has a new id has no earlier history, so only those that were there before matter.
            let Some(former) = before.view(view.id).filter(|former| former.name != view.name) else { continue };
            if let Some(vacated) = vacated.filter(|vacated| vacated.by == view.id) {
                self.takeovers.extend(vacated.takeover.map(|takeover| (view.name.clone(), takeover)));
            } else if !former.is_shadow() {
                self.takeovers.insert(view.name.clone(), NameTakeover { at, agreed: None });
            } else if let Some((from, through)) = compared {
                let held_since = self.takeovers.get(&view.name).map(|earlier| earlier.at).unwrap_or_default();
                let agreed = Some((from.max(held_since), through));
                self.takeovers.insert(view.name.clone(), NameTakeover { at, agreed });
            }
        }
        self.vacated.retain(|_, vacated| after.view(vacated.by).is_some());
    }

    /// The views that a transaction has defined `at` a time lack its rows until the next millisecond. If it has copied a
    /// table to add a constraint, they lack all of that table.
    fn note_unfilled(&mut self, before: &Catalog, after: &Catalog, at: CommitTime) {
        let is_new = |view: &&Arc<View>| before.view(view.id).is_none_or(|former| former.name != view.name);
        let takeover = NameTakeover { at: at.next(), agreed: None };
        self.takeovers.extend(after.materialized_views().filter(is_new).map(|view| (view.name.clone(), takeover)));
    }

    fn note_losses(&mut self, before: &Catalog, after: &Catalog, at: CommitTime) {
        let is_lost = |view: &&Arc<View>| {
            let origin = followed_origin(before, &view.name);
            origin.is_some() && origin != followed_origin(after, &view.name)
        };
        let lost = BTreeSet::from_iter(before.materialized_views().filter(is_lost).map(|view| &view.name));
        if !lost.is_empty() {
            self.last_loss = at;
        }
        for (name, role) in before.access().roles() {
            let Some(later) = after.access().roles().get(name) else {
                self.last_loss_by_role.remove(name);
                continue;
            };
            // A subscriber has no content for a view that it has been granted since, and so can do nothing with its changes.
            let is_regranted = |view: &String| {
                role.grants.contains_key(view) != later.grants.contains_key(view)
                    && followed_origin(before, view).or(followed_origin(after, view)).is_some()
            };
            if lost.iter().any(|&view| role.grants.contains_key(view))
                || (!Arc::ptr_eq(role, later) && role.grants.keys().chain(later.grants.keys()).any(is_regranted))
            {
                self.last_loss_by_role.insert(name.clone(), at);
            }
        }
    }
}

fn origin_of(catalog: &Catalog, name: &str) -> Option<ViewId> {
    catalog.get(name).and_then(Item::as_view).map(|view| catalog.origin(view.id))
}

/// The origin of the view called `name`, if a subscription to all views would include it.
fn followed_origin(catalog: &Catalog, name: &str) -> Option<ViewId> {
    let view = catalog.get(name)?.as_view()?;
    (view.materialized && !view.is_shadow() && catalog.suspension(view.id).is_none()).then(|| catalog.origin(view.id))
}

fn history_gone(message: String) -> Error {
    Error::new(Code::HistoryGone, message).with_hint("Start again from the view's present content.")
}
