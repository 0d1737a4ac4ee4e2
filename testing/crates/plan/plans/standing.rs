//! Checks that a standing query always equals the same query run ad hoc.
//!
//! An ad-hoc query is not parameterized, and its `now()` is a literal. So this compares the two rewrites that change a
//! plan most with a plan that has neither. The clock runs over the ends of short and long months.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, channel};

use deltaflow_catalog::View;
use deltaflow_dataflow::{Changes, Command, Engine, EngineReport, Install, Opening, Shape};
use deltaflow_ir::{Node, Relation};
use deltaflow_model::{Chunk, CommitTime, Op, TableId, Value, ViewId};
use deltaflow_plan::{Migration, Planner};
use deltaflow_sql::bind_stored_text;
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::database::Database;

const TABLES: &str = "
    CREATE TABLE t (id int PRIMARY KEY, k int, v int, at timestamptz);
    CREATE TABLE u (id int PRIMARY KEY, k int, v int, at timestamptz);
    CREATE TABLE log (id int, k int, v int, at timestamptz) WITH (append_only = true);";

/// Midnight on 2027-01-25, a week before the end of a long month.
const START: CommitTime = CommitTime(1_800_835_200_000);
const HOUR_MS: u64 = 3_600_000;

#[test]
fn comparisons_against_now() {
    let conditions = [
        "at < now()",
        "at <= now()",
        "at = now()",
        "at <> now()",
        "at BETWEEN now() - interval '2 days' AND now() + interval '3 hours'",
        "NOT (at + interval '36 hours' > now() AND k = 1)",
        "at > now() OR v = 1",
        "now() - at > interval '1 day'",
        "at - now() <= interval '1 month'",
        "now() - at < v * interval '1 day'",
        "at > now() - v * interval '1 day'",
        "at > now() - interval '1 month'",
        "at <= now() - interval '1 month 2 days'",
        "at < now() + interval '1 month'",
        "at + interval '1 month' >= now()",
        "at::date = current_date",
        "at::date IN (current_date, current_date - 1)",
        "at::date > current_date - v",
        "current_date - at::date >= 3",
        "at < current_date",
        "at >= date_trunc('week', now())",
        "date_trunc('month', at) = date_trunc('month', now() - interval '1 day')",
        "date_trunc('quarter', now()) > at",
        "at::timestamp < localtimestamp",
        "coalesce(at, now()) < '2027-02-10'",
        "greatest(at, now()) > '2027-02-10'",
        "extract(epoch FROM now() - at) > 86400",
        "extract(epoch FROM now()) - extract(epoch FROM at) <= 3600 * v",
        "extract(epoch FROM now()) > 1801000000 + v::bigint * 1000000",
        "extract(epoch FROM at - now()) / 3600 >= 6",
        "(extract(epoch FROM now()) * 1000)::bigint - 3 * 3600000 = (extract(epoch FROM at) * 1000)::bigint",
        "floor(extract(epoch FROM now() - at) / 86400) = v",
        "now() > '2027-02-10'",
        "(at < now()) IS NULL",
        "now() > least(at, now() - interval '1 day')",
        "now() - interval '1 day' > CASE WHEN at < now() THEN at END",
        "now() < CASE WHEN at < now() THEN at + interval '2 days' ELSE at - interval '1 day' END",
        "at + CASE WHEN at::date = current_date THEN interval '3 hours' ELSE v * interval '1 day' END > now() AND k = 1",
        "now() >= CASE WHEN now() < CASE WHEN at < now() THEN at + interval '1 day' END THEN at ELSE at + interval '3 days' END",
        "date_part('epoch', now() - at) > 86400.5",
        "extract(hour FROM now() - interval '90 minutes') > 11 OR at < now()",
        "extract(day FROM now() - interval '1 month') = extract(day FROM at)",
        "to_char(now(), 'Dy') = to_char(at, 'Dy')",
        "current_date::text > at::text",
        "at < now() AND 6 / v > 2",
        "EXISTS (SELECT FROM u WHERE u.k = t.k AND greatest(u.at, t.at) < now())",
        "k NOT IN (SELECT k FROM u WHERE at > now() AND v = 1)",
    ];
    let others = [
        "SELECT id, CASE WHEN at < now() THEN 'past' WHEN at < now() + interval '2 days' THEN 'soon' END FROM t",
        "SELECT k, count(*) FILTER (WHERE at > now()), max(v) FILTER (WHERE at < now()) FROM t GROUP BY k",
        "SELECT k FROM t GROUP BY k HAVING max(at) < now()",
        "SELECT count(*) FROM t HAVING now() > '2027-02-10'",
        "SELECT t.id, u.id AS other FROM t FULL JOIN u ON t.k = u.k AND (t.at < now() OR u.at < now())",
        "SELECT id FROM t ORDER BY at < now(), id LIMIT 3",
        "SELECT k, max(at), min(at) FROM log WHERE at > now() - interval '2 days' GROUP BY k",
        "SELECT at, id FROM log WHERE at > now() - interval '2 days' AND v = 1 ORDER BY at DESC, id LIMIT 2",
    ];
    let filters = conditions.iter().map(|condition| format!("SELECT id FROM t WHERE {condition}"));
    check(100, filters.chain(others.map(String::from)).collect());
}

