//! Replaces strings by their positions in a list of the distinct ones.

use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Strings;

/// Short strings are only worth listing if each stands for this many rows.
const LEAST_REPEATS: usize = 8;

/// Returns the distinct strings among `rows`, and for each row its position among them; or nothing, if they are all
/// short and too many differ.
pub(super) fn encode(strings: &Strings, rows: Range<usize>) -> Option<(Strings, Vec<i64>)> {
    let most = if strings.are_inline() { rows.len() / LEAST_REPEATS } else { usize::MAX };
    if most == 0 {
        return None;
    }
    let (mut distinct, mut codes) = (Strings::default(), HashMap::<&[u8], i64>::default());
    // Most columns have a few short values, which this finds at a fraction of the map's cost.
    let mut recent = [(u128::MAX, 0); 64];
    let mut encoded = vec![0; rows.len()];
    for (row, code) in rows.zip(&mut encoded) {
        let short = strings.inline(row);
        let slot =
            short.map_or(0, |short| ((short >> 64) as u64 ^ short as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58);
        let (cached, cached_code) = &mut recent[slot as usize];
        if short != Some(*cached) {
            *cached = short.unwrap_or(u128::MAX);
            *cached_code = *codes.entry(strings.get(row)).or_insert_with(|| {
                distinct.push_from(strings, row);
                distinct.len() as i64 - 1
            });
            if distinct.len() > most {
                return None;
            }
        }
        *code = *cached_code;
    }
    distinct.shrink_to_fit();
    Some((distinct, encoded))
}

impl Serialize for Strings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Strings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::<&[u8]>::deserialize(deserializer)?.into_iter().collect())
    }
}
