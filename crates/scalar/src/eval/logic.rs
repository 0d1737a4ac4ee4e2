//! `AND`, `OR`, `CASE` and `COALESCE`. Each fails for a row only if an operand that the row needed has failed.

use deltaflow_model::{Column, Layout, Strings};

use super::call::{Reader, with_nulls};
use super::{Evaluated, Failures};

/// Computes `OR` if the `decisive` value is true, and `AND` if it is false.
///
/// For example, in `x <> 0 AND 1 / x > 2` a row with `x = 0` is decided by the first term, so the failure of the second
/// is dropped. A row that no term decides is null if any term is null, and otherwise the opposite of `decisive`.
pub(super) fn connect(decisive: bool, terms: impl Iterator<Item = Evaluated>, len: usize) -> Evaluated {
    let decisive = i64::from(decisive);
    let mut decided = vec![0; len];
    let mut unknown = Vec::new();
    let mut failures = Failures::default();
    // `word ^ decisive ^ 1` is 1 where the term has the decisive value, which keeps the loops free of branches.
    for term in terms {
        let rows = decided.iter_mut().zip(term.column.words());
        match term.column.nulls() {
            None => rows.for_each(|(decided, word)| *decided |= word ^ decisive ^ 1),
            Some(nulls) => {
                rows.zip(nulls)
                    .for_each(|((decided, word), &null)| *decided |= (word ^ decisive ^ 1) & i64::from(!null));
                unknown.resize(len, false);
                unknown.iter_mut().zip(nulls).for_each(|(unknown, null)| *unknown |= null);
            }
        }
        failures.merge(term.failures);
    }
    failures.retain(|row| decided[row as usize] == 0);
    unknown.iter_mut().zip(&decided).for_each(|(unknown, &decided)| *unknown &= decided == 0);
    let column = Column::from(decided.into_iter().map(|decided| decided ^ decisive ^ 1).collect::<Vec<_>>());
    Evaluated { column: with_nulls(column, &unknown), failures }
}

/// Computes `CASE`. The last of the `results` is that of `ELSE`.
pub(super) fn case(conditions: impl Iterator<Item = Evaluated>, results: Vec<Evaluated>, len: usize) -> Evaluated {
    debug_assert!(!results.is_empty(), "CASE always has an ELSE");
    let mut choices = vec![0_u32; len];
    let mut failures = Failures::default();
    // A row's choice advances past each condition that is not true. A failure counts only if the row reached it.
    for (branch, Evaluated { column, failures: mut undecided }) in (0..).zip(conditions) {
        undecided.retain(|row| choices[row as usize] == branch);
        failures.merge(undecided);
        for (choice, &holds) in choices.iter_mut().zip(column.words()) {
            *choice += u32::from((*choice == branch) & (holds == 0));
        }
    }
    choose(results, &choices).failing(failures)
}

pub(super) fn coalesce(candidates: Vec<Evaluated>, len: usize) -> Evaluated {
    let mut choices = vec![0_u32; len];
    for (index, candidate) in (0..).zip(&candidates[..candidates.len() - 1]) {
        let reader = Reader::new(&candidate.column);
        for (row, choice) in choices.iter_mut().enumerate() {
            *choice += u32::from((*choice == index) & reader.is_null(row));
        }
        for row in candidate.failures.rows() {
            choices[row as usize] = choices[row as usize].min(index);
        }
    }
    choose(candidates, &choices)
}

/// Takes, for each row, the value or the failure of the candidate that `choices` names.
fn choose(candidates: Vec<Evaluated>, choices: &[u32]) -> Evaluated {
    let readers: Vec<Reader<'_>> = candidates.iter().map(|candidate| Reader::new(&candidate.column)).collect();
    let chosen = || choices.iter().map(|&choice| readers[choice as usize]).enumerate();
    let mut column = match readers[0].column.layout() {
        Layout::Word => Column::from(chosen().map(|(row, reader)| reader.read(row)).collect::<Vec<i64>>()),
        Layout::Bytes => {
            let mut strings = Strings::with_capacity(choices.len());
            chosen().for_each(|(row, reader)| strings.push_from(reader.column.strings(), reader.index(row)));
            strings.into()
        }
    };
    if readers.iter().any(|reader| reader.column.nulls().is_some()) {
        column = column.with_nulls(&chosen().map(|(row, reader)| reader.is_null(row)).collect::<Vec<_>>());
    }
    let mut failures = Failures::default();
    for (index, mut candidate) in (0..).zip(candidates) {
        candidate.failures.retain(|row| choices[row as usize] == index);
        failures.merge(candidate.failures);
    }
    Evaluated { column, failures }
}
