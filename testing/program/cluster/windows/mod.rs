//! Views with `EMIT FINAL`, each with a sink of every kind, between a real engine, PostgreSQL and Kafka.

mod absences;
mod crossing;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use itertools::Itertools;
use serde_json::{Value, json};

use crate::engine::{Engine, Sql};
use crate::kafka::Broker;
use crate::postgres::Database;
use crate::rig::TIMEOUT;

/// A window of a second is in its view for 9 s.
const SALES: &str = "CREATE TABLE sales (shop int, price int, at timestamptz NOT NULL)
    WITH (append_only = true, event_time = 'at', lateness = '2 seconds', retention = '16 seconds')";
const KINDS: [&str; 3] = ["table", "upsert", "changes"];

/// The shop and the total of each row.
type Totals = Vec<(i64, i64)>;

struct Sinks {
    engine: Engine,
    database: Database,
    broker: Broker,
    views: Vec<&'static str>,
}

/// Defines the view `name`, which has each shop's total in each of the `windows`, after some other `columns`.
fn final_view(name: &str, columns: &str, windows: &str) -> String {
    format!(
        "CREATE OR REPLACE MATERIALIZED VIEW {name} AS SELECT {columns}, sale.shop, sum(sale.price) AS total
         FROM {windows} GROUP BY window_start, window_end, sale.shop EMIT FINAL"
    )
}

impl Sinks {
    /// Runs the `statements`, and gives each of the `views`, which have the column `bound`, its three sinks.
    async fn start(statements: &[&str], views: &[&'static str]) -> Self {
        let topics =
            Vec::from_iter(views.iter().flat_map(|view| KINDS[1..].iter().map(move |kind| format!("{view}_{kind}"))));
        let broker = Broker::with(&Vec::from_iter(topics.iter().map(String::as_str))).await;
        let sinks = Self { engine: broker.engine(), database: Database::start().await, broker, views: views.into() };
        for statement in statements {
            sinks.sql().run(statement).await;
        }
        sinks.create().await;
        sinks.catch_up().await;
        sinks
    }

    fn sql(&self) -> &Sql {
        &self.engine.sql
    }

    async fn create(&self) {
        for view in &self.views {
            let targets = [
                format!("POSTGRES ({})", self.database.options()),
                format!(
                    "KAFKA ({}, format = 'upsert', key = 'shop, bound')",
                    self.broker.topic(&format!("{view}_upsert"))
                ),
                format!("KAFKA ({})", self.broker.topic(&format!("{view}_changes"))),
            ];
            for (kind, target) in KINDS.iter().zip(targets) {
                self.sql().run(&format!("CREATE SINK {view}_{kind} FROM {view} INTO {target}")).await;
            }
        }
    }

    fn names(&self) -> impl Iterator<Item = String> {
        self.views.iter().cartesian_product(KINDS).map(|(view, kind)| format!("{view}_{kind}"))
    }

    /// Runs a `statement` for every sink, whose name takes the place of `*`.
    async fn for_each(&self, statement: &str) {
        self.sql().run(&self.names().map(|name| statement.replace('*', &name)).join("; ")).await;
    }

    /// Has a `shop` sell for 1, and for 2 a second later. Neither is late, however slow the statement is.
    async fn sell(&self, table: &str, shop: i64) {
        let sales = "price, now() + price * interval '1 second' FROM generate_series(1, 2) AS price";
        self.sql().run(&format!("INSERT INTO {table} (shop, price, at) SELECT {shop}, {sales}")).await;
    }

    async fn sales_expire(&self) {
        self.sql().comes_to("SELECT count(*) = 0 FROM sales", json!([[true]])).await;
    }

    /// Waits until every sink has delivered the present time.
    async fn catch_up(&self) {
        let now = self.sql().run("SELECT count(*) FROM sales").await;
        for name in self.names() {
            self.sql().has_delivered(&name, now + 1).await;
        }
    }

    /// What the sink of this `kind` has for `view`. In a topic of changes, that is every row that was ever inserted.
    async fn totals(&self, view: &str, kind: &str) -> Totals {
        let number = |value: &Value| value.as_i64().unwrap_or_else(|| value.as_str().unwrap().parse().unwrap());
        let records = || self.broker.records(&format!("{view}_{kind}")).into_iter();
        let rows: Vec<Value> = match kind {
            "table" => {
                let rows = self.database.rows(&format!("SELECT shop, total FROM {view}")).await;
                rows.as_array().unwrap().iter().map(|row| json!({"shop": row[0], "total": row[1]})).collect()
            }
            "upsert" => {
                let mut last = BTreeMap::new();
                for (key, row) in records() {
                    assert_ne!(last.insert(key, row.clone()), Some(row), "a record of {view} is repeated");
                }
                last.into_values().filter(|row| !row.is_null()).collect()
            }
            _ => records().filter(|(_, it)| it["diff"].as_i64() > Some(0)).map(|(_, it)| it["row"].clone()).collect(),
        };
        rows.iter().map(|row| (number(&row["shop"]), number(&row["total"]))).sorted().collect()
    }

    /// Checks that sinks of these `kinds` have exactly these `totals` for each of the `shops`.
    async fn check(&self, view: &str, kinds: &[&str], shops: &[i64], totals: &[i64]) {
        let expected: Totals = shops.iter().copied().cartesian_product(totals.iter().copied()).sorted().collect();
        for kind in kinds {
            // A broker shows a transaction a moment after it has committed.
            let began = Instant::now();
            while self.totals(view, kind).await != expected && began.elapsed() < TIMEOUT / 6 {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            assert_eq!(self.totals(view, kind).await, expected, "the {kind} of {view}");
        }
    }
}
