//! Alterations, replacements, purges and outages in a seeded order, beneath views, rules, an archive and sinks of every kind.
//!
//! Each shop sells for 1 and then for 2, so what every view must have for it does not depend on when it did.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{CatalogChange, Edit};
use deltaflow_log::{Log, Sequencer, SystemClock, Writer};
use deltaflow_model::BinderVersion;
use itertools::Itertools;
use serde_json::json;

use super::{KINDS, SALES, Sinks, final_view};
use crate::engine::until;

const SCHEMA: &str = "
    CREATE TYPE state AS ENUM ('open', 'shut');
    CREATE TABLE shops (shop int PRIMARY KEY, state text DEFAULT 'open' CHECK (state::state IS NOT NULL));
    CREATE VIEW all_sales AS SELECT * FROM sales;
    CREATE MATERIALIZED VIEW states AS SELECT state::state, count(*) AS shops FROM shops GROUP BY 1;
    CREATE MATERIALIZED VIEW recent AS SELECT window_start, shop, sum(price) AS total
        FROM TUMBLE(all_sales, at, '1 second') GROUP BY window_start, window_end, shop;
    CREATE SINK history FROM recent INTO ARCHIVE";
/// Each view's name, its windows, and the totals that it has for a shop.
const VIEWS: [(&str, &str, &[i64]); 4] = [
    ("seconds", "TUMBLE(all_sales, at, '1 second') AS sale", &[1, 2]),
    ("hops", "HOP(sales, at, '1 second', '2 seconds') AS sale", &[1, 2, 3]),
    ("sessions", "SESSION(sales, at, '2 seconds', shop) AS sale", &[3]),
    (
        "joined",
        "TUMBLE(sales, at, '1 second') AS sale LEFT JOIN TUMBLE(refunds, at, '1 second') AS refund USING (window_start, window_end)",
        &[1, 2],
    ),
];

