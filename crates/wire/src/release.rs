//! Says which fields and variants the releases of each cluster version can read.
//!
//! A cluster's log states a *cluster version*, which rises only when an upgrade is finalized. Until then the previous
//! release may still run, or may be brought back, so nothing that it cannot read may be stored. See `journal/upgrades.md`.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use serde::Serialize;

/// The latest cluster version that this release can read and write. A release raises it if a format has grown.
pub const CLUSTER_VERSION: u32 = 6;

/// The cluster version of the oldest release that may run beside this one. A cluster of an earlier version is upgraded by
/// a full stop, and takes this version with the first tick that this release makes. So no code needs to serve older nodes.
pub const OLDEST_PEER_VERSION: u32 = 6;

/// The record that `cargo xtask fixtures` writes.
static RECORDED: LazyLock<FormatHistory<'static>> =
    LazyLock::new(|| FormatHistory::parse(include_str!("../formats.txt")));

/// The fields and variants of the stored and sent types, as of the last release.
struct FormatHistory<'a> {
    /// The cluster version that introduced each.
    versions: HashMap<&'a str, u32>,
    /// The types that they belong to.
    owners: HashSet<&'a str>,
}

/// A field or a variant in `value` that a release of cluster `version` does not know, if there is any.
pub fn first_unknown_to<T: Serialize + ?Sized>(version: u32, value: &T) -> Option<String> {
    if version < CLUSTER_VERSION { RECORDED.first_unknown_to(version, value) } else { None }
}

impl<'a> FormatHistory<'a> {
    /// Parses lines such as `1 Table.key Vec<usize>`, and passes over any others.
    fn parse(text: &'a str) -> Self {
        let entry = |line: &'a str| {
            let mut words = line.split(' ');
            let version = words.next()?.parse().ok()?;
            Some((words.next()?, version))
        };
        let versions = HashMap::<&str, u32>::from_iter(text.lines().filter_map(entry));
        Self { owners: versions.keys().filter_map(|tag| tag.split(['.', ':']).next()).collect(), versions }
    }

    /// A type that is not recorded at all is either a library's, or is reached through a tag that is not recorded either.
    fn first_unknown_to<T: Serialize + ?Sized>(&self, version: u32, value: &T) -> Option<String> {
        let mut unknown = None;
        deltaflow_tagged::visit_tags(value, |tag| {
            if unknown.is_none() && self.owners.contains(tag.owner()) {
                let is_known = |tag: &String| self.versions.get(tag.as_str()).is_some_and(|&since| since <= version);
                unknown = Some(tag.to_string()).filter(|tag| !is_known(tag));
            }
        });
        unknown
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[derive(Default, Serialize)]
    struct Rule {
        lateness: Duration,
        limit: u32,
        is_unreleased: bool,
    }

    #[test]
    fn a_field_is_unknown_only_to_earlier_versions_and_only_if_it_is_used() {
        let history = FormatHistory::parse("# A comment.\n1 Rule.lateness Duration\n2 Rule.limit u32\n");
        let unknown = |version, rule: Rule| history.first_unknown_to(version, &rule);
        assert_eq!(unknown(1, Rule { lateness: Duration::MAX, ..Rule::default() }), None);
        assert_eq!(unknown(1, Rule { limit: 5, ..Rule::default() }).as_deref(), Some("Rule.limit"));
        assert_eq!(unknown(2, Rule { limit: 5, ..Rule::default() }), None);
        assert_eq!(unknown(2, Rule { is_unreleased: true, ..Rule::default() }).as_deref(), Some("Rule.is_unreleased"));
    }
}
