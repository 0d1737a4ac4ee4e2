//! Digests of what a client has been told, by which a second run of a statement is compared with the first.
//!
//! Other writers choose the rows, so the hash must be one for which nobody can find a collision.

use aws_lc_rs::digest::{Context, SHA256};
use deltaflow_cluster::{RowSet, unreadable};
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Diff, Result, ValueRef};

use super::state::StatementOutcome;
use crate::offload::{QUICK_ROWS, offload_if};

/// Hashing this many bytes takes about a millisecond.
const QUICK_BYTES: usize = 512 << 10;

pub(super) type OutcomeDigest = [u8; 32];

impl StatementOutcome {
    /// A hash that is equal for two outcomes only if they tell the client the same.
    pub(super) async fn digest(&self) -> Result<OutcomeDigest> {
        let (answer, is_ordered) = match self {
            Self::Done(tag) => {
                let mut context = Context::new(&SHA256);
                context.update(tag.as_bytes());
                return Ok(finish(context));
            }
            Self::Rows(answer) | Self::CopyOut(answer, _) => (answer, true),
            // The order of `RETURNING` may depend on columns that the client has not seen.
            Self::Returned(answer, _) => (answer, false),
            _ => unreachable!("no other outcome depends on rows"),
        };
        digest(answer.rows.clone(), answer.fields.len(), is_ordered).await
    }
}

/// A hash that is equal for two statements' `changes` only if they are the same.
pub(super) async fn digest_changes(changes: Chunk) -> Result<OutcomeDigest> {
    let width = changes.width();
    digest(changes.into(), width, true).await
}

async fn digest(rows: RowSet, width: usize, is_ordered: bool) -> Result<OutcomeDigest> {
    let is_long = rows.is_large() || rows.len() > QUICK_ROWS || rows.value_bytes() > QUICK_BYTES;
    let digest = move || digest_rows(&if is_ordered { rows } else { rows.to_chunk().sort(&[]).into() }, width);
    offload_if(is_long, || contain(digest)).await.map_err(unreadable)
}

/// Hashes the first `width` columns of `rows`, in their order. It makes no difference whether the copies of a row are
/// counted or listed one after another.
fn digest_rows(rows: &RowSet, width: usize) -> OutcomeDigest {
    let mut context = Context::new(&SHA256);
    context.update(&width.to_le_bytes());
    let mut previous = Vec::new();
    let mut copies: Diff = 0;
    let mut encoded = Vec::new();
    for chunk in rows.stream() {
        for (row, diff) in chunk.diffs().iter().enumerate() {
            encoded.clear();
            chunk.row(row).take(width).for_each(|value| encode(value, &mut encoded));
            if encoded != previous {
                context.update(&std::mem::take(&mut copies).to_le_bytes());
                context.update(&encoded);
                std::mem::swap(&mut previous, &mut encoded);
            }
            copies += diff;
        }
    }
    context.update(&copies.to_le_bytes());
    finish(context)
}

fn encode(value: ValueRef<'_>, out: &mut Vec<u8>) {
    match value {
        ValueRef::Null => out.push(0),
        ValueRef::Word(word) => out.extend([1].into_iter().chain(word.to_le_bytes())),
        ValueRef::Bytes(bytes) => {
            out.extend([2].into_iter().chain(bytes.len().to_le_bytes()));
            out.extend_from_slice(bytes);
        }
    }
}

fn finish(context: Context) -> OutcomeDigest {
    context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")
}
