//! What a client that speaks the PostgreSQL protocol by hand can make of a write.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;

use deltaflow_tests::wait_while;

use crate::pair::ask;
use crate::races::Race;

const EXECUTE: (u8, &[u8]) = (b'E', &[0; 5]);
const SYNC: (u8, &[u8]) = (b'S', &[]);

struct Wire {
    socket: BufReader<TcpStream>,
    /// The key by which the connection's statements are cancelled.
    key: Vec<u8>,
    /// How many notices have been read.
    notices: usize,
    /// The settings that the server has reported, each as a name and a value that end in zero bytes.
    reported: Vec<String>,
}

impl Wire {
    /// Connects with these `parameters`, each a name and a value that end in zero bytes. Fails with a SQLSTATE.
    fn connect(race: &Race, parameters: &str) -> Result<Self, String> {
        let socket = BufReader::new(TcpStream::connect(race.server.postgres()).unwrap());
        let mut wire = Self { socket, key: Vec::new(), notices: 0, reported: Vec::new() };
        wire.write(&[], format!("\0\x03\0\0user\0deltaflow\0{parameters}\0").as_bytes());
        wire.finish().map(|_| wire)
    }

    fn write(&mut self, kind: &[u8], body: &[u8]) {
        self.socket.get_mut().write_all(&[kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat()).unwrap();
    }

    fn send(&mut self, messages: &[(u8, &[u8])]) -> &mut Self {
        messages.iter().for_each(|&(kind, body)| self.write(&[kind], body));
        self
    }

    fn read(&mut self) -> Option<(u8, Vec<u8>)> {
        let mut header = [0; 5];
        self.socket.read_exact(&mut header).ok()?;
        let mut body = vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
        self.socket.read_exact(&mut body).ok()?;
        Some((header[0], body))
    }

    /// Reads to the end of a request, and returns the first column of its rows, or else its SQLSTATE.
    fn finish(&mut self) -> Result<Vec<String>, String> {
        let mut rows = Vec::new();
        let mut error = None;
        while let Some((kind, body)) = self.read().filter(|&(kind, _)| kind != b'Z') {
            let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
            match kind {
                b'D' => rows.push(text(&body[6..])),
                b'E' => error = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C")).map(text),
                b'K' => self.key = body,
                b'N' => self.notices += 1,
                b'S' => self.reported.push(text(&body)),
                _ => {}
            }
        }
        error.map_or(Ok(rows), Err)
    }
}

fn parse(name: &str, sql: &[u8]) -> Vec<u8> {
    [name.as_bytes(), b"\0", sql, b"\0\0\0"].concat()
}

fn bind(name: &str) -> Vec<u8> {
    [b"\0", name.as_bytes(), &[0; 7]].concat()
}

#[test]
fn a_write_that_has_committed_is_not_cancelled() {
    let mut race = Race::new();
    let rows = "CREATE TABLE queue (id int, body text);
                INSERT INTO queue SELECT n, repeat('x', 10000) FROM generate_series(1, 3000) n";
    ask(&mut race.first, rows).unwrap();
    let mut wire = Wire::connect(&race, "").unwrap();
    wire.send(&[(b'Q', b"DELETE FROM queue RETURNING body\0")]);
    // The rows are more than the sockets hold, so most have yet to be sent when the first arrives.
    wait_while!(wire.read().unwrap().0 != b'D');
    let mut canceller = Wire {
        socket: BufReader::new(TcpStream::connect(race.server.postgres()).unwrap()),
        key: Vec::new(),
        notices: 0,
        reported: Vec::new(),
    };
    canceller.write(&[], &[&80_877_102_u32.to_be_bytes()[..], &wire.key].concat());
    assert_eq!(canceller.read(), None);
    assert_eq!(wire.finish().map(|rows| rows.len()), Ok(2999));
    race.holds("queue", &[]);
}

#[test]
fn a_lone_write_does_not_conflict_because_its_sync_is_late() {
    let mut race = Race::new();
    let mut wire = Wire::connect(&race, "").unwrap();
    wire.send(&[(b'P', &parse("", b"UPDATE stock SET n = n + 1 RETURNING n")), (b'B', &bind("")), EXECUTE]);
    for _ in 0..5 {
        ask(&mut race.second, "UPDATE stock SET n = n + 10").unwrap();
    }
    assert_eq!(wire.send(&[SYNC]).finish(), Ok(vec!["61".into()]));
}

#[test]
fn a_query_that_ends_its_request_is_answered_after_the_commit_and_so_cannot_conflict() {
    let mut race = Race::new();
    let mut wire = Wire::connect(&race, "").unwrap();
    wire.send(&[(b'P', &parse("", b"UPDATE stock SET n = n + 1")), (b'B', &bind("")), EXECUTE, (b'H', &[])]);
    wait_while!(wire.read().unwrap().0 != b'C');
    wire.send(&[(b'P', &parse("", b"SELECT n FROM stock")), (b'B', &bind("")), EXECUTE]);
    ask(&mut race.second, "UPDATE stock SET n = n * 2").unwrap();
    assert_eq!(wire.send(&[SYNC]).finish(), Ok(vec!["21".into()]));
    race.holds("stock", &["1,21"]);
}

#[test]
fn a_pipeline_that_is_never_synced_commits_nothing() {
    let mut race = Race::new();
    for statements in [&["INSERT INTO orders VALUES (1)", "TABLE orders"][..], &["PURGE FROM stock WHERE n > 0"]] {
        let mut wire = Wire::connect(&race, "").unwrap();
        for sql in statements {
            wire.send(&[(b'P', &parse("", sql.as_bytes())), (b'B', &bind("")), EXECUTE, (b'H', &[])]);
            wait_while!(wire.read().unwrap().0 != b'C');
        }
        assert_eq!(wire.send(&[(b'X', &[])]).read(), None);
    }
    race.holds("orders", &[]);
    race.holds("stock", &["1,10"]);
}

#[test]
fn a_statement_that_is_not_utf8_or_has_a_zero_byte_is_refused() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE names (name text)").unwrap();
    let mut wire = Wire::connect(&race, "").unwrap();
    let insert = b"INSERT INTO names VALUES ('caf\xe9')";
    assert!(wire.send(&[(b'Q', &[&insert[..], b"\0"].concat())]).finish().is_err());
    assert!(wire.send(&[(b'P', &parse("", insert)), (b'B', &bind("")), EXECUTE, SYNC]).finish().is_err());
    assert!(wire.send(&[(b'Q', b"DELETE FROM stock\0 WHERE false\0")]).finish().is_err());
    assert_eq!(wire.send(&[(b'Q', b"SELECT n FROM stock\0")]).finish(), Ok(vec!["10".into()]));
    race.holds("names", &[]);
}

