//! Stand-ins for columns that no one will read, so that the others keep their positions.

use crate::{Chunk, Column, Layout, Strings};

/// Makes at most one column of each layout, and shares it.
pub struct Blanks {
    len: usize,
    words: Option<Column>,
    strings: Option<Column>,
}

impl Blanks {
    pub fn new(len: usize) -> Self {
        Self { len, words: None, strings: None }
    }

    /// A column of each of the `layouts`: made by `fill` for the rising positions that are `read`, and else blank.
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
    /// A chunk of these `layouts`, with this one's columns at the rising `positions` and blanks between.
    pub fn spread(&self, layouts: &[Layout], positions: &[usize]) -> Self {
        let mut columns = self.columns().iter().cloned();
        let next = |_| columns.next().expect("there is a column for each position");
        self.with_columns(Blanks::new(self.len()).around(layouts.iter().copied(), positions, next).collect())
    }
}
