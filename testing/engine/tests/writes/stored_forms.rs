//! Lookups by columns whose values have several stored forms, or that are compared through a cast.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask_in_order};

const COLUMNS: [(&str, &str, &[&str]); 4] = [
    ("kg", "numeric(6, 2)", &["-1.5", "0", "1.50", "1.505", "1.51", "2", "100"]),
    ("price", "numeric", &["-1.50", "-1.5", "0", "0.00", "1.5", "1.50", "1.500", "1.5001", "100"]),
    ("delay", "interval", &["-1 day", "-24 hours", "0", "1 day", "24 hours", "30 days", "1 month", "720 hours"]),
    ("depot", "char(4)", &["", "LA", "LA ", "LA A", "LAX", "LB"]),
];

fn look_up(pair: &mut Pair, query: &str) {
    assert_eq!(ask_in_order(&mut pair.ours, &format!("EXPLAIN {query}")).unwrap()[0], "Lookup", "{query}");
    assert!(pair.run(query));
}

#[test]
fn an_index_finds_every_form_of_a_value() {
    let postgres = Postgres::start();
    let pair = &mut Pair::new(&postgres);
    for (table, ty, values) in COLUMNS {
        let rows = Vec::from_iter(values.iter().cycle().zip(0..30).map(|(value, id)| format!("({id}, '{value}')")));
        assert!(pair.run(&format!("CREATE TABLE {table} (id int, x {ty}); CREATE INDEX ON {table} (x)")));
        assert!(pair.run(&format!("INSERT INTO {table} VALUES (-1, NULL), {}", rows.join(", "))));
        let view = format!("CREATE MATERIALIZED VIEW {table}s AS TABLE {table}; CREATE INDEX ON {table}s (x DESC)");
        [&mut pair.ours, &mut pair.theirs].into_iter().for_each(|client| client.batch_execute(&view).unwrap());
        for from in [table.to_owned(), format!("{table}s")] {
            for value in values {
                for test in ["=", "<", "<=", ">", ">="] {
                    look_up(pair, &format!("SELECT * FROM {from} WHERE x {test} '{value}'"));
                }
                look_up(pair, &format!("SELECT * FROM {from} WHERE x IN ('{value}', NULL, '{}')", values[2]));
            }
            for order in ["x, id", "x DESC, id DESC"] {
                for limit in [1, 4, 9] {
                    look_up(pair, &format!("SELECT * FROM {from} ORDER BY {order} LIMIT {limit}"));
                }
            }
        }
    }
}

#[test]
fn a_prepared_lookup_finds_a_numeric_key_by_any_scale() {
    let postgres = Postgres::start();
    let pair = &mut Pair::new(&postgres);
    assert!(pair.run("CREATE TABLE t (x numeric(6, 2) PRIMARY KEY, y numeric); CREATE INDEX ON t (y)"));
    assert!(pair.run("INSERT INTO t VALUES (1.5, 1.50), (1.51, 1.5), (2, 2.000)"));
    for test in ["x =", "x >", "x <=", "y =", "y <", "y >="] {
        let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| {
            let query = client.prepare(&format!("SELECT 1 FROM t WHERE {test} $1::text::numeric")).unwrap();
            ["2", "1.5", "1.500", "1.505", "2.0", "1e20"].map(|value| client.query(&query, &[&value]).unwrap().len())
        });
        assert_eq!(ours, theirs, "{test}");
    }
}

#[test]
fn a_varchar_supplies_the_key_of_a_text() {
    let postgres = Postgres::start();
    let pair = &mut Pair::new(&postgres);
    assert!(pair.run("CREATE TABLE a (code varchar(9) PRIMARY KEY); CREATE TABLE b (code text PRIMARY KEY, n int)"));
    assert!(pair.run("INSERT INTO a VALUES ('x'), ('y'); INSERT INTO b VALUES ('x', 1), ('x ', 2)"));
    for join in ["a JOIN b", "b JOIN a", "a LEFT JOIN b"] {
        look_up(pair, &format!("SELECT * FROM {join} USING (code) WHERE code = 'x'"));
    }
}