#[test]
fn a_setting_that_is_given_on_connecting_is_honoured_or_refused() {
    let race = Race::new();
    for option in
        [r"-c default_transaction_isolation=repeatable\ read", r"--default-transaction-isolation=repeatable\ read"]
    {
        let mut wire =
            Wire::connect(&race, &format!("options\0{option}\0DateStyle\0ISO\0TimeZone\0Asia/Tokyo\0")).unwrap();
        assert_eq!(wire.send(&[(b'Q', b"SHOW transaction_isolation\0")]).finish(), Ok(vec!["repeatable read".into()]));
    }
    for parameters in ["client_encoding\0LATIN1\0", "DateStyle\0German\0"] {
        assert_eq!(Wire::connect(&race, parameters).err(), Some("0A000".into()), "{parameters}");
    }
}

#[test]
fn nothing_that_is_asked_for_on_connecting_is_dropped_in_silence() {
    let race = Race::new();
    for (parameters, state) in [
        ("options\0-c role=reader\0", "42704"),
        ("options\0--statement-timout=1s\0", "42704"),
        ("idle_session_timeout\x001s\0", "42704"),
        ("options\0-e\0", "0A000"),
        ("options\0-c statement_timeout\0", "0A000"),
        ("options\0-c\0", "0A000"),
        ("replication\0database\0", "0A000"),
    ] {
        assert_eq!(Wire::connect(&race, parameters).err(), Some(state.into()), "{parameters}");
    }
    let parameters = "database\0any\0replication\0false\0options\0 -capp.my-name=a=b  -c  app.other=c\0";
    let mut wire = Wire::connect(&race, parameters).unwrap();
    assert_eq!(wire.send(&[(b'Q', b"SHOW app.my_name\0")]).finish(), Ok(vec!["a=b".into()]));
}

