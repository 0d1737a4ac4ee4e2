//! What a transaction's reads are promised, at each isolation level.

use crate::pair::{ask, ask_in_order};
use crate::races::{CONFLICT, Race};

const REPEATABLE: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";
const SERIALIZABLE: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";

#[test]
fn a_lock_inside_a_write_is_honoured() {
    let mut race = Race::new();
    let open = "BEGIN; INSERT INTO orders SELECT id FROM stock WHERE id = 1 FOR SHARE";
    assert_eq!(race.commit(open, "DELETE FROM stock"), Err(CONFLICT.into()));
    race.holds("orders", &[]);
}

#[test]
fn an_answer_in_another_order_is_another_answer() {
    let mut race = Race::new();
    ask(&mut race.first, "INSERT INTO stock VALUES (2, 20)").unwrap();
    let open = format!("{SERIALIZABLE}; SELECT id FROM stock ORDER BY n; INSERT INTO orders VALUES (1)");
    assert_eq!(race.commit(&open, "UPDATE stock SET n = 15 WHERE id = 1"), Ok(()));
    assert_eq!(race.commit(&open, "UPDATE stock SET n = 30 WHERE id = 1"), Err(CONFLICT.into()));
}

#[test]
fn a_repeatable_read_does_not_see_a_later_definition() {
    for (query, rival) in [
        ("TABLE stock", "TRUNCATE stock"),
        ("TABLE kept", "TRUNCATE stock"),
        ("TABLE kept", "CREATE OR REPLACE MATERIALIZED VIEW kept AS SELECT count(*) FROM orders"),
        ("TABLE rate", "CREATE OR REPLACE VIEW rate AS SELECT 2 AS n"),
    ] {
        let mut race = Race::new();
        let views = "CREATE MATERIALIZED VIEW kept AS SELECT count(*) FROM stock; CREATE VIEW rate AS SELECT 1 AS n";
        ask(&mut race.second, views).unwrap();
        ask(&mut race.first, &format!("{REPEATABLE}; {query}")).unwrap();
        ask(&mut race.second, rival).unwrap();
        assert_eq!(ask(&mut race.first, query), Err(CONFLICT.into()), "{rival}");
    }
}

#[test]
fn a_write_of_no_rows_is_checked_against_the_snapshot() {
    let mut race = Race::new();
    ask(&mut race.first, &format!("{REPEATABLE}; SELECT n FROM stock")).unwrap();
    ask(&mut race.second, "UPDATE stock SET n = 0").unwrap();
    assert_eq!(ask(&mut race.first, "UPDATE stock SET n = n - 5 WHERE n >= 5; COMMIT"), Err(CONFLICT.into()));

    ask(&mut race.first, &format!("{REPEATABLE}; DELETE FROM orders")).unwrap();
    ask(&mut race.second, "INSERT INTO orders VALUES (1)").unwrap();
    assert_eq!(ask(&mut race.first, "TABLE orders"), Err(CONFLICT.into()));
}

#[test]
fn a_serializable_transaction_rests_on_the_views_that_it_read() {
    let mut race = Race::new();
    for (old, new) in [("SELECT n FROM stock", "SELECT 2 * n AS n FROM stock"), ("SELECT 1 AS n", "SELECT 2 AS n")] {
        ask(&mut race.second, &format!("CREATE OR REPLACE VIEW price AS {old}")).unwrap();
        let open = format!("{SERIALIZABLE}; TABLE price; INSERT INTO orders VALUES (1)");
        assert_eq!(race.commit(&open, &format!("CREATE OR REPLACE VIEW price AS {new}")), Err(CONFLICT.into()));
    }
}

#[test]
fn a_second_run_keeps_the_random_values_of_the_first() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int)").unwrap();
    ask(
        &mut race.first,
        "BEGIN; INSERT INTO t (n) SELECT n FROM stock WHERE id = 1; UPDATE stock SET n = 0 WHERE id = 1",
    )
    .unwrap();
    let read = ask(&mut race.first, "TABLE t");
    assert_eq!(race.commit("SAVEPOINT s; ROLLBACK TO s", "INSERT INTO stock VALUES (2, 0)"), Ok(()));
    assert_eq!(ask(&mut race.second, "TABLE t"), read);

    let open = "BEGIN; INSERT INTO t VALUES (gen_random_uuid(), 1) ON CONFLICT DO NOTHING RETURNING id";
    assert_eq!(race.commit(open, "INSERT INTO t (n) VALUES (2)"), Ok(()));
}

#[test]
fn a_second_run_does_not_change_what_the_client_has_read_back() {
    let mut race = Race::new();
    for open in [
        "BEGIN; INSERT INTO orders SELECT n FROM stock; UPDATE stock SET n = n + 1; TABLE orders",
        "BEGIN; UPDATE stock SET n = 0 WHERE id = 9; TABLE stock; INSERT INTO orders VALUES (1)",
    ] {
        assert_eq!(race.commit(open, "UPDATE stock SET n = n + 1"), Err(CONFLICT.into()), "{open}");
    }
}

