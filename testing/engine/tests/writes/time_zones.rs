//! Sessions read, compute and print times in their own zone and date order, and definitions keep those that they were made in.

use std::io::{Read, Write};
use std::sync::Arc;

use chrono::DateTime;
use deltaflow_log::ScriptedClock;
use deltaflow_model::CommitTime;
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::server::TestServer;
use deltaflow_tests::wait_while;

use crate::pair::{Pair, ask, server};
use crate::schemas::play;

const ZONES: [&str; 5] = ["Europe/Berlin", "Asia/Kolkata", "Australia/Lord_Howe", "America/Sao_Paulo", "UTC+03:30"];

/// Times around the changes of those zones' clocks.
const ROWS: &str = "
    CREATE TABLE t (id int PRIMARY KEY, at timestamptz, day date, wall timestamp, note text, span interval);
    INSERT INTO t VALUES
        (1, '2024-03-30 01:30Z', '2024-03-31', '2024-03-31 02:30', '2024-03-31 02:30', '1 day'),
        (2, '2024-10-27 00:30Z', '2024-10-27', '2024-10-27 02:30', '2024-10-27 02:30Z', '1 minute'),
        (3, '2024-10-27 01:30Z', '2024-10-26', '2024-10-27 02:30', '2024-10-27', '-1 mon -3 days +1 hour'),
        (4, '2018-11-03 03:00Z', '2018-11-04', '2018-11-03 00:00', 'Nov 4 2018', '1 day 1 hour'),
        (5, '2024-04-06 14:45Z', '2024-04-07', '2024-04-07 01:45', '2024-04-07 01:45 EST', '6 mons'),
        (6, '1880-01-01 00:00Z', '1880-01-01', '1880-01-01 00:00', 'epoch', '0'),
        (7, NULL, NULL, NULL, NULL, NULL)";

#[test]
fn each_construct_of_a_query_follows_the_zone() {
    let values = "at; ARRAY[at, NULL]; at::date; date(at); at::time; at::text; at::varchar(16); at > day; at > '2024-10-27 02:00'; \
        note::timestamptz; '{2027-01-01}'::timestamptz[]; ARRAY[at]::date[]; ARRAY[at]::time[]; ARRAY[at]::timestamp[]; \
        ARRAY[at]::text; ARRAY[at]::text[]; ARRAY[day]::timestamptz[]; ARRAY[note]::timestamptz[]; timestamptz '2024-07-01'; \
        at IN ('2024-10-27 02:30', '2024-10-27 02:30+02'); coalesce(at, day); at + span; at - span; span + at; \
        at - id * interval '1 day'; at + make_interval(mins => id); age(at, wall); to_timestamp('2024 07', 'YYYY MM'); \
        to_timestamp('2024 +02', 'YYYY TZH'); make_timestamptz(2024, 3, 31, 2, 30, id); extract(timezone FROM at); \
        date_part('timezone_hour', at); extract(timezone_minute FROM at); to_char(at, 'HH24:MI TZ tz OF FMOF TZH:TZM'); \
        generate_series(at, at + '50 hours', '1 day'); generate_series(day, day + 2, '12 hours'); \
        generate_series(at, at + '2 mons', '1 mon'); at BETWEEN wall AND wall; at IN (wall); wall IN (day, at); day IN (at, '2024-10-27 02:30'); wall > day; \
        nullif(wall, at); nullif(at, wall); nullif(day, at); at IS DISTINCT FROM wall; (at, 1) < (wall, 1); \
        at = ANY (ARRAY[wall]); wall < ALL (ARRAY[at]); day = ANY (ARRAY[at]); at IN (SELECT wall FROM t); \
        at > ALL (SELECT day FROM t WHERE id < 3); CASE at WHEN wall THEN 1 END; at - wall; greatest(at, wall); \
        (at, span) OVERLAPS (wall, wall); array_position(ARRAY[at], wall); ARRAY[at] || wall; lag(at, 1, wall) OVER (ORDER BY id); \
        (SELECT max(at) FROM t a FULL JOIN (SELECT wall AS at FROM t) b USING (at)); \
        (SELECT count(*) FROM t a JOIN (SELECT wall AS at FROM t) b USING (at)); \
        (SELECT max(at) FROM (SELECT at FROM t WHERE id = 6 UNION SELECT day FROM t) u); date_bin('1 day', at, wall); \
        t; t::text; ROW(ROW(at), ARRAY[at]); ROW(at, 1) IS NULL; to_json(t); to_jsonb(ARRAY[at]); json_build_object(at IS NULL, at); \
        format('%s %L', at, at); 'at ' || at; quote_nullable(at); array_to_string(ARRAY[at], '/'); concat_ws('/', at, wall); \
        (SELECT json_agg(at ORDER BY id) FROM t); (SELECT jsonb_agg(t ORDER BY id) FROM t); (SELECT array_agg(at ORDER BY id) FROM t); \
        (SELECT jsonb_object_agg(at, at) FROM t WHERE id < 7); (SELECT array_agg(r ORDER BY r) FROM (SELECT ROW(at) r FROM t) s); \
        count(*) OVER (ORDER BY at RANGE interval '24 hours' PRECEDING); current_date - now()::date; \
        localtimestamp - (now() AT TIME ZONE 'UTC'); age(current_date::timestamptz); age(current_date::timestamp)";
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    assert!(pair.run(ROWS));
    for zone in ZONES {
        assert!(pair.run(&format!("SET TIME ZONE '{zone}'")));
        for value in values.split("; ") {
            assert!(pair.run(&format!("SELECT id, {value} FROM t")), "{value}");
        }
        assert!(
            pair.run(
                "SELECT at::date, date_trunc('week', at), count(*) FROM t GROUP BY at::date, date_trunc('week', at)"
            )
        );
        assert!(pair.run("BEGIN; UPDATE t SET at = wall, wall = at, day = at, note = at RETURNING *; ROLLBACK"));
        assert!(pair.run("BEGIN; INSERT INTO t SELECT -id, day, at, at FROM t RETURNING *; ROLLBACK"));
    }
}

