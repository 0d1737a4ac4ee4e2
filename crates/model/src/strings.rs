//! A column of byte strings, in which a short string costs no more to move, compare or hash than a number.

use std::cmp::Ordering;
use std::ops::{Deref, Range};
use std::sync::Arc;

/// Byte strings, each behind a view of sixteen bytes.
///
/// A view holds a string of up to `INLINE` bytes itself, padded with zeros and followed by its length, so that two such
/// views compare as big-endian numbers. A longer string lies in `heap`, and its view says where. Strings that are
/// selected from another column share its heap, so sorting and filtering move only views.
#[derive(Clone, Debug, Default)]
pub struct Strings {
    views: Vec<StringView>,
    heap: Heap,
}

#[derive(Clone, Debug)]
enum Heap {
    Growing(Vec<u8>),
    Shared(Arc<Vec<u8>>),
}

type StringView = [u8; 16];

/// The longest string that fits in a view, which is also the position of the view's length byte.
const INLINE: usize = 15;
/// The length byte of a view whose string lies in the heap.
const IN_HEAP: u8 = u8::MAX;
/// Selected strings are copied if sharing would keep alive a heap of more than this many times their size.
const MAX_WASTE: usize = 4;
/// The size of the fixed-length copy that [`append`] uses. Most long strings are shorter than this.
const BLOCK: usize = 96;

impl Strings {
    /// The bytes that each string takes, besides the heap space of a long one.
    pub(crate) const VIEW_BYTES: usize = size_of::<StringView>();

    /// Creates an empty list with room for this many views.
    pub fn with_capacity(strings: usize) -> Self {
        Self { views: Vec::with_capacity(strings), heap: Heap::default() }
    }

    /// Creates a list of this many empty strings.
    pub(crate) fn empty(strings: usize) -> Self {
        Self { views: vec![StringView::default(); strings], heap: Heap::default() }
    }

    /// The number of strings.
    pub fn len(&self) -> usize {
        self.views.len()
    }

    /// Whether the list has no strings.
    pub fn is_empty(&self) -> bool {
        self.views.is_empty()
    }

