//! The two forms in which rows have errors that are not raised yet: as expressions still to be computed, and as data.

use std::collections::BTreeMap;

use deltaflow_ir::Relation;
use deltaflow_scalar::Expr;

use super::InPlace;
use crate::exprs::intern;
use crate::lower::magnitudes::may_really_fail;
use crate::lower::request::guards;

/// A relation, restated as `rows.filter(pending).project(columns)`.
#[derive(Clone)]
pub(super) struct DeferredRows {
    pub(super) rows: Relation,
    /// Conditions that can fail, and that do not mention `now()`.
    pub(super) pending: Vec<Expr>,
    pub(super) columns: Vec<Expr>,
    /// Whether an error travels as data anywhere below. If none does, the original relation is just as good.
    pub(super) is_changed: bool,
}

/// A relation whose failures are nulls, followed by hidden columns that describe them. Since those come last, ties are
/// broken as they were.
pub(super) struct CarriedRows {
    pub(super) rows: Relation,
    /// How many of the columns are the relation's own.
    pub(super) width: usize,
    /// The hidden column for each column that can fail. Under `None` is the one that makes a row doubtful.
    pub(super) errors: BTreeMap<Option<usize>, usize>,
    pub(super) is_changed: bool,
}

impl DeferredRows {
    /// All the rows and columns of `rows`.
    pub(super) fn of(rows: Relation, is_changed: bool) -> Self {
        Self { columns: rows.columns(), rows, pending: Vec::new(), is_changed }
    }

    /// The relation that raises the errors here. It stands for `original`.
    pub(super) fn raised(self, original: &Relation) -> Relation {
        if self.is_changed { filtered(self.rows, self.pending).project(self.columns) } else { original.clone() }
    }

    /// The `rows` that pass the pending conditions or make them fail.
    pub(super) fn guarded(&self) -> Relation {
        filtered(self.rows.clone(), guards(&self.pending))
    }

    /// The rows that go on, and the error of those that are doubtful. Unless the reader `takes_doubts`, that is raised here.
    pub(super) fn with_doubt(&self, takes_doubts: bool) -> (Relation, Option<Expr>) {
        match takes_doubts && !self.pending.is_empty() {
            true => (self.guarded(), Some(Expr::and(self.pending.clone()).failure())),
            false => (filtered(self.rows.clone(), self.pending.clone()), None),
        }
    }

    /// Turns the errors into data, other than those of the columns that stay `in_place`. The rows stand for `original`.
    pub(super) fn carried(self, original: &Relation, in_place: &InPlace, takes_doubts: bool) -> CarriedRows {
        let (rows, doubt) = self.with_doubt(takes_doubts);
        let mut columns = self.columns;
        let width = columns.len();
        let mut hidden = Vec::new();
        let mut errors = BTreeMap::from_iter(doubt.map(|doubt| (None, width + intern(&mut hidden, doubt))));
        for (column, expr) in columns.iter_mut().enumerate() {
            if !in_place.contains(&column) && can_travel(expr) {
                errors.insert(Some(column), width + intern(&mut hidden, expr.clone().failure()));
                *expr = expr.clone().or_null();
            }
        }
        let is_changed = self.is_changed || !errors.is_empty();
        let rows = if is_changed { rows.project([columns, hidden].concat()) } else { original.clone() };
        CarriedRows { rows, width, errors, is_changed }
    }

    /// Makes these `columns` fail wherever `error` is not null.
    pub(super) fn spoil(&mut self, columns: impl IntoIterator<Item = usize>, error: &Expr) {
        for column in columns {
            self.columns[column] = self.columns[column].clone().unless_failure(error.clone());
        }
    }

    /// Makes a row doubtful wherever `error` is not null.
    pub(super) fn doubt(&mut self, error: Expr) {
        self.pending.push(Expr::boolean(true).unless_failure(error));
    }
}

impl CarriedRows {
    pub(super) fn if_any_error(self) -> Option<Self> {
        (!self.errors.is_empty()).then_some(self)
    }

    /// The hidden column of one of the relation's columns, or of the whole row.
    pub(super) fn error_of(&self, column: Option<usize>) -> Option<Expr> {
        self.errors.get(&column).map(|&hidden| self.rows.column(hidden))
    }

    /// Turns the data back into expressions that fail.
    pub(super) fn deferred(&self) -> DeferredRows {
        let mut deferred = DeferredRows::of(self.rows.clone(), self.is_changed);
        deferred.columns.truncate(self.width);
        for (&column, &hidden) in &self.errors {
            match column {
                Some(_) => deferred.spoil(column, &self.rows.column(hidden)),
                None => deferred.doubt(self.rows.column(hidden)),
            }
        }
        deferred
    }
}

/// Whether `expr` has errors that can become data. The planner must see through an expression of `now()` to schedule it.
pub(super) fn can_travel(expr: &Expr) -> bool {
    may_really_fail(expr) && !expr.mentions_now()
}

pub(super) fn filtered(rows: Relation, terms: Vec<Expr>) -> Relation {
    if terms.is_empty() { rows } else { rows.filter(Expr::and(terms)) }
}
