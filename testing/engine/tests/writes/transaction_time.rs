//! Transactions while the clock moves.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use deltaflow_log::{Clock, ScriptedClock};
use deltaflow_model::CommitTime;
use deltaflow_tests::server::TestServer;
use deltaflow_tests::wait_while;

use crate::pair::ask;

/// 2030-01-01 12:00 UTC.
const NOON: CommitTime = CommitTime(1_893_499_200_000);

#[test]
fn now_is_one_time_for_a_whole_transaction() {
    let clock = Arc::new(ScriptedClock::new(NOON));
    let server = TestServer::start(2, clock.clone()).unwrap();
    let mut client = server.connect().unwrap();
    let mut other = server.connect().unwrap();
    let schema =
        "CREATE TABLE items (id int PRIMARY KEY, seen timestamptz); INSERT INTO items VALUES (1, '2020-01-01');
                  CREATE VIEW stale AS SELECT id FROM items WHERE seen < now()";
    ask(&mut client, schema).unwrap();
    let lookup = client.prepare("SELECT now()::text FROM items WHERE id = $1").unwrap();
    ask(&mut client, "BEGIN").unwrap();
    let look_up = |client: &mut postgres::Client| client.query_one(&lookup, &[&1]).unwrap().get::<_, String>(0);
    let now = look_up(&mut client);
    clock.set(NOON.saturating_add(Duration::from_mins(1)));
    wait_while!(ask(&mut other, "SELECT now() >= '2030-01-01 12:01'").unwrap()[0] != "t");
    assert_eq!(look_up(&mut client), now);

    ask(&mut client, "INSERT INTO items VALUES (2, now())").unwrap();
    assert_eq!(ask(&mut client, "SELECT id FROM items WHERE seen = now()").unwrap(), ["2", "~1"]);
    assert_eq!(ask(&mut client, "SELECT statement_timestamp() > now()").unwrap()[0], "t");
    assert_eq!(ask(&mut client, "DELETE FROM items WHERE id IN (TABLE stale)").unwrap(), ["~1"]);
    assert_eq!(ask(&mut client, "DELETE FROM items WHERE seen < now()").unwrap(), ["~0"]);
    ask(&mut client, "COMMIT").unwrap();
    assert_eq!(ask(&mut client, "SELECT seen::text FROM items WHERE seen < now()").unwrap()[0], now);
}

#[test]
fn a_copy_is_not_refused_for_a_default_time_that_turns_late_while_it_is_sent() {
    use std::io::Write;

    let clock = Arc::new(ScriptedClock::new(NOON));
    let server = TestServer::start(2, clock.clone()).unwrap();
    let mut client = server.connect().unwrap();
    let mut other = server.connect().unwrap();
    let schema = "CREATE TABLE t (n int, at timestamptz DEFAULT now()) WITH (event_time = 'at', lateness = '1 second')";
    ask(&mut client, schema).unwrap();
    let mut copy = client.copy_in("COPY t (n) FROM STDIN").unwrap();
    clock.set(NOON.saturating_add(Duration::from_mins(1)));
    wait_while!(ask(&mut other, "SELECT now() >= '2030-01-01 12:01'").unwrap()[0] != "t");
    copy.write_all(b"1\n").unwrap();
    assert_eq!(copy.finish().unwrap(), 1);
    assert_eq!(ask(&mut client, "SELECT n FROM t").unwrap(), ["1", "~1"]);
}

/// A clock that can fail, so that nobody ticks.
struct FailingClock(Mutex<Option<CommitTime>>);

impl Clock for FailingClock {
    fn now(&self) -> Option<CommitTime> {
        *self.0.lock().unwrap()
    }
}

#[test]
fn no_row_is_dated_by_the_time_at_which_an_outage_began() {
    let clock = Arc::new(FailingClock(Mutex::new(Some(NOON))));
    let server = TestServer::start(2, clock.clone()).unwrap();
    let [mut client, mut block] = [(); 2].map(|()| server.connect().unwrap());
    ask(&mut client, "CREATE TABLE t (n int, at timestamptz DEFAULT now())").unwrap();
    *clock.0.lock().unwrap() = None;
    std::thread::sleep(Duration::from_secs(1));
    // A write gives up only after some seconds without a tick.
    assert_eq!(ask(&mut client, "CREATE TABLE u (n int)"), Err("57P03".into()));
    ask(&mut block, "BEGIN; SELECT 1").unwrap();

    let insert = std::thread::spawn(move || (0..20).any(|_| ask(&mut client, "INSERT INTO t (n) VALUES (1)").is_ok()));
    std::thread::sleep(Duration::from_millis(200));
    *clock.0.lock().unwrap() = Some(NOON.saturating_add(Duration::from_hours(1)));
    assert!(insert.join().unwrap());
    assert_eq!(ask(&mut block, "INSERT INTO t (n) VALUES (2)"), Err("40001".into()));
    ask(&mut block, "ROLLBACK").unwrap();
    assert_eq!(ask(&mut block, "SELECT min(at) >= '2030-01-01 13:00' FROM t").unwrap()[0], "t");
}

#[test]
fn now_is_one_time_for_a_request_that_commits_early() {
    let server = crate::pair::server();
    let mut client = server.connect().unwrap();
    ask(&mut client, "CREATE TABLE hubs (id int, seen timestamptz); INSERT INTO hubs VALUES (1, '2020-01-01')")
        .unwrap();
    let script = "INSERT INTO hubs VALUES (2, now()); SELECT id FROM hubs WHERE seen = now();
                  DELETE FROM hubs WHERE seen < now()";
    assert_eq!(ask(&mut client, script).unwrap(), ["2", "~1", "~1", "~1"]);
    assert_eq!(ask(&mut client, "SELECT id FROM hubs WHERE seen < now()").unwrap(), ["2", "~1"]);
}
