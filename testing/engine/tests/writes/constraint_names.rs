//! A constraint is found by the name that it was given.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask};
use crate::schemas::play;

#[test]
fn a_primary_key_has_the_name_that_it_was_given() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    for definition in [
        "CREATE TABLE legs (barcode text, leg int, CONSTRAINT pk_legs PRIMARY KEY (barcode))",
        "CREATE TABLE legs (barcode text CONSTRAINT pk_legs PRIMARY KEY, leg int)",
        "CREATE TABLE legs (barcode text, leg int); ALTER TABLE legs ADD CONSTRAINT pk_legs PRIMARY KEY (barcode)",
        "CREATE TABLE old (barcode text CONSTRAINT pk_legs PRIMARY KEY, leg int); ALTER TABLE old RENAME TO legs",
    ] {
        assert!(pair.run(definition) && pair.run("INSERT INTO legs VALUES ('a', 1), ('b', 1)"));
        assert!(pair.run("SELECT conname FROM pg_constraint WHERE conrelid = 'legs'::regclass"));
        assert!(pair.run("SELECT indexname FROM pg_indexes WHERE tablename = 'legs'"));
        assert!(pair.run("INSERT INTO legs VALUES ('a', 2) ON CONFLICT ON CONSTRAINT pk_legs DO NOTHING"));
        let collision = pair.ours.batch_execute("UPDATE legs SET barcode = 'a'").unwrap_err();
        assert!(collision.as_db_error().unwrap().message().contains("\"pk_legs\""));
        assert_eq!(ask(&mut pair.ours, "ALTER TABLE legs DROP CONSTRAINT IF EXISTS pk_legs"), Err("0A000".into()));
        assert!(!pair.run("DROP INDEX IF EXISTS pk_legs"));
        assert!(!pair.run("ALTER TABLE legs ADD CONSTRAINT pk_legs CHECK (leg > 0)"));
        assert!(pair.run("ALTER TABLE legs ADD CONSTRAINT legs_pkey CHECK (leg > 0)"));
        assert!(pair.run("ALTER TABLE legs DROP CONSTRAINT legs_pkey; DROP TABLE legs"));
    }
}

#[test]
fn a_constraint_without_a_name_gets_the_one_that_postgresql_gives_it() {
    let names =
        "SELECT relname, conname FROM pg_constraint JOIN pg_class c ON c.oid = conrelid WHERE relname ~ '^(u|old)'";
    let table = "(CHECK (x > 0), id int PRIMARY KEY, x int CHECK (x < 100), CHECK (x <> 7))";
    let [long, wide] = ["u".repeat(60), "é".repeat(25)];
    play(&format!(
        "CREATE TABLE u (id int PRIMARY KEY, x int CHECK (x < 100)); ALTER TABLE u RENAME TO old; CREATE TABLE u {table}
        CREATE SCHEMA other; CREATE VIEW other.u_pkey AS SELECT 1; CREATE TABLE other.u {table}
        CREATE TABLE {long} (id int PRIMARY KEY CHECK (id > 0), {wide} int CHECK ({wide} > 0) CHECK ({wide} > 1))
        {names}
        ALTER TABLE u DROP CONSTRAINT u_x_check1
        INSERT INTO u VALUES (1, -5) ON CONFLICT ON CONSTRAINT u_pkey1 DO NOTHING
        !INSERT INTO u VALUES (2, 100)
        !INSERT INTO u VALUES (2, 7)"
    ));
}