#[test]
fn a_zone_that_is_given_on_connecting_is_reported_and_used() {
    let mut race = Race::new();
    let rows = "CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('2027-01-01 20:00Z');
                CREATE MATERIALIZED VIEW v AS TABLE t";
    ask(&mut race.first, rows).unwrap();
    for (parameters, zone, printed) in [
        ("timezone\0Asia/Tokyo\0", "Asia/Tokyo", "2027-01-02 05:00:00+09"),
        ("options\0-c timezone=asia/kolkata\0", "Asia/Kolkata", "2027-01-02 01:30:00+05:30"),
        // This is how JDBC sends its machine's zone. One that its user has chosen is preferred.
        ("DateStyle\0ISO\0TimeZone\0GMT-05:00\0", "GMT-05:00", "2027-01-02 01:00:00+05"),
        ("DateStyle\0ISO\0TimeZone\0Asia/Tokyo\0options\0-c TimeZone=UTC\0", "UTC", "2027-01-01 20:00:00+00"),
    ] {
        let mut wire = Wire::connect(&race, parameters).unwrap();
        assert!(wire.reported.contains(&format!("TimeZone\0{zone}\0")), "{parameters}");
        wire.reported.clear();
        wire.send(&[(b'Q', b"SET TIME ZONE 'CET'; SET DateStyle = DMY\0")]).finish().unwrap();
        assert_eq!(wire.reported, ["DateStyle\0ISO, DMY\0", "TimeZone\0CET\0"]);
        wire.send(&[(b'Q', b"RESET ALL\0")]).finish().unwrap();

        let local = &printed.as_bytes()[..19];
        let values = [&[0, 0, 0, 0, 0, 1, 0, 0, 0, local.len() as u8], local, &[0, 0]].concat();
        let query = parse("", b"SELECT at FROM t WHERE at = $1");
        assert_eq!(wire.send(&[(b'P', &query), (b'B', &values), EXECUTE, SYNC]).finish(), Ok(vec![printed.into()]));

        // Subscribers in different zones share neither their rows' texts nor their queries.
        let day = &printed[..10];
        for (statement, ending) in [("SUBSCRIBE v\0", printed), ("SUBSCRIBE (SELECT at::date FROM t)\0", day)] {
            let mut wire = Wire::connect(&race, parameters).unwrap();
            wire.send(&[(b'Q', statement.as_bytes())]);
            let (_, row) = std::iter::from_fn(|| wire.read()).find(|(kind, _)| b"DE".contains(kind)).unwrap();
            assert!(row.ends_with(ending.as_bytes()), "{parameters}: {}", row.escape_ascii());
        }
    }
}

#[test]
fn a_parse_that_fails_or_takes_a_used_name_runs_no_other_statement() {
    let mut race = Race::new();
    let mut wire = Wire::connect(&race, "").unwrap();
    let update = b"UPDATE stock SET n = n + 1";
    wire.send(&[(b'P', &parse("", update)), SYNC]).finish().unwrap();
    wire.send(&[(b'P', &parse("", b"SELECT missing")), SYNC]).finish().unwrap_err();
    wire.send(&[(b'B', &bind("")), EXECUTE, SYNC]).finish().unwrap_err();

    wire.send(&[(b'P', &parse("s", b"SELECT 1")), SYNC]).finish().unwrap();
    assert_eq!(wire.send(&[(b'P', &parse("s", update)), SYNC]).finish(), Err("42P05".into()));
    assert_eq!(wire.send(&[(b'B', &bind("s")), EXECUTE, SYNC]).finish(), Ok(vec!["1".into()]));
    race.holds("stock", &["1,10"]);
}

