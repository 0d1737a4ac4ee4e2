//! An option or a setting takes one literal of its kind, and anything else is refused.

use std::io::Write;

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask, server};

const SCANS: &str = "CREATE TABLE scans (at timestamptz) WITH (event_time = at, retention = '14 days')";

#[test]
fn a_limit_that_is_not_plainly_a_length_of_time_is_refused() {
    let server = server();
    let mut client = server.connect().unwrap();
    ask(&mut client, &format!("{SCANS}; INSERT INTO scans VALUES (now() - interval '2 days')")).unwrap();
    for option in ["retention", "lateness", "earliness"] {
        for value in ["$1", "INTERVAL $1", "'$1 days'", "30", "'30'", "(30)", "'1 day 12'", "@ 1", "-'1 day'"] {
            assert!(ask(&mut client, &format!("ALTER TABLE scans SET ({option} = {value})")).is_err(), "{value}");
            let create = format!("CREATE TABLE t (at timestamptz) WITH (event_time = at, {option} = {value})");
            assert!(ask(&mut client, &create).is_err(), "{value}");
        }
    }
    assert!(ask(&mut client, "ALTER TABLE scans SET (retention = 0)").is_err());
    ask(&mut client, "ALTER TABLE scans SET (earliness = '0')").unwrap();
    for value in ["E'3 days'", "$$4 days$$", "INTERVAL '5 days'", "'P6D'", "'7 days 01:30'", "'200:00:00'"] {
        ask(&mut client, &format!("ALTER TABLE scans SET (retention = {value})")).unwrap();
    }
    assert_eq!(ask(&mut client, "SELECT count(*) FROM scans").unwrap()[0], "1");
    for validity in ["'30'", "'$1 days'", "$1"] {
        assert!(
            ask(&mut client, &format!("CREATE TOKEN t FOR ROLE admin VALID FOR {validity}")).is_err(),
            "{validity}"
        );
    }
}

#[test]
fn a_limit_of_months_is_never_shorter_than_those_months() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for months in (1..=13).chain([18, 24, 48, 60, 84]) {
        let options = format!("event_time = at, retention = '{months} months'");
        ask(&mut pair.ours, &format!("CREATE TABLE t{months} (at timestamptz) WITH ({options})")).unwrap();
        let longest = format!(
            "SELECT max(day - (day - interval '{months} months'))
             FROM generate_series(timestamp '2027-01-01', '2031-01-01', '1 day') day"
        );
        let longest = &ask(&mut pair.theirs, &longest).unwrap()[0];
        let oldest = format!("now() - interval '{longest}'");
        let rows = format!("({oldest} + interval '1 hour'), ({oldest} - interval '2 days')");
        ask(&mut pair.ours, &format!("INSERT INTO t{months} VALUES {rows}")).unwrap();
        assert_eq!(ask(&mut pair.ours, &format!("SELECT count(*) FROM t{months}")).unwrap()[0], "1", "{months}");
    }
}

#[test]
fn a_setting_takes_one_literal() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for value in [r"E'a\\b'", "$$a'b$$", r"U&'\0041'", "'a '", "Leeds", "\"Leeds\"", "-1.5", "+ 2", "on", "'a''''b'"] {
        assert!(pair.run(&format!("SET app.depot = {value}; SELECT current_setting('app.depot')")));
    }
    for rest in
        ["= $1", "= 'a' SELECT 1", "= 'a' || 'b'", "= lower('A')", "= NULL", "= current_user", "'a'", "=", "= 5 s"]
    {
        assert!(ask(&mut pair.ours, &format!("SET app.depot {rest}")).is_err(), "{rest}");
    }
    for setting in ["app.depot = a, b", "lock_timeout = soon", "statement_timeout = '$1 s'", "client_min_messages = 1"]
    {
        assert!(ask(&mut pair.ours, &format!("SET {setting}")).is_err(), "{setting}");
    }
    assert!(pair.run(r#"CREATE SCHEMA "a,""b"; SET search_path = "a,""b", public; SELECT current_schema"#));
    assert!(pair.run(
        "SET session.a = 1; SET LOCAL names.b = 2; SELECT current_setting('session.a'), current_setting('names.b')"
    ));
    // A bare number is of milliseconds however it is written, and a minute is the most.
    for value in ["1500.5", "' 1500'", "1.5e3"] {
        ask(&mut pair.ours, &format!("SET max_staleness = {value}")).unwrap();
    }
}

#[test]
fn an_option_of_copy_may_be_in_any_quotes() {
    let server = server();
    let mut client = server.connect().unwrap();
    ask(&mut client, "CREATE TABLE t (note text)").unwrap();
    for options in ["(NULL $$NA$$)", "(NULL U&'NA')", "NULL $$NA$$"] {
        let mut copy = client.copy_in(&format!("COPY t FROM STDIN {options}")).unwrap();
        copy.write_all(b"NA\n").unwrap();
        copy.finish().unwrap();
    }
    assert_eq!(ask(&mut client, "SELECT count(*), count(note) FROM t").unwrap()[0], "3,0");
    assert!(client.prepare("COPY t FROM STDIN (NULL $1)").is_err());
}

#[test]
fn verify_agrees_with_a_table_that_has_taken_old_rows_again() {
    let server = server();
    let mut client = server.connect().unwrap();
    for statement in [
        SCANS,
        "CREATE MATERIALIZED VIEW days AS SELECT at::date FROM scans",
        "INSERT INTO scans VALUES ('2001-01-01')",
        "ALTER TABLE scans RESET (retention)",
        "INSERT INTO scans VALUES ('2000-01-01')",
    ] {
        ask(&mut client, statement).unwrap();
    }
    assert_eq!(ask(&mut client, "TABLE days").unwrap(), ["2000-01-01", "~1"]);
    assert!(ask(&mut client, "VERIFY days").unwrap()[0].ends_with(",1,0,"));
}

#[test]
fn a_secret_in_place_of_a_tokens_name_is_never_passed_over() {
    let server = server();
    let client = &mut server.connect().unwrap();
    assert_eq!(ask(client, r#"DROP TOKEN IF EXISTS "van~secret""#), Err("42704".into()));
    ask(client, "DROP TOKEN IF EXISTS van").unwrap();
}

#[test]
fn a_local_setting_outlasts_the_early_commit_of_its_script() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    assert!(pair.run("CREATE SCHEMA staging; CREATE TABLE staging.t (n int); CREATE TABLE t AS SELECT 1 AS n"));
    assert!(pair.run("SET LOCAL search_path = staging; INSERT INTO t VALUES (9); TABLE t; DELETE FROM t"));
    assert!(pair.run("TABLE t"));
}
