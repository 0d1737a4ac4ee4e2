//! `SHOW ERRORS`: finds the rows that break a view, or that it skips.
//!
//! A view's errors have only a message, so that its operators need carry nothing more. The rows are found by one query, which
//! takes the view as if it skipped them, and traces the rows that each skip leaves out back to their tables.
//!
//! Invariant: every error that the view has is listed, with or without a row, and no other. See `journal/skipping-rows-that-fail.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use deltaflow_catalog::{Catalog, View};
use deltaflow_cluster::Content;
use deltaflow_ir::{JoinType, Lineage, Operator, Ranking, Relation, Skip, Window};
use deltaflow_log::Position;
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, Error, Result, SortKey, Type, Value, ValueRef, ViewId};
use deltaflow_plan::check_cost;
use deltaflow_scalar::{Expr, Function};
use deltaflow_sql::{Statement, skipping_errors};
use itertools::Itertools;

use crate::Gateway;
use crate::offload::offload;
use crate::read::Answer;

/// The most rows that are listed.
const MAX_ROWS: usize = 1000;
/// A text is cut to this many characters.
const MAX_CHARACTERS: i64 = 1000;
/// The most members that one call of `jsonb_build_object` takes.
const MEMBERS_PER_CALL: usize = 50;

impl Gateway {
    /// Lists the errors of a view, each with its table and its row.
    pub(crate) async fn failing_rows(&self, head: Position, id: ViewId) -> Result<Answer> {
        let view = head.catalog.view(id).expect("it was just bound").clone();
        let replicas = &self.replicas;
        let Content { mut time, errors, .. } = match view.materialized {
            true => replicas.while_live(async { replicas.view(id, head.time).await?.read(head.time).await }).await?,
            false => {
                replicas
                    .while_live(replicas.query(head.catalog.guarded(view.relation.clone()), head.time, None))
                    .await?
            }
        };
        let errors = errors.into_iter().filter(|(copies, _)| *copies > 0).map(|(_, error)| error);
        let errors = Vec::from_iter(errors.take(MAX_ROWS));
        let mut listed = Vec::new();
        if !errors.is_empty() || self.skipped_rows(&head.catalog, &view, time).await > 0 {
            let catalog = head.catalog.clone();
            let wanted = errors.clone();
            let plan =
                move || query(&catalog, &view, &wanted).map(|it| check_cost(&catalog, &it, Some(time)).map(|_| it));
            let too_complex = |why| Error::new(Code::TooComplex, format!("the rows cannot be looked for: {why}"));
            if let Some(query) = offload(|| contain(plan)).await.map_err(too_complex)?.transpose()? {
                let found = replicas.while_live(replicas.query(query, time, None)).await?;
                time = found.time;
                let rows = offload(move || found.rows.to_chunk()).await;
                let line = |row| (Vec::from_iter(rows.row(row).map(ValueRef::to_value)), rows.diffs()[row]);
                listed.extend((0..rows.len()).map(line));
            }
        }
        for (line, _) in &mut listed {
            let Value::Bytes(description) = &line[0] else { unreachable!("a row that fails has an error") };
            line[0] = String::from_utf8_lossy(description).split_once(' ').map_or("", |(_, message)| message).into();
        }
        // These are the errors of no single row, such as that of a sum which overflows.
        let known = BTreeSet::from_iter(listed.iter().map(|(line, _)| line[0].clone()));
        let others = errors.iter().map(|error| Value::from(&*error.message)).filter(|it| !known.contains(it));
        let room = MAX_ROWS.saturating_sub(listed.iter().map(|(_, copies)| *copies as usize).sum());
        listed.extend(others.take(room).map(|message| (vec![message, Value::Null, Value::Null, 0.into()], 1)));
        let fields = Statement::error_fields();
        let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
        Ok(Answer { time, rows: Chunk::from_rows(&layouts, listed).sort(&[SortKey::ascending(3)]).into(), fields })
    }
}

/// The query for the rows that `view` skips, and for those that cause one of its `errors`. It has the columns of the answer, with
/// the [description](Expr::failure) of each error for its message.
fn query(catalog: &Catalog, view: &View, errors: &[Error]) -> Option<Relation> {
    let mut inlined: HashMap<ViewId, Relation> = HashMap::new();
    let mut skipped = HashSet::new();
    for id in catalog.views_under(&view.relation).into_keys().chain([view.id]) {
        let View { relation, resolution, .. } = &**catalog.view(id).expect("whatever a view reads exists");
        let lenient = if resolution.skips_errors { relation.clone() } else { skipping_errors(relation) };
        let whole = lenient.rewrite(|_, operator| match operator {
            Operator::View { id, .. } => inlined[&id].clone(),
            other => other.into(),
        });
        if resolution.skips_errors {
            // The skips of the views beneath it are not its own.
            let beneath = relation.views().flat_map(|read| inlined[&read].skips());
            let beneath = HashSet::<_>::from_iter(beneath.map(|it| (it.input, it.exprs)));
            skipped.extend(whole.skips().into_iter().map(|it| (it.input, it.exprs)).filter(|it| !beneath.contains(it)));
        }
        inlined.insert(id, whole);
    }
    let described = errors.iter().map(|error| vec![Value::from(&*Expr::description_of(error))]);
    let raised = Relation::from(Operator::Constant { types: vec![Type::Text], rows: described.collect() });
    let mut inputs = Vec::new();
    for Skip { input, exprs } in inlined[&view.id].skips() {
        let is_skipped = skipped.contains(&(input.clone(), exprs.clone()));
        let lineages = input.lineages();
        for rows in exprs.iter().flat_map(|expr| rows_failing(catalog, &input, &lineages, expr)) {
            let rows = rows.extend([Expr::boolean(is_skipped)]);
            let is_raised = same(rows.column(0), Expr::Column(rows.width(), Type::Text));
            inputs.push(if is_skipped { rows } else { rows.join(raised.clone(), JoinType::Semi, is_raised) });
        }
    }
    let window = Window { group: Vec::new(), order: vec![SortKey::ascending(3)], ranking: Ranking::RowNumber };
    let all = (!inputs.is_empty()).then(|| Operator::Union { inputs }.into())?;
    Some(Operator::Top { input: all, window, offset: 0, limit: Some(MAX_ROWS as u64) }.into())
}

