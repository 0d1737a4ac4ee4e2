//! A chunk in few bytes, from which any row can still be read without unpacking the others.
//!
//! This is the form of rows at rest and on the wire: in arrangements, checkpoints, segments and feeds. Words are
//! stored as their distance from the column's least, in as many bits as the greatest needs. Strings are stored once
//! each, and referred to by number.

mod bits;
mod dictionary;

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::bits::Bits;
pub use self::bits::PackedWords;
use crate::column::Values;
use crate::{Chunk, Column, ColumnBuilder, Diff, Layout, Strings, ValueRef};

/// Equal values take no room, so a few bytes could stand for more rows than memory holds. The buffer is padded to rule
/// that out.
const MOST_VALUES_A_BYTE: usize = 4096;

/// An immutable, bit-packed [`Chunk`].
#[derive(Clone, Debug)]
pub struct Packed {
    len: usize,
    columns: Box<[PackedColumn]>,
    diffs: Bits,
    /// What every [`Bits`] above points into.
    buffer: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PackedColumn {
    /// The words themselves, or with a dictionary, positions in it.
    values: Bits,
    dictionary: Option<Box<Strings>>,
    nulls: Bits,
}

impl Packed {
    pub fn new(chunk: &Chunk) -> Self {
        Self::of_rows(chunk, 0..chunk.len())
    }

    pub fn of_rows(chunk: &Chunk, rows: Range<usize>) -> Self {
        let mut buffer = Vec::with_capacity(rows.len() * (chunk.width() + 1) * 4 + 2 * bits::PADDING);
        let pack = |column: &Column| {
            let (values, dictionary) = match column.values() {
                Values::Words(words) => (Bits::pack(&words[rows.clone()], &mut buffer), None),
                Values::Strings(strings) => {
                    let (dictionary, codes) = dictionary::encode(strings, rows.clone());
                    (Bits::pack(&codes, &mut buffer), Some(Box::new(dictionary)))
                }
            };
            let nulls = column.nulls().map_or(&[][..], |nulls| &nulls[rows.clone()]);
            let nulls: Vec<i64> = nulls.iter().map(|&null| null.into()).collect();
            PackedColumn { values, dictionary, nulls: Bits::pack(&nulls, &mut buffer) }
        };
        let columns = chunk.columns().iter().map(pack).collect();
        let diffs = Bits::pack(&chunk.diffs()[rows.clone()], &mut buffer);
        buffer.resize(buffer.len().max(least_bytes(rows.len(), chunk.width())), 0);
        Self { len: rows.len(), columns, diffs, buffer: bits::finish(buffer) }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn layouts(&self) -> Vec<Layout> {
        self.columns.iter().map(PackedColumn::layout).collect()
    }

    pub fn unpack(&self) -> Chunk {
        Self::gather(
            self.columns.iter().map(PackedColumn::layout).enumerate(),
            self.len,
            [(self, 0..self.len)].into_iter(),
        )
    }

    /// Unpacks some rows from each of several chunks into one of about `len` rows. It has these `columns` of
    /// theirs, each given by its position and layout.
    pub fn gather<'a, Rows>(
        columns: impl Iterator<Item = (usize, Layout)>,
        len: usize,
        parts: impl Iterator<Item = (&'a Self, Rows)> + Clone,
    ) -> Chunk
    where
        Rows: Iterator<Item = usize> + Clone,
    {
        let column = |(index, layout): (usize, Layout)| {
            let mut builder = ColumnBuilder::new(layout, len);
            parts.clone().for_each(|(part, rows)| part.columns[index].unpack(&part.buffer, rows, &mut builder));
            builder.finish()
        };
        let columns = columns.map(column).collect();
        let mut diffs = Vec::with_capacity(len);
        parts.for_each(|(part, rows)| part.diffs.unpack(&part.buffer, rows, &mut diffs));
        Chunk::new(columns, diffs)
    }

    #[inline]
    pub fn get(&self, column: usize, row: usize) -> ValueRef<'_> {
        let PackedColumn { values, dictionary, nulls } = &self.columns[column];
        match dictionary {
            _ if nulls.get(&self.buffer, row) != 0 => ValueRef::Null,
            None => ValueRef::Word(values.get(&self.buffer, row)),
            Some(dictionary) => ValueRef::Bytes(dictionary.get(values.get(&self.buffer, row) as usize)),
        }
    }

    pub fn diff(&self, row: usize) -> Diff {
        self.diffs.get(&self.buffer, row)
    }

    pub fn heap_bytes(&self) -> usize {
        let dictionaries = self.columns.iter().filter_map(|column| column.dictionary.as_deref());
        self.buffer.len() + size_of_val(&*self.columns) + dictionaries.map(Strings::heap_bytes).sum::<usize>()
    }

    /// Whether every row can be read without going astray.
    fn is_sound(&self) -> bool {
        let fits = |bits: &Bits| bits.fits(self.len, &self.buffer);
        let column_is_sound = |column: &PackedColumn| {
            let in_dictionary = |dictionary: &Strings| {
                (0..self.len).all(|row| (column.values.get(&self.buffer, row) as usize) < dictionary.len())
            };
            fits(&column.values) && fits(&column.nulls) && column.dictionary.as_deref().is_none_or(in_dictionary)
        };
        let is_padded = least_bytes(self.len, self.columns.len()) <= self.buffer.len();
        is_padded && u32::try_from(self.len).is_ok() && fits(&self.diffs) && self.columns.iter().all(column_is_sound)
    }
}

fn least_bytes(rows: usize, columns: usize) -> usize {
    rows.saturating_mul(columns + 1) / MOST_VALUES_A_BYTE
}

impl PackedColumn {
    fn layout(&self) -> Layout {
        if self.dictionary.is_some() { Layout::Bytes } else { Layout::Word }
    }

    fn unpack(&self, buffer: &[u8], rows: impl Iterator<Item = usize> + Clone, into: &mut ColumnBuilder) {
        let start = into.len();
        match (&mut into.values, &self.dictionary) {
            (Values::Words(words), None) => self.values.unpack(buffer, rows.clone(), words),
            (Values::Strings(strings), Some(dictionary)) => {
                let codes = self.values;
                strings.extend_from(dictionary, rows.clone().map(move |row| codes.get(buffer, row) as usize));
            }
            _ => panic!("chunks of different layouts were unpacked into one"),
        }
        into.extend_nulls(start, (!self.nulls.is_zero()).then(|| rows.map(|row| self.nulls.get(buffer, row) != 0)));
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.len, &self.columns, &self.diffs, &self.buffer).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (len, columns, diffs, buffer) = Deserialize::deserialize(deserializer)?;
        let packed = Self { len, columns, diffs, buffer };
        packed.is_sound().then_some(packed).ok_or_else(|| serde::de::Error::custom("a packed chunk is malformed"))
    }
}
