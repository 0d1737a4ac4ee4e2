//! Infinite dates and timestamps and the numeric `NaN`, in tables, queries and views.

use deltaflow_tests::postgres::Postgres;
use itertools::Itertools;
use postgres::types::Timestamp;

use crate::pair::{Pair, ask};

const TARIFFS: &str = "
    CREATE TABLE tariffs (id int PRIMARY KEY, zone int, since timestamptz, until timestamptz(3), day date, rate numeric(8,2), n numeric);
    CREATE TABLE scans (zone int, at timestamptz, kg numeric);
    INSERT INTO tariffs VALUES (1, 1, '2020-01-01', '2021-01-01', '2020-02-29', 1.5, 10), (2, 2, '2020-06-01', NULL, NULL, NULL, NULL);
    INSERT INTO scans VALUES (1, '2020-05-05', 2), (1, '2022-05-05', 11), (2, '2019-01-01', 4), (3, '2023-01-01', NULL)";

/// Each step adds or removes values that are not finite.
const CHANGES: [&str; 6] = [
    "INSERT INTO tariffs VALUES (3, 1, '2021-01-01', 'infinity', 'infinity', 'NaN', 2.50)",
    "INSERT INTO tariffs VALUES (4, 2, '-infinity', '2020-06-01', '-infinity', 3, 'nan'), (5, 3, '-infinity', 'Infinity', 'infinity', 'NaN', 'NaN')",
    "INSERT INTO tariffs VALUES (6, 3, 'infinity', '-infinity', '2031-01-01', 1, 1); INSERT INTO scans VALUES (1, 'infinity', 'NaN'), (3, '-infinity', 1)",
    "UPDATE tariffs SET until = until + interval '1 month', day = day - 40, rate = rate * 2, n = n + 1",
    "DELETE FROM tariffs WHERE rate = 'NaN'",
    "DELETE FROM tariffs WHERE n = 'NaN' OR NOT isfinite(since); DELETE FROM scans WHERE NOT isfinite(at)",
];

