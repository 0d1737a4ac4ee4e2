//! A constraint is found by the name that it was given.

use deltaflow_tests::postgres::Postgres;

use crate::pair::{Pair, ask};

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
