//! Refuses a query that would cost too much to plan or to start, before it reaches the log or any worker.
//!
//! Workers plan without a budget, since both replicas must reach the same plan for whatever is in the log. So the
//! query is planned once here, on its own, under the caller's [budget of work](deltaflow_scalar::work). Planning it
//! later beside other views takes the same steps with other choices of what to share, and so costs about as much.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Graph, JoinType, Node, NodeId, Operator, Relation};
use deltaflow_model::{Code, CommitTime, Error, Field, Result, Table, TableId, Type, ViewId};
use deltaflow_scalar::{Expr, work};

use crate::Planner;
use crate::lower::carries_errors;
use crate::prepare::{prepare, prepare_view};

/// The maximum number of `UNION ALL` branches once all shared inputs are expanded. A worker passes each branch's rows
/// on separately, at about 1.2 kB a branch. A query that shares nothing reaches the limit on operators first.
const MAX_UNION_BRANCHES: usize = 10_000;
/// The tallest expression that a plan may hold. Workers evaluate, copy and serialise expressions recursively on
/// ordinary threads, whose stacks have 2 MiB. The tests in `testing/crates/sql/hostile.rs` do all of that on 1 MiB.
const MAX_EXPRESSION_HEIGHT: usize = 600;
/// The maximum depth of a relation, in operators. The binder allows 200, and a transaction that reads its own changes
/// adds more below those.
const MAX_RELATION_HEIGHT: usize = 300;
/// The further budget of a query whose errors travel with their rows. That adds columns and operators for which its text
/// does not pay. See `journal/bugs/bug-tools-05-catalog-queries-too-complex.md`.
const CARRYING_UNITS: usize = 120_000_000;

/// Refuses a query that is too costly to plan. `now` is `None` for a materialized view, and the approximate time of
/// execution for an ad-hoc query.
pub fn check_cost(catalog: &Catalog, relation: &Relation, now: Option<CommitTime>) -> Result<()> {
    check_heights(relation)?;
    check_union_branches(catalog, relation)?;
    let relation = with_views_as_tables(relation);

    // In an ad-hoc query, `now()` is a constant if the cluster has one shard and advances if it has several. Try both.
    let moving = if now.is_some() { prepare(&relation, None) } else { prepare_view(&relation, None) };
    let fixed = now.map(|_| prepare(&relation, now)).filter(|fixed| *fixed != moving);
    if carries_errors(&moving) {
        work::grant(CARRYING_UNITS);
    }
    let planner = Planner::default();
    for prepared in fixed.into_iter().chain([moving]) {
        let (graph, _) = planner.plan_unshared(prepared);
        check_expression_heights(graph.iter().flat_map(|(_, node)| expressions(node)))?;
        check_branch_count(max_branches_in_plan(&graph))?;
    }
    Ok(())
}

/// Refuses a query in which `UNION ALL` multiplies its input, counting through the materialized views that it reads.
///
/// With `b = a UNION ALL a` and `c = b UNION ALL b`, `c` has two operators but four branches, and each row of `a`
/// arrives four times. Forty such levels plan in a moment, and then never finish their first row.
pub fn check_union_branches(catalog: &Catalog, relation: &Relation) -> Result<()> {
    let mut of_views = BTreeMap::new();
    for (id, query) in catalog.views_under(relation) {
        of_views.insert(id, union_branches(query, &of_views));
    }
    check_branch_count(union_branches(relation, &of_views))
}

fn check_branch_count(branches: usize) -> Result<()> {
    if branches > MAX_UNION_BRANCHES {
        let detail = format!(
            "With its views and WITH queries written out, it has more than {MAX_UNION_BRANCHES} branches of UNION ALL or FULL JOIN."
        );
        return Err(too_complex(detail).with_hint("Use UNION or GROUP BY between the levels, to merge equal rows."));
    }
    Ok(())
}

