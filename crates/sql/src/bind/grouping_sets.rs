//! `ROLLUP`, `CUBE` and `GROUPING SETS`, which are expanded to a list of sets of keys, and the function `grouping`.
//!
//! For example, `GROUP BY a, ROLLUP (b, c)` has the keys `a`, `b` and `c`, and the sets `{a, b, c}`, `{a, b}` and
//! `{a}`.

use std::collections::BTreeSet;

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Expr, Function, work};
use itertools::{Itertools, iproduct};
use sqlparser::ast;

use super::Binder;
use super::call::{Arguments, arguments};
use super::scope::ScopeColumn;
use crate::algebra::{Variable, position_or_push};
use crate::errors::{too_complex, unsupported};
use crate::names;

/// The most grouping sets in one query. Each is an aggregation of its own. A cube of eight keys has this many.
const MAX_SETS: usize = 256;

/// The positions of some keys.
pub(super) type KeySet = BTreeSet<usize>;

/// A bound `GROUP BY`. Without that clause there are no keys, and one empty set.
pub(super) struct Grouping {
    pub keys: Vec<Expr>,
    pub sets: Vec<KeySet>,
    /// The keys of grouping sets that read no column, each with the variable by which the outputs read it.
    pub constants: Vec<(Expr, Variable)>,
}

