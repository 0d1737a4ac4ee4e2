//! Encodes the values of one column as words in packed rows, and decodes them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::bits::{BitField, BitPacker, BitRows};
use super::dictionary;
use super::symbols::Symbols;
use super::texts::Texts;
use crate::column::{ValueSlice, Values};
use crate::{Column, ColumnBuilder, Layout, Strings, Value, prefetch};

/// The fields of the packed rows that hold one column, and any dictionary that they refer to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PackedColumn {
    values: Encoding,
    /// A field that is 1 for a null, if the column has any nulls.
    nulls: Option<Box<BitField>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Encoding {
    /// The words themselves.
    Words(BitField),
    /// Positions in a dictionary of the distinct strings, which are all short.
    Listed(BitField, Box<Strings>),
    /// Positions in a dictionary of strings, some of which are long.
    Long(BitField, Box<Texts>),
    /// Short strings that seldom repeat, other than in neighbouring rows.
    Symbols(Box<Symbols>),
}

impl PackedColumn {
    /// Chooses an encoding for some `rows` of `column`, and adds its fields to `packer`.
    pub(super) fn new<'a>(column: &'a Column, rows: Range<usize>, packer: &mut BitPacker<'a>) -> Self {
        let nulls = column.nulls().map(|nulls| &nulls[rows.clone()]).filter(|nulls| nulls.contains(&true));
        let values = match (column.values(), nulls) {
            (ValueSlice::Words(words), None) => Encoding::Words(packer.add(&words[rows])),
            (ValueSlice::Words(words), Some(nulls)) => {
                // A null's zero may be far from every value and widen the field, so a real value is stored in its
                // place.
                let words = words[rows].iter().zip(nulls);
                let stand_in = words.clone().find(|&(_, &null)| !null).map_or(0, |(&word, _)| word);
                let words: Vec<i64> = words.map(|(&word, &null)| if null { stand_in } else { word }).collect();
                Encoding::Words(packer.add(words))
            }
            (ValueSlice::Strings(strings), _) if !strings.are_inline(rows.clone()) => {
                let (distinct, positions) = dictionary::of_long(strings, rows);
                Encoding::Long(packer.add(positions), Box::new(Texts::new(&distinct)))
            }
            (ValueSlice::Strings(strings), _) => match dictionary::of_short(strings, rows.clone()) {
                Some((distinct, positions)) => Encoding::Listed(packer.add(positions), Box::new(distinct)),
                None => Encoding::Symbols(Symbols::new(strings, rows, packer).into()),
            },
        };
        let nulls = nulls.map(|nulls| packer.add(nulls.iter().map(|&null| i64::from(null)).collect::<Vec<_>>()).into());
        Self { values, nulls }
    }

    pub(super) fn layout(&self) -> Layout {
        if matches!(self.values, Encoding::Words(_)) { Layout::Word } else { Layout::Bytes }
    }

    pub(super) fn get(&self, packed: &BitRows, row: usize) -> Value {
        match &self.values {
            _ if self.nulls.as_ref().is_some_and(|nulls| packed.get(**nulls, row) != 0) => Value::Null,
            Encoding::Words(words) => Value::Word(packed.get(*words, row)),
            Encoding::Listed(positions, list) => Value::Bytes(list.get(packed.get(*positions, row) as usize).into()),
            Encoding::Long(positions, texts) => Value::Bytes(texts.get(packed.get(*positions, row) as usize).concat()),
            Encoding::Symbols(symbols) => value_of(symbols.reader(packed)(row)),
        }
    }

    #[inline]
    pub(super) fn plain_word(&self, packed: &BitRows, row: usize) -> Option<i64> {
        match self {
            Self { values: Encoding::Words(words), nulls: None } => Some(packed.get(*words, row)),
            _ => None,
        }
    }

    /// Prefetches the description of the column's dictionary, if it has one.
    #[inline]
    pub(super) fn prefetch_encoding(&self) {
        match &self.values {
            Encoding::Words(_) => {}
            Encoding::Listed(_, list) => prefetch(&**list),
            Encoding::Long(_, texts) => prefetch(&**texts),
            Encoding::Symbols(symbols) => prefetch(&**symbols),
        }
    }

    /// Prefetches the dictionary's entries for some `rows`.
    #[inline]
    pub(super) fn prefetch_values(&self, packed: &BitRows, rows: &[u32]) {
        let rows = rows.iter().map(|&row| row as usize);
        match &self.values {
            Encoding::Words(_) => {}
            Encoding::Listed(field, list) => rows.for_each(|row| list.prefetch(packed.get(*field, row) as usize)),
            Encoding::Long(field, texts) => rows.for_each(|row| texts.prefetch(packed.get(*field, row) as usize)),
            Encoding::Symbols(symbols) => symbols.prefetch(packed, rows),
        }
    }

    #[inline]
    pub(super) fn unpack(&self, packed: &BitRows, rows: impl Iterator<Item = usize> + Clone, into: &mut ColumnBuilder) {
        let start = into.len();
        match (&mut into.values, &self.values) {
            (Values::Words(words), &Encoding::Words(field)) => packed.unpack(field, rows.clone(), words),
            (Values::Strings(strings), &Encoding::Listed(positions, ref list)) => {
                strings.extend_from(list, rows.clone().map(move |row| packed.get(positions, row) as usize));
            }
            (Values::Strings(strings), Encoding::Symbols(symbols)) => {
                strings.extend_inline(rows.clone().map(symbols.reader(packed)));
            }
            (Values::Strings(strings), &Encoding::Long(field, ref texts)) => {
                let mut positions = Vec::new();
                packed.unpack(field, rows.clone(), &mut positions);
                texts.unpack(&positions, strings);
            }
            _ => panic!("chunks of different layouts were unpacked into one"),
        }
        into.extend_nulls(start, self.nulls.as_deref().map(|&nulls| rows.map(move |row| packed.get(nulls, row) != 0)));
        // Restore the invariant that a null's slot holds zero.
        if let (Values::Words(words), Some(_)) = (&mut into.values, &self.nulls) {
            words[start..].iter_mut().zip(&into.nulls[start..]).for_each(|(word, &null)| *word *= i64::from(!null));
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let values = match &self.values {
            Encoding::Words(_) => 0,
            Encoding::Listed(_, list) => size_of::<Strings>() + list.heap_bytes(),
            Encoding::Symbols(symbols) => size_of::<Symbols>() + symbols.heap_bytes(),
            Encoding::Long(_, texts) => size_of::<Texts>() + texts.heap_bytes(),
        };
        size_of::<Self>() + values + self.nulls.as_deref().map_or(0, size_of_val)
    }

    /// The total length of the distinct long strings.
    pub(super) fn long_string_bytes(&self) -> usize {
        if let Encoding::Long(_, texts) = &self.values { texts.unpacked_bytes() } else { 0 }
    }

    /// Whether each of `len` rows can be read without going out of bounds.
    pub(super) fn is_valid(&self, packed: &BitRows, len: usize) -> bool {
        let is_held = |field: &BitField| packed.holds(len, *field);
        let is_below =
            |field: &BitField, end| is_held(field) && (0..len).all(|row| (packed.get(*field, row) as usize) < end);
        self.nulls.as_deref().is_none_or(is_held)
            && match &self.values {
                Encoding::Words(words) => is_held(words),
                Encoding::Listed(positions, list) => is_below(positions, list.len()),
                Encoding::Long(positions, texts) => texts.is_valid() && is_below(positions, texts.len()),
                Encoding::Symbols(symbols) => symbols.is_valid(packed, len),
            }
    }
}

/// The string that an inline view holds.
fn value_of(view: u128) -> Value {
    let view = view.to_be_bytes();
    Value::Bytes(view[..usize::from(view[15])].into())
}