#[test]
fn the_settings_are_spelled_and_undone_as_in_postgres() {
    let show = "SELECT current_setting('TimeZone'), current_setting('DateStyle'), \
        timestamptz '2024-07-01 12:00', to_char(timestamptz '2024-07-01', 'TZ'), date '01/02/03'";
    let changes = "SET TIME ZONE 'europe/berlin'|SET TIME ZONE 'CET'|SET TIME ZONE 2|SET TIME ZONE -3.5|SET timezone = '+02:00'|\
        SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE|SET timezone TO 'gmt-02:00'|SET TIME ZONE 'EST5EDT'|RESET timezone|\
        SELECT set_config('TimeZone', 'asia/tokyo', false)|BEGIN; SET TIME ZONE 'Asia/Kolkata'; SET DateStyle = dmy|ROLLBACK|\
        BEGIN; SET LOCAL TIME ZONE 'Asia/Kolkata'|SAVEPOINT s; SET LOCAL TIME ZONE DEFAULT|ROLLBACK TO s|COMMIT|\
        SET LOCAL TIME ZONE 'America/Lima'; SELECT timestamptz 'epoch'|SET DateStyle = 'ISO, YMD'|SET DateStyle = ISO|\
        SELECT set_config('datestyle', 'european', false)|SELECT note::date FROM (VALUES ('3.1.2027')) v (note)|RESET ALL";
    let refused = "!SET TIME ZONE 'Mars/Olympus'\n!SET TIME ZONE 'PST'\n!SET TIME ZONE ''\n!SET TIME ZONE 1e30\n!SET DateStyle = 'dmy, mdy'";
    play(&format!("{}\n{show}\n{refused}", changes.replace('|', &format!("\n{show}\n"))));
}

#[test]
fn a_run_of_digits_has_its_year_first_in_every_date_order() {
    play("SET DateStyle = DMY\nSELECT date '270103', timestamp '270103 040506', date '20270103', date '27.01.03'");
}

