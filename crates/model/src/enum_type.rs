//! The definition of an enum type, which a [`Type`](crate::Type) carries with it.
//!
//! A value is stored as its rank, in five ASCII letters, followed by its label. Values therefore sort as their labels
//! were declared, and can be printed without the definition. Ranks leave gaps, so a label can be added between two
//! others without changing any stored value. See `journal/ordinary-types.md`.
//!
//! Invariant: equal definitions are one allocation, which is never freed, so that a type can be `Copy`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{Code, Error, Result};

/// Each letter of a rank holds six bits.
const RANK_LETTERS: usize = 5;
const RANK_LIMIT: u32 = 1 << (6 * RANK_LETTERS);
/// The distance between the ranks of labels that are declared together. It allows 17 insertions at one place, and
/// leaves room at each end for as many labels as [`MAX_LABEL_BYTES`] allows.
const RANK_STEP: u32 = 1 << 17;
/// The most that the labels of one type may take, with their ranks. A plan repeats them wherever it names the type.
/// All the names of countries take a quarter of this.
const MAX_LABEL_BYTES: usize = 16 << 10;
/// No statement may define a type once this process holds so many bytes of definitions, dropped ones included. It is
/// enough for about a thousand of the largest.
const MAX_INTERNED_BYTES: usize = 64 << 20;

static INTERNED: Mutex<BTreeMap<&'static EnumDefinition, &'static EnumType>> = Mutex::new(BTreeMap::new());
static INTERNED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// One version of an enum type. Adding a label makes a new version with the same id.
#[derive(Debug, Eq, Serialize)]
pub struct EnumType {
    definition: EnumDefinition,
    /// The positions in `definition.values`, in the alphabetical order of the labels.
    #[serde(skip)]
    by_label: Vec<usize>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct EnumDefinition {
    id: u64,
    name: String,
    /// The stored form of each value, in ascending order.
    values: Vec<String>,
}

impl EnumType {
    /// Defines a type whose values sort in the order of `labels`.
    pub fn define(id: u64, name: &str, labels: &[String]) -> Result<&'static Self> {
        let ranks = (0..).map(|position: u32| (RANK_LIMIT / 2).saturating_add(position.saturating_mul(RANK_STEP)));
        let values = ranks.zip(labels).map(|(rank, label)| stored(rank, label)).collect();
        EnumDefinition { id, name: name.into(), values }.checked()
    }

    /// The next version of this type, which has `label` at `position` in its order.
    pub fn with_label(&self, position: usize, label: &str) -> Result<&'static Self> {
        let mut values = self.definition.values.clone();
        let below = position.checked_sub(1).map(|before| rank_of(&values[before]));
        let rank = match (below, values.get(position).map(|value| rank_of(value))) {
            (Some(below), Some(above)) => Some(below.midpoint(above)).filter(|&rank| rank > below),
            (Some(below), None) => Some(below + RANK_STEP).filter(|&rank| rank < RANK_LIMIT),
            (None, Some(above)) => above.checked_sub(RANK_STEP),
            (None, None) => Some(RANK_LIMIT / 2),
        };
        let rank = rank.ok_or_else(|| {
            Error::new(Code::TooLarge, "too many labels have been added at this place in the enum")
                .with_hint("Add the label elsewhere, or create a new type.")
        })?;
        values.insert(position, stored(rank, label));
        EnumDefinition { id: self.id(), name: self.name().into(), values }.checked()
    }

    /// The id that all versions of the type share.
    pub fn id(&self) -> u64 {
        self.definition.id
    }

    /// The name by which SQL refers to the type.
    pub fn name(&self) -> &str {
        &self.definition.name
    }

    /// The labels, in the type's order.
    pub fn labels(&self) -> impl ExactSizeIterator<Item = &str> {
        self.definition.values.iter().map(|value| &value[RANK_LETTERS..])
    }

    /// The stored form of the value with this label, if the type has one.
    pub fn value(&self, label: &str) -> Option<&[u8]> {
        let values = &self.definition.values;
        let found = self.by_label.binary_search_by_key(&label, |&position| &values[position][RANK_LETTERS..]).ok()?;
        Some(values[self.by_label[found]].as_bytes())
    }

    /// Whether each value of this type is stored as the value with the same label is in `other`.
    pub fn is_part_of(&self, other: &Self) -> bool {
        let mut others = other.definition.values.iter();
        self == other || self.definition.values.iter().all(|value| others.any(|found| found == value))
    }

    /// The label of a stored value of any enum type.
    pub fn label(value: &[u8]) -> &[u8] {
        &value[RANK_LETTERS..]
    }

    /// About how many bytes the definition takes in a stored plan.
    pub fn bytes(&self) -> usize {
        self.definition.bytes()
    }
}

