//! Recorded plans. A story is paragraphs of SQL, each followed by `---` and what it printed. `BLESS=1` rewrites the files.

use std::fs;
use std::path::Path;

use deltaflow_ir::Sharding;
use itertools::Itertools;

use crate::database::Database;

const SCHEMA: &str = include_str!("stories/schema.sql");

#[test]
fn joins() {
    tell("joins");
}

#[test]
fn aggregates() {
    tell("aggregates");
}

#[test]
fn dimensions() {
    tell("dimensions");
}

#[test]
fn derived() {
    tell("derived");
}

#[test]
fn beside_joins() {
    tell("beside_joins");
}

#[test]
fn time() {
    tell("time");
}

#[test]
fn names() {
    tell("names");
}

#[test]
fn windows() {
    tell("windows");
}

#[test]
fn parameterized_plans() {
    tell("parameterized");
}

#[test]
fn live_queries() {
    tell("live");
}

#[test]
fn sharing() {
    tell("sharing");
}

#[test]
fn joins_in_place() {
    tell("in_place");
}

#[test]
fn sharding() {
    tell_of(Database { sharding: Sharding { leaves: 4, root_shards: 2 }, ..Database::with(SCHEMA) }, "sharding");
}

#[test]
fn placement() {
    tell_of(Database { places_per_query: true, ..Database::with(SCHEMA) }, "placement");
}

#[test]
fn light_groupings() {
    let crowd = (1..40).map(|step| format!("CREATE MATERIALIZED VIEW crowd_{step} AS SELECT id % {step} FROM orders"));
    let early = "CREATE MATERIALIZED VIEW early AS SELECT shop, count(*) FROM orders GROUP BY shop";
    let mut database = Database::with(SCHEMA);
    database.define(early).unwrap();
    database.define(&crowd.collect_vec().join(";")).unwrap();
    tell_of(database, "light_groupings");
}

fn tell(name: &str) {
    tell_of(Database::with(SCHEMA), name);
}

fn tell_of(mut database: Database, name: &str) {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../testing/crates/plan/plans/stories/{name}.txt"));
    let recorded = fs::read_to_string(&path).unwrap();
    let told: Vec<String> = recorded.split("\n\n").map(|paragraph| retell(&mut database, paragraph)).collect();
    if std::env::var_os("BLESS").is_some() {
        return fs::write(&path, told.join("\n\n") + "\n").unwrap();
    }
    for (told, recorded) in told.iter().zip(recorded.split("\n\n")) {
        assert!(told == recorded.trim_end(), "{name}.txt has\n\n{recorded}\n\nbut now it would have\n\n{told}\n");
    }
}

fn retell(database: &mut Database, paragraph: &str) -> String {
    let script = paragraph.split("\n---").next().unwrap().trim_end();
    let before = database.nodes();
    let printed = if script.lines().any(|line| line.starts_with("EXPLAIN")) {
        database.explain(script)
    } else {
        database.define(script).map(|_| format!("{:+} nodes", database.nodes() as isize - before as isize))
    };
    let printed = printed.unwrap_or_else(|error| [Some(error.message), error.detail].into_iter().flatten().join("\n"));
    format!("{script}\n---\n{}", printed.trim_end())
}
