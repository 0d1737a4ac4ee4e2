//! Placeholders for columns that nothing will read, so that the other columns keep their positions.

use crate::{Chunk, Column, Layout, Strings};

/// Makes blank columns. It allocates at most one of each layout, and shares it.
pub struct Blanks {
    len: usize,
    words: Option<Column>,
    strings: Option<Column>,
}

impl Blanks {
    /// Prepares to make blank columns of `len` rows.
    pub fn new(len: usize) -> Self {
        Self { len, words: None, strings: None }
    }

    /// Yields a column for each of `layouts`. `fill` makes those at the ascending positions `read`, and the others are
    /// blank.
    pub fn around(
        &mut self,
        layouts: impl Iterator<Item = Layout>,
        read: &[usize],
        mut fill: impl FnMut(usize) -> Column,
    ) -> impl Iterator<Item = Column> {
        let mut read = read.iter().peekable();
        layouts.enumerate().map(move |(position, layout)| match (read.next_if_eq(&&position), layout) {
            (Some(_), _) => fill(position),
            (None, Layout::Word) => self.words.get_or_insert_with(|| vec![0; self.len].into()).clone(),
            (None, Layout::Bytes) => self.strings.get_or_insert_with(|| Strings::empty(self.len).into()).clone(),
        })
    }
}

impl Chunk {
    /// Returns a chunk of these `layouts`, with this chunk's columns at the ascending `positions` and blanks elsewhere.
    pub fn spread(&self, layouts: &[Layout], positions: &[usize]) -> Self {
        let mut columns = self.columns().iter().cloned();
        let next = |_| columns.next().expect("there is a column for each position");
        self.with_columns(Blanks::new(self.len()).around(layouts.iter().copied(), positions, next).collect())
    }
}