/// Queries for the error, the table and the row behind each of the `rows` on which `expr` fails.
fn rows_failing(catalog: &Catalog, rows: &Relation, lineages: &[Lineage], expr: &Expr) -> Vec<Relation> {
    let failing = |rows: Relation, expr: &Expr| rows.filter(!expr.clone().failure().test_null());
    let table_of = |lineage: &Lineage| catalog.table(lineage.table.id).expect("whatever a view reads exists");
    let read = expr.columns();
    let mut queries = Vec::new();
    for lineage in lineages.iter().filter(|_| !read.is_empty()) {
        let Some(own) = lineage.restate(expr) else { continue };
        // A column that is not read may fail, and nothing has skipped those rows.
        let traced = lineage.columns.iter().enumerate().filter_map(|(at, it)| Some((at, it.clone()?)));
        let (positions, values): (Vec<usize>, Vec<Expr>) =
            traced.filter(|(at, it)| read.contains(at) || !it.can_fail()).unzip();
        let reached = failing(rows.clone(), expr).select(positions);
        let source = Relation::from(Operator::Table(lineage.table.clone()));
        let equal =
            |(at, value): (usize, Expr)| same(value.or_null(), Expr::Column(source.width() + at, reached.types()[at]));
        let on = Expr::and(values.into_iter().enumerate().map(equal));
        let reaches = Expr::and(lineage.conditions.iter().map(|it| it.clone().or_null()).chain([Expr::boolean(true)]));
        let table = table_of(lineage);
        let members = (0..source.width()).filter(|&at| table.is_visible(at));
        let row = object(members.map(|at| (table.fields[at].name.clone(), source.column(at))));
        let found = failing(source.clone().filter(reaches), &own).join(reached.clone(), JoinType::Semi, on);
        queries.push(found.project(vec![own.failure(), text(&table.name), row]));
    }
    if !queries.is_empty() {
        return queries;
    }
    // The row is a group, or is made of several tables' rows. It is shown by the columns that it has of those, and by the operands.
    let tables = BTreeSet::from_iter(lineages.iter().map(|lineage| &table_of(lineage).name));
    let mut members = BTreeMap::new();
    for (lineage, at) in lineages.iter().cartesian_product(0..rows.width()) {
        let table = table_of(lineage);
        if let Some(Expr::Column(column, _)) = lineage.columns[at]
            && table.is_visible(column)
        {
            let name = &table.fields[column].name;
            members.entry(at).or_insert(if tables.len() > 1 { format!("{}.{name}", table.name) } else { name.clone() });
        }
    }
    let unnamed = Vec::from_iter(read.into_iter().filter(|at| !members.contains_key(at)));
    members.extend(unnamed.into_iter().zip(1..).map(|(at, number)| (at, format!("operand {number}"))));
    let row = object(members.into_iter().map(|(at, name)| (name, rows.column(at))));
    let names = if tables.is_empty() { Expr::null(Type::Text) } else { text(&tables.iter().join(", ")) };
    vec![failing(rows.clone(), expr).project(vec![expr.clone().failure(), names, row])]
}

/// A `jsonb` object of those `members` that have such a form.
fn object(members: impl Iterator<Item = (String, Expr)>) -> Expr {
    let build = |arguments| Expr::call("jsonb_build_object", arguments);
    let pair = |(name, value): (String, Expr)| {
        let length = Expr::Literal(MAX_CHARACTERS.into(), Type::Int4);
        let value = if value.ty() == Type::Text { Expr::call("left", vec![value, length]).ok()? } else { value };
        Some(vec![text(&name), value]).filter(|pair| build(pair.clone()).is_ok())
    };
    let pairs = Vec::from_iter(members.filter_map(pair));
    let parts = pairs.chunks(MEMBERS_PER_CALL).filter_map(|pairs| build(pairs.concat()).ok());
    let whole = parts.reduce(|first, next| Expr::call("||", vec![first, next]).expect("objects can be joined"));
    whole.map_or(Expr::null(Type::Jsonb), Expr::or_null)
}

fn text(text: &str) -> Expr {
    Expr::Literal(text.into(), Type::Text)
}

fn same(this: Expr, that: Expr) -> Expr {
    Expr::Call(Function::Same, vec![this, that], Type::Bool)
}
