//! Applies alterations in a random order beneath views and rules of every kind, and compares the outcome with PostgreSQL's.
//!
//! After each step the same statements are also applied to a catalog of the test's own, whose definitions must come out
//! unchanged when they are bound again as at an upgrade.

use deltaflow_catalog::{Catalog, Item};
use deltaflow_model::CommitTime;
use deltaflow_sql::{Statement, parse, rebind};
use deltaflow_tests::postgres::Postgres;
use fastrand::Rng;
use itertools::Itertools;

use crate::pair::{Pair, ask};

const TABLES: &str = "
    CREATE TYPE state AS ENUM ('new', 'done');
    CREATE TABLE t (a int CHECK (t.a <> 7), b int, s state DEFAULT enum_first(NULL::state), CHECK (s <> enum_last(s) OR a < b));
    CREATE TABLE u (a int, c int, d int, label text);
    INSERT INTO u VALUES (1, 1, 2, 'new'), (2, 3, 1, 'l3'), (3, 0, 0, 'l8');
    CREATE VIEW v AS SELECT a, b, s FROM t";
const READERS: [&str; 8] = [
    "SELECT * FROM v",
    "SELECT count(*) FROM (SELECT DISTINCT * FROM v) d",
    "SELECT a, b, d FROM u NATURAL JOIN v",
    "SELECT a, b, d FROM u NATURAL JOIN t",
    "SELECT a FROM u WHERE EXISTS (SELECT FROM v WHERE b > c) AND d IN (SELECT a - d FROM t)",
    "SELECT a, s = enum_last(s) AS last, array_agg(s ORDER BY s) FROM v GROUP BY 1, 2",
    "SELECT label FROM u WHERE label = ANY (enum_range(NULL::state)::text[])",
    "SELECT to_jsonb(u) AS body, to_jsonb(q) AS frozen FROM u, (SELECT * FROM r0) q",
];
const NAMES: [&str; 9] = ["a", "b", "c", "d", "s", "label", "t", "u", "q"];

/// The present names of a table or a view, and of its columns.
struct Named {
    name: String,
    columns: Vec<&'static str>,
}

impl Named {
    fn free_name(&self, rng: &mut Rng) -> &'static str {
        rng.choice(NAMES.into_iter().filter(|name| !self.columns.contains(name)).collect_vec()).unwrap()
    }
}

fn alteration(rng: &mut Rng, step: usize, all: &mut [Named; 3]) -> String {
    let kind = rng.usize(0..9);
    if kind < 4 {
        let item = rng.choice(all.iter_mut()).unwrap();
        if kind == 0 {
            return format!("ALTER TABLE {} RENAME TO n{step}", std::mem::replace(&mut item.name, format!("n{step}")));
        }
        let to = item.free_name(rng);
        let from = std::mem::replace(rng.choice(&mut item.columns).unwrap(), to);
        return format!("ALTER TABLE {} RENAME {from} TO {to}", item.name);
    }
    let [t, _, v] = all;
    match kind {
        4 if t.columns.len() < 7 => {
            t.columns.push(t.free_name(rng));
            format!("ALTER TABLE {} ADD COLUMN {} int", t.name, t.columns.last().unwrap())
        }
        5 if v.columns.len() < 7 => {
            v.columns.push(v.free_name(rng));
            let values = t.columns[..3].iter().chain(t.columns[..2].iter().cycle());
            let outputs = values.zip(&v.columns).map(|(value, name)| format!("{value} AS {name}")).join(", ");
            format!("CREATE OR REPLACE VIEW {} AS SELECT {outputs} FROM {}", v.name, t.name)
        }
        6 => format!("ALTER TYPE state ADD VALUE 'l{step}' {}", rng.choice(["", "BEFORE 'new'"]).unwrap()),
        7 => format!("ALTER TABLE {} ALTER {} SET NOT NULL", t.name, t.columns[0]),
        _ => format!("TRUNCATE {}", t.name),
    }
}

#[test]
fn views_and_rules_mean_what_they_do_in_postgres_after_any_alterations() {
    let postgres = Postgres::start();
    for seed in 0..4 {
        let mut rng = Rng::with_seed(seed);
        let mut pair = Pair::new(&postgres);
        let mut catalog = Catalog::default();
        let mut all = [("t", "a b s"), ("u", "a c d label"), ("v", "a b s")]
            .map(|(name, columns)| Named { name: name.into(), columns: columns.split(' ').collect() });
        assert!(pair.run(TABLES));
        define(&mut catalog, TABLES);
        for (number, query) in READERS.iter().enumerate() {
            let ours = format!("CREATE MATERIALIZED VIEW r{number} AS {query}");
            ask(&mut pair.ours, &ours).unwrap();
            ask(&mut pair.theirs, &ours.replace("MATERIALIZED", "")).unwrap();
            define(&mut catalog, &ours);
        }
        for step in 0..15 {
            let change = alteration(&mut rng, step, &mut all);
            assert!(pair.run(&change), "{change}");
            for state in ["DEFAULT", "'done'"] {
                let [a, b] = [0; 2].map(|_| rng.usize(0..8));
                pair.run(&format!("INSERT INTO {} VALUES ({a}, {b}, {state})", all[0].name));
            }
            (0..READERS.len()).for_each(|number| assert!(pair.run(&format!("TABLE r{number}"))));

            define(&mut catalog, &change);
            let rebinding = rebind(&catalog);
            assert_eq!(rebinding.warnings, [""; 0], "seed {seed}, after {change}");
            assert!(rebinding.draft.tables().eq(catalog.tables()), "seed {seed}, after {change}");
            let keeps_columns = |item: &Item| {
                let names = |item: &Item| item.fields().iter().map(|field| field.name.clone()).collect_vec();
                rebinding.draft.get(item.name()).map(names) == Some(names(item))
            };
            assert!(catalog.items().all(keeps_columns), "seed {seed}, after {change}");
        }
        for number in 0..READERS.len() {
            let verdict = ask(&mut pair.ours, &format!("VERIFY r{number}")).unwrap();
            assert_eq!(verdict[0].split(',').nth(2), Some("0"), "seed {seed}: {verdict:?}");
        }
    }
}

fn define(catalog: &mut Catalog, script: &str) {
    for parsed in parse(script).unwrap() {
        let Statement::Define { edits, .. } = parsed.bind(catalog, &[], CommitTime(0)).unwrap() else { panic!() };
        edits.iter().for_each(|edit| catalog.edit(edit).unwrap());
    }
}
