//! `GET /v1/status`, `/v1/nodes` and `/v1/input`: the current state of views, nodes and input. None of them asks the
//! log, so they work during an outage too.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use deltaflow_catalog::{Connector, View};
use deltaflow_cluster::{ProcessStats, WorkerStats};
use deltaflow_connectors::ConnectorStatus;
use deltaflow_log::Position;
use deltaflow_model::Code;
use serde::Serialize;
use serde_json::{Value, json};

use crate::Gateway;
use crate::backfills::BackfillReport;

#[derive(Default, Serialize)]
struct OperatorCost {
    busy_s: f64,
    rows: usize,
    bytes: usize,
    spilled_bytes: usize,
}

pub(super) async fn computation(State(gateway): State<Gateway>) -> Json<Value> {
    let processes = gateway.replicas.stats().await;
    let mut operators = BTreeMap::<_, OperatorCost>::new();
    for node in processes.iter().flat_map(|process| &process.workers).flat_map(|worker| &worker.nodes) {
        let cost = operators.entry(node.node).or_default();
        cost.busy_s += node.busy.as_secs_f64();
        cost.rows += node.rows;
        cost.bytes += node.bytes;
        cost.spilled_bytes += node.spilled_bytes;
    }
    let operators = BTreeMap::from_iter(operators.into_iter().map(|(id, cost)| (id.to_string(), cost)));
    let shards = Vec::from_iter(gateway.replicas.shards().iter().map(|names| shard(names, &processes)));
    let latest = gateway.writer.latest();
    let views = Vec::from_iter(latest.catalog.materialized_views().map(|it| view(&gateway, &latest, it, &processes)));
    let connectors = Vec::from_iter(latest.catalog.connectors().map(|it| connector(it, &latest)));
    Json(
        json!({ "time": latest.time, "views": views, "connectors": connectors, "operators": operators, "shards": shards }),
    )
}

pub(super) async fn other_nodes(State(gateway): State<Gateway>) -> Json<Value> {
    let node = |(name, health): (String, Result<(), String>)| json!({ "name": name, "trouble": health.err() });
    Json(gateway.check_nodes().await.into_iter().map(node).collect())
}

pub(super) async fn input(State(gateway): State<Gateway>) -> Json<Value> {
    Json(gateway.intake.report(&gateway.writer.latest().catalog))
}

fn view(gateway: &Gateway, latest: &Position, view: &View, processes: &[ProcessStats]) -> Value {
    let feed = gateway.replicas.view_if_heard(view.id);
    let ending = feed.as_ref().and_then(|feed| feed.ending()).filter(|error| error.code != Code::UndefinedTable);
    let backfill = BackfillReport::of(view.id, processes);
    json!({
        "name": view.name,
        "complete": feed.as_ref().and_then(|feed| feed.complete()),
        "changes_per_s": feed.map_or(0, |feed| feed.changes_per_second()),
        "absorbed_rows": backfill.rows,
        "backfill_percent": backfill.percent,
        "backfill_seconds_left": backfill.seconds_left,
        "trouble": latest.catalog.suspension(view.id).map(String::from).or(ending.map(|error| error.message)),
    })
}

/// Describes a connector. Its error is left out, since that may name brokers and topics, which only administrators may
/// see.
fn connector(connector: &Connector, latest: &Position) -> Value {
    let is_stalled = ConnectorStatus::of(connector, latest).is_stalled();
    json!({ "name": connector.name, "kind": connector.kind().to_string(), "is_stalled": is_stalled })
}

/// Describes the worker nodes of one shard, whose `names` are in order of rank.
fn shard(names: &[String], processes: &[ProcessStats]) -> Value {
    let known = Vec::from_iter(names.iter().map(|name| processes.iter().find(|process| process.node == *name)));
    let node = |(rank, name): (usize, &String)| {
        let leader = known.iter().flatten().find(|process| process.members.contains(&rank));
        let Some(process) = known[rank] else { return json!({ "name": name, "is_up": false, "workers": [] }) };
        json!({
            "name": name,
            "is_up": true,
            "replica": leader.map(|leader| &leader.node),
            "lag_ms": process.lag.map(millis),
            "checkpoint_age_ms": process.checkpoint_age.map(millis),
            "workers": Vec::from_iter(process.workers.iter().map(worker)),
        })
    };
    names.iter().enumerate().map(node).collect()
}

fn worker(worker: &WorkerStats) -> Value {
    json!({ "busy_s": worker.busy.as_secs_f64(), "bytes": worker.nodes.iter().map(|node| node.bytes).sum::<usize>() })
}

fn millis(span: Duration) -> u64 {
    span.as_millis() as u64
}
