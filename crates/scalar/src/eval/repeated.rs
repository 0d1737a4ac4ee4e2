//! Computes once each subexpression that a [`Map`] has more than once.
//!
//! A repeated subexpression is replaced by a reference to a column beyond those that the map reads. It is computed when
//! it is first needed, for the rows that have passed the filters so far.
//!
//! Invariant: a value is kept together with its failures, and each reader gets both. A failure therefore counts only
//! where it would have counted without the replacement.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;

use super::{Computed, Evaluated, Rows};
use crate::{Expr, Map};

/// The repeated subexpressions of a map.
#[derive(Clone, Debug)]
pub(crate) struct Repeated {
    /// The column that stands for the first of the `definitions`.
    first_column: usize,
    /// The subexpressions, each of which may refer to those before it.
    definitions: Vec<Expr>,
}

/// The values that have been computed for one chunk.
pub(super) struct RepeatedValues<'a> {
    repeated: &'a Repeated,
    values: RefCell<Vec<Option<KeptValue>>>,
}

struct KeptValue {
    value: Computed,
    /// The rows of the chunk that the value is for. `None` means all of them.
    positions: Option<Rc<Vec<u32>>>,
}

impl Repeated {
    pub(crate) const NONE: Self = Self { first_column: usize::MAX, definitions: Vec::new() };

    /// Takes the repeated subexpressions out of `map`, in time that is proportional to its size.
    ///
    /// For `(#0 + 1) * 2, (#0 + 1) * 3`, the map becomes `#1 * 2, #1 * 3`, and column 1 is defined as `#0 + 1`.
    pub(crate) fn extract(map: &mut Map) -> Self {
        let read = map.filter.iter().chain(&map.project).flat_map(Expr::columns);
        let first_column = read.max().map_or(0, |last| last + 1);

        // Number the distinct operations from the leaves up, and replace each with a reference to its number.
        let mut numbers: HashMap<Expr, usize> = HashMap::new();
        for expr in map.filter.iter_mut().chain(&mut map.project) {
            expr.rewrite(&mut |part| {
                if !matches!(part, Expr::Column(..) | Expr::Literal(..) | Expr::Now) {
                    let ty = part.ty();
                    let next = numbers.len();
                    let number = *numbers.entry(std::mem::replace(part, Expr::Now)).or_insert(next);
                    *part = Expr::Column(first_column + number, ty);
                }
            });
        }
        let mut operations = vec![Expr::Now; numbers.len()];
        for (operation, number) in numbers {
            operations[number] = operation;
        }

        // Count the references to each operation.
        let number_of = |expr: &Expr| if let Expr::Column(at, _) = expr { at.checked_sub(first_column) } else { None };
        let mut uses = vec![0; operations.len()];
        let references = operations.iter().flat_map(Expr::children).chain(&map.filter).chain(&map.project);
        references.filter_map(number_of).for_each(|number| uses[number] += 1);

        // Put back each operation that has a single reference, and define the others.
        let restore = |reference: &mut Expr, replacements: &mut [Expr]| match number_of(reference) {
            Some(number) if uses[number] == 1 => std::mem::swap(reference, &mut replacements[number]),
            Some(number) => reference.clone_from(&replacements[number]),
            None => {}
        };
        let mut definitions = Vec::new();
        let mut replacements = Vec::new();
        for (mut operation, &uses) in operations.into_iter().zip(&uses) {
            operation.children_mut().for_each(|child| restore(child, &mut replacements));
            if uses > 1 {
                let reference = Expr::Column(first_column + definitions.len(), operation.ty());
                definitions.push(std::mem::replace(&mut operation, reference));
            }
            replacements.push(operation);
        }
        map.filter.iter_mut().chain(&mut map.project).for_each(|expr| restore(expr, &mut replacements));
        Self { first_column, definitions }
    }
}

impl<'a> RepeatedValues<'a> {
    pub(super) fn new(repeated: &'a Repeated) -> Self {
        Self { repeated, values: RefCell::new(repeated.definitions.iter().map(|_| None).collect()) }
    }
}

impl Rows<'_> {
    /// The value of `column` for the selected rows, if that column stands for a repeated subexpression.
    pub(super) fn repeated_value(&self, column: usize) -> Option<Computed> {
        let RepeatedValues { repeated, values } = &self.repeated;
        let number = column.checked_sub(repeated.first_column)?;
        let kept = values.borrow_mut()[number].take();
        let value = match (kept, &self.positions) {
            (None, _) => self.metered(&repeated.definitions[number]),
            // A selection only ever narrows, so one of the same length is the same selection.
            (Some(KeptValue { value, positions: None }), Some(now)) => value.gather(now),
            (Some(KeptValue { value, positions: Some(then) }), Some(now)) if now.len() < then.len() => {
                let rows = (0..).zip(then.iter());
                let mut wanted = now.iter().peekable();
                let rows = rows.filter(|(_, position)| wanted.next_if_eq(position).is_some());
                value.gather(&rows.map(|(row, _)| row).collect::<Vec<_>>())
            }
            (Some(kept), _) => kept.value,
        };
        values.borrow_mut()[number] = Some(KeptValue { value: value.clone(), positions: self.positions.clone() });
        Some(value)
    }
}

impl Computed {
    /// The values and failures of these `rows`, which are in increasing order.
    fn gather(&self, rows: &[u32]) -> Self {
        match self {
            Self::Stored(Evaluated { column, failures }) => {
                Self::Stored(Evaluated { column: column.gather(rows), failures: failures.gather(rows) })
            }
            Self::Decimals(decimals) => Self::Decimals(decimals.gather(rows)),
        }
    }
}
