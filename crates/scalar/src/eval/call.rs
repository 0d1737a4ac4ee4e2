//! Turns a function of plain Rust values into a loop over columns.
//!
//! A SQL function is written as `call.map2(|text: &str, count: i64| ...)`. The types of the closure's parameters decide
//! how the arguments are read, and its result may be an `Option` for null or a `Result` for failure. Each closure gets
//! its own copy of the loop, with the reading and writing inlined.

use deltaflow_model::{Column, Layout, Result, Strings, Type, ValueRef, float_to_word, word_to_float};

use super::{Evaluated, Failures};
use crate::numeric::Numeric;
use crate::types::TypeFamily;
use crate::{Expr, Interval};

/// A call whose arguments have been evaluated.
pub(super) struct Call<'a> {
    pub(super) arguments: &'a [Expr],
    pub(super) columns: &'a [Column],
    /// The type of the result.
    pub(super) ty: Type,
    pub(super) len: usize,
}

impl<'a> Call<'a> {
    pub(super) fn type_of(&self, argument: usize) -> Type {
        self.arguments[argument].ty()
    }

    pub(super) fn family_of(&self, argument: usize) -> TypeFamily {
        TypeFamily::of(self.type_of(argument))
    }

    pub(super) fn reader(&self, argument: usize) -> Reader<'a> {
        Reader::new(&self.columns[argument])
    }

    /// Reads an optional argument, and returns `None` if the call does not have it.
    pub(super) fn optional<A: Input<'a>>(&self, argument: usize, row: usize) -> Option<A> {
        self.columns.get(argument).map(|column| Reader::new(column).read(row))
    }

    /// Reads an argument, and returns `None` if it is null or the call does not have it.
    pub(super) fn present<A: Input<'a>>(&self, argument: usize, row: usize) -> Option<A> {
        self.columns.get(argument).map(Reader::new).filter(|reader| !reader.is_null(row)).map(|reader| reader.read(row))
    }

    /// Applies `function` to the first argument of each row. A row with a null argument gives null.
    #[inline]
    pub(super) fn map<A: Input<'a>, O: Output>(&self, function: impl Fn(A) -> O) -> Evaluated {
        let a = self.reader(0);
        self.strictly(move |row| function(a.read(row)))
    }

    /// Like [`Self::map`], for two arguments.
    #[inline]
    pub(super) fn map2<A: Input<'a>, B: Input<'a>, O: Output>(&self, function: impl Fn(A, B) -> O) -> Evaluated {
        let a = self.reader(0);
        let b = self.reader(1);
        self.strictly(move |row| function(a.read(row), b.read(row)))
    }

    /// Like [`Self::map`], for three arguments.
    #[inline]
    pub(super) fn map3<A: Input<'a>, B: Input<'a>, C: Input<'a>, O: Output>(
        &self,
        function: impl Fn(A, B, C) -> O,
    ) -> Evaluated {
        let a = self.reader(0);
        let b = self.reader(1);
        let c = self.reader(2);
        self.strictly(move |row| function(a.read(row), b.read(row), c.read(row)))
    }

    /// Computes the rows that have no null argument. The result of every other row is null.
    #[inline]
    pub(super) fn strictly<O: Output>(&self, compute: impl Fn(usize) -> O) -> Evaluated {
        ResultWriter::new(self.ty.layout(), self.len, self.nulls()).fill(compute)
    }

    /// Like [`Self::strictly`], for a test that is cheap enough to run on the null rows too. The loop then has no
    /// branch, so the compiler can vectorize it.
    #[inline]
    pub(super) fn tested(&self, outcomes: impl Iterator<Item = bool>) -> Evaluated {
        with_nulls(Column::from_words(outcomes.map(i64::from)), &self.nulls()).into()
    }

    /// Computes every row, including those with null arguments.
    #[inline]
    pub(super) fn leniently<O: Output>(&self, compute: impl Fn(usize) -> O) -> Evaluated {
        ResultWriter::new(self.ty.layout(), self.len, Vec::new()).fill(compute)
    }

    /// Returns the first argument as the result.
    pub(super) fn unchanged(&self) -> Evaluated {
        Evaluated::from(self.columns[0].clone()).spread(self.len)
    }

    /// For each row, whether it has a null argument. The vector is empty if no row has one.
    fn nulls(&self) -> Vec<bool> {
        let mut any = Vec::new();
        for nulls in self.columns.iter().filter_map(Column::nulls) {
            any.resize(self.len, false);
            match nulls {
                [_] => any.fill(true),
                _ => any.iter_mut().zip(nulls).for_each(|(any, null)| *any |= null),
            }
        }
        any
    }
}

/// Marks the rows in the mask `nulls` as null. An empty mask means that there are none.
pub(super) fn with_nulls(column: Column, nulls: &[bool]) -> Column {
    if nulls.is_empty() { column } else { column.with_nulls(nulls) }
}

/// Reads a column by row. A column with one value, such as a literal, gives that value for every row.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub(super) column: &'a Column,
    words: &'a [i64],
    row_mask: usize,
}

impl<'a> Reader<'a> {
    pub(super) fn new(column: &'a Column) -> Self {
        let words = if column.layout() == Layout::Word { column.words() } else { &[] };
        Self { column, words, row_mask: if column.len() == 1 { 0 } else { usize::MAX } }
    }

