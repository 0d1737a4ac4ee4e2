//! Dictionary encoding: replaces strings with their positions in a list of the distinct ones.

use std::hash::BuildHasher;
use std::ops::Range;

use foldhash::quality::RandomState;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use crate::Strings;

/// Short strings get a dictionary if each occurs this many times on average. Long strings are searched for duplicates
/// while at least one lookup in this many finds one.
const MIN_REPEATS: usize = 8;

/// Returns the distinct strings among `rows`, which must all be short, and for each row its position among them.
/// Returns `None` if too many are distinct.
pub(super) fn of_short(strings: &Strings, rows: Range<usize>) -> Option<(Strings, Vec<i64>)> {
    let limit = Some(rows.len() / MIN_REPEATS).filter(|&limit| limit > 0)?;
    let mut distinct = Vec::with_capacity(limit);
    // An open-addressing table of positions in `distinct`. It is mostly empty, so that the first probe usually decides.
    let mut slots = vec![u32::MAX; (4 * limit).next_power_of_two()];
    let mask = slots.len() - 1;
    let hasher = RandomState::default();
    let mut positions = Vec::with_capacity(rows.len());
    for row in rows {
        let short = strings.inline(row).expect("the strings are short");
        let mut slot = hasher.hash_one(short) as usize & mask;
        loop {
            match distinct.get(slots[slot] as usize) {
                Some(&known) if known == short => break,
                Some(_) => slot = (slot + 1) & mask,
                None if distinct.len() == limit => return None,
                None => {
                    slots[slot] = distinct.len() as u32;
                    distinct.push(short);
                    break;
                }
            }
        }
        positions.push(i64::from(slots[slot]));
    }
    let mut list = Strings::with_capacity(distinct.len());
    list.extend_inline(distinct.into_iter());
    Some((list, positions))
}

/// Returns a list of the strings among `rows`, and for each row its position in the list. Equal neighbours are listed
/// once. Other duplicates are too, unless the first lookups find too few of them to be worth the search.
pub(super) fn of_long(strings: &Strings, rows: Range<usize>) -> (Vec<&[u8]>, Vec<i64>) {
    const TRIAL: usize = 128;
    let mut list = Vec::<&[u8]>::with_capacity(rows.len());
    let mut positions = Vec::with_capacity(rows.len());
    // For each slot, the hash and position of the last string that fell in it. An evicted string is simply listed
    // again.
    let mut known = vec![(0, u32::MAX); (2 * rows.len()).next_power_of_two().min(1 << 14)];
    let mask = known.len() - 1;
    let mut lookups = 0;
    let mut found = 0;
    for row in rows {
        let string = strings.get(row);
        let mut position = list.len();
        match positions.last() {
            Some(&previous) if strings.is_equal(row, strings, row - 1) => position = previous as usize,
            _ if lookups >= TRIAL && found < lookups / MIN_REPEATS => {}
            _ => {
                let hash = xxh3_64(string);
                let (tag, earlier) = &mut known[(hash >> 32) as usize & mask];
                if *tag == hash as u32 && list.get(*earlier as usize) == Some(&string) {
                    (position, found) = (*earlier as usize, found + 1);
                }
                (*tag, *earlier, lookups) = (hash as u32, position as u32, lookups + 1);
            }
        }
        list.extend((position == list.len()).then_some(string));
        positions.push(position as i64);
    }
    (list, positions)
}

impl Serialize for Strings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        /// Serde writes a bare slice as a list of numbers, although it reads one as a string of bytes.
        #[derive(Serialize)]
        struct ByteString<'a>(#[serde(serialize_with = "crate::value::write_bytes")] &'a [u8]);
        serializer.collect_seq(self.iter().map(ByteString))
    }
}

impl<'de> Deserialize<'de> for Strings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Vec::<&[u8]>::deserialize(deserializer)?.into_iter().collect())
    }
}