#[derive(Clone, Copy, Debug)]
enum Event {
    Statement(&'static str),
    Constraint,
    Purge(&'static str),
    Outage(u64),
    /// The sinks are paused until the sales have expired, and the views are then replaced.
    Absence,
}

const EVENTS: [Event; 13] = [
    Event::Statement("ALTER TABLE sales ADD note text"),
    Event::Statement("ALTER TABLE sales SET (lateness = '1 second')"),
    Event::Statement("ALTER TABLE sales SET (earliness = '1 hour')"),
    Event::Statement("ALTER TABLE sales ALTER price SET DEFAULT 9"),
    Event::Statement("ALTER TABLE refunds RENAME price TO amount"),
    Event::Statement("ALTER TYPE state ADD VALUE 'sold'"),
    Event::Statement("CREATE OR REPLACE VIEW all_sales AS SELECT * FROM sales"),
    Event::Constraint,
    Event::Purge("PURGE"),
    Event::Purge("PURGE REBUILD"),
    Event::Outage(0),
    Event::Outage(20),
    Event::Absence,
];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sinks_and_views_keep_their_meaning_through_every_alteration_and_outage() {
    let seed = std::env::var("DELTAFLOW_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut events = EVENTS;
    fastrand::Rng::with_seed(seed).shuffle(&mut events);
    let views = VIEWS.map(|(name, windows, _)| final_view(name, "window_start AS bound", windows)).join("; ");
    let refunds = SALES.replace("sales", "refunds").replace("16 seconds", "1 hour");
    let sales = SALES.replace("16 seconds", "17 seconds");
    let mut sinks = Sinks::start(&[&sales, &refunds, SCHEMA, &views], &VIEWS.map(|view| view.0)).await;
    sinks.sql().run(&format!("CREATE SINK states FROM states INTO POSTGRES ({})", sinks.database.options())).await;

    let shops = Vec::from_iter(1..=events.len() as i64);
    for (&shop, event) in shops.iter().zip(events) {
        println!("seed {seed}, shop {shop}: {event:?}");
        sinks.sql().run(&format!("INSERT INTO shops (shop) VALUES ({shop})")).await;
        sinks.sell("sales", shop).await;
        let sql = sinks.sql();
        match event {
            Event::Statement(statement) => drop(sql.run(statement).await),
            Event::Constraint => {
                let attempt = async || match sql.0.sql("ALTER TABLE sales ADD CHECK (price > 0)").await {
                    Err(error) if error.to_string().contains("is behind") => None,
                    outcome => Some(outcome.unwrap()),
                };
                until("no sink is behind", attempt).await;
            }
            Event::Purge(purge) => {
                sql.run("INSERT INTO sales (shop, price, at) VALUES (0, 1, now() + interval '10 minutes')").await;
                sql.run(&format!("{purge} FROM sales WHERE shop = 0")).await;
            }
            Event::Outage(seconds) => sinks.engine.crash_for(Duration::from_secs(seconds)).await,
            Event::Absence => {
                sinks.for_each("ALTER SINK * PAUSE").await;
                sinks.sales_expire().await;
                sql.run(&views).await;
                sinks.for_each("ALTER SINK * RESUME").await;
            }
        }
        if let Event::Outage(1..) = event {
            sinks.catch_up().await;
            for (view, _, totals) in VIEWS {
                sinks.check(view, &KINDS[..1], &shops[..shop as usize], totals).await;
            }
        }
        tokio::time::sleep(Duration::from_millis(1500)).await;
    }

    let folder = sinks.engine.folder.path().to_owned();
    sinks.engine.while_stopped(|| outdate_a_definition(folder.join("data"))).await;
    let sql = sinks.sql();
    sql.run("INSERT INTO shops VALUES (0, 'sold')").await;
    assert!(std::fs::read_to_string(folder.join("log")).unwrap().contains("definitions of an earlier release again"));
    for view in VIEWS.map(|view| view.0).into_iter().chain(["states", "recent"]) {
        let verdict = sql.0.sql(&format!("VERIFY {view}")).await.unwrap();
        let differences = verdict.columns.iter().position(|column| column.name.contains("differ")).unwrap();
        assert_eq!(verdict.rows[0][differences].to_string().trim_matches('"'), "0", "{view}");
    }
    sinks.sales_expire().await;
    sinks.catch_up().await;
    for (view, _, totals) in VIEWS {
        sinks.check(view, &KINDS, &shops, totals).await;
    }
    let now = sql.run("TABLE states").await;
    for sink in ["history", "states"] {
        sql.has_delivered(sink, now).await;
    }
    let history = Vec::from_iter(shops.iter().cartesian_product([1, 2]));
    assert_eq!(sql.rows("SELECT shop, total::int FROM history_archive ORDER BY 1, 2").await, json!(history));
    let states = sinks.database.rows("SELECT state, shops FROM states ORDER BY 1").await;
    assert_eq!(states, json!([["open", shops.len().to_string()], ["sold", "1"]]));
}

/// Stamps a default in the `data` of a stopped engine as an earlier release's, so that the next start binds every view and
/// rule again from its text.
fn outdate_a_definition(data: PathBuf) {
    let outdate = async move || {
        let log = Log::open(&data).unwrap();
        let sequencer = Sequencer::start(log.clone(), Arc::new(SystemClock), 0);
        let writer = Writer::start(log, sequencer.link());
        until("the default is outdated", async || {
            let catalog = writer.head_as_stored().await.ok()?.catalog;
            if catalog.needs_rebinding() {
                return Some(());
            }
            let mut shops = catalog.get("shops").unwrap().as_table().unwrap().clone();
            Arc::make_mut(&mut shops).defaults.values_mut().for_each(|rule| rule.bound_by = BinderVersion::default());
            let change = CatalogChange { version: catalog.version(), edits: vec![Edit::SetRules(shops)] };
            writer.change_catalog(change).await.ok()?.map(drop)
        })
        .await;
    };
    // The folder is locked until the tasks end, which they do with their runtime.
    std::thread::spawn(move || tokio::runtime::Runtime::new().unwrap().block_on(outdate())).join().unwrap();
}
