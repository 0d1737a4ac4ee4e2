//! Ties the Unicode data and the rules of time zones that are compiled in to the versions that keep builds apart.
//!
//! Invariant: two builds with different data differ in all three versions. So they never run in one cluster, neither reads
//! the other's saved state, and the later one computes every constant in a definition again.

use deltaflow_model::BinderVersion;
use deltaflow_wire::release::OLDEST_PEER_VERSION;
use itertools::Itertools;

use crate::STATE_VERSION;

/// The digest of the Unicode data, and the name of the zone rules.
type BuiltInData = (u64, &'static str);
/// The state version, the oldest peer version and the binder version.
type BuildVersions = (u32, u32, BinderVersion);

/// Each set of data, with the first versions that had it. Never change a row that has been released.
const HISTORY: &[(BuiltInData, BuildVersions)] = &[((6945318279021886200, "2026f"), (19, 6, BinderVersion::new(3)))];

#[test]
fn new_data_comes_with_new_versions() {
    let &(data, first) = HISTORY.last().unwrap();
    assert_eq!(
        (deltaflow_scalar::unicode_digest(), deltaflow_scalar::zone_rules_version()),
        data,
        "add a row to HISTORY, with higher versions, and name the new data in docs/reference/sql.md"
    );
    assert!(
        STATE_VERSION >= first.0 && OLDEST_PEER_VERSION >= first.1 && BinderVersion::CURRENT >= first.2,
        "raise STATE_VERSION, OLDEST_PEER_VERSION and BinderVersion::CURRENT"
    );
    for ((_, earlier), (_, later)) in HISTORY.iter().tuple_windows() {
        assert!(earlier.0 < later.0 && earlier.1 < later.1 && earlier.2 < later.2, "new data raises each version");
    }
}
