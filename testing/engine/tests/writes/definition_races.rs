//! Transactions that overlap a change of a definition, or that make one while others write.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::pair::ask;
use crate::races::{CONFLICT, Race};

const ROTATION: &str = "ALTER TABLE stock RENAME TO old; CREATE TABLE stock (id int PRIMARY KEY, n int)";

impl Race {
    /// Posts a script over HTTP, and returns its answer.
    pub(crate) fn post(&self, script: &str) -> Result<String, String> {
        let client = reqwest::blocking::Client::builder().no_proxy().timeout(None).build().unwrap();
        let response =
            client.post(format!("http://{}/v1/sql", self.server.http())).body(script.to_owned()).send().unwrap();
        if response.status().is_success() { Ok(response.text().unwrap()) } else { Err(response.text().unwrap()) }
    }

    /// Runs `act` while another client sends the `statement` for 2, 3, 4 and so on. Returns the errors that it got.
    pub(crate) fn beside(&self, statement: impl Fn(usize) -> String + Sync, act: impl FnOnce()) -> Vec<String> {
        let mut client = self.server.connect().unwrap();
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                let numbers = (2..).take_while(|_| !is_done.load(Ordering::Relaxed));
                numbers.filter_map(|number| ask(&mut client, &statement(number)).err()).collect()
            });
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(act));
            is_done.store(true, Ordering::Relaxed);
            outcome.unwrap();
            writer.join().unwrap()
        })
    }
}

#[test]
fn an_insert_sees_the_definitions_that_were_acknowledged_before_it() {
    let mut race = Race::new();
    ask(&mut race.first, "BEGIN").unwrap();
    ask(&mut race.second, "ALTER TABLE stock ALTER n SET DEFAULT 7").unwrap();
    ask(&mut race.first, "INSERT INTO stock (id) VALUES (2); COMMIT").unwrap();
    race.holds("stock", &["1,10", "2,7"]);
}

#[test]
fn rows_go_to_the_table_that_has_the_name_at_the_commit() {
    let mut race = Race::new();
    assert_eq!(race.commit("BEGIN; INSERT INTO stock VALUES (1, 0)", ROTATION), Ok(()));
    race.holds("old", &["1,10"]);
    race.holds("stock", &["1,0"]);

    let mut copy = race.first.copy_in("COPY stock FROM STDIN").unwrap();
    copy.write_all(b"1\t5\n").unwrap();
    ask(&mut race.second, &format!("DROP TABLE old; {ROTATION}")).unwrap();
    copy.finish().unwrap();
    race.holds("old", &["1,0"]);
    race.holds("stock", &["1,5"]);
}

#[test]
fn rows_are_not_committed_under_other_columns_defaults_or_constraints() {
    let swap = "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b";
    let mut race = Race::new();
    for (rival, code) in [
        (swap, CONFLICT),
        ("ALTER TABLE t ALTER b SET DEFAULT 2", CONFLICT),
        ("ALTER TABLE t RENAME TO u", CONFLICT),
        ("ALTER TABLE t ADD CHECK (a < 7)", "23514"),
    ] {
        ask(&mut race.second, "DROP TABLE IF EXISTS t, u; CREATE TABLE t (a int, b int DEFAULT 1)").unwrap();
        assert_eq!(race.commit("BEGIN; INSERT INTO t (a) VALUES (7)", rival), Err(code.into()), "{rival}");
    }
}

#[test]
fn do_nothing_replaces_no_row_of_a_table_that_gains_its_key_meanwhile() {
    let mut race = Race::new();
    ask(&mut race.second, "CREATE TABLE t (id int NOT NULL, n int); INSERT INTO t VALUES (1, 10)").unwrap();
    let insert = "BEGIN; INSERT INTO t VALUES (1, 0) ON CONFLICT DO NOTHING";
    assert_eq!(race.commit(insert, "ALTER TABLE t ADD PRIMARY KEY (id)"), Err(CONFLICT.into()));
    race.holds("t", &["1,10"]);
}

