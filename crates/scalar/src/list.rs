//! What it takes to build `string_agg` and its kin from an operator that only sorts texts and strings them together.
//!
//! Each value becomes an *entry*: its sort keys in letters, a space, and its text. A *list* is some entries in order,
//! each ended by a zero byte, which no text can hold.

use deltaflow_model::{Diff, Type, Value, ValueRef};

use crate::{Expr, Function, ListFunction};

/// A change to a group sends its whole list again.
pub(crate) const MAX_BYTES: usize = 16 << 20;

/// The list of some sorted entries, each with its number of copies. It is null if they all are, and empty if too long.
pub fn list<'a>(entries: impl Iterator<Item = (ValueRef<'a>, Diff)>) -> Value {
    let mut list = Vec::new();
    for (entry, copies) in entries {
        let ValueRef::Bytes(entry) = entry else { continue };
        if (entry.len() + 1).saturating_mul(copies as usize) > MAX_BYTES - list.len() {
            return Value::Bytes(Vec::new());
        }
        (0..copies).for_each(|_| list.extend(entry.iter().chain(&[0])));
    }
    if list.is_empty() { Value::Null } else { Value::Bytes(list) }
}

impl Expr {
    /// A text that is never null, and sorts as this does in one term of an `ORDER BY`.
    pub fn list_key(self, descending: bool, nulls_first: bool) -> Self {
        step(ListFunction::Key { descending, nulls_first }, vec![self.canonical()])
    }

    /// The entry for a text, or null.
    pub fn list_entry(self, keys: Vec<Self>) -> Self {
        step(ListFunction::Entry, [vec![self], keys].concat())
    }

    /// The texts of a list, with `separator` between them.
    pub fn list_join(self, separator: Self) -> Self {
        step(ListFunction::Join, vec![self, separator])
    }
}

fn step(function: ListFunction, arguments: Vec<Expr>) -> Expr {
    Expr::Call(Function::List(function), arguments, Type::Text)
}