impl EnumDefinition {
    fn bytes(&self) -> usize {
        self.name.len() + self.values.iter().map(String::len).sum::<usize>()
    }

    /// Interns a definition that a statement asks for, if it is valid and there is room for it.
    fn checked(self) -> Result<&'static EnumType> {
        let mut labels: Vec<&str> = self.values.iter().map(|value| &value[RANK_LETTERS..]).collect();
        labels.sort_unstable();
        if let Some([label, _]) = labels.array_windows().find(|[this, next]| this == next) {
            return Err(Error::new(Code::DuplicateObject, format!("enum label \"{label}\" already exists")));
        }
        if labels.iter().any(|label| label.contains('\0')) {
            return Err(Error::new(Code::InvalidText, "an enum label cannot contain the character 0x00"));
        }
        if self.bytes() > MAX_LABEL_BYTES {
            let message = format!("the labels of an enum may take at most {} KiB", MAX_LABEL_BYTES >> 10);
            return Err(Error::new(Code::TooLarge, message).with_hint("Use a text column instead."));
        }
        if INTERNED_BYTES.load(Relaxed) > MAX_INTERNED_BYTES {
            return Err(Error::new(Code::TooLarge, "too many enum types have been defined since this node started")
                .with_hint("Restart the node, which then forgets the types that were dropped."));
        }
        Ok(self.interned())
    }

    fn interned(self) -> &'static EnumType {
        let mut interned = INTERNED.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = interned.get(&self) {
            return known;
        }
        let overhead_bytes = size_of::<EnumType>() + self.values.len() * (size_of::<String>() + size_of::<usize>());
        INTERNED_BYTES.fetch_add(self.bytes() + overhead_bytes, Relaxed);
        let mut by_label = Vec::from_iter(0..self.values.len());
        by_label.sort_by_key(|&position| &self.values[position][RANK_LETTERS..]);
        let leaked: &'static EnumType = Box::leak(Box::new(EnumType { definition: self, by_label }));
        interned.insert(&leaked.definition, leaked);
        leaked
    }
}

impl<'de> Deserialize<'de> for &'static EnumType {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        /// Mirrors the fields that [`EnumType`] serializes.
        #[derive(Deserialize)]
        struct StoredEnumType {
            definition: EnumDefinition,
        }
        let definition = StoredEnumType::deserialize(deserializer)?.definition;
        if definition.values.iter().any(|value| !value.is_char_boundary(RANK_LETTERS)) {
            return Err(serde::de::Error::custom("an enum value has no rank"));
        }
        Ok(definition.interned())
    }
}

impl PartialEq for EnumType {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl PartialOrd for EnumType {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for EnumType {
    fn cmp(&self, other: &Self) -> Ordering {
        if self == other { Ordering::Equal } else { self.definition.cmp(&other.definition) }
    }
}

/// Hashes only what is quick to hash, which is enough to tell the versions of one type apart.
impl Hash for EnumType {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.id(), self.definition.values.len() as u64).hash(state);
    }
}

fn stored(rank: u32, label: &str) -> String {
    let letter = |place: usize| char::from(b'0' + (rank >> (6 * place) & 63) as u8);
    (0..RANK_LETTERS).rev().map(letter).chain(label.chars()).collect()
}

fn rank_of(value: &str) -> u32 {
    value.bytes().take(RANK_LETTERS).fold(0, |rank, letter| rank << 6 | u32::from(letter - b'0'))
}
