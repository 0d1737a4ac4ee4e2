//! Splits a reader's work into a part that is done on a star's core, and the rest, which follows the dimensions' joins.
//!
//! Whatever is read of the core after the joins becomes a *key*. Rows that agree on the keys find the same matches and
//! pass the same filters, so they can be summed or ranked before the joins. For `sum(weight) GROUP BY region`, the only
//! key is the route, and the joins get one row for each route.

use deltaflow_ir::{Ranking, Window};
use deltaflow_model::{SortKey, Type};
use deltaflow_scalar::{Coercion, Expr};

use crate::exprs::{call, intern};
use crate::lower::aggregate::{Measure, MeasureKind};

/// What the operator above a star does with its rows.
#[derive(Clone, Copy)]
pub(in crate::lower) enum Reader<'a> {
    /// It needs each row.
    Rows,
    /// It needs only the number of copies of each row.
    Copies,
    /// It groups the rows. Their last columns are the arguments of these measures, and the others are its keys.
    Groups(&'a [Measure]),
    /// It keeps the rows up to this rank.
    Top(&'a Window, u64),
}

impl Reader<'_> {
    /// Whether one copy of each row gives the same result as many.
    pub(super) fn ignores_duplicates(self) -> bool {
        matches!(self, Self::Groups(measures) if measures.iter().all(|it| it.distinct.is_some() || it.is_extreme()))
    }
}

/// The work that is done on the core.
pub(super) enum Reduction {
    /// The rows are only cut down to their keys. An arrangement holds equal rows once, with their number of copies, so
    /// this is all that counts need.
    Projection,
    /// The rows are grouped by their keys, and each value is the argument of one of these measures.
    Groups(Vec<Measure>),
    /// The rows with equal keys are ranked in this order of the values, and those up to the rank are kept.
    Top(Vec<SortKey>, Ranking, u64),
}

/// The columns that the core supplies, while they are being collected.
pub(super) struct CoreOutput<'a> {
    /// The star's numbers of the core's columns.
    core: &'a [usize],
    /// The number of the first new column. Keys and values are numbered alternately from it.
    first: usize,
    /// The keys, over the core's columns.
    pub(super) keys: Vec<Expr>,
    /// The expressions that are summed or ranked, over the core's columns.
    pub(super) values: Vec<Expr>,
}

impl<'a> CoreOutput<'a> {
    pub(super) fn new(core: &'a [usize], first: usize) -> Self {
        Self { core, first, keys: Vec::new(), values: Vec::new() }
    }

    /// The new number of each key, followed by that of each value.
    pub(super) fn columns(&self) -> Vec<usize> {
        let keys = (0..self.keys.len()).map(|at| self.first + 2 * at);
        keys.chain((0..self.values.len()).map(|at| self.first + 2 * at + 1)).collect()
    }

    /// Replaces each largest piece of `expr` that the core can compute with a key.
    pub(super) fn extract_keys(&mut self, expr: &mut Expr) {
        if self.can_compute(expr) && !expr.columns().is_empty() {
            *expr = Expr::Column(self.first + 2 * intern(&mut self.keys, expr.clone()), expr.ty());
        } else {
            expr.children_mut().for_each(|child| self.extract_keys(child));
        }
    }

    /// Rewrites `project`, which gives the reader's columns, to read keys and values. Returns what is to be done on the
    /// core. The `DISTINCT` measures at the positions `disjoint` have no value in two groups that the reader combines.
    pub(super) fn split(&mut self, project: &mut [Expr], reader: Reader<'_>, disjoint: &[usize]) -> Reduction {
        let reduction = match reader {
            Reader::Rows | Reader::Copies => Reduction::Projection,
            Reader::Groups(measures) => {
                let first = project.len() - measures.len();
                self.split_measures(&mut project[first..], measures, disjoint)
            }
            Reader::Top(window, limit) => self.split_ranking(project, window, limit),
        };
        project.iter_mut().for_each(|expr| self.extract_keys(expr));
        reduction
    }

    /// Makes a value of each argument that the core can compute, so that the reader takes sums of sums and extremes of
    /// extremes. A sum whose argument is only known after the joins is weighted by the number of rows in the group.
    fn split_measures(&mut self, arguments: &mut [Expr], measures: &[Measure], disjoint: &[usize]) -> Reduction {
        let is_early =
            |at: usize| (measures[at].distinct.is_none() || disjoint.contains(&at)) && self.can_compute(&arguments[at]);
        let is_early: Vec<bool> = (0..measures.len()).map(is_early).collect();
        let needs_values = is_early.iter().zip(&*arguments).any(|(&early, it)| early && !it.columns().is_empty());
        if !needs_values || measures.iter().any(Measure::needs_every_row) {
            return Reduction::Projection;
        }
        let mut partial: Vec<(Measure, Expr)> = Vec::new();
        let mut value = |measure: &Measure, argument: Expr| {
            Expr::Column(self.first + 2 * intern(&mut partial, (measure.clone(), argument)) + 1, measure.ty())
        };
        for ((measure, argument), is_early) in measures.iter().zip(arguments).zip(is_early) {
            if is_early {
                *argument = value(measure, argument.clone());
            } else if measure.kind == MeasureKind::Sum && measure.distinct.is_none() {
                let count = value(&Measure::count_rows(), Expr::bigint(1));
                let widen = |it: Expr| it.cast(measure.ty(), Coercion::Explicit).expect("a sum's argument is a number");
                *argument = call("*", [widen(argument.clone()), widen(count)]);
            }
        }
        let (measures, values) = partial.into_iter().unzip();
        self.values = values;
        Reduction::Groups(measures)
    }

    /// Makes a value of each column that the core can compute, apart from the window's group. The other columns are
    /// equal among rows with equal keys and the same matches, so the values alone order those rows as the reader does.
    fn split_ranking(&mut self, project: &mut [Expr], window: &Window, limit: u64) -> Reduction {
        // If the core cannot compute a term of the order, the columns that the term reads become keys. Hardly any two
        // rows would then be ranked against each other.
        let becomes_keys =
            |expr: &Expr| !self.can_compute(expr) && expr.columns().iter().any(|c| self.core.contains(c));
        if window.order.first().is_some_and(|key| becomes_keys(&project[key.column])) {
            return Reduction::Projection;
        }
        let mut order = Vec::new();
        for key in SortKey::total(&window.order, project.len()) {
            let expr = &mut project[key.column];
            if window.group.contains(&key.column) || !self.can_compute(expr) || expr.columns().is_empty() {
                continue;
            }
            let column = intern(&mut self.values, expr.clone());
            *expr = Expr::Column(self.first + 2 * column + 1, expr.ty());

            // Only `row_number` breaks ties by the remaining columns.
            if window.ranking == Ranking::RowNumber || window.order.contains(&key) {
                order.push(SortKey { column, ..key });
            }
        }
        if self.values.is_empty() { Reduction::Projection } else { Reduction::Top(order, window.ranking, limit) }
    }

    /// Whether `expr` can be computed before the joins. It must not fail, since a join may yet remove the row.
    pub(super) fn can_compute(&self, expr: &Expr) -> bool {
        expr.columns().iter().all(|column| self.core.contains(column)) && !expr.can_fail() && !expr.mentions_now()
    }
}

/// Whether `key` is a column of a type on which few rows agree, so that grouping by it would save little.
pub(in crate::lower) fn has_high_cardinality(key: &Expr) -> bool {
    matches!(key, Expr::Column(_, Type::Timestamp | Type::TimestampTz | Type::Float4 | Type::Float8 | Type::Numeric(_)))
}