/// An item of `GROUP BY`.
enum GroupItem<'s> {
    /// Keys that belong to every set. There may be none.
    Keys(Vec<&'s ast::Expr>),
    Rollup(Vec<Vec<&'s ast::Expr>>),
    Cube(Vec<Vec<&'s ast::Expr>>),
    Sets(Vec<&'s ast::Expr>),
    /// The word `DISTINCT`.
    Distinct,
}

impl Default for Grouping {
    fn default() -> Self {
        Self { keys: Vec::new(), sets: vec![KeySet::new()], constants: Vec::new() }
    }
}

/// Whether a key of this clause may be missing from a set, and so be null in the result.
pub(super) fn has_sets(clause: &ast::GroupByExpr) -> bool {
    let is_set = |item| !matches!(GroupItem::of(item), Ok(GroupItem::Keys(_)));
    matches!(clause, ast::GroupByExpr::Expressions(items, _) if items.iter().any(is_set))
}

/// Removes the marks of [`Binder::marked_as_written`].
pub(super) fn unmark(expr: &mut Expr) {
    expr.rewrite(&mut |part| {
        if let Expr::Call(Function::Relabel, inner, ty) = part
            && inner[0].ty() == *ty
        {
            *part = inner.remove(0);
        }
    });
}

impl Binder<'_> {
    /// Under grouping sets, marks `expr` as one that the query has written, until the keys have been looked for.
    ///
    /// A key is null in a subtotal, so it must not be found in what the binder has made: `a NOT LIKE b` is bound as
    /// `NOT (a LIKE b)`, but does not read the key `a LIKE b`. A cast is found even if it is implicit, as in PostgreSQL.
    pub(super) fn marked_as_written(&self, expr: Expr) -> Expr {
        let has_sets = self.levels.last().is_some_and(|level| level.has_sets);
        // The mark also keeps a cast or a comparison from looking through a key such as `extract(...)`, to its integer.
        let is_cast = matches!(expr, Expr::Call(Function::Cast, ..))
            && !matches!(expr.widened_integer(), Some(Expr::Call(Function::Time(_), ..)));
        if !has_sets || is_cast || matches!(expr, Expr::Column(..)) || expr.columns().is_empty() {
            return expr;
        }
        let ty = expr.ty();
        expr.relabel(ty)
    }

    /// Binds `GROUP BY`, or returns `None` if the query has no such clause.
    pub(super) fn group_by(
        &mut self,
        clause: &ast::GroupByExpr,
        outputs: &mut [ScopeColumn],
    ) -> Result<Option<Grouping>> {
        let items = match clause {
            ast::GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            other => return Err(unsupported(other)),
        };
        let Grouping { mut keys, mut sets, mut constants } = Grouping::default();
        let mut in_some_sets = Vec::new();
        for item in items {
            let named_before = self.level().grouped_outputs.len();
            let more = self.sets_of(item, &mut keys, outputs)?;
            if more.len() > 1 {
                in_some_sets.extend_from_slice(&self.level().grouped_outputs[named_before..]);
            }
            check_count(sets.len() * more.len())?;
            work::spend(sets.len() * more.len() * keys.len());
            sets = iproduct!(&sets, &more).map(|(these, those)| these | those).collect();
        }
        if items.iter().any(|item| matches!(GroupItem::of(item), Ok(GroupItem::Distinct))) {
            sets = sets.into_iter().unique().collect();
        }

        // To PostgreSQL two outputs are two keys, even if they are equal, and which one a third mention reads is not defined.
        let named = Vec::from_iter(self.level().grouped_outputs.iter().unique().map(|&at| &outputs[at].expr));
        let may_be_left_out = |key: &&Expr| in_some_sets.iter().any(|&at| outputs[at].expr == **key);
        if !self.is_only_described() && named.iter().duplicates().any(may_be_left_out) {
            return Err(unsupported("one expression as two keys of grouping sets")
                .with_hint("Give it its two names in a subquery, and group by those."));
        }

        // A constant key is null in a total only in the outputs that name it, and not wherever that constant is written.
        for key in keys.iter().filter(|_| has_sets(clause)) {
            if self.variables_behind(key).is_empty() && !key.mentions_now() {
                let variable = self.new_variable("?column?", true);
                for &at in &self.level().grouped_outputs {
                    if outputs[at].expr == *key {
                        outputs[at].expr = variable.read(key.ty());
                    }
                }
                constants.push((key.clone(), variable));
            }
        }
        Ok((!items.is_empty()).then_some(Grouping { keys, sets, constants }))
    }

    /// Binds `grouping(a, b)`, which has a bit for each argument that is set if the row's grouping set lacks it.
    pub(super) fn grouping(&mut self, arguments: &Arguments<'_>) -> Result<Expr> {
        if !(1..32).contains(&arguments.values.len()) {
            return Err(Error::new(Code::Grouping, "GROUPING must have between 1 and 31 arguments"));
        }
        let keys: Vec<Expr> = arguments.values.iter().map(|value| self.expr(value)).try_collect()?;
        // It belongs to the query that an aggregate of the same arguments would belong to.
        let level = self.owner(&Aggregate::new(
            AggregateFunction::Count,
            Expr::And(keys.iter().cloned().map(Expr::test_null).collect()),
        ))?;
        let known =
            self.levels[level].groupings.iter().find(|(_, other)| *other == keys).map(|&(variable, _)| variable);
        let variable = known.unwrap_or_else(|| {
            let variable = self.new_variable("grouping", false);
            self.facts(variable).level = level;
            self.levels[level].groupings.push((variable, keys));
            variable
        });
        Ok(variable.read(Type::Int4))
    }

    /// The sets that one item stands for. Its keys are added to `keys`.
    fn sets_of(&mut self, item: &ast::Expr, keys: &mut Vec<Expr>, outputs: &[ScopeColumn]) -> Result<Vec<KeySet>> {
        let mut bind = |binder: &mut Self, list: &[&ast::Expr]| -> Result<KeySet> {
            list.iter().map(|key| Ok(position_or_push(keys, binder.group_key(key, outputs)?))).collect()
        };
        let union = |parts: &[&KeySet]| parts.iter().copied().flatten().copied().collect();
        Ok(match GroupItem::of(item)? {
            GroupItem::Distinct => vec![KeySet::new()],
            GroupItem::Keys(list) => vec![bind(self, &list)?],
            GroupItem::Rollup(lists) => {
                check_count(lists.len() + 1)?;
                let parts: Vec<KeySet> = lists.iter().map(|list| bind(self, list)).try_collect()?;
                (0..=parts.len()).rev().map(|count| union(&parts.iter().take(count).collect_vec())).collect()
            }
            GroupItem::Cube(lists) => {
                check_count(1 << lists.len().min(31))?;
                let parts: Vec<KeySet> = lists.iter().map(|list| bind(self, list)).try_collect()?;
                parts.iter().powerset().map(|chosen| union(&chosen)).collect()
            }
            GroupItem::Sets(items) => {
                let mut sets = Vec::new();
                for item in items {
                    sets.extend(self.deeper(|binder| binder.sets_of(item, keys, outputs))?);
                    check_count(sets.len())?;
                }
                sets
            }
        })
    }
}

impl<'s> GroupItem<'s> {
    /// Recognises an item. The parser gives the nested ones as calls.
    fn of(item: &'s ast::Expr) -> Result<Self> {
        let lists =
            |lists: &'s [Vec<ast::Expr>]| lists.iter().map(|list| list.iter().flat_map(flattened).collect()).collect();
        Ok(match item {
            ast::Expr::Rollup(parts) => Self::Rollup(lists(parts)),
            ast::Expr::Cube(parts) => Self::Cube(lists(parts)),
            ast::Expr::Function(call) => match &*names::builtin(&call.name) {
                "rollup" => Self::Rollup(arguments(call)?.values.into_iter().map(flattened).collect()),
                "cube" => Self::Cube(arguments(call)?.values.into_iter().map(flattened).collect()),
                "grouping sets" => Self::Sets(arguments(call)?.values),
                "distinct" => Self::Distinct,
                "" => Self::Keys(Vec::new()),
                _ => Self::Keys(vec![item]),
            },
            _ => Self::Keys(flattened(item)),
        })
    }
}

/// The keys in an item such as `(a, (b, c))`.
fn flattened(item: &ast::Expr) -> Vec<&ast::Expr> {
    match item {
        ast::Expr::Tuple(items) => items.iter().flat_map(flattened).collect(),
        ast::Expr::Nested(inner) => flattened(inner),
        _ => vec![item],
    }
}

fn check_count(sets: usize) -> Result<()> {
    if sets > MAX_SETS { Err(too_complex(format!("It has more than {MAX_SETS} grouping sets."))) } else { Ok(()) }
}
