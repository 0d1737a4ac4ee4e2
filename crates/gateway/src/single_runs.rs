//! Refuses a second run of a script that has an identity. A browser sends a request again if its connection closes.
//!
//! Invariant: of the requests with one identity, at most one runs, since it first uses up a producer's sequence in the log.
//! Only a script that reads, or that just removes and stops things while the log takes no input, does without that. A gateway
//! also refuses at once the identities that it has seen itself, so a script that was stopped stays so.

use std::collections::{HashSet, VecDeque};
use std::num::NonZeroU64;

use deltaflow_log::{BatchFingerprint, Origin};
use deltaflow_model::{Code, Error, Result};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Gateway;
use crate::access::Principal;

/// The identities that a gateway remembers. A browser repeats a request at once, so a few would do.
const MAX_REMEMBERED: usize = 4096;

/// The hashes of the identities that this gateway has seen last, as a set and in order.
#[derive(Default)]
pub(crate) struct RecentRuns(Mutex<(HashSet<u64>, VecDeque<u64>)>);

impl Gateway {
    /// Begins the run with this `identity`, such as `tab-7`, unless this gateway has seen it.
    pub(crate) fn begin_run(&self, caller: &Principal, identity: &str) -> Result<Origin> {
        let parts = identity.rsplit_once('-').and_then(|(name, number)| Some((name, number.parse::<i64>().ok()?)));
        let (name, sequence) =
            parts.ok_or_else(|| Error::new(Code::BadRequest, "once must be a name, a hyphen and a number"))?;
        let token = if let Principal::Holder(token) = caller { &*token.name } else { "" };
        let producer = format!("{token}/sql/{:016x}", xxh3_64(name.as_bytes()));
        let hash = xxh3_64_with_seed(producer.as_bytes(), sequence.cast_unsigned());
        let (seen, in_order) = &mut *self.recent_runs.0.lock();
        if !seen.insert(hash) {
            return Err(repeated());
        }
        in_order.push_back(hash);
        if in_order.len() > MAX_REMEMBERED {
            seen.remove(&in_order.pop_front().expect("there are many"));
        }
        Ok(Origin { producer, sequence, digest: 0, note: None })
    }

    /// Records in the log that the run with this `origin` has begun, and fails if another has done so. A script that
    /// [`is_remedy`](deltaflow_sql::Parsed::is_remedy) may begin although the log takes no such record, since it may be
    /// what makes room.
    pub(crate) async fn claim_run(&self, origin: Origin, is_remedy: bool) -> Result<()> {
        match self.writer.mark(None, origin, BatchFingerprint { content: [0; 16], table_name: NonZeroU64::MIN }).await {
            Ok(receipt) if receipt.duplicate => Err(repeated()),
            Err(error) if matches!(error.code, Code::AlreadyApplied | Code::SequenceConflict) => Err(repeated()),
            Err(error) if is_remedy && matches!(error.code, Code::DiskFull | Code::Overloaded) => Ok(()),
            outcome => outcome.map(drop),
        }
    }
}

fn repeated() -> Error {
    Error::new(Code::AlreadyApplied, "this script has been sent before, and was not run again")
        .with_detail("Its connection closed before the answer came, so the request was repeated.")
}
