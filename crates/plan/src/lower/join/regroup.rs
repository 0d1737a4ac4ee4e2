//! Moves semi joins, anti joins and inner joins below the joins that multiply rows.
//!
//! `order.rs` orders only inner joins that are next to each other, and a semi, anti or left join ends such a block. This
//! pass runs before lowering. It takes a tree of joins apart into *inputs*, which are joined by inner joins, and
//! *attachments*, which are semi, anti and left joins whose condition reads one input. It then builds the tree again:
//!
//! ```text
//! (a JOIN b ON truck) SEMI JOIN watch ON a.parcel   becomes   (a SEMI JOIN watch) JOIN b
//! (a LEFT JOIN b ON truck) JOIN watch ON a.parcel   becomes   (a JOIN watch) LEFT JOIN b
//! ```
//!
//! A tree in which every join looks up at most one row is left as written, since other queries may share its joins.
//!
//! Invariant: no attachment whose condition can fail is moved.

use std::collections::{BTreeSet, HashMap, HashSet};

use deltaflow_ir::{JoinType, Operator, Ranking, Relation};
use deltaflow_scalar::{Expr, work};

use crate::exprs::{as_column, as_equality, conjuncts, inline};
use crate::lower::barriers;

/// Returns an equivalent relation in which the joins that remove rows come before those that multiply them.
pub(in crate::lower) fn regroup_joins(relation: &Relation) -> Relation {
    let is_attachment = |part: &&Relation| {
        matches!(part.operator(), Operator::Join { kind: JoinType::Left | JoinType::Semi | JoinType::Anti, .. })
    };
    if !relation.parts().iter().any(is_attachment) {
        return relation.clone();
    }
    let [barriers, _] = barriers::find(relation);
    Regrouping { barriers, done: HashMap::new() }.regroup(relation)
}

/// The state of one pass over a query.
struct Regrouping {
    /// The parts that are never taken apart for their readers, because that could take exponential time.
    barriers: HashSet<Relation>,
    done: HashMap<Relation, Relation>,
}

/// A tree of joins, filters and projections that has been taken apart. All its columns are numbered consecutively.
#[derive(Default)]
struct JoinTree {
    inputs: Vec<Numbered>,
    /// The attachments, each after those whose columns it reads.
    attachments: Vec<Attachment>,
    /// The terms of all filters and inner join conditions.
    terms: Vec<Expr>,
    /// For each column, the position of the input that has it, or to which its attachment belongs.
    owners: Vec<usize>,
}

/// A relation, with the tree's number for each of its columns.
#[derive(Clone)]
struct Numbered {
    relation: Relation,
    columns: Vec<usize>,
}

/// A semi, anti or left join whose condition reads only its right side, one input and that input's other attachments.
struct Attachment {
    input: usize,
    kind: JoinType,
    right: Numbered,
    on: Expr,
}

impl Regrouping {
    fn regroup(&mut self, relation: &Relation) -> Relation {
        if let Some(done) = self.done.get(relation) {
            return done.clone();
        }
        let mut tree = JoinTree::default();
        let regrouped = match self.take_apart(relation, &mut tree) {
            Some(outputs) => self.rebuild(tree, outputs).unwrap_or_else(|| self.regroup_leaves(relation)),
            None => relation.operator().map_inputs(|input| self.regroup(input)).into(),
        };
        self.done.insert(relation.clone(), regrouped.clone());
        regrouped
    }

    /// Keeps the joins at the top of `relation` as they are, and regroups the relations that they read.
    fn regroup_leaves(&mut self, relation: &Relation) -> Relation {
        let attached = match relation.operator() {
            Operator::Join { right, kind, .. } if *kind != JoinType::Inner => Some(right),
            _ => None,
        };
        let regroup_input = |input: &Relation| match self.is_in_tree(input) && attached != Some(input) {
            true => self.regroup_leaves(input),
            false => self.regroup(input),
        };
        relation.operator().map_inputs(regroup_input).into()
    }

    /// Whether `relation` is a join that its reader may take apart, perhaps below filters and projections.
    fn is_in_tree(&self, relation: &Relation) -> bool {
        !self.barriers.contains(relation) && self.has_join_on_top(relation)
    }

    fn has_join_on_top(&self, relation: &Relation) -> bool {
        work::spend(size_of::<Relation>());
        match relation.operator() {
            Operator::Filter { input, .. } | Operator::Project { input, .. } => self.is_in_tree(input),
            operator => matches!(operator, Operator::Join { kind, .. } if *kind != JoinType::Full),
        }
    }

