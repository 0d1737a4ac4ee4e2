//! A list of long strings with prefix compression: a string that begins like an earlier one stores only the rest.
//!
//! Addresses, paths and prefixed identifiers mostly differ in their last few bytes. Any string can still be read on its
//! own, as two slices of the buffer:
//!
//! ```text
//! string                   stored bytes             prefix    suffix
//! depots/north/parcel-17   depots/north/parcel-17   (0, 0)    (0, 22)
//! depots/north/parcel-42   42                       (0, 20)   (22, 2)
//! ```

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::bits::{BitField, BitPacker, BitRows};
use crate::Strings;
use crate::strings::common_prefix;

/// Below this size, moving a heap costs too little memory to be worth a pass that measures the strings.
const LARGE_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Texts {
    len: usize,
    bytes: Bytes,
    /// The fields of `places`: the start and length of a string's shared prefix, and those of its own suffix.
    fields: [BitField; 4],
    places: BitRows,
}

impl Texts {
    pub(super) fn new(strings: &[&[u8]]) -> Self {
        let mut stored_bytes = 0;
        let mut places = [(); 4].map(|()| vec![0; strings.len()]);
        // Recent strings that are stored whole, with their offsets. Each is found by a hash of about its first half.
        let mut prefix_sources: [(&[u8], usize); 64] = [(&[], 0); 64];
        for (index, &string) in strings.iter().enumerate() {
            let half = string.len() / 8 * 4;
            let source = &mut prefix_sources[xxh3_64(&string[..half]) as usize % 64];
            let shared = Some(common_prefix(source.0, string)).filter(|&shared| shared >= half).unwrap_or(0);
            let place = [if shared > 0 { source.1 } else { 0 }, shared, stored_bytes, string.len() - shared];
            places.iter_mut().zip(place).for_each(|(places, place)| places[index] = place as i64);
            if shared == 0 {
                *source = (string, stored_bytes);
            }
            stored_bytes += string.len() - shared;
        }
        // The buffer is filled only once its size is known, since shrinking it would take a second copy.
        let mut bytes = Vec::with_capacity(stored_bytes);
        let [_, prefix_lengths, ..] = &places;
        for (string, &shared) in strings.iter().zip(prefix_lengths) {
            bytes.extend_from_slice(&string[shared as usize..]);
        }
        let mut packer = BitPacker::new(strings.len());
        let fields = places.map(|places| packer.add(places));
        Self { len: strings.len(), bytes: bytes.into(), fields, places: packer.pack(strings.len()) }
    }

    /// Prefetches the place of the string at `index`.
    #[inline]
    pub(super) fn prefetch(&self, index: usize) {
        self.places.prefetch(index..index + 1);
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// The prefix and the suffix of the string at `index`.
    pub(super) fn get(&self, index: usize) -> [&[u8]; 2] {
        self.parts(index).map(|part| &self.bytes[part])
    }

    /// Appends the strings at `positions`. If there are many more positions than strings, each string is copied only
    /// once.
    pub(super) fn unpack(&self, positions: &[i64], into: &mut Strings) {
        if positions.len() > 2 * self.len {
            let mut all = Strings::with_capacity(self.len);
            self.make_room_in(&mut all);
            all.extend_joined(&self.bytes, (0..self.len).map(|index| self.parts(index)));
            into.extend_from(&all.shared(), positions.iter().map(|&position| position as usize));
        } else {
            if positions.len() >= self.len {
                self.make_room_in(into);
            }
            into.extend_joined(&self.bytes, positions.iter().map(|&position| self.parts(position as usize)));
        }
    }

    /// Reserves room for all the strings if they are large, since a heap that grows is held twice while it is moved.
    fn make_room_in(&self, strings: &mut Strings) {
        if self.bytes.len() >= LARGE_BYTES {
            strings.reserve_heap(self.unpacked_bytes());
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.bytes.len() + self.places.bytes()
    }

    /// The total length of the strings, including their shared prefixes.
    pub(super) fn unpacked_bytes(&self) -> usize {
        self.bytes.len() + (0..self.len).map(|index| self.places.get(self.fields[1], index) as usize).sum::<usize>()
    }

    /// Whether every string lies within the buffer.
    pub(super) fn is_valid(&self) -> bool {
        let is_held = self.len <= self.places.bytes() && self.fields.iter().all(|&f| self.places.holds(self.len, f));
        is_held && (0..self.len).flat_map(|index| self.parts(index)).all(|part| self.bytes.get(part).is_some())
    }

    #[inline]
    fn parts(&self, index: usize) -> [Range<usize>; 2] {
        let number = |field: usize| self.places.get(self.fields[field], index) as usize;
        let part = |start: usize, len| start..start.saturating_add(len);
        [part(number(0), number(1)), part(number(2), number(3))]
    }
}
