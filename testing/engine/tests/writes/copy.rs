//! `COPY` writes the same bytes as PostgreSQL, and interprets any input as PostgreSQL does.

use std::io::{Read, Write};

use deltaflow_tests::postgres::Postgres;
use postgres::Client;

use crate::pair::{Pair, sqlstate};

const SCHEMA: &str = "CREATE TABLE t (n int NOT NULL, s text, j jsonb, at timestamptz)";
const AWKWARD: &str = r#"INSERT INTO t VALUES
    (1, NULL, NULL, NULL), (2, '', '"a\\b"', '2027-01-01'), (3, E'a\tb\nc\rd\\e\bf', '{"k": [1, 2]}', NULL),
    (4, '\N', 'null', NULL), (5, '"quoted", ''twice''; é', NULL, NULL), (6, 'nil', NULL, NULL)"#;

fn copy_out(client: &mut Client, statement: &str) -> String {
    let mut lines = String::new();
    client.copy_out(statement).unwrap().read_to_string(&mut lines).unwrap();
    lines
}

fn copy_in(client: &mut Client, statement: &str, lines: &[u8]) -> Result<u64, String> {
    let mut writer = client.copy_in(statement).map_err(sqlstate)?;
    // A message may end anywhere.
    for piece in lines.chunks(7) {
        writer.write_all(piece).and_then(|()| writer.flush()).ok();
    }
    writer.finish().map_err(sqlstate)
}

#[test]
fn rows_go_out_and_come_back_in_every_spelling() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run(SCHEMA);
    pair.run(AWKWARD);
    for options in [
        "",
        "(DELIMITER ' ', NULL 'nil', HEADER)",
        "(FORMAT csv, HEADER true)",
        "WITH CSV HEADER DELIMITER AS ';' NULL 'nil'",
        r"(FORMAT csv, QUOTE '''', ESCAPE '\', DELIMITER E'\t')",
    ] {
        let statement = format!("COPY (SELECT * FROM t ORDER BY n) TO STDOUT {options}");
        let lines = copy_out(&mut pair.ours, &statement);
        assert_eq!(lines, copy_out(&mut pair.theirs, &statement));
        pair.run("DELETE FROM t");
        for client in [&mut pair.ours, &mut pair.theirs] {
            assert_eq!(copy_in(client, &format!("COPY t FROM STDIN {options}"), lines.as_bytes()), Ok(6));
        }
        pair.run("TABLE t");
    }
    assert_eq!(copy_out(&mut pair.ours, "COPY t (n) TO STDOUT").len(), 12);
}

#[test]
fn odd_input_is_taken_or_refused_whole() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run(SCHEMA);
    let cases: [(&str, &[u8]); _] = [
        ("", b""),
        ("", b"a\\101\\x41\\q\\\tb\t1\r\n\\N\t2\r\n\\.\r\n"),
        ("", b"no end\t3"),
        ("CSV", b"\"\",4\n,5\nin \"the, middle\" of it,6\n\"two\nlines\",7\n\\.\n"),
        ("CSV HEADER", b"only,a header"),
        ("", b"fine\t8\nshort\n"),
        ("", b"fine\t8\nlong\t9\t10\n"),
        ("", b"fine\t8\n\n"),
        ("", b"fine\t8\nnull\t\\N\n"),
        ("", b"fine\t8\nword\tnine\n"),
        ("CSV", b"fine,8\n\"open,9\n"),
    ];
    for (options, lines) in cases {
        let statement = format!("COPY t (s, n) FROM STDIN {options}");
        let expected = copy_in(&mut pair.theirs, &statement, lines);
        assert_eq!(copy_in(&mut pair.ours, &statement, lines), expected, "{options} {}", lines.escape_ascii());
        pair.run("TABLE t");
    }
    for options in ["(DELIMITER 'ab')", "(DELIMITER 'n')", "(FORMAT csv, FORMAT text)", "(QUOTE '\"')"] {
        assert!(!pair.run(&format!("COPY t FROM STDIN {options}")));
    }
}

#[test]
fn a_default_time_is_that_of_the_transaction() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run("CREATE TABLE t (n int, at timestamptz DEFAULT now())");
    for client in [&mut pair.ours, &mut pair.theirs] {
        client.batch_execute("BEGIN; INSERT INTO t (n) VALUES (1)").unwrap();
        assert_eq!(copy_in(client, "COPY t (n) FROM STDIN", b"2\n"), Ok(1));
        client.batch_execute("COMMIT").unwrap();
    }
    pair.run("SELECT count(DISTINCT at) FROM t");
}
