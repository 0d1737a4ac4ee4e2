//! Which views are suspended, and why.
//!
//! Invariant: a view that reads a suspended view is suspended too. Decisions go by a suspension's cause, and its reason is
//! only for people to read.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::ViewId;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Doubt, Edit, View};

/// Why a view is suspended, which decides what may end that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SuspensionCause {
    /// It has failed, passed a limit or been cancelled.
    Stopped,
    /// An administrator has asked for it. This outlasts the replacement of a view that it reads.
    Administrator,
    /// It reads a suspended view, and resumes with that.
    Inherited,
    /// It is in [`Doubt`], and must be replaced.
    InDoubt,
    /// Its node kept dying in it. It is tried again after this pause.
    Deaths(Duration),
}

impl SuspensionCause {
    /// Whether the suspension ends without anyone asking for that of this view.
    pub fn ends_by_itself(self) -> bool {
        matches!(self, Self::Inherited | Self::Deaths(_))
    }

    /// The cause of a suspension that 0.1.0 or 0.2.0 stored, which has only a reason. These words must never change.
    fn of_former_reason(reason: &str) -> Self {
        const PAUSES: [(u64, &str); 5] =
            [(15, "15 seconds"), (300, "5 minutes"), (3600, "an hour"), (21_600, "6 hours"), (86_400, "a day")];
        let has_pause = |(_, words): &(u64, &str)| {
            reason.contains(&format!("and has started without it. It will be tried again after {words}."))
        };
        if let Some((seconds, _)) = PAUSES.into_iter().find(has_pause) {
            Self::Deaths(Duration::from_secs(seconds))
        } else if reason.starts_with("it reads \"") && reason.ends_with("\", which is suspended") {
            Self::Inherited
        } else if reason == "an administrator suspended it" {
            Self::Administrator
        } else {
            Self::Stopped
        }
    }
}

impl Edit {
    /// The edit that suspends `view`. Its readers are told the `reason`.
    pub fn suspend(view: ViewId, cause: SuspensionCause, reason: impl Into<String>) -> Self {
        Self::Suspend { view, reason: reason.into(), cause: Some(cause) }
    }
}

impl Catalog {
    /// The reason why the view is suspended, or `None` if it is being maintained.
    pub fn suspension(&self, view: ViewId) -> Option<&str> {
        self.suspensions.get(&view).map(String::as_str)
    }

    /// The cause of the view's suspension, or `None` if it is being maintained.
    pub fn suspension_cause(&self, view: ViewId) -> Option<SuspensionCause> {
        let reason = self.suspension(view)?;
        Some(self.suspension_causes.get(&view).copied().unwrap_or_else(|| SuspensionCause::of_former_reason(reason)))
    }

    /// The edit that gives the suspension of `view` to its `successor`, if it has one whose cause `is_kept`.
    pub fn carry_suspension(
        &self,
        view: ViewId,
        successor: ViewId,
        is_kept: impl FnOnce(SuspensionCause) -> bool,
    ) -> Option<Edit> {
        let cause = self.suspension_cause(view).filter(|&cause| is_kept(cause))?;
        Some(Edit::suspend(successor, cause, self.suspension(view)?))
    }

    /// If `view` reads a suspended view, a sentence that says so. Such a view cannot run either.
    pub fn inherited_suspension(&self, view: &View) -> Option<String> {
        let is_suspended =
            |name: &&String| self.ids.get(name.as_str()).is_some_and(|&id| self.suspension(ViewId(id)).is_some());
        view.dependencies.iter().find(is_suspended).map(|name| format!("it reads \"{name}\", which is suspended"))
    }

    /// Suspends a view and its dependents. Those have higher ids, so one pass in the order of ids finds them all.
    pub(crate) fn suspend(&mut self, id: ViewId, cause: Option<SuspensionCause>, reason: &str) {
        let cause = cause.unwrap_or_else(|| SuspensionCause::of_former_reason(reason));
        let takes_effect = match self.suspension_cause(id) {
            // A suspension that would end after a pause gives way to a later one, such as an administrator's.
            None | Some(SuspensionCause::Deaths(_)) => true,
            // One that is inherited gives way only to that, which must outlast the suspension of the view that is read.
            Some(SuspensionCause::Inherited) => cause == SuspensionCause::Administrator,
            Some(_) => false,
        };
        for view in self.items.clone().range(id.0..).filter_map(|(_, item)| item.as_view()) {
            if view.id == id && takes_effect {
                self.record_suspension(id, cause, reason.into());
            } else if self.suspension(view.id).is_none() {
                self.suspend_unless_able(view);
            }
        }
        if self.replanning.iter().flat_map(<[_; 2]>::from).any(|view| self.suspensions.contains_key(view)) {
            self.cancel_replan();
        }
    }

    /// Suspends `view` alone, if it is in doubt or reads a suspended view.
    pub(crate) fn suspend_unless_able(&mut self, view: &View) {
        if let Some(reason) = view.doubt.map(Doubt::cause) {
            self.record_suspension(view.id, SuspensionCause::InDoubt, reason.into());
        } else if let Some(reason) = self.inherited_suspension(view) {
            self.record_suspension(view.id, SuspensionCause::Inherited, reason);
        }
    }

    pub(crate) fn record_suspension(&mut self, view: ViewId, cause: SuspensionCause, reason: String) {
        Arc::make_mut(&mut self.suspensions).insert(view, reason);
        Arc::make_mut(&mut self.suspension_causes).insert(view, cause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_suspension_that_has_no_cause_is_judged_by_its_words() {
        let deaths = "its node died several times in a row while working on it, and has started without it. It will be \
            tried again after 5 minutes. Look in the node's log and the system's for a crash or a kill for memory";
        let view = ViewId(1);
        for (reason, cause) in [
            (deaths, SuspensionCause::Deaths(Duration::from_secs(300))),
            ("it reads \"v\", which is suspended", SuspensionCause::Inherited),
            ("an administrator suspended it", SuspensionCause::Administrator),
            ("it is too slow", SuspensionCause::Stopped),
        ] {
            let mut catalog = Catalog { suspensions: Arc::new([(view, reason.into())].into()), ..Catalog::default() };
            assert_eq!(catalog.suspension_cause(view), Some(cause));
            catalog.record_suspension(view, SuspensionCause::Stopped, reason.into());
            assert_eq!(catalog.suspension_cause(view), Some(SuspensionCause::Stopped));
        }
    }
}