    /// Adds the joins at the top of `relation` to `tree`, and returns its columns as expressions over the tree's.
    /// Returns `None` if there is no join, or if some semi, anti or left join is not an attachment.
    fn take_apart(&self, relation: &Relation, tree: &mut JoinTree) -> Option<Vec<Expr>> {
        let descend = |input: &Relation, tree: &mut JoinTree| match self.is_in_tree(input) {
            true => self.take_apart(input, tree),
            false => Some(tree.add_input(input)),
        };
        if !self.has_join_on_top(relation) {
            return None;
        }
        match relation.operator() {
            Operator::Filter { input, predicate } => {
                let columns = descend(input, tree)?;
                tree.terms.extend(conjuncts([inline(predicate, &columns)]));
                Some(columns)
            }
            Operator::Project { input, exprs } => {
                let columns = descend(input, tree)?;
                Some(exprs.iter().map(|expr| inline(expr, &columns)).collect())
            }
            Operator::Join { left, right, kind: JoinType::Inner, on } => {
                let columns = [descend(left, tree)?, descend(right, tree)?].concat();
                tree.terms.extend(conjuncts([inline(on, &columns)]));
                Some(columns)
            }
            Operator::Join { left, right, kind, on } => {
                let columns = descend(left, tree)?;
                tree.attach(columns, *kind, right, on)
            }
            _ => None,
        }
    }

    /// Builds the tree in its new order, with `outputs` as its columns. Returns `None` if the written order is as good.
    fn rebuild(&mut self, mut tree: JoinTree, outputs: Vec<Expr>) -> Option<Relation> {
        tree.tighten();

        // A left join that multiplies rows waits until the inputs have been joined, and so do the joins that read it.
        let mut late_columns: BTreeSet<usize> = BTreeSet::new();
        let mut is_late = |attachment: &mut Attachment| {
            let multiplies = attachment.kind == JoinType::Left
                && !attachment.right.is_looked_up_by(&conjuncts([attachment.on.clone()]));
            let waits = multiplies || !attachment.on.columns().is_disjoint(&late_columns);
            late_columns.extend(attachment.right.columns.iter().filter(|_| waits));
            waits
        };
        let late: Vec<Attachment> = tree.attachments.extract_if(.., &mut is_late).collect();
        let early = tree.attachments;

        // An inner join cannot go first if its condition needs the columns of a late join.
        let needs_late_join = |term: &Expr| {
            let columns = term.columns();
            let owners: BTreeSet<usize> = columns.iter().map(|&column| tree.owners[column]).collect();
            owners.len() > 1 && !columns.is_disjoint(&late_columns)
        };
        let inner_joins_multiply = tree.inputs.iter().filter(|input| !input.is_looked_up_by(&tree.terms)).count() > 1;
        let overtakes_inner_join = inner_joins_multiply && !early.is_empty();
        let overtakes_left_join =
            !late.is_empty() && (tree.inputs.len() > 1 || early.iter().any(|early| early.kind != JoinType::Left));
        if !(overtakes_inner_join || overtakes_left_join) || tree.terms.iter().any(needs_late_join) {
            return None;
        }

        // All the terms go on top. Lowering pushes each of them down again as far as it may go.
        let mut inputs: Vec<Numbered> = tree.inputs.iter().map(|input| self.regrouped(input)).collect();
        for Attachment { input, kind, right, on } in early {
            inputs[input] = inputs[input].join(&self.regrouped(&right), kind, on);
        }
        let joined =
            inputs.into_iter().reduce(|left, right| left.join(&right, JoinType::Inner, Expr::boolean(true)))?;
        let all = late.into_iter().fold(joined, |all, late| all.join(&self.regrouped(&late.right), late.kind, late.on));
        let predicate = relocate(Expr::and(tree.terms), &all.columns);
        let outputs = outputs.into_iter().map(|output| relocate(output, &all.columns)).collect();
        Some(all.relation.filter(predicate).project(outputs))
    }

    fn regrouped(&mut self, numbered: &Numbered) -> Numbered {
        Numbered { relation: self.regroup(&numbered.relation), columns: numbered.columns.clone() }
    }
}

impl JoinTree {
    fn add_input(&mut self, relation: &Relation) -> Vec<Expr> {
        let input = self.number(relation);
        self.owners.extend(input.columns.iter().map(|_| self.inputs.len()));
        let columns = input.exprs();
        self.inputs.push(input);
        columns
    }

