//! Random changes to a table with a key and to one without, alone and in transactions, and the ways to get them wrong.

use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, server};

const SCHEMA: &str = "
    CREATE TABLE keyed (a int, b text, n int, PRIMARY KEY (a, b));
    CREATE TABLE bag (a int, b text, n int)";
const TABLES: [&str; 2] = ["keyed", "bag"];

#[test]
fn random_changes_have_the_effects_that_they_have_in_postgresql() {
    let postgres = Postgres::start();
    for batch in Vec::from_iter(seeds(0..8)).chunks(8) {
        std::thread::scope(|threads| {
            batch.iter().for_each(|&seed| {
                _ = threads.spawn({
                    let postgres = &postgres;
                    move || play(&Dice::new(seed), Pair::new(postgres))
                })
            })
        });
    }
}

#[test]
fn mistakes_are_refused_as_postgresql_refuses_them() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run(SCHEMA);
    pair.run("INSERT INTO keyed VALUES (1, 'x', 0), (2, 'x', 5)");
    for mistake in [
        "UPDATE nothing SET n = 1",
        "UPDATE keyed SET m = 1",
        "UPDATE keyed SET n = 1, n = 2",
        "UPDATE keyed SET n = b",
        "UPDATE keyed SET n = 'many'",
        "UPDATE keyed SET n = 1 / n",
        "UPDATE keyed SET n = sum(n)",
        "UPDATE keyed SET n = rank() OVER ()",
        "UPDATE keyed SET (a, n) = (1, 2, 3)",
        "UPDATE keyed SET n = (SELECT n FROM keyed)",
        "UPDATE keyed SET a = NULL",
        "UPDATE keyed SET a = 7",
        "UPDATE keyed SET a = 2 WHERE a = 1",
        "UPDATE keyed SET n = 1 FROM keyed",
        "UPDATE keyed SET n = a FROM bag",
        "UPDATE keyed k SET n = keyed.n",
        "DELETE FROM keyed WHERE n",
        "DELETE FROM keyed RETURNING count(*)",
        "INSERT INTO keyed VALUES (1, 'x', 1) ON CONFLICT (a) DO NOTHING",
        "INSERT INTO bag VALUES (1, 'x', 1) ON CONFLICT (a) DO NOTHING",
        "INSERT INTO keyed VALUES (1, 'x', 1) ON CONFLICT DO UPDATE SET n = 1",
        "INSERT INTO keyed VALUES (1, 'x', 1) ON CONFLICT (a, b) DO UPDATE SET n = n + 1",
        "INSERT INTO keyed VALUES (9, 'x', 1), (9, 'x', 2) ON CONFLICT (a, b) DO UPDATE SET n = 3",
        "INSERT INTO keyed VALUES (1, 'x', 1), (1, 'x', 1) ON CONFLICT (a, b) DO UPDATE SET n = 3",
        "INSERT INTO keyed VALUES (NULL, 'x', 1) ON CONFLICT DO NOTHING",
        "INSERT INTO keyed VALUES (1, 'x', 1) ON CONFLICT DO NOTHING RETURNING excluded.n",
        "DELETE FROM keyed; UPDATE bag SET n = b",
    ] {
        assert!(!pair.run(mistake), "{mistake}");
    }
    pair.run("TABLE keyed");
}

#[test]
fn parameters_take_the_types_of_the_columns() {
    let server = server();
    let mut ours = server.connect().unwrap();
    ours.batch_execute(SCHEMA).unwrap();
    let upsert = "INSERT INTO keyed VALUES ($1, $2, $3) ON CONFLICT (a, b) DO UPDATE SET n = keyed.n + $3 RETURNING n";
    for total in [5, 10] {
        assert_eq!(ours.query_one(upsert, &[&1, &"x", &5]).unwrap().get::<_, i32>(0), total);
    }
    assert_eq!(ours.execute("UPDATE keyed SET n = $1 WHERE b = $2", &[&3, &"x"]).unwrap(), 1);
    assert_eq!(ours.query_one("DELETE FROM keyed WHERE n = $1 RETURNING b", &[&3]).unwrap().get::<_, &str>(0), "x");
}