#[test]
fn arithmetic_on_now_rounds_and_fails_as_it_does_ad_hoc() {
    let days = "(current_date - at::date)";
    let seconds = "extract(epoch FROM now() - at)";
    let sides = [
        format!("{days} / 30.0 ? v / 30.0"),
        format!("{days} / 7.0 ? v / 7.0"),
        format!("{days} / 30.0 * 45 ? v * 1.5"),
        format!("{days} * 3 ? v + 1e-40"),
        format!("({days} / 2.0)::int ? v - 2"),
        format!("floor(v - {days} / 3.0) ? k"),
        format!("{days} * 100000000 ? v"),
        format!("{days} - v * 715827882 ? k"),
        format!("least({days} * 150000, 900000) ? v * 150000"),
        format!("{seconds} / 7 / 3600 ? v * 10800.000000 / 7 / 3600"),
        format!("{seconds} * 1e-25 ? v * 10800e-25"),
        format!("{seconds}::int * 1000 ? v * 10800000"),
        format!("CASE WHEN v = 1 AND at < now() + interval '9 days' THEN {seconds}::int * 100 ELSE 0 END ? k"),
        format!("coalesce(({seconds} * 100)::int, 0) ? v * 1080000"),
        "extract(epoch FROM now())::bigint - extract(epoch FROM at)::bigint ? v * 10800".into(),
        "extract(epoch FROM now())::bigint + (v / 3) * 9223372036854775807 ? 1802000000".into(),
        "current_date + (v / 3) * 100000000 ? at::date".into(),
        "v >= 0 AND at > '2000-01-01' AND at + 6 / v * interval '1 hour' ? now()".into(),
    ];
    let conditions = sides.iter().flat_map(|sides| [">=", ">", "="].map(|operator| sides.replace('?', operator)));
    check(40, conditions.map(|condition| format!("SELECT id FROM t WHERE id < 5 AND {condition}")).collect());
}