#[test]
fn a_serializable_transaction_does_not_outlast_the_absence_of_a_table() {
    let mut race = Race::new();
    ask(&mut race.second, "CREATE SCHEMA dev; CREATE TABLE t (n int)").unwrap();
    ask(&mut race.first, "SET search_path = dev, public").unwrap();
    for query in
        ["SELECT count(*) FROM pg_tables WHERE schemaname = 'dev'", "SELECT to_regclass('dev.stock')", "TABLE stock"]
    {
        let statements = format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {query}; INSERT INTO t VALUES (1)");
        assert_eq!(race.commit(&statements, "CREATE TABLE other (n int)"), Ok(()), "{query}");
        assert_eq!(race.commit(&statements, "CREATE TABLE dev.stock (n int)"), Err(CONFLICT.into()), "{query}");
        ask(&mut race.second, "DROP TABLE other, dev.stock").unwrap();
    }
}

#[test]
fn a_write_that_races_a_truncate_is_not_told_that_the_table_is_gone() {
    let race = Race::new();
    let write = |number| match number % 2 {
        0 => format!("INSERT INTO stock (id) VALUES ({number})"),
        _ => "UPDATE stock SET n = 0 WHERE id = 1".into(),
    };
    let errors = race.beside(write, || {
        for round in 0..10 {
            race.post(&format!("TRUNCATE stock; ALTER TABLE stock ALTER n SET DEFAULT {round}")).unwrap();
            race.post("INSERT INTO orders VALUES (1)").unwrap();
        }
    });
    assert_eq!(errors.iter().find(|code| *code != CONFLICT), None);
}

#[test]
fn a_read_that_waits_for_a_view_is_answered_by_the_one_that_is_created_in_its_place() {
    let mut race = Race::new();
    race.post("INSERT INTO orders SELECT generate_series(1, 120000)").unwrap();
    let slow = "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM orders WHERE md5(repeat(n::text, 300)) <> ''";
    race.post(slow).unwrap();
    let again = "DROP MATERIALIZED VIEW v; CREATE MATERIALIZED VIEW v AS SELECT 120000::bigint AS n";
    std::thread::scope(|scope| {
        let read = scope.spawn(|| ask(&mut race.first, "TABLE v"));
        let is_sent = |rows: Vec<String>| rows.iter().any(|row| row.contains("TABLE v"));
        while !read.is_finished() && !is_sent(ask(&mut race.second, "SHOW SESSIONS").unwrap()) {}
        ask(&mut race.second, "INSERT INTO stock VALUES (2, 0)").unwrap();
        ask(&mut race.second, again).unwrap();
        assert_eq!(read.join().unwrap().unwrap(), ["120000", "~1"]);
    });
}

#[test]
fn a_statement_that_a_migration_overtakes_sees_all_of_it_or_nothing() {
    let swap = "CREATE TABLE next AS SELECT * FROM stock; ALTER TABLE stock RENAME TO old; ALTER TABLE next RENAME TO stock; DELETE FROM old";
    let new_column = "ALTER TABLE stock ADD m int; UPDATE stock SET m = n, n = NULL; ALTER TABLE stock RENAME n TO o; ALTER TABLE stock RENAME m TO n";
    let namesake = "CREATE TABLE early.stock AS SELECT * FROM stock; DELETE FROM stock";
    let statements = [
        ("SELECT stock.n FROM stock, gate", ""),
        ("INSERT INTO orders SELECT stock.n FROM stock, gate", "TABLE orders"),
        ("CREATE TABLE copy AS SELECT stock.n FROM stock, gate", "TABLE copy"),
        ("UPDATE stock SET id = id FROM gate WHERE stock.n = 10 RETURNING stock.n", ""),
    ];
    for migration in [swap, new_column, namesake] {
        let mut race = Race::new();
        race.post("CREATE SCHEMA early; CREATE TABLE filler AS SELECT generate_series(1, 120000) AS n").unwrap();
        ask(&mut race.second, &format!("BEGIN; {migration}")).unwrap();
        // The statements wait for this backfill, and the migration commits meanwhile.
        race.post("CREATE MATERIALIZED VIEW gate AS SELECT count(*) FROM filler WHERE md5(repeat(n::text, 300)) <> ''")
            .unwrap();
        std::thread::scope(|scope| {
            let runs = statements.map(|(statement, check)| {
                let mut client = race.server.connect().unwrap();
                ask(&mut client, "SET search_path = early, public").unwrap();
                let run = scope.spawn(move || {
                    ask(&mut client, statement)
                        .and_then(|it| if check.is_empty() { Ok(it) } else { ask(&mut client, check) })
                });
                let is_sent = |rows: Vec<String>| rows.iter().any(|row| row.contains(&statement[..18]));
                while !run.is_finished() && !is_sent(ask(&mut race.first, "SHOW SESSIONS").unwrap()) {}
                (statement, run)
            });
            ask(&mut race.second, "COMMIT").unwrap();
            for (statement, run) in runs {
                assert_eq!(run.join().unwrap().unwrap(), ["10", "~1"], "{statement} beside {migration}");
            }
        });
    }
}

