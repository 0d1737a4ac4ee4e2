//! Drops the live queries when a replica keeps failing to start.
//!
//! Any dashboard can put a live query in the log, and it may end the process in a way that no operator is blamed for. Live
//! queries are cheap to lose, since the gateways create again those that still have subscribers.
//!
//! Invariant: the count of starts is only a hint. If its file is lost or damaged, no answer changes.

use std::fs;
use std::time::Duration;

use deltaflow_catalog::{Catalog, Edit};
use deltaflow_log::Writer;

use super::amend::amend;
use crate::Host;

/// After this many starts in a row that did not last, the next one drops the live queries. Fewer may be coincidence.
const MAX_FAILED_STARTS: u8 = 3;
/// A start has lasted once the replica is caught up, and has run for this long.
pub(super) const LASTS_AFTER: Duration = Duration::from_secs(10);

/// Counts a start. If too many have failed before it, this returns only once the log has no live query.
pub(super) async fn note_start(host: &Host, writer: &Writer) {
    let failed: u8 = fs::read_to_string(&host.failed_starts).ok().and_then(|text| text.parse().ok()).unwrap_or(0);
    fs::write(&host.failed_starts, failed.saturating_add(1).to_string()).ok();
    if failed >= MAX_FAILED_STARTS && host.is_serving() {
        tracing::warn!("the last {failed} starts did not last, so any live queries are dropped");
        let drop_all =
            |catalog: &Catalog| Vec::from_iter(catalog.live_queries().keys().copied().map(Edit::DropLiveQuery));
        amend(writer, drop_all).await;
    }
}

/// Forgets the starts that have been counted.
pub(super) fn note_lasting_start(host: &Host) {
    fs::remove_file(&host.failed_starts).ok();
}
