//! Replaces strings by their positions in a list of the distinct ones.

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Strings;

/// Returns the distinct strings, and for each of `strings` its position among them.
pub(super) fn encode(strings: &Strings) -> (Strings, Vec<i64>) {
    let mut distinct = Strings::default();
    let (mut short, mut long) = (HashMap::<u128, i64>::default(), HashMap::<&[u8], i64>::default());
    let codes = (0..strings.len()).map(|index| {
        let add = || {
            distinct.push_from(strings, index);
            distinct.len() as i64 - 1
        };
        match strings.inline(index) {
            Some(number) => *short.entry(number).or_insert_with(add),
            None => *long.entry(strings.get(index)).or_insert_with(add),
        }
    });
    let codes = codes.collect();
    (distinct, codes)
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
