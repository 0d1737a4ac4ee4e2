//! Writes that would take too much memory or time.

use std::sync::Arc;

use deltaflow_log::SystemClock;
use deltaflow_tests::server::TestServer;

use crate::pair::ask;
use crate::races::Race;

const TOO_LARGE: &str = "54000";

#[test]
fn a_row_whose_constraint_is_too_costly_is_refused() {
    let mut race = Race::new();
    let schema = "CREATE TABLE labels (code text, pattern text, CHECK (code NOT LIKE pattern))";
    ask(&mut race.first, schema).unwrap();
    let insert = "INSERT INTO labels VALUES (repeat('a', 100000), '%' || repeat('a_', 10000) || 'b%')";
    assert_eq!(ask(&mut race.first, insert), Err(TOO_LARGE.into()));
}

#[test]
fn a_constraint_that_takes_much_memory_is_tested_in_pieces() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE t (n int, width int, CHECK (lpad('', width, '0') <> '' AND 1 / n <> 2))")
        .unwrap();
    let insert = |first| format!("INSERT INTO t SELECT n, 30000 FROM generate_series({first}, {first} + 4999) n");
    assert_eq!(ask(&mut race.first, &insert(1)).unwrap(), ["~5000"]);
    assert_eq!(ask(&mut race.first, &insert(-4999)), Err("22012".into()));

    // One row may not take 100 MB, since it cannot be divided.
    let copies = Vec::from_iter((0..100).map(|number| format!("s || '{number}' <> s"))).join(" AND ");
    ask(&mut race.first, &format!("CREATE TABLE u (s text, CHECK ({copies}))")).unwrap();
    let insert = format!("INSERT INTO u VALUES ('{}')", "x".repeat(1_000_000));
    assert_eq!(ask(&mut race.first, &insert), Err(TOO_LARGE.into()));
}

#[test]
fn a_statement_whose_syntax_would_not_fit_in_memory_is_refused() {
    let server = TestServer::start_within(128 << 20, 1, Arc::new(SystemClock)).unwrap();
    let mut client = server.connect().unwrap();
    ask(&mut client, "CREATE TABLE t (s text)").unwrap();
    let rows = vec!["('a')"; 50_000].join(",");
    assert_eq!(ask(&mut client, &format!("INSERT INTO t VALUES {rows}")), Err(TOO_LARGE.into()));
    assert_eq!(
        ask(&mut client, &format!("/* ' */ INSERT INTO t VALUES {}", rows.replace("'a'", "1"))),
        Err(TOO_LARGE.into())
    );
    assert_eq!(ask(&mut client, &"INSERT INTO t VALUES ('a');".repeat(15_000)), Err(TOO_LARGE.into()));
    // Within a string, the same characters take little.
    assert_eq!(ask(&mut client, &format!("INSERT INTO t VALUES ('{}')", rows.replace('\'', ""))).unwrap(), ["~1"]);
}

#[test]
fn a_list_is_charged_for_the_size_of_its_items() {
    let server = TestServer::start_within(128 << 20, 1, Arc::new(SystemClock)).unwrap();
    let mut client = server.connect().unwrap();
    let list = |item| vec![item; 50_000].join(",");
    ask(&mut client, &format!("SELECT 1 WHERE 1 IN ({})", list("1"))).unwrap();
    for statement in [
        format!("SELECT 1 ORDER BY {}", list("1")),
        format!("VALUES (1) ORDER BY {}", list("1")),
        format!("SELECT 1 WHERE 1 IN (VALUES (1) ORDER BY {})", list("1")),
        format!("SELECT 1 FROM {}", list("t")),
        format!("SELECT 1 FROM {}", vec!["t JOIN t"; 20_000].join(",")),
    ] {
        assert_eq!(ask(&mut client, &statement), Err(TOO_LARGE.into()), "{}", &statement[..50]);
    }
}

#[test]
fn a_transaction_may_not_keep_more_statements_than_fit_in_memory() {
    let server = TestServer::start_within(128 << 20, 1, Arc::new(SystemClock)).unwrap();
    let mut client = server.connect().unwrap();
    ask(&mut client, "CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    // The first is short, and the second is not.
    for count in [350, 5_000] {
        let delete = format!("DELETE FROM t WHERE id = 1 AND id IN ({})", vec!["1"; count].join(","));
        ask(&mut client, "BEGIN").unwrap();
        assert_eq!((0..200_000 / count).find_map(|_| ask(&mut client, &delete).err()), Some(TOO_LARGE.into()));
        ask(&mut client, "ROLLBACK").unwrap();
        ask(&mut client, &delete).unwrap();
    }
}
