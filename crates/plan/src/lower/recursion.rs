//! Lowers `WITH RECURSIVE` to one node, which runs on one worker. See `journal/recursion.md`.

use deltaflow_ir::{Node, Recursion, Relation, Route, RoutedInput};
use deltaflow_model::Type;
use deltaflow_scalar::drift::MAX_DRIFT_DAYS;
use deltaflow_scalar::{Expr, Map};

use super::context::Lowering;
use super::join::{Key, take_right_terms};
use super::request::columns_read;
use super::stream::Stream;
use crate::exprs::{conjuncts, inline};

impl Lowering<'_> {
    /// Lowers a recursion whose `step` reads a row followed by an edge.
    pub(super) fn recursion(&mut self, seed: &Relation, edges: &Relation, mut step: Map, all: bool) -> Stream {
        // A step reads its own results, so the dates in them may have drifted as far as any can.
        for next in &mut step.project {
            next.limit_drift(MAX_DRIFT_DAYS);
        }

        // `UNION` compares canonical values, such as 1 for both 1.0 and 1.00. The values themselves follow those.
        let own = seed.columns();
        let is_payload = |column: &usize| !all && own[*column].clone().canonical() != own[*column];
        let payload = Vec::from_iter((0..own.len()).filter(is_payload));
        let mut stored = own.clone();
        for &column in &payload {
            stored[column] = own[column].clone().canonical();
            stored.push(own[column].clone());
        }
        let width = stored.len();
        let position = |column: usize| match payload.binary_search(&column) {
            Ok(at) => own.len() + at,
            Err(_) if column < own.len() => column,
            Err(_) => column + payload.len(),
        };
        step.project = stored.iter().map(|expr| inline(expr, &step.project)).collect();
        step.filter.iter_mut().chain(&mut step.project).for_each(|expr| *expr = expr.clone().remap(position));
        let types = Vec::from_iter(stored.iter().map(Expr::ty));

        // Split the condition into a filter on the edges, the keys that find a row's edges, and the rest.
        let mut terms = conjuncts(step.filter);
        let mut filter = take_right_terms(&mut terms, width);
        step.filter = terms.extract_if(.., |term| term.can_fail()).collect();
        let keys = Key::take_all(&mut terms, width);
        step.filter.extend(terms);
        filter.extend(keys.iter().filter(|key| !key.nulls_match).map(|key| !key.right.clone().test_null()));

        // An edge is stored as its key followed by the columns that the step reads.
        let read: Vec<usize> = columns_read(&step).split_off(&width).into_iter().collect();
        let (key, mut project): (Vec<Expr>, Vec<Expr>) = keys.into_iter().map(|key| (key.left, key.right)).unzip();
        project.extend(read.iter().map(|column| edges.column(column - width)));
        let moved = |column| read.binary_search(&column).map_or(column, |at| width + key.len() + at);
        step.filter.iter_mut().chain(&mut step.project).for_each(|expr| *expr = expr.clone().remap(moved));

        // The node has one input, so seeds and edges are padded to the same columns, tagged, and united.
        let seeds = self.lower(seed, Map { filter: Vec::new(), project: stored });
        let edges = self.lower(edges, Map { filter: conjuncts(filter), project });
        let nulls = |side: &Stream| side.types().into_iter().map(Expr::null).collect::<Vec<_>>();
        let both = vec![
            seeds.with_project([seeds.map.project.clone(), nulls(&edges), vec![Expr::boolean(false)]].concat()),
            edges.with_project([nulls(&seeds), edges.map.project.clone(), vec![Expr::boolean(true)]].concat()),
        ];
        let both = self.union(both);
        let input = RoutedInput { node: self.materialize(&both), route: Route::Hash(Vec::new()) };
        let recursion = Recursion { key, step, all, payload: payload.len() };
        let mut rows = Stream::of(self.add(Node::Recursion { input, recursion }), &types);

        // Leave out the rows that report failed steps.
        rows.map.filter.push(Expr::Column(width, Type::Int8).test_null());
        rows.select((0..own.len()).map(position))
    }
}