/// Runs each query by itself and as a materialized view after each of the [`CHANGES`]. Both must answer as PostgreSQL does.
fn follow(queries: &str) {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    assert!(TARIFFS.split(';').all(|sql| pair.run(sql)));
    let queries = queries.lines().map(str::trim).collect_vec();
    for (at, query) in queries.iter().enumerate() {
        let columns = pair.theirs.prepare(query).expect(query).columns().len();
        let names = (0..columns).map(|column| format!("c{column}")).join(", ");
        ask(&mut pair.ours, &format!("CREATE MATERIALIZED VIEW v{at} ({names}) AS {query}")).expect(query);
    }
    let mut wrong = Vec::new();
    for change in CHANGES {
        assert!(change.split(';').all(|sql| pair.run(sql)));
        for (at, query) in queries.iter().enumerate() {
            let theirs = ask(&mut pair.theirs, query);
            for sql in [query, &*format!("TABLE v{at}")] {
                let ours = ask(&mut pair.ours, sql);
                wrong.extend((ours != theirs).then(|| format!("{change}\n  {sql}: {query}\n  {ours:?}\n  {theirs:?}")));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn infinite_times_are_stored_compared_and_moved() {
    follow(
        "TABLE tariffs
         SELECT id, to_jsonb(t), ARRAY[since, until], day::text, until::date, day::timestamp, since::time FROM tariffs t
         SELECT id, isfinite(day), date_trunc('month', until), date_bin('1 hour', since, '2000-01-01'), day + 1 FROM tariffs
         SELECT id, until AT TIME ZONE 'Asia/Tokyo', to_char(until, 'YYYY'), extract(month FROM day), extract(second FROM until) FROM tariffs
         SELECT count(extract(hour FROM until)), count(until::time), count(DISTINCT day), min(since), max(until) FROM tariffs
         SELECT day, count(*) FROM tariffs GROUP BY day
         SELECT DISTINCT ON (zone) id FROM tariffs ORDER BY zone, until DESC, id
         SELECT id FROM tariffs WHERE day = 'infinity' OR since <= '-infinity'
         SELECT id, at FROM scans s JOIN tariffs t ON s.zone = t.zone AND at >= since AND at < until
         SELECT id, at FROM scans s JOIN tariffs t ON at BETWEEN since - interval '1 day' AND until + interval '1 hour'
         SELECT a.id, b.id FROM tariffs a JOIN tariffs b ON (a.since, a.until) OVERLAPS (b.since, b.until)
         SELECT at, (SELECT id FROM tariffs t WHERE t.zone = s.zone AND since <= at ORDER BY since DESC, id LIMIT 1) FROM scans s
         SELECT id, count(*) OVER (ORDER BY since RANGE BETWEEN '400 days' PRECEDING AND '1 day' FOLLOWING) FROM tariffs
         SELECT id, lag(until) OVER (ORDER BY id), count(*) OVER (ORDER BY day RANGE '1 year' PRECEDING) FROM tariffs",
    );
}

#[test]
fn the_clock_never_reaches_infinity() {
    follow(
        "SELECT id FROM tariffs WHERE until > now()
         SELECT id FROM tariffs WHERE now() BETWEEN since AND until
         SELECT id FROM tariffs WHERE until BETWEEN now() - interval '900 years' AND now() + interval '1 day'
         SELECT id FROM tariffs WHERE since + interval '1 month' <= now() AND until - interval '1 hour' > now()
         SELECT id FROM tariffs WHERE day >= current_date
         SELECT id FROM tariffs WHERE date_trunc('month', now() + interval '1 month') < until
         SELECT id FROM tariffs WHERE now() AT TIME ZONE 'Europe/Berlin' < day
         SELECT id, CASE WHEN now() >= until THEN 'over' WHEN now() < since THEN 'ahead' END, now() = until FROM tariffs
         SELECT zone, max(until), min(until), count(*) FROM tariffs WHERE until > now() - interval '1 minute' GROUP BY zone
         SELECT id FROM tariffs WHERE least(until, now()) - '2020-01-01' > interval '500 days' AND id <> 6 AND isfinite(since)
         SELECT id FROM tariffs WHERE extract(epoch FROM now()) > n
         SELECT id FROM tariffs WHERE extract(epoch FROM now()) / 60 <= rate
         SELECT id FROM tariffs WHERE extract(epoch FROM now()) - rate > 300
         SELECT id, extract(epoch FROM now()) + n < 0, extract(epoch FROM now()) + n > rate FROM tariffs
         SELECT id, 5 - extract(epoch FROM now()) < n, n - extract(epoch FROM now()) >= rate FROM tariffs",
    );
}

#[test]
fn a_sum_is_nan_for_as_long_as_it_has_one() {
    follow(
        "SELECT sum(rate), avg(rate), sum(n), avg(n), min(n), max(rate), count(DISTINCT n), sum(DISTINCT n) FROM tariffs
         SELECT zone, sum(rate * n), variance(n), stddev_pop(rate), sum(n) FILTER (WHERE id < 5) FROM tariffs GROUP BY ROLLUP (zone)
         SELECT id, sum(n) OVER (ORDER BY id ROWS 1 PRECEDING), avg(rate) OVER (PARTITION BY zone), sum(rate) OVER (ORDER BY id) FROM tariffs
         SELECT id, count(*) OVER (ORDER BY n RANGE BETWEEN 2 PRECEDING AND 9 FOLLOWING), rank() OVER (ORDER BY rate) FROM tariffs
         SELECT s.zone, sum(kg * rate), sum(rate), sum(kg) FROM scans s JOIN tariffs t USING (zone) GROUP BY s.zone
         SELECT id, kg FROM tariffs JOIN scans ON n = kg OR rate = kg
         SELECT id, kg FROM tariffs JOIN scans ON n - kg > 1
         SELECT id, kg FROM tariffs JOIN scans ON kg - rate BETWEEN 0 AND 9
         SELECT id, kg FROM tariffs JOIN scans ON abs(rate - kg) < n
         SELECT id, kg FROM tariffs JOIN scans ON abs(n - kg) < 3
         SELECT n, count(*), scale(n), count(scale(n)) FROM tariffs GROUP BY n
         SELECT id, rate::float8, n::float8::numeric(6,1), ARRAY[n]::numeric(5,1)[], id < 'NaN'::numeric(3,0) FROM tariffs
         SELECT id, rate::int FROM tariffs
         SELECT id, rate::int FROM tariffs WHERE rate <> 'NaN'
         SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY n), jsonb_agg(rate ORDER BY id) FROM tariffs",
    );
}

#[test]
fn a_difference_fails_for_as_long_as_it_meets_an_infinity() {
    follow(
        "SELECT id, day - '2020-01-01' FROM tariffs
         SELECT zone, sum(until - since) FROM tariffs GROUP BY zone
         SELECT max(until) - min(since) FROM tariffs
         SELECT id, lag(since) OVER (ORDER BY id) - since FROM tariffs
         SELECT id FROM tariffs WHERE now() - since > interval '1 day'
         SELECT id, at FROM tariffs, scans WHERE at - since > interval '200 days'
         SELECT id, generate_series(0, day - '2020-02-27') FROM tariffs WHERE id <> 6
         SELECT id, until - since FROM tariffs WHERE isfinite(until) AND isfinite(since)
         SELECT id, CASE WHEN day NOT IN ('infinity', '-infinity') THEN extract(year FROM day) END FROM tariffs
         SELECT id, least(greatest(since, '2020-03-01'), '2022-01-01') - '2020-01-01' FROM tariffs",
    );
}

#[test]
fn a_view_that_computes_with_a_column_fails_for_any_infinity_in_it_unless_it_says_otherwise() {
    let postgres = Postgres::start();
    let Pair { ours, .. } = &mut Pair::new(&postgres);
    let views = "
        CREATE MATERIALIZED VIEW first AS SELECT until - since FROM tariffs WHERE id = 1;
        CREATE MATERIALIZED VIEW wary AS SELECT until - since FROM tariffs WHERE id = 1 AND isfinite(until);
        CREATE MATERIALIZED VIEW copied AS SELECT id, day FROM tariffs; CREATE MATERIALIZED VIEW years AS SELECT extract(year FROM day) FROM copied;
        CREATE MATERIALIZED VIEW lenient WITH (on_error = 'skip') AS SELECT age(until, since) FROM tariffs WHERE until IS NOT NULL;
        CREATE MATERIALIZED VIEW hops AS SELECT count(*) FROM HOP(tariffs, until, interval '1 hour', interval '3 hours') GROUP BY window_end";
    [TARIFFS, views, CHANGES[0]].iter().flat_map(|sql| sql.split(';')).for_each(|sql| _ = ask(ours, sql).expect(sql));
    for view in ["first", "years", "hops"] {
        assert_eq!(ask(ours, &format!("TABLE {view}")), Err("22008".into()), "{view}");
    }
    assert_eq!(ask(ours, "TABLE wary").unwrap()[0], "366 days");
    assert_eq!(ask(ours, "SELECT until - since FROM tariffs WHERE id = 1").unwrap()[0], "366 days");
    assert_eq!(ask(ours, "TABLE lenient").unwrap(), ["1 year", "~1"]);
    assert!(ask(ours, "SHOW ERRORS FROM lenient").unwrap()[0].contains("\"until\": \"infinity\""));
    ask(ours, "DELETE FROM tariffs WHERE id = 3").unwrap();
    for view in ["first", "years", "hops"] {
        ask(ours, &format!("TABLE {view}")).expect(view);
    }
}

#[test]
fn an_event_time_is_never_infinite_unless_the_table_had_it_before() {
    let postgres = Postgres::start();
    let Pair { ours, .. } = &mut Pair::new(&postgres);
    let schema = "
        CREATE TABLE timed (at timestamptz) WITH (event_time = 'at'); CREATE TABLE later (id int PRIMARY KEY, at timestamptz NOT NULL);
        INSERT INTO later VALUES (1, 'infinity'), (2, '-infinity'), (3, now()); ALTER TABLE later SET (event_time = 'at', retention = '1 day');
        CREATE MATERIALIZED VIEW ages AS SELECT at - '2020-01-01' > interval '0' FROM later";
    schema.split(';').for_each(|sql| _ = ask(ours, sql).expect(sql));
    for row in ["timed VALUES ('infinity')", "timed VALUES ('-infinity')", "later VALUES (4, 'infinity')"] {
        assert_eq!(ask(ours, &format!("INSERT INTO {row}")), Err("23514".into()));
    }
    assert_eq!(ask(ours, "SELECT id FROM later").unwrap(), ["1", "3", "~2"]);
    assert_eq!(ask(ours, "TABLE ages"), Err("22008".into()));
    ask(ours, "DELETE FROM later WHERE id = 1").unwrap();
    assert_eq!(ask(ours, "TABLE ages").unwrap(), ["t", "~1"]);
}

#[test]
fn they_travel_in_binary_as_they_do_to_postgresql() {
    let postgres = Postgres::start();
    let mut pair = Pair::new(&postgres);
    assert!(TARIFFS.split(';').chain(CHANGES[..2].iter().copied()).all(|sql| pair.run(sql)));
    let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| {
        let mut bytes = Vec::new();
        let copy = "COPY (SELECT * FROM tariffs ORDER BY id) TO STDOUT (FORMAT binary)";
        std::io::copy(&mut client.copy_out(copy).unwrap(), &mut bytes).unwrap();
        client.batch_execute("DELETE FROM tariffs").unwrap();
        let mut writer = client.copy_in("COPY tariffs FROM STDIN (FORMAT binary)").unwrap();
        std::io::copy(&mut &bytes[..], &mut writer).unwrap();
        writer.finish().unwrap();
        bytes
    });
    assert_eq!(ours, theirs);
    assert!(pair.run("TABLE tariffs"));
    let since = Timestamp::<std::time::SystemTime>::NegInfinity;
    let by_parameter = "SELECT count(*) FROM tariffs WHERE since = $1";
    assert_eq!(pair.ours.query_one(by_parameter, &[&since]).unwrap().get::<_, i64>(0), 2);
    assert!(pair.ours.query_one("SELECT $1::timestamptz - now()", &[&since]).is_err());
}