#[test]
fn an_array_of_another_type_and_a_stray_carriage_return_are_refused() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE t (a int[]); CREATE TABLE lines (line text)").unwrap();
    let mut wire = Wire::connect(&race, "").unwrap();
    // One binary parameter of 28 bytes, which is an array of one `real`.
    let array = [28, 1, 0, 700, 1, 1, 4, 1.5_f32.to_bits()].map(u32::to_be_bytes).concat();
    let bind = [&[0, 0, 0, 1, 0, 1, 0, 1][..], &array, &[0, 0]].concat();
    wire.send(&[(b'P', &parse("", b"INSERT INTO t VALUES ($1)")), (b'B', &bind), EXECUTE, SYNC]);
    assert_eq!(wire.finish(), Err("42804".into()));

    wire.send(&[(b'Q', b"COPY lines FROM STDIN\0"), (b'd', b"one\ntwo\rthree\n"), (b'c', &[])]);
    assert_eq!(wire.finish(), Err("22P04".into()));
}

#[test]
fn a_prepared_statement_takes_a_label_that_was_added_later() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TYPE state AS ENUM ('new'); CREATE TABLE t (s state)").unwrap();
    let mut wire = Wire::connect(&race, "").unwrap();
    wire.send(&[(b'P', &parse("s", b"INSERT INTO t VALUES ($1)")), SYNC]).finish().unwrap();
    ask(&mut race.first, "ALTER TYPE state ADD VALUE 'held'").unwrap();
    wire.send(&[(b'B', b"\0s\0\0\0\0\x01\0\0\0\x04held\0\0"), EXECUTE, SYNC]).finish().unwrap();
    race.holds("t", &["held"]);
}

#[test]
fn a_prepared_in_list_gives_the_same_rows_each_time() {
    let mut race = Race::new();
    let schema = "CREATE TABLE t (id int PRIMARY KEY, weight real, code char(4)); INSERT INTO t VALUES (1, 1.1, 'ab')";
    ask(&mut race.first, schema).unwrap();
    for (list, values) in [
        ("weight IN ($1::text::numeric, $2::text::numeric)", ["1.1", "2.2"]),
        ("code IN ($1::text, $2::text)", ["ab  ", "cd  "]),
    ] {
        let query = race.first.prepare(&format!("SELECT id FROM t WHERE id = 1 AND {list}")).unwrap();
        for _ in 0..3 {
            assert_eq!(race.first.query(&query, &[&values[0], &values[1]]).unwrap().len(), 1, "{list}");
        }
    }
}

#[test]
fn a_portal_has_the_rows_of_the_time_at_which_it_was_bound() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE outbox (id int); INSERT INTO outbox VALUES (1), (2)").unwrap();
    let mut wire = Wire::connect(&race, "").unwrap();
    wire.send(&[(b'Q', b"BEGIN\0")]).finish().unwrap();
    let bind = [&b"c\0\0"[..], &[0; 6]].concat();
    wire.send(&[(b'P', &parse("", b"SELECT id FROM outbox ORDER BY id")), (b'B', &bind), SYNC]).finish().unwrap();
    wire.send(&[(b'Q', b"DELETE FROM outbox\0")]).finish().unwrap();
    ask(&mut race.first, "INSERT INTO outbox VALUES (3)").unwrap();
    assert_eq!(wire.send(&[(b'E', b"c\0\0\0\0\0"), SYNC]).finish().unwrap(), ["1", "2"]);
}

#[test]
fn a_client_is_told_of_rows_that_are_past_the_retention() {
    let mut race = Race::new();
    ask(&mut race.first, "CREATE TABLE scans (at timestamptz) WITH (event_time = at, retention = '1 day')").unwrap();
    let mut wire = Wire::connect(&race, "").unwrap();
    wire.send(&[(b'Q', b"INSERT INTO scans VALUES (now())\0")]).finish().unwrap();
    assert_eq!(wire.notices, 0);
    wire.send(&[(b'Q', b"INSERT INTO scans VALUES (now()), ('2001-01-01')\0")]).finish().unwrap();
    assert_eq!(wire.notices, 1);
    wire.send(&[(b'Q', b"COPY scans FROM STDIN\0"), (b'd', b"2001-01-01\n"), (b'c', b"")]).finish().unwrap();
    assert_eq!(wire.notices, 2);
    wire.send(&[(b'Q', b"UPDATE scans SET at = at - interval '2 days'\0")]).finish().unwrap();
    assert_eq!(wire.notices, 3);
}