#[test]
fn great_ages_and_long_steps_turn_when_they_do_ad_hoc() {
    let age = "extract(epoch FROM now() - (at - interval '1800000 days'))";
    let sides = [
        format!("{age} / 1500 / 3600 ? (155520000000 + v * 10800.000000) / 1500 / 3600"),
        format!("{age} / 15000000 ? (155520000000 + 10800.000000) / 15000000 OR k = 0"),
        format!("({age} / 3600)::int ? 43200003"),
        "(current_date - at::date + 1000000000000000000) / 900000.0 ? (1000000000000000000 + v * 20) / 900000.0".into(),
        "(extract(epoch FROM now()) + 1e30)::bigint ? v".into(),
        "(extract(epoch FROM now() - at) / 60)::int ? v * 180".into(),
        // The calendar begins 2,461,431 days before the first tick, and ends 72,308,129 days after it.
        "current_date - (2461431 + v * 3) ? at::date".into(),
        "current_date + (72308120 - v * 3) ? at::date".into(),
        "now() - (80870 * interval '1 month' + v * interval '3 days') ? at OR k = 0".into(),
        "now() - (2461431 + v * 3) * interval '1 day' ? at".into(),
    ];
    let conditions = sides.iter().flat_map(|sides| [">=", ">", "="].map(|operator| sides.replace('?', operator)));
    check(40, conditions.map(|condition| format!("SELECT id FROM t WHERE id < 8 AND ({condition})")).collect());
}

#[test]
fn rows_in_doubt_need_no_clock() {
    for condition in [
        "at > now() - v * interval '1 day' OR at < now() - k * interval '1 hour'",
        "extract(epoch FROM now() - at) / 60 / 60 > v",
        "(extract(epoch FROM now() - at) / 60)::int > 30",
        "(extract(epoch FROM now()) - extract(epoch FROM at)) / 60 > v OR k = 1",
    ] {
        let view = format!("CREATE MATERIALIZED VIEW late AS SELECT id FROM t WHERE {condition}");
        let Migration { graph, views, .. } = Database::with(&format!("{TABLES} {view}")).planner.everything();
        let nodes = graph.reachable(views[0].1.nodes());
        assert!(!nodes.into_iter().any(|id| matches!(graph.node(id), Node::Clock { .. })), "{condition}");
    }
}

#[test]
fn a_rows_own_months_send_only_rare_rows_to_a_clock_and_keep_the_plan_small() {
    let view = "CREATE MATERIALIZED VIEW late AS SELECT id FROM t WHERE at > now() - make_interval(0, v, 0, k)";
    let Migration { graph, views, .. } = Database::with(&format!("{TABLES} {view}")).planner.everything();
    let nodes = graph.reachable(views[0].1.nodes());
    assert!(nodes.iter().all(|&id| !matches!(graph.node(id), Node::Clock { is_for_rare_rows: false, .. })));
    assert!(nodes.len() < 50, "the plan has {} nodes", nodes.len());
}

#[test]
fn verification_plans_the_text_of_a_view_without_a_clock() {
    let views = "CREATE MATERIALIZED VIEW due AS SELECT id FROM t WHERE at < now();
        CREATE MATERIALIZED VIEW late AS SELECT id FROM due JOIN u USING (id) WHERE extract(hour FROM now()) > v";
    let catalog = Database::with(&format!("{TABLES} {views}")).catalog;
    let text_of = |view: &View| {
        let misbound = View { relation: view.relation.clone().distinct(), ..view.clone() };
        let relation = bind_stored_text(&catalog, &misbound).unwrap();
        assert_eq!(relation, view.relation);
        (view.id, relation)
    };
    let queries = catalog.materialized_views().map(|view| text_of(view)).collect();
    let Migration { graph, views, .. } = Planner::alone_at(&catalog, &queries, START);
    let nodes = graph.reachable(views[0].1.nodes());
    assert!(!nodes.into_iter().any(|id| matches!(graph.node(id), Node::Temporal { .. } | Node::Clock { .. })));
}