#[test]
fn an_abbreviation_of_several_zones_means_the_sessions_own() {
    // PostgreSQL has done so since its version 18.
    let postgres = Postgres::start_with_unicode();
    let mut pair = Pair::new(&postgres);
    let zones = "Asia/Kolkata Europe/Dublin Asia/Shanghai Asia/Manila America/Chicago Europe/Berlin IST-05:30 UTC";
    for zone in zones.split(' ') {
        assert!(pair.run(&format!("SET TIME ZONE '{zone}'")));
        assert!(pair.run(
            "SELECT d, z, (d || ' 10:00 ' || z)::timestamptz
             FROM unnest(ARRAY['2024-01-01', '2024-07-01']) d, unnest(ARRAY['IST', 'cst', 'CDT', 'PST', 'CET']) z"
        ));
    }
}

#[test]
fn copy_follows_the_settings_both_ways() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    pair.run("CREATE TABLE t (at timestamptz, day date, times timestamptz[])");
    pair.run("SET TIME ZONE 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'");
    let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| {
        let mut writer = client.copy_in("COPY t FROM STDIN CSV").unwrap();
        writer.write_all(b"2027-01-01 09:00,03.01.2027,{03.01.2027}\n").unwrap();
        writer.finish().unwrap();
        let mut lines = String::new();
        client.copy_out("COPY t TO STDOUT").unwrap().read_to_string(&mut lines).unwrap();
        lines
    });
    assert_eq!(ours, theirs);
    pair.run("RESET ALL; TABLE t");
}

#[test]
fn a_definition_keeps_its_zone_and_date_order_when_it_is_bound_again() {
    let server = server();
    let mut client = server.connect().unwrap();
    let definitions = "SET TIME ZONE 'Asia/Tokyo'; SET DateStyle = DMY;
        CREATE TYPE kind AS ENUM ('a');
        CREATE TABLE t (at timestamptz CHECK (at::date >= '02.01.2027' OR 'a' = enum_last(NULL::kind) AND false),
                        due text DEFAULT timestamptz '03.01.2027' || enum_last(NULL::kind)::text);
        CREATE VIEW source AS SELECT at FROM t;
        CREATE VIEW plain AS SELECT at::date AS day FROM source;
        CREATE MATERIALIZED VIEW kept AS SELECT at::text, date '03.01.2027' AS day FROM source";
    ask(&mut client, definitions).unwrap();
    ask(&mut client, "RESET ALL; SET TIME ZONE 'America/Lima'").unwrap();
    ask(&mut client, "ALTER TYPE kind ADD VALUE 'b'").unwrap();
    ask(&mut client, "CREATE OR REPLACE VIEW source AS SELECT at, 1 AS one FROM t").unwrap();
    let server = server.restart().unwrap();
    let mut client = server.connect().unwrap();
    let mut first = |sql| ask(&mut client, sql).map(|rows| rows[0].clone());
    assert_eq!(first("INSERT INTO t VALUES ('2027-01-01 14:59Z')"), Err("23514".into()));
    assert_eq!(first("INSERT INTO t VALUES ('2027-01-01 20:00Z') RETURNING due").unwrap(), "2027-01-03 00:00:00+09b");
    assert_eq!(first("TABLE plain").unwrap(), "2027-01-02");
    assert_eq!(first("TABLE kept").unwrap(), "2027-01-02 05:00:00+09,2027-01-03");
    assert!(first("SHOW MATERIALIZED VIEWS").unwrap().contains(",Asia/Tokyo,DMY"));
    first("CREATE OR REPLACE VIEW plain AS SELECT at::date AS day FROM source").unwrap();
    assert_eq!(first("TABLE plain").unwrap(), "2027-01-01");
}

#[test]
fn windows_and_frames_of_local_days_are_refused() {
    let server = server();
    let mut client = server.connect().unwrap();
    ask(&mut client, "CREATE TABLE t (at timestamptz); SET TIME ZONE 'Europe/Berlin'").unwrap();
    for (length, expected) in [("1 day", Err("0A000".to_owned())), ("24 hours", Ok(()))] {
        for query in [
            format!("SELECT window_start FROM TUMBLE(t, at, '{length}')"),
            format!("SELECT count(*) OVER (ORDER BY at RANGE '{length}' PRECEDING) FROM t"),
        ] {
            assert_eq!(ask(&mut client, &query).map(drop), expected, "{query}");
        }
    }
}

#[test]
fn views_of_now_are_right_while_the_clocks_are_changed() {
    follow_the_clock("Europe/Berlin", ["2030-03-31T01:00:00Z", "2030-10-27T01:00:00Z"]);
}