#[test]
fn a_write_between_two_truncates_is_not_told_that_its_table_was_dropped() {
    let mut race = Race::new();
    ask(&mut race.first, "BEGIN; INSERT INTO orders SELECT n FROM stock WHERE n < 0").unwrap();
    ask(&mut race.second, "TRUNCATE orders").unwrap();
    assert_eq!(race.commit("INSERT INTO orders SELECT n FROM stock", "TRUNCATE orders"), Ok(()));
    race.holds("orders", &["10"]);
}

#[test]
fn a_query_that_is_overtaken_again_and_again_is_answered_or_has_a_conflict() {
    let race = Race::new();
    let list = (2..20_000).map(|id| id.to_string()).collect::<Vec<_>>().join(",");
    let query = format!("SELECT id FROM stock WHERE id NOT IN ({list})");
    let rename = |number: usize| format!("ALTER TABLE stock RENAME n{} TO n{number}", number - 1);
    race.post("ALTER TABLE stock RENAME n TO n1").unwrap();
    let errors = race.beside(rename, || {
        let reply = ask(&mut race.server.connect().unwrap(), &query);
        assert!([Ok(vec!["1".into(), "~1".into()]), Err(CONFLICT.into())].contains(&reply), "{reply:?}");
    });
    assert_eq!(errors, [""; 0]);
}

#[test]
fn a_query_that_races_a_view_being_dropped_and_created_again_is_answered() {
    let race = Race::new();
    let create = "CREATE MATERIALIZED VIEW v AS TABLE stock";
    race.post(create).unwrap();
    let errors = race.beside(
        |_| "SELECT count(*) FROM v".into(),
        || (0..60).for_each(|_| drop(race.post(&format!("DROP MATERIALIZED VIEW v; {create}")).unwrap())),
    );
    assert_eq!(errors, [""; 0]);
}

#[test]
fn an_update_does_not_bring_back_rows_that_a_shorter_retention_removed() {
    let mut race = Race::new();
    let schema = "CREATE TABLE t (k int PRIMARY KEY, at timestamptz) WITH (event_time = 'at', retention = '1 day');
                  INSERT INTO t VALUES (1, now() - interval '5 hours')";
    ask(&mut race.second, schema).unwrap();
    let rival = "ALTER TABLE t SET (retention = '1 hour')";
    assert_eq!(race.commit("BEGIN; UPDATE t SET at = now()", rival), Err(CONFLICT.into()));
    race.holds("t", &[]);
}

#[test]
fn a_table_that_was_copied_is_not_emptied_of_rows_that_came_later() {
    let swap = "ALTER TABLE stock RENAME TO old; ALTER TABLE copied RENAME TO stock; DROP TABLE old";
    for copy in [
        "CREATE TABLE copied (id int, n int); INSERT INTO copied SELECT * FROM stock",
        "CREATE TABLE copied AS TABLE stock",
    ] {
        for removal in ["TRUNCATE stock", "DROP TABLE stock", swap] {
            let mut race = Race::new();
            let open = format!("BEGIN; {copy}; {removal}");
            assert_eq!(race.commit(&open, "INSERT INTO stock VALUES (2, 0)"), Err(CONFLICT.into()), "{open}");
            race.holds("stock", &["1,10", "2,0"]);
        }
    }
}

