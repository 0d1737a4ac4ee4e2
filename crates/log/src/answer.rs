//! What the log remembers of a batch besides its stamp, so that a resend gets the first answer.
//!
//! Invariant: the rows that a resend is told were accepted and refused are those that were. The same bytes may decode
//! to other rows once the table has been altered or time has passed, so a second decoding supplies only what it is known
//! to have in common with the first.

use std::num::NonZeroU64;

use bytes::Bytes;
use deltaflow_model::{Code, Error};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Refusal;

/// The reasons for which a row is refused. Stored runs refer to them by position.
const REASONS: [Code; 3] = [Code::BadRow, Code::TooLate, Code::TooEarly];
/// The first byte of a list of refused rows that is a bitmap. A list of runs begins with their number, which is never zero.
const BITMAP: u8 = 0;
/// A bitmap has two bits for each row. They are zero if it was accepted, and else one more than its reason's position.
const ROWS_PER_BYTE: usize = 4;

/// Identifies a batch as it was sent, by cryptographic hashes, whatever has become of its table since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchFingerprint {
    /// A hash of the body, the operation and the options that decide which rows the body stands for.
    pub content: [u8; 16],
    /// A hash of the name that the batch was sent to.
    pub table_name: NonZeroU64,
}

/// The part of a receipt that cluster version 2 added.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReceiptDetail {
    pub fingerprint: BatchFingerprint,
    pub answer: BatchAnswer,
}

/// What became of a batch's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchAnswer {
    pub accepted: u32,
    /// How many of the accepted rows had expired when they were judged.
    pub expired: u32,
    refused: Option<Box<RefusedRows>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RefusedRows {
    /// A hash of all the runs.
    digest: u64,
    /// For each run of adjacent rows with one reason: the rows since the previous run, its length and its reason. If a
    /// [bitmap](BITMAP) is shorter, it is that instead, so the largest batch takes at most 25 kB.
    runs: Bytes,
}

impl BatchAnswer {
    /// `refused` has the index and the reason of each refused row, in rising order.
    pub(crate) fn new(accepted: usize, expired: usize, refused: impl Iterator<Item = (usize, Code)>) -> Self {
        let mut runs: Vec<(usize, usize, usize)> = Vec::new();
        let mut bitmap = vec![BITMAP];
        let mut next_row = 0;
        for (row, code) in refused {
            let reason =
                REASONS.iter().position(|&reason| reason == code).expect("rows are refused for no other reason");
            match runs.last_mut() {
                Some((_, length, last_reason)) if row == next_row && *last_reason == reason => *length += 1,
                _ => runs.push((row - next_row, 1, reason)),
            }
            bitmap.resize(2 + row / ROWS_PER_BYTE, 0);
            bitmap[1 + row / ROWS_PER_BYTE] |= (reason as u8 + 1) << (2 * (row % ROWS_PER_BYTE));
            next_row = row + 1;
        }
        let refused = (!runs.is_empty()).then(|| {
            let runs = postcard::to_io(&runs, Vec::new()).expect("numbers always serialize");
            let digest = xxh3_64(&runs);
            let runs = Bytes::copy_from_slice(if runs.len() <= bitmap.len() { &runs } else { &bitmap });
            Box::new(RefusedRows { digest, runs })
        });
        Self { accepted: accepted as u32, expired: expired as u32, refused }
    }

    /// The rows that this answer refused, given those that a second decoding `would_refuse`, which supplies the
    /// messages. Returns `None` if the two differ and the list cannot be read.
    pub(crate) fn refusals(&self, would_refuse: Vec<Refusal>) -> Option<Vec<Refusal>> {
        let Some(refused) = &self.refused else { return Some(Vec::new()) };
        let second = Self::new(0, 0, would_refuse.iter().map(|refusal| (refusal.row, refusal.error.code)));
        if second.refused.is_some_and(|second| second.digest == refused.digest) {
            return Some(would_refuse);
        }
        let refusal = |(row, reason): (usize, usize)| {
            let code = *REASONS.get(reason)?;
            Some(match would_refuse.binary_search_by_key(&row, |refusal| refusal.row) {
                Ok(at) if would_refuse[at].error.code == code => would_refuse[at].clone(),
                _ => Refusal { row, error: Error::new(code, "it was refused when the batch was first sent") },
            })
        };
        refused.rows()?.into_iter().map(refusal).collect()
    }

    /// The room that the list of refused rows takes.
    pub(crate) fn run_bytes(&self) -> usize {
        self.refused.as_ref().map_or(0, |refused| refused.runs.len())
    }
}

impl RefusedRows {
    /// The index of each row, and the position of its reason.
    fn rows(&self) -> Option<Vec<(usize, usize)>> {
        if let [BITMAP, bitmap @ ..] = &self.runs[..] {
            let bits = |row: usize| usize::from(bitmap[row / ROWS_PER_BYTE] >> (2 * (row % ROWS_PER_BYTE))) & 0b11;
            let rows = 0..ROWS_PER_BYTE * bitmap.len();
            return Some(rows.filter_map(|row| Some((row, bits(row).checked_sub(1)?))).collect());
        }
        let mut rows = Vec::new();
        let mut next_row = 0;
        for (gap, length, reason) in postcard::from_bytes::<Vec<(usize, usize, usize)>>(&self.runs).ok()? {
            rows.extend((next_row + gap..next_row + gap + length).map(|row| (row, reason)));
            next_row += gap + length;
        }
        Some(rows)
    }
}