    /// Borrows the string at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        let view = &self.views[index];
        match view[INLINE] {
            IN_HEAP => &self.heap[place(view)],
            len => &view[..usize::from(len)],
        }
    }

    /// Prefetches the view of the string at `index`.
    #[inline]
    pub(crate) fn prefetch(&self, index: usize) {
        crate::prefetch(&self.views[index][0]);
    }

    /// Prefetches the first views of those at `indices`, and the way to the long strings.
    #[inline]
    pub(crate) fn prefetch_views(&self, indices: Range<usize>) {
        crate::prefetch_start(&self.views[indices]);
        if let Heap::Shared(heap) = &self.heap {
            crate::prefetch(&**heap);
        }
    }

    /// Borrows each string in turn.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Appends a copy of `string`.
    #[inline]
    pub fn push(&mut self, string: &[u8]) {
        if string.len() <= INLINE {
            return self.views.push(inline_view([string, &[]]));
        }
        let heap = self.heap.with_room_for(string.len(), self.views.len(), self.views.capacity());
        self.views.push(view_of(heap.len(), string.len()));
        heap.extend_from_slice(string);
    }

    /// Appends the string at `index` in `source`.
    #[inline]
    pub fn push_from(&mut self, source: &Self, index: usize) {
        match source.inline(index) {
            Some(_) => self.views.push(source.views[index]),
            None => self.push(source.get(index)),
        }
    }

    /// Appends the strings at `indices` in `source`.
    pub fn extend_from(&mut self, source: &Self, indices: impl Iterator<Item = usize>) {
        let start = self.len();
        let views = &source.views[..];
        self.views.extend(indices.map(move |index| views[index]));
        if !source.heap.is_empty() {
            self.adopt(start, &source.heap);
        }
    }

    /// Compares the string at `index` with the one at `other_index` in `other`.
    #[inline]
    pub fn compare(&self, index: usize, other: &Self, other_index: usize) -> Ordering {
        if let (Some(this), Some(that)) = (self.inline(index), other.inline(other_index)) {
            return this.cmp(&that);
        }
        let this = self.get(index);
        let that = other.get(other_index);
        if std::ptr::eq(this, that) { Ordering::Equal } else { this.cmp(that) }
    }

    /// Whether the two strings are equal. Long strings mostly differ near their end, so that is checked first.
    #[inline]
    pub fn is_equal(&self, index: usize, other: &Self, other_index: usize) -> bool {
        let this = &self.views[index];
        let that = &other.views[other_index];
        if this[INLINE] != IN_HEAP || that[INLINE] != IN_HEAP {
            return this == that;
        }
        let this = &self.heap[place(this)];
        let that = &other.heap[place(that)];
        std::ptr::eq(this, that) || this.last_chunk::<8>() == that.last_chunk() && this == that
    }

    /// The string at `index` as a number that orders as the string does, if it is short enough to be one.
    #[inline]
    pub fn inline(&self, index: usize) -> Option<u128> {
        let view = self.views[index];
        (view[INLINE] != IN_HEAP).then(|| u128::from_be_bytes(view))
    }

    /// Whether each string is the short one that has this [number](Self::inline).
    #[inline]
    pub fn each_is(&self, number: u128) -> impl Iterator<Item = bool> {
        let wanted = number.to_be_bytes();
        self.views.iter().map(move |view| *view == wanted)
    }

    /// The first eight bytes of each string as a word. If two such words differ, they order as their strings do.
    pub fn heads(&self) -> Vec<i64> {
        let head = |index: usize| {
            let bytes = if self.views[index][INLINE] == IN_HEAP { self.get(index) } else { &self.views[index] };
            i64::from_be_bytes(*bytes.first_chunk().expect("both are longer than a word")) ^ i64::MIN
        };
        (0..self.len()).map(head).collect()
    }

    /// Whether each of these strings is short enough to be a [number](Self::inline).
    pub(crate) fn are_inline(&self, indices: Range<usize>) -> bool {
        self.heap.is_empty() || self.views[indices].iter().all(|view| view[INLINE] != IN_HEAP)
    }

    /// Whether some string has this [number](Self::inline).
    pub(crate) fn is_inline(number: u128) -> bool {
        let len = number as u8;
        usize::from(len) <= INLINE && (number >> 8) << 8 << (8 * len) == 0
    }

    /// Appends the strings that have these [numbers](Self::inline).
    #[inline]
    pub fn extend_inline(&mut self, numbers: impl Iterator<Item = u128>) {
        self.views.extend(numbers.map(u128::to_be_bytes));
    }

    /// Appends strings that are each the concatenation of two ranges of `source`. Consecutive repeats share one copy.
    pub(crate) fn extend_joined(&mut self, source: &[u8], strings: impl Iterator<Item = [Range<usize>; 2]>) {
        let mut previous = None;
        for parts in strings {
            let [head, rest] = parts.clone();
            let len = parts[0].len() + parts[1].len();
            if previous.replace(parts.clone()) == Some(parts) {
                self.views.push(self.views[self.len() - 1]);
            } else if len <= INLINE {
                self.views.push(inline_view([&source[head], &source[rest]]));
            } else {
                let heap = self.heap.with_room_for(len + BLOCK, self.views.len(), self.views.capacity());
                self.views.push(view_of(heap.len(), len));
                append::<BLOCK>(heap, source, head);
                append::<{ BLOCK / 3 }>(heap, source, rest);
            }
        }
    }

    /// Makes room to [append](Self::extend_joined) long strings that have this many `bytes` together.
    pub(crate) fn reserve_heap(&mut self, bytes: usize) {
        self.heap.with_room_for(bytes + BLOCK, 0, 0);
    }

    /// Freezes the heap, so that other lists can share it.
    pub(crate) fn shared(self) -> Self {
        match self.heap {
            Heap::Growing(heap) if !heap.is_empty() => Self { heap: Heap::Shared(heap.into()), ..self },
            _ => self,
        }
    }

    /// The memory that the views and the heap take, even if the heap is shared.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.views) + self.heap.len()
    }

    /// Whether any string may be too long for its view.
    pub(crate) fn may_be_long(&self) -> bool {
        !self.heap.is_empty()
    }

    /// The length of each string that is too long for its view, and zero for each of the others.
    pub(crate) fn long_lengths(&self) -> impl Iterator<Item = usize> {
        self.views.iter().map(long_length)
    }

    /// Fixes up the views from `start` on, which were copied from another list and still point into its heap, `source`.
    fn adopt(&mut self, start: usize, source: &Heap) {
        let len = self.views.len();
        let capacity = self.views.capacity();
        let bytes: usize = self.views[start..].iter().map(long_length).sum();
        let long = self.views[start..].iter_mut().filter(|view| view[INLINE] == IN_HEAP);
        match (&self.heap, source) {
            _ if bytes == 0 => {}
            (Heap::Shared(own), Heap::Shared(theirs)) if Arc::ptr_eq(own, theirs) => {}
            // Share the source's heap, if enough of it is used.
            (own, Heap::Shared(theirs)) if own.is_empty() && bytes * MAX_WASTE >= theirs.len() => {
                self.heap = source.clone();
            }
            // The views repeat strings, so copying the whole heap is cheaper than copying each string.
            _ if bytes >= source.len() => {
                let heap = self.heap.with_room_for(source.len(), len, capacity);
                long.for_each(|view| *view = view_of(heap.len() + place(view).start, place(view).len()));
                heap.extend_from_slice(source);
            }
            _ => {
                let heap = self.heap.with_room_for(bytes + BLOCK, len, capacity);
                for view in long {
                    let string = place(view);
                    *view = view_of(heap.len(), string.len());
                    append::<BLOCK>(heap, source, string);
                }
            }
        }
    }
}

