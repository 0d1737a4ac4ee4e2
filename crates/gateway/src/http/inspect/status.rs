//! `GET /v1/status`, `/v1/nodes`, `/v1/history`, `/v1/tables` and `/v1/input`: the state of views, nodes and input.
//! None of them asks the log, so they work during an outage too.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use deltaflow_catalog::{Connector, View};
use deltaflow_cluster::{ProcessStats, WorkerStats};
use deltaflow_connectors::ConnectorStatus;
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, NodeLiveness, Table};
use serde::Serialize;
use serde_json::{Value, json};

use crate::access::Principal;
use crate::backfills::BackfillReport;
use crate::monitoring::{HISTORY_STEP, HistoryPoint};
use crate::operations::PeerRequest;
use crate::{Gateway, NodeProbe};

#[derive(Default, Serialize)]
struct OperatorCost {
    busy_s: f64,
    rows: usize,
    bytes: usize,
    spilled_bytes: usize,
}

pub(super) async fn computation(State(gateway): State<Gateway>, caller: Extension<Principal>) -> Json<Value> {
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
    let is_admin = gateway.rights(&caller).is_ok_and(|rights| rights.check_admin().is_ok());
    let connectors = Vec::from_iter(latest.catalog.connectors().map(|it| connector(it, &latest, is_admin)));
    Json(json!({
        "time": latest.time,
        "gateways": gateway.neighbours.gateways(),
        "log_silence_ms": millis(gateway.monitor.delays().log_silence),
        "wait": gateway.monitor.describe_wait(),
        "views": views,
        "connectors": connectors,
        "operators": operators,
        "shards": shards,
    }))
}

pub(super) async fn nodes(State(gateway): State<Gateway>) -> Json<Value> {
    let (probes, checks) = tokio::join!(gateway.neighbours.probe_nodes(), gateway.neighbours.check_nodes());
    let checks = BTreeMap::from_iter(checks);
    let is_well =
        |it: &&NodeProbe| matches!(it.liveness, NodeLiveness::Up(_)) && checks.get(&it.name).is_none_or(Result::is_ok);
    let well = Vec::from_iter(probes.iter().filter(is_well).map(|probe| probe.name.as_str()));
    let zones = gateway.neighbours.check_zones(&well).await;
    let node = |probe: &NodeProbe| {
        let state = match probe.liveness {
            NodeLiveness::Up(_) => "up",
            NodeLiveness::Down => "down",
            NodeLiveness::Unresponsive => "unresponsive",
        };
        let usage = gateway.monitor.last_usage(probe).map(|usage| {
            json!({
                "cpu_s": usage.process.cpu_seconds,
                "memory_bytes": usage.process.resident_bytes,
                "disk_bytes": usage.disk_bytes,
                "free_disk_bytes": usage.free_disk_bytes,
                "is_disk_full": usage.is_disk_full,
                "certificate_expires": usage.certificate_expiry_s.map(|seconds| 1000 * seconds),
            })
        });
        let trouble = checks.get(&probe.name).and_then(|health| health.as_ref().err());
        let zone = zones.iter().find(|zone| zone.hosts.contains(&probe.host));
        json!({
            "name": probe.name,
            "role": probe.role,
            "host": probe.host,
            "zone": zone.map(|zone| json!({ "name": zone.name, "shortfall": zone.shortfall })),
            "state": state,
            "trouble": trouble,
            "usage": usage,
        })
    };
    Json(probes.iter().map(node).collect())
}

pub(super) async fn history(State(gateway): State<Gateway>) -> Json<Value> {
    let histories = gateway.ask_gateways(&PeerRequest::History).await.answers;
    Json(json!({ "step_ms": millis(HISTORY_STEP), "points": HistoryPoint::merge(histories) }))
}

pub(super) async fn tables(State(gateway): State<Gateway>) -> Json<Value> {
    let catalog = gateway.writer.latest().catalog;
    let ids = catalog.tables().map(|table| table.id).collect();
    let statistics = gateway.replicas.statistics(ids, CommitTime::default()).await;
    let table = |table: &Table| {
        let measured = statistics.get(&table.id);
        let column = |&at: &usize| &table.fields[at].name;
        json!({
            "name": table.name,
            "rows": measured.map(|it| it.rows),
            "changes_per_minute": measured.map(|it| it.changes_per_minute),
            "key": Vec::from_iter(table.key.iter().map(column)),
            "is_append_only": table.append_only,
            "event_time": table.event_time.as_ref().map(column),
            "version_column": table.versioning.map(|versioning| column(&versioning.column)),
            "lateness_ms": table.lateness.map(millis),
            "retention_ms": table.retention.map(millis),
        })
    };
    Json(catalog.tables().map(|it| table(it)).collect())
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
        "is_suspended": latest.catalog.suspension(view.id).is_some(),
        "is_broken": feed.as_ref().is_some_and(|feed| feed.is_broken()),
        "skipped_rows": feed.as_ref().filter(|_| view.resolution.may_lack_rows).map_or(0, |it| it.skipped_rows(latest.time)),
        "changes_per_s": feed.map_or(0, |feed| feed.changes_per_second()),
        "absorbed_rows": backfill.rows,
        "backfill_percent": backfill.percent,
        "backfill_seconds_left": backfill.seconds_left,
        "trouble": latest.catalog.suspension(view.id).map(String::from).or(ending.map(|error| error.message)),
    })
}

/// Describes a connector. Only administrators are told what it connects to, and its error, which may name brokers and
/// topics.
fn connector(connector: &Connector, latest: &Position, is_admin: bool) -> Value {
    let status = ConnectorStatus::of(connector, latest);
    json!({
        "name": connector.name,
        "kind": connector.kind().to_string(),
        "system": connector.system(),
        "relations": connector.relations(),
        "status": status.state_name(),
        "is_stalled": status.is_stalled(),
        "refused_table": connector.refused(),
        "archive_table": connector.filled_table(),
        "refused_rows": status.refused_rows(),
        "lag_records": status.lag_records,
        "lag_bytes": status.lag_bytes,
        "lag_ms": status.lag_ms,
        "missed": status.missed,
        "gateway": status.gateway,
        "address": is_admin.then_some(&connector.endpoint.addresses),
        "resource": is_admin.then_some(&connector.resource),
        "error": status.error().filter(|_| is_admin),
    })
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
            "is_in_order": process.is_in_order,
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