#[test]
fn a_table_that_was_found_empty_is_not_dropped_with_a_row() {
    let mut race = Race::new();
    for read in
        ["BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT count(*) FROM orders", "BEGIN; SELECT n FROM orders FOR UPDATE"]
    {
        let open = format!("{read}; DROP TABLE orders");
        assert_eq!(race.commit(&open, "INSERT INTO orders VALUES (1)"), Err(CONFLICT.into()), "{read}");
        ask(&mut race.second, "DELETE FROM orders").unwrap();
    }
}

#[test]
fn create_table_as_copies_the_rows_that_its_transaction_deletes() {
    let mut race = Race::new();
    let open = "BEGIN; CREATE TABLE copied AS TABLE stock; DELETE FROM stock";
    assert_eq!(race.commit(open, "UPDATE stock SET n = 11"), Ok(()));
    race.holds("copied", &["1,11"]);
    race.holds("stock", &[]);
}

#[test]
fn a_create_table_as_that_fails_commits_nothing_before_it() {
    let mut race = Race::new();
    let script = "DROP TABLE orders; CREATE TABLE orders AS SELECT 1 / (n - 10) AS n FROM stock";
    assert_eq!(ask(&mut race.first, script), Err("22012".into()));
    race.holds("orders", &[]);
}

#[test]
fn create_table_if_not_exists_as_does_not_fill_a_table_that_another_created() {
    let mut race = Race::new();
    let create = "CREATE TABLE IF NOT EXISTS copied AS TABLE stock";
    assert_eq!(race.commit(&format!("BEGIN; {create}"), create), Err(CONFLICT.into()));
    race.holds("copied", &["1,10"]);
}

#[test]
fn a_constraint_is_added_to_a_table_that_is_being_written() {
    let mut race = Race::new();
    assert_eq!(race.commit("BEGIN; ALTER TABLE stock ADD CHECK (n >= 0)", "INSERT INTO stock VALUES (2, 0)"), Ok(()));
    race.holds("stock", &["1,10", "2,0"]);
    let open = "BEGIN; ALTER TABLE stock ALTER n SET NOT NULL";
    assert_eq!(race.commit(open, "INSERT INTO stock VALUES (3, NULL)"), Err("23502".into()));
}

#[test]
fn a_transaction_with_definitions_keeps_its_reads_when_others_define_something_else() {
    let mut race = Race::new();
    for (definition, unrelated) in [
        ("ALTER TABLE stock ADD CHECK (n >= 0)", "CREATE TABLE other (n int)"),
        ("CREATE TABLE copied AS TABLE stock", "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM stock"),
        ("CREATE VIEW ids AS SELECT id FROM stock", "ALTER TABLE other RENAME TO another; CREATE SCHEMA dev"),
        ("CREATE TABLE empty (n int)", "DROP TABLE another; CREATE TABLE dev.stock (n int)"),
    ] {
        // The read of `orders` is not checked at the commit, but a second run would give the client another answer.
        let open = format!("BEGIN; UPDATE stock SET n = (SELECT count(*) FROM orders) RETURNING n; {definition}");
        assert_eq!(race.commit(&open, &format!("INSERT INTO orders VALUES (1); {unrelated}")), Ok(()), "{definition}");
    }
    race.holds("stock", &["1,3"]);
    race.holds("copied", &["1,1"]);
}