/// The largest number of branches that meet anywhere in `relation`, with no operator between them that merges equal
/// rows. `of_views` has that number for each materialized view.
fn union_branches(relation: &Relation, of_views: &BTreeMap<ViewId, usize>) -> usize {
    let mut branches: HashMap<&Relation, usize> = HashMap::new();
    for part in relation.parts() {
        let inputs = part.operator().inputs().into_iter().map(|input| branches[input]);
        let count = match part.operator() {
            Operator::Union { .. } | Operator::Join { kind: JoinType::Full, .. } => inputs.sum(),
            Operator::View { id, .. } => of_views.get(id).copied().unwrap_or(1),
            Operator::Aggregate { .. } | Operator::Distinct { .. } => 1,
            // The planner may do away with any other operator, as it does with a join to a single constant row.
            _ => inputs.max().unwrap_or(1),
        };
        if count > MAX_UNION_BRANCHES {
            return count;
        }
        branches.insert(part, count);
    }
    branches[relation]
}

/// Counts branches as [`union_branches`] does, but in a physical plan, which also has the unions that the planner adds.
/// Both counts are needed, since a trial plan lacks the nodes of the materialized views that it reads.
fn max_branches_in_plan(graph: &Graph) -> usize {
    let mut branches: HashMap<NodeId, usize> = HashMap::new();
    for id in graph.reachable(graph.iter().map(|(id, _)| id)) {
        let node = graph.node(id);
        let inputs = node.inputs().into_iter().map(|input| branches[&input]);
        let count = match node {
            Node::Union(_) => inputs.fold(0, usize::saturating_add),
            // A node that keeps state merges equal rows.
            _ if node.route().is_some() => 1,
            _ => inputs.max().unwrap_or(1),
        };
        branches.insert(id, count);
    }
    branches.into_values().max().unwrap_or(1)
}

/// Puts a table in place of each materialized view, whose own plan was paid for when the view was created.
pub(crate) fn with_views_as_tables(relation: &Relation) -> Relation {
    relation.rewrite(|_, operator| match operator {
        Operator::View { id, types } => {
            let field = |ty: Type| Field { name: String::new(), ty, nullable: true };
            let table = Table::new(TableId(id.0), "", types.into_iter().map(field).collect());
            Operator::Table(Arc::new(table)).into()
        }
        other => other.into(),
    })
}

/// Refuses a relation whose operators or expressions are nested too deeply for the code that walks them recursively.
pub fn check_heights(relation: &Relation) -> Result<()> {
    if relation.height() > MAX_RELATION_HEIGHT {
        let detail = format!("With its views written out, it stacks more than {MAX_RELATION_HEIGHT} operators.");
        return Err(too_complex(detail));
    }
    check_expression_heights(relation.parts().into_iter().flat_map(|part| part.operator().exprs()))
}

fn check_expression_heights<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Result<()> {
    let mut unvisited: Vec<(&Expr, usize)> = exprs.into_iter().map(|expr| (expr, 1)).collect();
    while let Some((expr, depth)) = unvisited.pop() {
        if depth > MAX_EXPRESSION_HEIGHT {
            let detail = format!("It needs an expression that is nested more than {MAX_EXPRESSION_HEIGHT} deep.");
            return Err(too_complex(detail).with_hint("Compute part of the expression in a materialized view."));
        }
        unvisited.extend(expr.children().map(|child| (child, depth + 1)));
    }
    Ok(())
}

fn expressions(node: &Node) -> Vec<&Expr> {
    match node {
        Node::Map { map, .. } | Node::Failures { map, .. } => map.filter.iter().chain(&map.project).collect(),
        Node::Recursion { recursion, .. } => {
            recursion.key.iter().chain(&recursion.step.filter).chain(&recursion.step.project).collect()
        }
        _ => Vec::new(),
    }
}

fn too_complex(detail: String) -> Error {
    Error::new(Code::TooComplex, "the statement is too complex").with_detail(detail)
}
