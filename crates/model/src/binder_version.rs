//! The stamp on whatever is derived from a definition's text.

use serde::{Deserialize, Serialize};

/// Which release's binder and planner gave a view or a rule its stored form. The default stands for 0.1.0 and 0.2.0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BinderVersion(u32);

impl BinderVersion {
    /// This release's version. Raise it if some text is bound otherwise than in the last release, or if that release's
    /// recorded choices no longer fit the planner. Every definition is then bound again before anything is served, so
    /// raise `OLDEST_PEER_VERSION` with it. See `journal/a-views-text-is-its-definition.md`.
    pub const CURRENT: Self = Self(4);

    /// The version with this number. That of release 0.4.0 is 2.
    pub const fn new(number: u32) -> Self {
        Self(number)
    }

    /// Whether a view with this stamp may have the parser's print for its text, and not what was written.
    pub fn may_have_printed(self) -> bool {
        self.0 == 0
    }

    /// Whether the functions of text and the regular expressions of a form with this stamp still give the results that they
    /// gave. Those of release 0.4.0 are the present ones for the collation `C`.
    pub fn has_present_text_functions(self) -> bool {
        self.0 >= 2
    }

    /// Whether a view or a rule with this stamp has a record of its types, and of the limits that it was bound with.
    pub fn records_names(self) -> bool {
        self.0 >= 2
    }

    /// Whether a form with this stamp must be derived again before it is used.
    pub fn is_outdated(self) -> bool {
        self < Self::CURRENT
    }
}