#[test]
fn a_transaction_with_definitions_reads_again_when_others_redefine_what_it_read() {
    let view = "CREATE VIEW inner_view AS SELECT 1 AS n FROM orders; CREATE VIEW outer_view AS TABLE inner_view";
    let swap = "ALTER TABLE orders RENAME TO old; ALTER TABLE spare RENAME TO orders";
    for (value, rival) in [
        ("SELECT count(*) FROM orders", swap),
        ("SELECT count(*) FROM orders", "TRUNCATE orders"),
        ("SELECT count(*) FROM orders", "PURGE FROM orders WHERE n = 1"),
        ("SELECT count(*) FROM orders", "CREATE TABLE dev.orders (n int)"),
        ("SELECT count(*) FROM outer_view", "PURGE FROM orders WHERE n = 1"),
        ("SELECT sum(n) FROM outer_view", "CREATE OR REPLACE VIEW inner_view AS SELECT 2 AS n FROM orders"),
        ("SELECT count(*) FROM own_view", swap),
        ("SELECT count(*) FROM pg_class", "CREATE TABLE other (n int)"),
        ("SELECT count(to_regclass('other'))", "CREATE TABLE other (n int)"),
    ] {
        let mut race = Race::new();
        let schema = format!("CREATE SCHEMA dev; CREATE TABLE spare (n int); INSERT INTO orders VALUES (1); {view}");
        ask(&mut race.second, &schema).unwrap();
        ask(&mut race.first, "SET search_path = dev, public").unwrap();
        let open = format!("BEGIN; CREATE VIEW own_view AS TABLE orders; UPDATE stock SET n = ({value}) RETURNING n");
        assert_eq!(race.commit(&open, rival), Err(CONFLICT.into()), "{value} and {rival}");
        race.holds("stock", &["1,10"]);
    }
}

#[test]
fn a_transaction_with_definitions_reads_again_only_for_the_enum_types_that_it_used() {
    for (rival, is_related) in [
        ("CREATE TYPE other AS ENUM ('a'); DROP TYPE spare", false),
        ("ALTER TYPE spare ADD VALUE 'b'", false),
        ("CREATE TYPE dev.mood AS ENUM ('b', 'a')", true),
        ("DROP TYPE mood; CREATE TYPE mood AS ENUM ('b', 'a')", true),
    ] {
        let mut race = Race::new();
        let schema = "CREATE SCHEMA dev; CREATE TYPE mood AS ENUM ('a', 'b'); CREATE TYPE spare AS ENUM ('a')";
        ask(&mut race.second, schema).unwrap();
        ask(&mut race.first, "SET search_path = dev, public").unwrap();
        let open = "BEGIN; CREATE TABLE own (n int); UPDATE stock SET n = n + ('a'::mood < 'b')::int RETURNING n";
        assert_eq!(race.commit(open, rival), if is_related { Err(CONFLICT.into()) } else { Ok(()) }, "{rival}");
        race.holds("stock", &[if is_related { "1,10" } else { "1,11" }]);
    }
}

#[test]
fn a_transaction_with_definitions_notices_a_purge_under_another_name() {
    let mut race = Race::new();
    ask(&mut race.second, "INSERT INTO orders VALUES (1)").unwrap();
    ask(&mut race.first, "BEGIN; CREATE TABLE copied AS TABLE orders; UPDATE stock SET n = 0").unwrap();
    for rival in ["ALTER TABLE orders RENAME TO old", "PURGE FROM old WHERE n = 1", "ALTER TABLE old RENAME TO orders"]
    {
        ask(&mut race.second, rival).unwrap();
    }
    assert_eq!(ask(&mut race.first, "COMMIT"), Err(CONFLICT.into()));
    race.holds("stock", &["1,10"]);
}

#[test]
fn a_constraint_is_checked_against_rows_that_came_with_an_unrelated_definition() {
    let mut race = Race::new();
    let rival = "CREATE TABLE other (n int); INSERT INTO stock VALUES (2, -1)";
    assert_eq!(race.commit("BEGIN; ALTER TABLE stock ADD CHECK (n >= 0)", rival), Err("23514".into()));
    race.holds("stock", &["1,10", "2,-1"]);
}

#[test]
fn a_constraint_is_added_while_others_keep_creating_tables() {
    let mut race = Race::new();
    race.post("INSERT INTO orders SELECT generate_series(1, 200000)").unwrap();
    let errors = race.beside(
        |number| format!("CREATE TABLE other{number} (n int)"),
        || drop(race.post("ALTER TABLE orders ADD CHECK (md5(n::text) <> '0')").unwrap()),
    );
    assert_eq!(errors, Vec::<String>::new());
    assert_eq!(ask(&mut race.second, "SELECT count(*) FROM orders"), Ok(vec!["200000".into(), "~1".into()]));
}