#[test]
fn parameterized_plans() {
    let templates = [
        "SELECT id, v FROM t WHERE k = $",
        "SELECT id, 6 / v FROM t WHERE k = $",
        "SELECT 6 / v FROM t WHERE id % 4 = $",
        "SELECT v, count(*), min(id), count(DISTINCT at) AS n FROM t WHERE k = $ GROUP BY v",
        "SELECT count(*), sum(v), max(at) FROM t WHERE k = $",
        "SELECT 6 / count(*) FROM t WHERE k = $ AND v = 3 - $",
        "SELECT count(*) FROM t WHERE k = $ HAVING count(*) < 2",
        "SELECT id FROM t WHERE k = $ ORDER BY v DESC, id LIMIT 2 OFFSET 1",
        "SELECT * FROM (SELECT id, rank() OVER (ORDER BY v) AS place FROM t WHERE k = $) ranked WHERE place <= 2",
        "SELECT DISTINCT v FROM t WHERE k = $ AND at < now()",
        "SELECT t.id, u.id AS other FROM t JOIN u USING (v) WHERE t.k = $ AND u.k = $",
        "SELECT t.id, 6 / u.k FROM t JOIN u USING (v) WHERE t.k = $",
        "SELECT t.id, u.id AS other FROM t LEFT JOIN u USING (v) WHERE t.k = $",
        "SELECT t.id, u.id AS other FROM t LEFT JOIN u USING (v) WHERE u.k = $",
        "SELECT a.id, b.at FROM (SELECT * FROM t WHERE k = $) a FULL JOIN (SELECT * FROM u WHERE k = $) b USING (v)",
        "SELECT id FROM t WHERE k = $ AND v NOT IN (SELECT v FROM u WHERE k = $)",
        "SELECT id FROM t WHERE v IN (SELECT v FROM u WHERE k = $)",
        "SELECT id FROM t WHERE v > (SELECT avg(v) FROM u WHERE k = $)",
        "SELECT v, (SELECT id FROM u WHERE u.v = t.v AND u.id < 3) FROM t WHERE k = $",
        "SELECT id, n FROM t JOIN (SELECT v, count(*) AS n FROM u WHERE k = $ GROUP BY v) counts USING (v)",
        "SELECT v FROM t WHERE k = $ UNION SELECT v FROM u WHERE k = $",
        "SELECT v FROM t WHERE k = $ EXCEPT ALL SELECT v FROM u WHERE k = $",
        "SELECT v FROM t WHERE k = $ INTERSECT SELECT v FROM u",
        "SELECT id FROM t WHERE k = $ AND 6 / v > 2 AND EXISTS (SELECT FROM u WHERE u.v = t.v AND u.id < t.id)",
        "SELECT * FROM (SELECT DISTINCT id, 6 / v AS q FROM t WHERE k = $) x WHERE EXISTS (SELECT FROM u WHERE u.id > q)",
        "SELECT x.id FROM (SELECT DISTINCT ON (id) id, v, 6 / v FROM log WHERE k = $ ORDER BY 1, 3) x JOIN u ON u.id = x.v",
        "SELECT v FROM t GROUP BY v HAVING count(*) = $",
    ];
    check(30, templates.iter().flat_map(|query| (0..4).map(|value| query.replace('$', &value.to_string()))).collect());
}

fn check(ticks: usize, queries: Vec<String>) {
    let mut run = Run::start(&queries);
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..ticks {
        let time = CommitTime(run.time.0 + random.random_range(1..=10) * 3 * HOUR_MS);
        let table = TableId(random.random_range(0..3));
        run.tick(time, table, random_rows(&mut random, time));
    }
}

/// Three random rows. Their timestamps fall on or next to possible tick times, near `now` or a month from it, so that
/// every comparison is sometimes a tie.
fn random_rows(random: &mut StdRng, now: CommitTime) -> Vec<Vec<Value>> {
    let row = |_| {
        let days = [-31, -28, 0, 0, 28, 31][random.random_range(0..6)];
        let at = now.as_event_time().0 + (days * 24 + random.random_range(-8..24) * 3) * HOUR_MS as i64 * 1000;
        let others =
            [random.random_range(0..4), random.random_range(0..4), at + [-1, 0, 0, 1][random.random_range(0..4)]];
        let others = others.map(|word| if random.random_ratio(1, 8) { Value::Null } else { word.into() });
        [random.random_range(0..12).into()].into_iter().chain(others).collect()
    };
    (0..3).map(row).collect()
}

