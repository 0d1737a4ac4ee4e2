//! Building blocks that express `string_agg`, `array_agg` and `jsonb_agg` with one operator, which only sorts texts and
//! concatenates them.
//!
//! Each value becomes an *entry*: its sort keys written in letters, a space, and its text. A *list* is a sequence of
//! sorted entries, each ended by a zero byte, which no text can contain.

use deltaflow_model::{Diff, Type, Value, ValueRef};

use crate::{Expr, Function, ListFunction};

/// The maximum size of a list. It is limited because every change to a group emits the group's whole list again.
pub(crate) const MAX_BYTES: usize = 16 << 20;

/// Builds a list from sorted entries, each with its multiplicity. The list is null if all entries are null. It is empty
/// if it would be too long, which [`Expr::list_join`] reports as an error.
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
    /// A text that is never null, and that sorts as this value does in an `ORDER BY` term with these options.
    pub fn list_key(self, descending: bool, nulls_first: bool) -> Self {
        step(ListFunction::Key { descending, nulls_first }, vec![self.canonical()])
    }

    /// A sort key that tells apart any two rows that differ in the stored forms of these `values`.
    pub fn list_digest(values: Vec<Self>) -> Self {
        step(ListFunction::Digest, values)
    }

    /// The entry for this text under the sort `keys` from [`Expr::list_key`]. It is null if the text is null.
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