fn play(dice: &Dice, mut pair: Pair) {
    pair.run(SCHEMA);
    for _ in 0..12 {
        let is_block = dice.percent(60);
        if is_block {
            pair.run("BEGIN; SAVEPOINT s");
        }
        for _ in 0..if is_block { 5 } else { 2 } {
            if is_block && dice.percent(30) {
                pair.run(dice.pick(&["SAVEPOINT s", "SAVEPOINT s; UPDATE bag SET n = b", "DELETE FROM bag"]));
                pair.run("ROLLBACK TO s");
            }
            pair.run(&change(dice));
            pair.run(&format!("TABLE {}", dice.pick(&TABLES)));
        }
        if is_block {
            pair.run(if dice.percent(80) { "COMMIT" } else { "ROLLBACK" });
        }
        TABLES.iter().for_each(|table| _ = pair.run(&format!("TABLE {table}")));
    }
}

fn change(dice: &Dice) -> String {
    let table = dice.pick(&TABLES);
    let other = dice.pick(&TABLES);
    let returning = dice.pick(&["", " RETURNING *", " RETURNING t.n + 1, (SELECT count(*) FROM bag WHERE a = t.a)"]);
    let condition = condition(dice, other);
    let value = value(dice, other);
    // Whichever match is taken, the row comes out the same.
    let matched = format!("o.a = t.a AND o.n < {}", dice.roll(5));
    match dice.roll(9) {
        0 | 1 => format!("INSERT INTO bag AS t VALUES {}{returning}", dice.several(1..=6, || row(dice)).join(", ")),
        2 => {
            let rows = dice.several(1..=6, || row(dice)).join(", ");
            format!("INSERT INTO {table} AS t VALUES {rows} ON CONFLICT DO NOTHING{returning}")
        }
        3 => format!(
            "INSERT INTO keyed AS t SELECT a, b, max(n) FROM {other} GROUP BY a, b \
             ON CONFLICT (b, a) DO UPDATE SET b = excluded.b, n = excluded.n + {value} WHERE {condition}{returning}"
        ),
        4 => format!("UPDATE {table} t SET n = {value} WHERE {condition}{returning}"),
        // PostgreSQL checks keys a row at a time, so they move to where no other is.
        5 => format!("UPDATE {table} t SET (b, n) = (b || '{}', a) WHERE {condition}{returning}", dice.roll(1 << 30)),
        6 => format!("UPDATE {table} t SET n = o.a + t.n FROM {other} o WHERE {matched} RETURNING t.*, o.a"),
        7 => format!("DELETE FROM {table} t WHERE {condition} AND a < 3{returning}"),
        _ => format!("WITH o AS (SELECT * FROM {other}) DELETE FROM {table} t USING o WHERE {matched} RETURNING t.*"),
    }
}

fn row(dice: &Dice) -> String {
    format!("({}, '{}', {})", dice.roll(6), dice.pick(&["x", "y"]), dice.pick(&["0", "1", "2", "NULL"]))
}

fn condition(dice: &Dice, other: &str) -> String {
    match dice.roll(5) {
        0 => "true".into(),
        1 => format!("t.a = {}", dice.roll(6)),
        2 => "t.n IS NULL".into(),
        3 => format!("t.a IN (SELECT n FROM {other})"),
        _ => format!("NOT EXISTS (SELECT 1 FROM {other} o WHERE o.n > t.n)"),
    }
}

fn value(dice: &Dice, other: &str) -> String {
    match dice.roll(4) {
        0 => "NULL".into(),
        1 => "t.n + 1".into(),
        2 => "1.6".into(),
        _ => format!("(SELECT min(n) FROM {other} o WHERE o.b = t.b)"),
    }
}