#[test]
fn views_of_now_are_right_where_the_clocks_are_changed_at_midnight() {
    follow_the_clock("America/Havana", ["2030-03-10T05:00:00Z", "2030-11-03T05:00:00Z"]);
}

/// Compares views with PostgreSQL's answers around the instants at which `zone` goes forward and back.
fn follow_the_clock(zone: &str, changes: [&str; 2]) {
    let changes = changes.map(|at| DateTime::parse_from_rfc3339(at).unwrap().timestamp());
    // Each condition comes with whether its plan is free of any clock that would compute rows again.
    let conditions = [
        ("at > now() - interval '1 day'", true),
        ("at <= now() + interval '1 day 30 minutes'", true),
        ("at + interval '1 day' > now()", true),
        ("at >= current_date", true),
        ("at::date = current_date - 1", true),
        ("at::timestamp < now()::timestamp", true),
        ("now()::timestamp > (SELECT max(at)::timestamp FROM t) - interval '25 hours 30 minutes'", true),
        ("at < date_trunc('day', now()) OR days = 0", true),
        ("at > now() - days * interval '1 day'", true),
        ("extract(epoch FROM now()::timestamp - at::timestamp) / 60 > 30", true),
        ("at >= date_trunc('day', now()) - interval '1 day'", false),
        ("at > now() - interval '7 months'", false),
        ("at > now() - make_interval(days => days)", true),
        ("at > now() - span", false),
        ("at >= date_trunc('hour', now() - interval '1 day')", false),
        ("to_char(at, 'HH24 TZ') = to_char(now(), 'HH24 TZ')", false),
    ];
    const MINUTE: i64 = 60;
    const DAY: i64 = 24 * 60 * MINUTE;
    let around = |step: usize| {
        let near = move |at: i64| (at - 95 * MINUTE..at + 95 * MINUTE).step_by(step * MINUTE as usize);
        changes.into_iter().flat_map(|change| [change - DAY, change, change + DAY]).flat_map(near)
    };
    let time = |seconds: i64| CommitTime(1000 * seconds as u64);
    let clock = Arc::new(ScriptedClock::new(time(changes[0] - 2 * DAY)));
    let server = TestServer::start(2, clock.clone()).unwrap();
    let postgres = Postgres::start();
    let mut ours = server.connect().unwrap();
    let mut theirs = postgres.new_database();
    let rows = Vec::from_iter(around(20).zip(0..).map(|(at, id)| format!("({id}, to_timestamp({at}), {})", id % 2)));
    let schema = format!(
        "SET TIME ZONE '{zone}'; CREATE TABLE t (id int, at timestamptz, days int, span interval);
         INSERT INTO t VALUES {}; UPDATE t SET span = days * interval '1 day' + interval '1 minute';
         UPDATE t SET span = CASE id % 5 WHEN 0 THEN interval '7 mons' WHEN 1 THEN NULL ELSE span END",
        rows.join(", ")
    );
    [&mut ours, &mut theirs].into_iter().for_each(|client| client.batch_execute(&schema).unwrap());
    for (number, (condition, has_no_clock)) in conditions.iter().enumerate() {
        ours.batch_execute(&format!("CREATE MATERIALIZED VIEW v{number} AS SELECT id FROM t WHERE {condition}"))
            .expect(condition);
        let plan = ask(&mut ours, &format!("EXPLAIN v{number}")).unwrap().join("\n");
        assert!(!(*has_no_clock && plan.contains("Clock")), "{condition}\n{plan}");
    }
    // The clock stops between the rows' times, since each tick moves it on by a millisecond.
    for seconds in around(19).map(|at| at + 17) {
        clock.set(time(seconds));
        let now = format!("to_timestamp({seconds})");
        wait_while!(ask(&mut ours, &format!("SELECT now() >= {now}")).unwrap()[0] != "t");
        for (number, (condition, _)) in conditions.iter().enumerate() {
            let stopped = condition.replace("current_date", "now()::date").replace("now()", &now);
            let expected = ask(&mut theirs, &format!("SELECT id FROM t WHERE {stopped}"));
            assert_eq!(ask(&mut ours, &format!("TABLE v{number}")), expected, "{zone}: {stopped}");
        }
    }
}
