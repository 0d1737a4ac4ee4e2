//! `ROLLBACK TO` restores a transaction as it was, whatever others have done since.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask};
use crate::races::{CONFLICT, Race};

#[test]
fn a_rollback_keeps_the_rows_that_were_written_before_its_savepoint() {
    let mut race = Race::new();
    for rival in ["UPDATE stock SET n = 99", "TRUNCATE stock"] {
        ask(&mut race.second, "INSERT INTO stock VALUES (1, 10)").unwrap();
        let open = "BEGIN; INSERT INTO orders SELECT n FROM stock; SAVEPOINT s; DELETE FROM stock; DROP TABLE orders";
        ask(&mut race.first, open).unwrap();
        ask(&mut race.second, rival).unwrap();
        ask(&mut race.first, "ROLLBACK TO s; RELEASE s; COMMIT").unwrap();
    }
    race.holds("orders", &["10", "10"]);
}

#[test]
fn a_savepoint_outlasts_a_second_run_that_has_failed() {
    let mut race = Race::new();
    let open = "BEGIN; INSERT INTO orders VALUES (1); SAVEPOINT a; UPDATE stock SET n = 0 RETURNING id; SAVEPOINT b";
    for (savepoint, outcome) in [("b", Err(CONFLICT.into())), ("a", Ok(()))] {
        ask(&mut race.second, "INSERT INTO stock VALUES (1, 10)").unwrap();
        ask(&mut race.first, open).unwrap();
        ask(&mut race.second, "TRUNCATE stock").unwrap();
        assert_eq!(ask(&mut race.first, "TABLE orders"), Err(CONFLICT.into()));
        // The extended protocol describes each statement first.
        for cleanup in
            [&format!("ROLLBACK TO {savepoint}"), &format!("RELEASE {savepoint}"), "SAVEPOINT c", "CLOSE ALL"]
        {
            race.first.execute(cleanup, &[]).unwrap();
        }
        assert_eq!(ask(&mut race.first, "COMMIT").map(drop), outcome);
    }
    race.holds("orders", &["1"]);
}

#[test]
fn a_serializable_transaction_rests_on_the_reads_that_it_has_rolled_back() {
    for level in ["SERIALIZABLE", "REPEATABLE READ"] {
        let mut race = Race::new();
        for read in ["TABLE stock", "SELECT 1 / (n - n) FROM stock", "DELETE FROM stock"] {
            for (rival, outcome) in [("SELECT 1", Ok(())), ("UPDATE stock SET n = n + 1", Err(CONFLICT.into()))] {
                ask(&mut race.first, &format!("BEGIN ISOLATION LEVEL {level}; SAVEPOINT s")).unwrap();
                assert_eq!(ask(&mut race.first, read).is_err(), read.contains('/'));
                assert_eq!(race.commit("ROLLBACK TO s; INSERT INTO orders VALUES (1)", rival), outcome, "{read}");
            }
        }
        race.holds("stock", &["1,13"]);
        race.holds("orders", &["1", "1", "1"]);
    }
}

#[test]
fn a_repeatable_read_is_checked_only_if_it_has_rolled_back_a_read_of_the_present() {
    let mut race = Race::new();
    ask(&mut race.second, "CREATE MATERIALIZED VIEW kept AS TABLE stock").unwrap();
    for (undone, outcome) in
        [("TABLE kept", Ok(())), ("CREATE TABLE scratch (n int); TABLE kept", Err(CONFLICT.into()))]
    {
        ask(&mut race.first, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE kept").unwrap();
        ask(&mut race.second, "UPDATE stock SET n = n + 1").unwrap();
        assert_eq!(ask(&mut race.first, &format!("SAVEPOINT s; {undone}; ROLLBACK TO s; COMMIT")).map(drop), outcome);
    }
}

#[test]
fn a_serializable_transaction_does_not_go_back_to_rows_that_a_second_run_has_outdated() {
    let mut race = Race::new();
    ask(&mut race.first, "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE stock SET n = n + 1; SAVEPOINT s").unwrap();
    ask(&mut race.second, "ALTER TABLE stock ADD note text; UPDATE stock SET n = 50").unwrap();
    assert_eq!(ask(&mut race.first, "TABLE orders"), Err(CONFLICT.into()));
    if ask(&mut race.first, "ROLLBACK TO s; COMMIT").is_ok() {
        ask(&mut race.second, "UPDATE stock SET n = n - 1").unwrap();
    }
    race.holds("stock", &["1,50,null"]);
}

#[test]
fn rows_that_were_rolled_back_take_no_room() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE notes (note text); BEGIN; INSERT INTO orders VALUES (1); SAVEPOINT s").unwrap();
    for _ in 0..4 {
        let insert = "INSERT INTO notes SELECT repeat('x', 100000) FROM generate_series(1, 200); ROLLBACK TO s";
        ask(&mut race.first, insert).unwrap();
    }
    ask(&mut race.first, "COMMIT").unwrap();
    race.holds("notes", &[]);
}

#[test]
fn a_second_run_is_undone_with_the_change_that_let_it_write_other_rows() {
    let mut race = Race::new();
    ask(&mut race.first, "BEGIN; INSERT INTO orders SELECT n FROM stock; SAVEPOINT s; DELETE FROM stock").unwrap();
    ask(&mut race.second, "ALTER TABLE stock ADD note text; UPDATE stock SET n = 99").unwrap();
    ask(&mut race.first, "TABLE stock; ROLLBACK TO s; COMMIT").unwrap();
    race.holds("orders", &["10"]);
}

#[test]
fn a_rollback_closes_the_cursors_that_came_after_its_savepoint() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run("BEGIN; DECLARE early CURSOR FOR VALUES (1), (2), (3); SAVEPOINT a");
    pair.run("SAVEPOINT b; DECLARE late CURSOR WITH HOLD FOR VALUES (4); FETCH early; RELEASE b");
    pair.run("SAVEPOINT c; ROLLBACK TO c; FETCH late");
    pair.run("ROLLBACK TO a");
    assert!(pair.run("SELECT name FROM pg_cursors; FETCH early"));
    assert!(pair.run("DECLARE late CURSOR FOR VALUES (5); FETCH late; COMMIT"));
}

#[test]
fn an_invented_setting_that_has_lost_its_value_is_empty() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for (number, script) in [
        "SELECT 1",
        "BEGIN; SET LOCAL ? = '5'; COMMIT",
        "BEGIN; SET ? = '5'; ROLLBACK",
        "BEGIN; SAVEPOINT s; SET ? = '5'; ROLLBACK TO s; COMMIT",
        "SELECT set_config('?', '5', true)",
        "SET ? = '5'; RESET ?",
        "SET ? = '5'; RESET ALL",
    ]
    .into_iter()
    .enumerate()
    {
        let name = format!("app.tenant{number}");
        assert!(pair.run(&script.replace('?', &name)));
        pair.run(&format!("SELECT current_setting('{name}', true)"));
    }
}
