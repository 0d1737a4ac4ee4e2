//! A column of byte strings, in which the short ones cost no more to move, compare or hash than a number.

use std::cmp::Ordering;

/// Byte strings, each behind a view of sixteen bytes.
///
/// A view holds a string of up to `INLINE` bytes itself, padded with zeros and followed by its length, so that two
/// such views compare as big-endian numbers. A longer string lies in `heap`, and its view says where.
#[derive(Clone, Debug, Default)]
pub struct Strings {
    views: Vec<View>,
    heap: Vec<u8>,
}

type View = [u8; 16];

const INLINE: usize = 15;
/// In place of the length, in the view of a string that lies in the heap.
const IN_HEAP: u8 = u8::MAX;

impl Strings {
    pub fn with_capacity(strings: usize) -> Self {
        Self { views: Vec::with_capacity(strings), heap: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.views.len()
    }

    pub fn is_empty(&self) -> bool {
        self.views.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        let view = &self.views[index];
        match view[INLINE] {
            IN_HEAP => {
                let place = u128::from_le_bytes(*view);
                let (start, len) = (place as u64 as usize, (place >> 64) as u32 as usize);
                &self.heap[start..start + len]
            }
            len => &view[..usize::from(len)],
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len()).map(|index| self.get(index))
    }

    #[inline]
    pub fn push(&mut self, string: &[u8]) {
        let mut view = View::default();
        if string.len() <= INLINE {
            view[..string.len()].copy_from_slice(string);
            view[INLINE] = string.len() as u8;
        } else {
            let len = u32::try_from(string.len()).expect("a value is smaller than 4 GiB");
            view = (self.heap.len() as u128 | u128::from(len) << 64).to_le_bytes();
            view[INLINE] = IN_HEAP;
            self.heap.extend_from_slice(string);
        }
        self.views.push(view);
    }

    /// Appends the string at `index` in `source`.
    #[inline]
    pub fn push_from(&mut self, source: &Self, index: usize) {
        match source.inline(index) {
            Some(_) => self.views.push(source.views[index]),
            None => self.push(source.get(index)),
        }
    }

    /// Replaces the string `at` with the one at `index` in `source`. The room that a long one took is not used again.
    pub(crate) fn set_from(&mut self, at: usize, source: &Self, index: usize) {
        self.push_from(source, index);
        self.views.swap_remove(at);
    }

    /// Appends the strings at `indices` in `source`.
    pub fn extend_from(&mut self, source: &Self, indices: impl Iterator<Item = usize>) {
        if source.heap.is_empty() {
            let views = &source.views[..];
            self.views.extend(indices.map(move |index| views[index]));
        } else {
            indices.for_each(|index| self.push_from(source, index));
        }
    }

    /// Compares the string at `index` with the one at `other_index` in `other`.
    #[inline]
    pub fn compare(&self, index: usize, other: &Self, other_index: usize) -> Ordering {
        match (self.inline(index), other.inline(other_index)) {
            (Some(this), Some(that)) => this.cmp(&that),
            _ => self.get(index).cmp(other.get(other_index)),
        }
    }

    /// The string at `index` as a number that orders as the string does, if it is short enough to be one.
    #[inline]
    pub fn inline(&self, index: usize) -> Option<u128> {
        let view = self.views[index];
        (view[INLINE] != IN_HEAP).then(|| u128::from_be_bytes(view))
    }

    /// The first eight bytes of each string, as a word that is never out of order.
    pub fn heads(&self) -> Vec<i64> {
        let head = |index: usize| {
            let bytes = if self.views[index][INLINE] == IN_HEAP { self.get(index) } else { &self.views[index] };
            i64::from_be_bytes(*bytes.first_chunk().expect("both are longer than a word")) ^ i64::MIN
        };
        (0..self.len()).map(head).collect()
    }

    /// Whether every string is short enough to be a [number](Self::inline).
    pub(crate) fn are_inline(&self) -> bool {
        self.heap.is_empty()
    }

    /// Whether some string has this [number](Self::inline).
    pub(crate) fn is_inline(number: u128) -> bool {
        let len = number as u8;
        usize::from(len) <= INLINE && (number >> 8) << 8 << (8 * len) == 0
    }

    /// Appends the strings that have these [numbers](Self::inline).
    pub(crate) fn extend_inline(&mut self, numbers: impl Iterator<Item = u128>) {
        self.views.extend(numbers.map(u128::to_be_bytes));
    }

    pub(crate) fn shrink_to_fit(&mut self) {
        self.views.shrink_to_fit();
        self.heap.shrink_to_fit();
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.views) + self.heap.len()
    }
}

impl<S: AsRef<[u8]>> FromIterator<S> for Strings {
    fn from_iter<I: IntoIterator<Item = S>>(strings: I) -> Self {
        let strings = strings.into_iter();
        let mut collected = Self::with_capacity(strings.size_hint().0);
        strings.for_each(|string| collected.push(string.as_ref()));
        collected
    }
}