    /// Where the row's value is in the column.
    #[inline]
    pub(super) fn index(self, row: usize) -> usize {
        row & self.row_mask
    }

    #[inline]
    pub(super) fn is_null(self, row: usize) -> bool {
        self.column.is_null(self.index(row))
    }

    #[inline]
    pub(super) fn read<T: Input<'a>>(self, row: usize) -> T {
        T::read(self, self.index(row))
    }
}

pub(super) trait Input<'a> {
    fn read(reader: Reader<'a>, index: usize) -> Self;
}

macro_rules! inputs {
    ($($ty:ty = |$reader:ident, $index:ident| $read:expr;)*) => {$(
        impl<'a> Input<'a> for $ty {
            #[inline]
            fn read($reader: Reader<'a>, $index: usize) -> Self {
                $read
            }
        }
    )*};
}

inputs! {
    ValueRef<'a> = |reader, index| reader.column.get(index);
    i64 = |reader, index| reader.words[index];
    f64 = |reader, index| word_to_float(reader.words[index]);
    &'a [u8] = |reader, index| reader.column.strings().get(index);
    &'a str = |reader, index| str::from_utf8(Input::read(reader, index)).expect("text is UTF-8");
    Numeric = |reader, index| Numeric::decode(Input::read(reader, index));
    Interval = |reader, index| Interval::decode(Input::read(reader, index));
}

/// Collects the result of a call. Rows must be written in increasing order.
pub(super) struct ResultWriter {
    layout: Layout,
    len: usize,
    words: Vec<i64>,
    strings: Strings,
    /// The mask of null rows, which stays empty until the first null is written.
    nulls: Vec<bool>,
    failures: Failures,
    scratch: Vec<u8>,
}

impl ResultWriter {
    fn new(layout: Layout, len: usize, nulls: Vec<bool>) -> Self {
        let (words, strings) = match layout {
            Layout::Word => (vec![0; len], Strings::default()),
            Layout::Bytes => (Vec::new(), Strings::with_capacity(len)),
        };
        Self { layout, len, words, strings, nulls, failures: Failures::default(), scratch: Vec::new() }
    }

    /// Computes each row that isn't yet known to be null.
    #[inline]
    fn fill<O: Output>(mut self, compute: impl Fn(usize) -> O) -> Evaluated {
        let has_nulls = !self.nulls.is_empty();
        for row in 0..self.len {
            if has_nulls && self.nulls[row] {
                self.write_null(row);
            } else {
                compute(row).write(&mut self, row);
            }
        }
        let column = if self.layout == Layout::Word { Column::from(self.words) } else { Column::from(self.strings) };
        Evaluated { column: with_nulls(column, &self.nulls), failures: self.failures }
    }

    fn write_null(&mut self, row: usize) {
        self.nulls.resize(self.len, false);
        self.nulls[row] = true;
        if self.layout == Layout::Bytes {
            self.strings.push(&[]);
        }
    }

    fn write_encoded(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.scratch.clear();
        encode(&mut self.scratch);
        self.strings.push(&self.scratch);
    }
}

pub(super) trait Output {
    fn write(self, sink: &mut ResultWriter, row: usize);
}

/// Bytes that a closure appends to a buffer, which saves an allocation for each row.
pub(super) struct Written<F>(F);

pub(super) fn written<F: FnOnce(&mut Vec<u8>)>(write: F) -> Written<F> {
    Written(write)
}

macro_rules! outputs {
    ($($(<$generic:ident: $bound:path>)? for $ty:ty = |$value:ident, $sink:ident, $row:ident| $write:expr;)*) => {$(
        impl$(<$generic: $bound>)? Output for $ty {
            #[inline]
            fn write(self, $sink: &mut ResultWriter, $row: usize) {
                let $value = self;
                $write;
            }
        }
    )*};
}

outputs! {
    for i64 = |word, sink, row| sink.words[row] = word;
    for bool = |boolean, sink, row| sink.words[row] = boolean.into();
    for f64 = |float, sink, row| sink.words[row] = float_to_word(float);
    for &[u8] = |bytes, sink, _row| sink.strings.push(bytes);
    for Vec<u8> = |bytes, sink, _row| sink.strings.push(&bytes);
    for &str = |text, sink, _row| sink.strings.push(text.as_bytes());
    for String = |text, sink, _row| sink.strings.push(text.as_bytes());
    for Numeric = |number, sink, _row| sink.write_encoded(|out| number.encode(out));
    for Interval = |interval, sink, _row| sink.write_encoded(|out| interval.encode(out));
    for ValueRef<'_> = |value, sink, row| match value {
        ValueRef::Word(word) => word.write(sink, row),
        ValueRef::Bytes(bytes) => bytes.write(sink, row),
        ValueRef::Null => sink.write_null(row),
    };
    for deltaflow_model::Value = |value, sink, row| value.as_ref().write(sink, row);
    <F: FnOnce(&mut Vec<u8>)> for Written<F> = |bytes, sink, _row| sink.write_encoded(bytes.0);
    <T: Output> for Option<T> = |value, sink, row| match value {
        Some(value) => value.write(sink, row),
        None => sink.write_null(row),
    };
    <T: Output> for Result<T> = |result, sink, row| match result {
        Ok(value) => value.write(sink, row),
        Err(error) => {
            sink.failures.push(row as u32, error);
            sink.write_null(row);
        }
    };
}