#[test]
fn an_insert_takes_its_rows_in_their_order() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE staged (n int, at int); INSERT INTO staged VALUES (9, 1), (2, 2), (5, 3)")
        .unwrap();
    for (insert, expected) in [
        ("SELECT 1, n FROM staged ORDER BY at DESC ON CONFLICT DO NOTHING RETURNING n", &["5"][..]),
        ("SELECT * FROM unnest(ARRAY[1, 1], ARRAY[9, 2]) ON CONFLICT DO NOTHING RETURNING n", &["9"]),
        ("VALUES (1, (SELECT 9)), (1, 2) ON CONFLICT DO NOTHING RETURNING n", &["9"]),
        ("VALUES (3, 0), (1, 0), (2, 0) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING id", &["3", "1", "2"]),
        ("SELECT n, at FROM staged ORDER BY at RETURNING id", &["9", "2", "5"]),
        ("SELECT 1, n FROM staged ORDER BY at; SELECT n FROM stock", &["5"]),
        ("SELECT * FROM (VALUES (1, 3), (1, 4)) v ORDER BY 2 DESC; SELECT n FROM stock", &["3"]),
    ] {
        let mut rows =
            ask_in_order(&mut race.first, &format!("DELETE FROM stock; INSERT INTO stock {insert}")).unwrap();
        rows.retain(|row| !row.starts_with('~'));
        assert_eq!(rows, expected, "{insert}");
    }
}

#[test]
fn a_block_keeps_its_modes_when_their_defaults_change() {
    let mut race = Race::new();
    let level =
        ask(&mut race.first, &format!("{SERIALIZABLE}; RESET ALL; SHOW transaction_isolation; COMMIT")).unwrap();
    assert_eq!(level[0], "serializable");
    assert_eq!(ask(&mut race.first, "BEGIN READ ONLY; RESET ALL; DELETE FROM stock"), Err("25006".into()));
}

const TARIFFS: &str =
    "CREATE TABLE tariffs (id int PRIMARY KEY, price int); INSERT INTO tariffs VALUES (1, 10), (2, 0);
    CREATE VIEW tariff AS SELECT price FROM tariffs WHERE id = 1; INSERT INTO stock VALUES (2, 0)";

#[test]
fn a_second_run_does_not_change_what_was_written_from_a_table_that_was_only_read() {
    let mut race = Race::new();
    ask(&mut race.second, TARIFFS).unwrap();
    for write in [
        "INSERT INTO orders SELECT price FROM tariffs",
        "CREATE TABLE bills AS TABLE tariff",
        "UPDATE stock SET n = (TABLE tariff) WHERE id = 1",
        "INSERT INTO stock SELECT 1, price FROM tariff ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "DELETE FROM stock USING tariff WHERE id = 1 + price % 2",
    ] {
        // A change that has been rolled back does not put its table in the read set.
        for undone in ["", "SAVEPOINT s; DELETE FROM tariffs; ROLLBACK TO s"] {
            let open = format!("BEGIN; {write}; DELETE FROM stock WHERE id = 9; {undone}");
            let rival = "UPDATE tariffs SET price = price + 1; INSERT INTO stock VALUES (3, 0)";
            assert_eq!(race.commit(&open, rival), Err(CONFLICT.into()), "{open}");
        }
    }

    let open = "BEGIN; INSERT INTO orders SELECT * FROM tariff; DELETE FROM stock WHERE id = 9";
    let rival = "CREATE OR REPLACE VIEW tariff AS SELECT 7 AS price; INSERT INTO stock VALUES (3, 0)";
    assert_eq!(race.commit(open, rival), Err(CONFLICT.into()));
}

#[test]
fn a_second_run_commits_if_what_it_only_read_makes_no_difference() {
    let mut race = Race::new();
    ask(&mut race.second, TARIFFS).unwrap();
    let open = "BEGIN; UPDATE stock SET n = n + (TABLE tariff) WHERE id = 1";
    assert_eq!(race.commit(open, "UPDATE stock SET n = 100 WHERE id = 1"), Ok(()));
    assert_eq!(race.commit(open, "DELETE FROM stock WHERE id = 2; DELETE FROM tariffs WHERE id = 2"), Ok(()));
    race.holds("stock", &["1,120"]);
}

#[test]
fn a_second_run_commits_beside_a_retention_that_has_expired_nothing() {
    let mut race = Race::new();
    let rates = "CREATE TABLE rates (n int, at timestamptz) WITH (event_time = 'at', retention = '1 day');
        INSERT INTO rates VALUES (5, now())";
    ask(&mut race.second, rates).unwrap();
    let open = "BEGIN; UPDATE stock SET n = n + (SELECT n FROM rates)";
    assert_eq!(race.commit(open, "UPDATE stock SET n = 100"), Ok(()));
    race.holds("stock", &["1,105"]);
}
