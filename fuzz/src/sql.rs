//! SQL text, all the way from parsing to a plan, against a catalog with a column of every type.

use std::sync::LazyLock;

use deltaflow_model::{CommitTime, Op, Result, Table, Value};
use deltaflow_plan::{Catalog, Cut, Planner, choose_plans, explain};
use deltaflow_sql::{Parsed, Source, Statement, Write, parse};

pub(crate) const SCHEMA: &str = include_str!("schema.sql");
const NOW: CommitTime = CommitTime(1_800_000_000_000);

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let mut catalog = Catalog::default();
    parse(SCHEMA).unwrap().iter().for_each(|statement| run(statement, &mut catalog).unwrap());
    catalog
});

pub(crate) fn script(bytes: &[u8]) {
    let mut catalog = CATALOG.clone();
    for statement in parse(&String::from_utf8_lossy(bytes)).unwrap_or_default() {
        run(&statement, &mut catalog).ok();
    }
}

pub(crate) fn each_table(decode: impl Fn(&Table, Op)) {
    for (table, op) in CATALOG.tables().zip([Op::Upsert, Op::Delete]) {
        decode(table, op);
    }
}

fn run(statement: &Parsed, catalog: &mut Catalog) -> Result<()> {
    let parameters =
        Vec::from_iter(statement.describe(catalog, &[])?.parameters.into_iter().map(|ty| (Value::Null, ty)));
    match statement.bind(catalog, &parameters, NOW)? {
        Statement::Define { edits, .. } => {
            edits.iter().try_for_each(|edit| catalog.edit(edit))?;
            choose_plans(catalog);
            planner(catalog);
        }
        Statement::Select { source: Source::Query { relation, .. }, .. }
        | Statement::Write(Write { source: Source::Query { relation, .. }, .. }) => {
            planner(catalog).query(&relation, Some(NOW))?;
            explain(catalog, &relation, Cut { leaves: 2, mergers: 1 }, true)?;
        }
        Statement::Explain { relation, verbose } => drop(explain(catalog, &relation, Cut::WHOLE, verbose)?),
        _ => {}
    }
    Ok(())
}

fn planner(catalog: &Catalog) -> Planner {
    let mut planner = Planner::default();
    planner.follow(catalog);
    planner
}
