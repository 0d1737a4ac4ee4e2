//! Says whether a format's keys may be [replaced with ids](crate::slab::coder), and how they are then kept.

use std::sync::Arc;

use super::{StateFormat, StateKind};

impl StateFormat {
    /// A key of one word takes little room as it is, and a key that has the time is in only one slab.
    pub(crate) fn may_code_keys(&self) -> bool {
        self.kind == StateKind::Multiset
            && !self.key.is_empty()
            && self.word_key().is_none()
            && self.expiry.is_some_and(|expiry| !self.key.contains(&expiry.column))
    }

    /// Whether this is a stream whose rows may have the ids of a [group](crate::KeyGroup) in place of their keys.
    pub fn may_be_numbered(&self) -> bool {
        self.is_stream && self.may_code_keys()
    }

    /// The format of a run of this format's keys.
    pub(crate) fn of_keys(&self) -> &Arc<Self> {
        self.key_format.get_or_init(|| {
            let layouts = Vec::from_iter(self.key.iter().map(|&column| self.layouts[column]));
            Arc::new(Self::multiset(&layouts, &Vec::from_iter(0..layouts.len())))
        })
    }
}
