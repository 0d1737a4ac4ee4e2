//! Two connections whose transactions overlap, a statement at a time.

use deltaflow_tests::server::TestServer;
use postgres::Client;

use crate::pair::{Reply, ask, server};

pub(crate) const CONFLICT: &str = "40001";

/// A server with two clients, a table `stock` of one row, and an empty table `orders`.
pub(crate) struct Race {
    pub first: Client,
    pub second: Client,
    pub server: TestServer,
}

impl Race {
    pub(crate) fn new() -> Self {
        let server = server();
        let mut first = server.connect().unwrap();
        let second = server.connect().unwrap();
        let schema = "CREATE TABLE stock (id int PRIMARY KEY, n int); CREATE TABLE orders (n int);
                      INSERT INTO stock VALUES (1, 10)";
        first.batch_execute(schema).unwrap();
        Self { first, second, server }
    }

    /// What comes of committing the `open` statements after another has committed the `rival` ones.
    pub(crate) fn commit(&mut self, open: &str, rival: &str) -> Result<(), String> {
        ask(&mut self.first, open).unwrap();
        ask(&mut self.second, rival).unwrap();
        ask(&mut self.first, "COMMIT").map(drop)
    }

    pub(crate) fn holds(&mut self, table: &str, rows: &[&str]) {
        let expected: Reply = Ok(rows.iter().map(|&row| row.into()).chain([format!("~{}", rows.len())]).collect());
        assert_eq!(ask(&mut self.second, &format!("TABLE {table}")), expected);
    }
}

#[test]
fn an_update_that_was_overtaken_is_worked_out_again() {
    let mut race = Race::new();
    let order = "BEGIN; INSERT INTO orders VALUES (1); UPDATE stock SET n = n - 1";
    assert_eq!(race.commit(order, "UPDATE stock SET n = n * 2"), Ok(()));
    race.holds("stock", &["1,19"]);
    race.holds("orders", &["1"]);
}

#[test]
fn writes_to_other_rows_do_not_fail_a_transaction() {
    let mut race = Race::new();
    let order = "BEGIN; SELECT n FROM stock WHERE id = 1 FOR UPDATE; UPDATE stock SET n = 9 WHERE id = 1 RETURNING *";
    assert_eq!(race.commit(order, "INSERT INTO stock VALUES (2, 0)"), Ok(()));
    race.holds("stock", &["1,9", "2,0"]);
}

#[test]
fn a_transaction_fails_whole_if_it_was_told_what_is_no_longer_so() {
    let mut race = Race::new();
    for told in [
        "UPDATE stock SET n = n - 1 RETURNING n",
        "UPDATE stock SET n = n - 1; SELECT n FROM stock",
        "UPDATE stock SET n = n - 1 WHERE n > 0",
        "DELETE FROM stock WHERE n = 0",
        "SELECT n FROM stock FOR UPDATE",
        "CREATE TABLE never (n int); UPDATE stock SET n = 1 WHERE n > 0",
    ] {
        let open = format!("BEGIN; {told}; INSERT INTO orders VALUES (1)");
        assert_eq!(race.commit(&open, "UPDATE stock SET n = 0"), Err(CONFLICT.into()), "{told}");
        race.holds("stock", &["1,0"]);
        race.holds("orders", &[]);
        ask(&mut race.second, "UPDATE stock SET n = 10").unwrap();
    }
    assert!(ask(&mut race.first, "TABLE never").is_err());
}

#[test]
fn a_key_that_was_free_is_not_overwritten() {
    let mut race = Race::new();
    let open = "BEGIN; INSERT INTO stock VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET n = stock.n + 1";
    assert_eq!(race.commit(open, "INSERT INTO stock VALUES (2, 5)"), Ok(()));
    let open = "BEGIN; INSERT INTO stock VALUES (3, 1) ON CONFLICT DO NOTHING";
    assert_eq!(race.commit(open, "INSERT INTO stock VALUES (3, 5)"), Err(CONFLICT.into()));
    race.holds("stock", &["1,10", "2,6", "3,5"]);
}

#[test]
fn only_a_serializable_transaction_rests_on_tables_that_it_merely_reads() {
    let mut race = Race::new();
    for (level, outcome) in [("READ COMMITTED", Ok(())), ("SERIALIZABLE", Err(CONFLICT.into()))] {
        let open = format!("BEGIN ISOLATION LEVEL {level}; SELECT n FROM stock; INSERT INTO orders VALUES (1)");
        assert_eq!(race.commit(&open, "UPDATE stock SET n = n + 1"), outcome);
    }
    let audit = "BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; TABLE stock; TABLE orders";
    assert_eq!(race.commit(audit, "UPDATE stock SET n = n + 1"), Err(CONFLICT.into()));
    assert_eq!(ask(&mut race.first, "SHOW transaction_isolation").unwrap()[0], "read committed");
}

#[test]
fn a_table_that_was_made_anew_gets_no_rows_from_the_old_one() {
    let mut race = Race::new();
    let rival = "DROP TABLE stock; CREATE TABLE stock (id int PRIMARY KEY, n int)";
    assert!(race.commit("BEGIN; UPDATE stock SET n = 0", rival).is_err());
    ask(&mut race.first, "INSERT INTO stock VALUES (1, 1)").unwrap();
    ask(&mut race.first, "BEGIN; UPDATE stock SET n = 0").unwrap();
    ask(&mut race.second, rival).unwrap();
    assert_eq!(ask(&mut race.first, "TABLE orders; COMMIT"), Err(CONFLICT.into()));
    race.holds("stock", &[]);
}
