//! Holds HTTP bodies while they arrive, and moves those of limited tokens to disk when another's large body needs their
//! room. So a token that stalls its uploads keeps out nobody, and an upload on a poor link is never ended for being slow.
//!
//! Invariant: a body is handed on whole and in order, or not at all. Its bytes on disk are checksummed.

use std::sync::Arc;

use deltaflow_cluster::{RowStore, SpilledBytes};
use deltaflow_model::{Code, Error, Result};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Mutex as AsyncMutex;

use crate::Gateway;
use crate::access::Principal;
use crate::budget::Allowance;
use crate::offload::offload_decoding;

/// Only a body of over this size has others moved. A smaller one is refused only when the room is three quarters full,
/// which one token cannot bring about.
const LARGE_BYTES: usize = 1 << 20;
/// Less than this is not worth moving, since it would fill no block of the disk.
const MIN_SPILLED_BYTES: usize = 4 << 10;

/// The bodies that limited tokens are sending.
#[derive(Default)]
pub(crate) struct ArrivingBodies(Mutex<BodyTable>);

#[derive(Default)]
struct BodyTable {
    next_id: u64,
    /// Each body, with the name of its token.
    bodies: HashMap<u64, (Arc<str>, Arc<AsyncMutex<BodyParts>>)>,
}

/// A body that is arriving, within the gateway's room for bodies.
pub(crate) struct ArrivingBody<'a> {
    gateway: &'a Gateway,
    caller: &'a Principal,
    /// Its key among the [`ArrivingBodies`], for as long as it may be moved to disk.
    id: Option<u64>,
    /// No task holds one body's lock while it waits for another's.
    parts: Arc<AsyncMutex<BodyParts>>,
}

struct BodyParts {
    /// The start of the body.
    spilled: Vec<SpilledBytes>,
    /// The rest of what has arrived.
    resident: Vec<u8>,
    /// How much of that had no room on disk when it should have been moved. It counts only as input, as if it had been.
    set_aside_bytes: usize,
    allowance: Allowance,
}

impl<'a> ArrivingBody<'a> {
    pub(crate) fn new(gateway: &'a Gateway, caller: &'a Principal, capacity: usize) -> Self {
        let allowance = gateway.body_allowance(caller);
        let parts =
            BodyParts { spilled: Vec::new(), resident: Vec::with_capacity(capacity), set_aside_bytes: 0, allowance };
        let parts = Arc::new(AsyncMutex::new(parts));
        let id = caller.limited().map(|token| {
            let mut table = gateway.arriving_bodies.0.lock();
            let id = table.next_id;
            table.next_id += 1;
            table.bodies.insert(id, (token.name.clone(), parts.clone()));
            id
        });
        Self { gateway, caller, id, parts }
    }

    /// Appends `bytes`, which make the body `total_bytes` long, or fails with [`Code::Overloaded`].
    pub(crate) async fn append(&self, bytes: &[u8], total_bytes: usize) -> Result<()> {
        let mut parts =
            self.make_room(total_bytes, |parts| parts.resident.len() - parts.set_aside_bytes + bytes.len()).await?;
        parts.resident.extend_from_slice(bytes);
        Ok(())
    }

    /// Returns the whole body, of `total_bytes`, with its charge. If some of it is on disk, it must first find room again.
    pub(crate) async fn finish(mut self, total_bytes: usize) -> Result<(Vec<u8>, Allowance)> {
        self.unlist();
        let mut parts = self.make_room(total_bytes, |_| total_bytes).await?;
        let spilled = std::mem::take(&mut parts.spilled);
        let resident = std::mem::take(&mut parts.resident);
        let allowance = std::mem::replace(&mut parts.allowance, self.gateway.body_allowance(self.caller));
        drop(parts);
        if spilled.is_empty() {
            return Ok((resident, allowance));
        }
        offload_decoding(move || {
            let mut body = Vec::with_capacity(total_bytes);
            for part in spilled {
                part.read_into(&mut body).map_err(|error| {
                    Error::new(Code::Unavailable, format!("the body cannot be read back from disk: {error}"))
                        .with_hint("Nothing has been applied. Send it again.")
                })?;
            }
            body.extend_from_slice(&resident);
            assert_eq!(body.len(), total_bytes, "a body has changed its length on disk");
            Ok((body, allowance))
        })
        .await
    }

    /// Returns the body's parts once they have room for `resident_bytes`. If the body is large, those of other tokens
    /// are moved to disk for that, the largest first.
    async fn make_room(
        &self,
        total_bytes: usize,
        resident_bytes: impl Fn(&BodyParts) -> usize,
    ) -> Result<tokio::sync::MutexGuard<'_, BodyParts>> {
        let mut others = None;
        loop {
            let mut parts = self.parts.lock().await;
            // A batch that is too large to be decoded must still fit, since it may be a resend of one that was applied.
            let counted_bytes = resident_bytes(&parts).min(self.gateway.decoding_room.max_input_bytes);
            let missing_bytes = counted_bytes - parts.allowance.bytes();
            if missing_bytes == 0 {
                return Ok(parts);
            }
            parts.allowance.check_within_half(missing_bytes)?;
            let Err(refusal) = parts.allowance.grow(missing_bytes) else { return Ok(parts) };
            drop(parts);
            if total_bytes <= LARGE_BYTES {
                return Err(refusal);
            }
            let Some(other) = others.get_or_insert_with(|| self.others_by_size()).pop() else { return Err(refusal) };
            let mut other = other.lock_owned().await;
            let store = self.gateway.replicas.row_store().clone();
            offload_decoding(move || other.make_way(&store)).await;
        }
    }

    /// The bodies of other tokens that are worth moving, with the largest last.
    fn others_by_size(&self) -> Vec<Arc<AsyncMutex<BodyParts>>> {
        let table = self.gateway.arriving_bodies.0.lock();
        let others = table.bodies.values().filter(|(token, _)| Some(&**token) != self.caller.token_name());
        // One that is locked is probably being moved already, which is the best to wait for.
        let sized = others.map(|(_, parts)| (parts.try_lock().map_or(usize::MAX, |it| it.allowance.bytes()), parts));
        let mut sized = Vec::from_iter(sized.filter(|&(bytes, _)| bytes >= MIN_SPILLED_BYTES));
        sized.sort_by_key(|&(bytes, _)| bytes);
        sized.into_iter().map(|(_, parts)| parts.clone()).collect()
    }

    fn unlist(&mut self) {
        if let Some(id) = self.id.take() {
            self.gateway.arriving_bodies.0.lock().bodies.remove(&id);
        }
    }
}

impl Drop for ArrivingBody<'_> {
    fn drop(&mut self) {
        self.unlist();
    }
}

impl BodyParts {
    /// Gives up the body's room among the bodies, if that is worth it, and moves it to disk unless the disk is short of room.
    fn make_way(&mut self, store: &RowStore) {
        if self.allowance.bytes() < MIN_SPILLED_BYTES {
            return;
        }
        // The log may share the disk, and refuses everyone's rows once less than the reserve is free.
        let space = store.memory().disk_space();
        if space.is_none_or(|disk| disk.free_bytes >= self.resident.len() as u64 + 2 * disk.reserve_bytes())
            && let Some(spilled) = store.spill(&self.resident)
        {
            self.spilled.push(spilled);
            self.resident = Vec::new();
        }
        self.set_aside_bytes = self.resident.len();
        self.allowance.release();
    }
}