impl Heap {
    /// Makes the heap writable, with room for `bytes` more. If it must grow, it reserves enough for `expected` strings
    /// in all, judging by the size of the first `strings`.
    #[inline]
    fn with_room_for(&mut self, bytes: usize, strings: usize, expected: usize) -> &mut Vec<u8> {
        const MAX_GUESSED_BYTES: usize = 1 << 20;
        if let Self::Shared(shared) = self {
            *self = Self::Growing(Arc::unwrap_or_clone(std::mem::take(shared)));
        }
        let Self::Growing(heap) = self else { unreachable!("it was just made so") };
        if heap.capacity() - heap.len() < bytes {
            let guess = (heap.len() + bytes) / strings.max(1) * expected.saturating_sub(strings);
            heap.reserve(bytes + guess.min(MAX_GUESSED_BYTES));
        }
        heap
    }
}

impl Default for Heap {
    fn default() -> Self {
        Self::Growing(Vec::new())
    }
}

impl Deref for Heap {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Self::Growing(heap) => heap,
            Self::Shared(heap) => heap,
        }
    }
}

/// Appends a `part` of `source` to `heap`. Copying a fixed-size block and truncating is faster than a variable-length
/// copy.
#[inline]
fn append<const BYTES: usize>(heap: &mut Vec<u8>, source: &[u8], part: Range<usize>) {
    match source[part.start..].first_chunk::<BYTES>() {
        Some(block) if part.len() <= BYTES => {
            heap.extend_from_slice(block);
            heap.truncate(heap.len() - BYTES + part.len());
        }
        _ => heap.extend_from_slice(&source[part]),
    }
}

#[inline]
fn inline_view([head, rest]: [&[u8]; 2]) -> StringView {
    let mut view = StringView::default();
    let len = head.len() + rest.len();
    view[..head.len()].copy_from_slice(head);
    view[head.len()..len].copy_from_slice(rest);
    view[INLINE] = len as u8;
    view
}

#[inline]
fn view_of(start: usize, len: usize) -> StringView {
    let len = u32::try_from(len).expect("a value is smaller than 4 GiB");
    (start as u128 | u128::from(len) << 64 | u128::from(IN_HEAP) << 120).to_le_bytes()
}

/// The length of a string that is too long for its view, or else zero.
#[inline]
fn long_length(view: &StringView) -> usize {
    if view[INLINE] == IN_HEAP { place(view).len() } else { 0 }
}

/// The length of the prefix that two strings share.
#[inline]
pub(crate) fn common_prefix(left: &[u8], right: &[u8]) -> usize {
    let mut shared = 0;
    for (&left, &right) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
        let differences = u64::from_le_bytes(left) ^ u64::from_le_bytes(right);
        if differences != 0 {
            return shared + differences.trailing_zeros() as usize / 8;
        }
        shared += 8;
    }
    shared + left[shared..].iter().zip(&right[shared..]).take_while(|(left, right)| left == right).count()
}

/// Where in the heap a long string lies.
#[inline]
fn place(view: &StringView) -> Range<usize> {
    let place = u128::from_le_bytes(*view);
    let start = place as u64 as usize;
    let len = (place >> 64) as u32 as usize;
    start..start + len
}

impl<S: AsRef<[u8]>> FromIterator<S> for Strings {
    fn from_iter<I: IntoIterator<Item = S>>(strings: I) -> Self {
        let strings = strings.into_iter();
        let mut collected = Self::with_capacity(strings.size_hint().0);
        strings.for_each(|string| collected.push(string.as_ref()));
        collected
    }
}