    /// Adds a semi, anti or left join whose left side has the columns `left`, and returns the join's columns.
    fn attach(&mut self, left: Vec<Expr>, kind: JoinType, right: &Relation, on: &Expr) -> Option<Vec<Expr>> {
        let right = self.number(right);
        let both = [left.clone(), right.exprs()].concat();
        let on = inline(on, &both);
        let owners: BTreeSet<usize> =
            on.columns().iter().filter_map(|&column| self.owners.get(column)).copied().collect();
        if owners.len() > 1 || on.can_fail() || on.mentions_now() {
            return None;
        }

        // A condition that reads no left column may belong to any input of the left side, and the last one added is one.
        let input = owners.first().copied().unwrap_or(self.inputs.len() - 1);
        self.owners.extend(right.columns.iter().map(|_| input));
        self.attachments.push(Attachment { input, kind, right, on });
        Some(if kind == JoinType::Left { both } else { left })
    }

    /// Gives the columns of `relation` the next numbers. The caller must then add their owners.
    fn number(&self, relation: &Relation) -> Numbered {
        Numbered { relation: relation.clone(), columns: (self.owners.len()..).take(relation.width()).collect() }
    }

    /// Turns each left join whose padded rows a term would remove into an input. A left join that another attachment
    /// reads stays as it is, since that attachment would then belong to two inputs.
    fn tighten(&mut self) {
        for at in (0..self.attachments.len()).rev() {
            let Attachment { kind, right, .. } = &self.attachments[at];
            let is_padded = |column| right.columns.contains(&column);
            let is_read = self.attachments[at + 1..].iter().any(|later| later.on.columns().into_iter().any(is_padded));
            if *kind == JoinType::Left && !is_read && self.terms.iter().any(|term| term.rejects_null(&is_padded)) {
                let Attachment { right, on, .. } = self.attachments.remove(at);
                right.columns.iter().for_each(|&column| self.owners[column] = self.inputs.len());
                self.inputs.push(right);
                self.terms.extend(conjuncts([on]));
            }
        }
    }
}

impl Numbered {
    fn exprs(&self) -> Vec<Expr> {
        self.columns.iter().zip(self.relation.types()).map(|(&column, &ty)| Expr::Column(column, ty)).collect()
    }

    /// Joins with `right` by a condition over the tree's columns.
    fn join(&self, right: &Self, kind: JoinType, on: Expr) -> Self {
        let mut columns = [&self.columns[..], &right.columns].concat();
        let relation = self.relation.clone().join(right.relation.clone(), kind, relocate(on, &columns));
        columns.truncate(relation.width());
        Self { relation, columns }
    }

    /// Whether the equalities among `terms` leave at most one of these rows for each combination of the other rows.
    fn is_looked_up_by(&self, terms: &[Expr]) -> bool {
        work::spend(terms.len() * self.columns.len());
        let position = |column| self.columns.iter().position(|&own| own == column);
        let is_foreign = |expr: &Expr| expr.columns().into_iter().all(|column| position(column).is_none());
        let sides = terms.iter().filter_map(as_equality).flat_map(|(a, b, _)| [(a, b), (b, a)]);
        let fixed = sides.filter(|(_, other)| is_foreign(other)).filter_map(|(own, _)| position(as_column(own)?));
        is_unique_on(&self.relation, &fixed.collect())
    }
}

/// Rewrites an expression over the tree's columns to read a relation that has these `columns`.
fn relocate(expr: Expr, columns: &[usize]) -> Expr {
    expr.remap(|column| columns.iter().position(|&own| own == column).expect("the relation has the column"))
}

/// Whether it is certain that no two rows of `relation` agree on all of `columns`.
pub(crate) fn is_unique_on(relation: &Relation, columns: &BTreeSet<usize>) -> bool {
    let covers = |key: &[usize]| key.iter().all(|column| columns.contains(column));
    match relation.operator() {
        Operator::Table(table) => !table.key.is_empty() && covers(&table.key),
        Operator::Constant { rows, .. } => rows.len() <= 1,
        Operator::Aggregate { keys, .. } => covers(&Vec::from_iter(0..keys.len())),
        Operator::Distinct { input } => covers(&Vec::from_iter(0..input.width())),
        Operator::Top { window, limit: Some(1), .. } => window.ranking == Ranking::RowNumber && covers(&window.group),
        Operator::Project { input, exprs } => {
            is_unique_on(input, &columns.iter().filter_map(|&column| as_column(&exprs[column])).collect())
        }
        Operator::Filter { input, .. } | Operator::Join { left: input, kind: JoinType::Semi | JoinType::Anti, .. } => {
            is_unique_on(input, columns)
        }
        _ => false,
    }
}