struct Run {
    database: Database,
    engine: Engine,
    reports: Receiver<EngineReport>,
    time: CommitTime,
    contents: BTreeMap<ViewId, Changes>,
    next_query: u64,
}

impl Run {
    fn start(queries: &[String]) -> Self {
        let views = queries.iter().enumerate().map(|(at, query)| format!("CREATE MATERIALIZED VIEW v{at} AS {query};"));
        let database = Database::with(&format!("{TABLES} {}", views.format("")));
        let (sender, reports) = channel();
        let mut engine = Engine::start(Shape::alone(2), Vec::new(), move |report| drop(sender.send(report)));
        engine.send(Command::Tick { time: START, batches: Vec::new() });
        let all = database.planner.everything();
        let views = all.views.into_iter().map(|(id, plan)| (id, plan, Opening::Content)).collect();
        engine.send(Install { graph: all.graph, tables: all.tables, views, ..Install::default() }.into());
        Self { database, engine, reports, time: START, contents: BTreeMap::new(), next_query: 1 << 32 }
    }

    fn tick(&mut self, time: CommitTime, table: TableId, rows: Vec<Vec<Value>>) {
        let layouts = self.database.catalog.table(table).unwrap().layouts();
        let rows = Chunk::from_rows(&layouts, rows.into_iter().map(|row| (row, 1)));
        self.engine.send(Command::Tick { time, batches: vec![(table, Op::Upsert, rows)] });
        self.time = time;

        let catalog = self.database.catalog.clone();
        let queries: Vec<ViewId> = catalog.materialized_views().map(|view| self.ask(&view.relation)).collect();
        self.await_views(2 * queries.len());
        for (view, query) in catalog.materialized_views().zip(&queries) {
            let asked = self.contents.remove(query).unwrap();
            let standing = &self.contents[&view.id];
            let [asked, standing] = [&asked, standing].map(answer);
            assert_eq!(standing, asked, "at {time}: {}", view.sql);
        }
        self.engine.send(Command::Drop { tables: Vec::new(), views: queries });
    }

    fn ask(&mut self, relation: &Relation) -> ViewId {
        let (graph, plan) = self.database.planner.query(relation, Some(self.time), Default::default()).unwrap();
        self.next_query += 1;
        let id = ViewId(self.next_query);
        self.engine.send(Install { graph, views: vec![(id, plan, Opening::Content)], ..Install::default() }.into());
        id
    }

    fn await_views(&mut self, mut count: usize) {
        while count > 0 {
            match self.reports.recv().unwrap() {
                EngineReport::Completed { time, views } => {
                    count -= if time == self.time { views.len() } else { 0 };
                    views.into_iter().for_each(|(view, changes)| self.absorb(view, changes.into_changes()));
                }
                EngineReport::Failed(why) => panic!("{why}"),
                EngineReport::ViewsFailed(views) => panic!("{views:?}"),
                _ => {}
            }
        }
    }

    fn absorb(&mut self, view: ViewId, mut changes: Changes) {
        if let Some(held) = self.contents.remove(&view) {
            changes.rows = Chunk::concat(&[held.rows, changes.rows]).consolidate();
            changes.errors.extend(held.errors);
        }
        self.contents.insert(view, changes);
    }
}

/// A view's sorted rows with their counts, or `None` while the view has errors.
fn answer(content: &Changes) -> Option<Vec<(Vec<Value>, i64)>> {
    let rows = content.rows.consolidate();
    let row = |at| (rows.row(at).map(|value| value.to_value()).collect(), rows.diffs()[at]);
    let is_sound = content.errors.iter().map(|(count, _)| count).sum::<i64>() == 0;
    is_sound.then(|| (0..rows.len()).map(row).sorted().collect())
}
