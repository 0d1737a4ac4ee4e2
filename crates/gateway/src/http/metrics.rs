//! `GET /metrics`, in Prometheus's text format.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use deltaflow_catalog::{Catalog, View};
use deltaflow_cluster::{NodeStats, ProcessStats, WorkerStats};
use deltaflow_connectors::ConnectorStatus;
use deltaflow_log::{Clock, Position, SystemClock};
use deltaflow_model::NodeUsage;
use deltaflow_model::work::Work;
use prometheus::core::Collector;
use prometheus::proto::Metric;
use prometheus::{CounterVec, GaugeVec, Opts, TextEncoder};

use crate::{Gateway, NodeProbe};

/// The most worker nodes for which operator metrics are reported node by node.
const MAX_NODES_BY_OPERATOR: usize = 32;

pub(super) async fn report(State(gateway): State<Gateway>) -> impl IntoResponse {
    let mut page = MetricsPage::default();
    let (processes, probes, checks) =
        tokio::join!(gateway.replicas.stats(), gateway.neighbours.probe_nodes(), gateway.neighbours.check_nodes());
    resources(&mut page, &probes);
    workers(&mut page, &processes);
    operators(&mut page, &processes);
    ticks(&mut page, &processes);
    replicas(&mut page, &processes, &gateway.writer.latest().catalog);
    views(&mut page, &gateway);
    nodes(&mut page, &gateway, &processes, checks);
    clients(&mut page, &gateway);
    connectors(&mut page, &gateway.writer.latest());
    gateway.monitor.latencies.collectors().into_iter().for_each(|histogram| page.encode(histogram));
    // The library spells infinity as Rust does. Prometheus accepts that, but other readers know only its own spelling.
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], page.0.replace(" inf\n", " +Inf\n"))
}

fn resources(page: &mut MetricsPage, probes: &[NodeProbe]) {
    let mut family = |name, help, value: fn(&NodeUsage) -> Option<f64>| {
        let sample = |probe: &NodeProbe| Some((labels([("node", &probe.name)]), value(probe.usage()?)?));
        page.family(name, help, probes.iter().filter_map(sample));
    };
    family("process_cpu_seconds_total", "CPU time that a node has used.", |it| Some(it.process.cpu_seconds));
    family("process_resident_bytes", "Memory that a node occupies.", |it| Some(it.process.resident_bytes as f64));
    family("process_disk_read_bytes_total", "What a node has read from storage.", |it| {
        Some(it.process.disk_read_bytes as f64)
    });
    family("process_disk_written_bytes_total", "What it has written to storage.", |it| {
        Some(it.process.disk_written_bytes as f64)
    });
    family("disk_size_bytes", "The size of the file system that holds a node's data.", |it| Some(it.disk_bytes as f64));
    family("disk_free_bytes", "The space that is left there.", |it| Some(it.free_disk_bytes as f64));
    family("certificate_expiry_timestamp_seconds", "When the first of a node's certificates expires.", |it| {
        Some(it.certificate_expiry_s? as f64)
    });
}

fn workers(page: &mut MetricsPage, processes: &[ProcessStats]) {
    let mut family = |name, help, value: fn(&WorkerStats) -> f64| {
        let samples = processes.iter().flat_map(|process| {
            let labels = |worker: &WorkerStats| labels([("node", &process.node), ("worker", &worker.worker)]);
            process.workers.iter().map(move |worker| (labels(worker), value(worker)))
        });
        page.family(name, help, samples);
    };
    family("worker_busy_seconds_total", "Time that a worker has spent working.", |it| it.busy.as_secs_f64());
    family("updates_processed_total", "Updates that a worker's operators have taken in.", |it| it.updates as f64);
    family("arrangement_rows", "Rows that a worker holds.", |it| it.nodes.iter().map(|n| n.rows).sum::<usize>() as f64);
    family("arrangement_bytes", "Memory for those rows.", |it| it.nodes.iter().map(|n| n.bytes).sum::<usize>() as f64);
    family("arrangement_spilled_bytes", "Disk for those that memory has no room for.", |it| {
        it.nodes.iter().map(|node| node.spilled_bytes).sum::<usize>() as f64
    });
    family("compaction_lag_seconds", "The most history that any of a worker's arrangements keeps.", |it| {
        it.nodes.iter().map(|node| node.compaction_lag).max().unwrap_or_default().as_secs_f64()
    });
}

/// Writes the metrics of each operator. There may be thousands of operators, so the values are summed over each node's
/// workers, and in a large cluster over all nodes.
fn operators(page: &mut MetricsPage, processes: &[ProcessStats]) {
    let together = if processes.len() > MAX_NODES_BY_OPERATOR { processes.len() } else { 1 };
    let mut family = |name: &str, help, value: &dyn Fn(&NodeStats) -> f64| {
        let samples = processes.chunks(together).flat_map(|group| {
            let node = if let [only] = group { &only.node } else { "all" };
            let mut sums = BTreeMap::new();
            for operator in group.iter().flat_map(|process| &process.workers).flat_map(|worker| &worker.nodes) {
                *sums.entry(operator.node).or_default() += value(operator);
            }
            sums.into_iter().map(move |(id, sum)| (labels([("node", &node), ("operator", &id)]), sum))
        });
        page.family(name, help, samples.filter(|&(_, sum)| sum > 0.0));
    };
    family("operator_busy_seconds_total", "Time spent in an operator.", &|it| it.busy.as_secs_f64());
    family("operator_updates_total", "Updates that an operator has taken in.", &|it| it.updates as f64);
    family("operator_rows", "Rows in an operator's arrangements.", &|it| it.rows as f64);
    family("operator_bytes", "Memory for those rows.", &|it| it.bytes as f64);
    family("operator_key_table_bytes", "The part of that which is in a key table.", &|it| it.key_table_bytes as f64);
    family("operator_spilled_bytes", "Disk for those that memory has no room for.", &|it| it.spilled_bytes as f64);
    for work in Work::ALL {
        family(&format!("operator_{}_total", work.name()), work.description(), &|it| it.work[work] as f64);
    }
}

fn ticks(page: &mut MetricsPage, processes: &[ProcessStats]) {
    let leaders = || processes.iter().filter(|process| process.tick_stages.ticks > 0);
    let counts = leaders().map(|process| (labels([("node", &process.node)]), process.tick_stages.ticks as f64));
    page.family("ticks_total", "Ticks that a replica has completed.", counts);
    let stages = leaders().flat_map(|ProcessStats { node, tick_stages, .. }| {
        tick_stages.by_name().map(|(stage, time)| (labels([("node", node), ("stage", &stage)]), time.as_secs_f64()))
    });
    page.family("tick_stage_seconds_total", "Time that those ticks have spent in a stage.", stages);
}

fn replicas(page: &mut MetricsPage, processes: &[ProcessStats], catalog: &Catalog) {
    let mut family = |name, help, seconds: fn(&ProcessStats) -> Option<f64>| {
        let sample = |process: &ProcessStats| Some((labels([("node", &process.node)]), seconds(process)?));
        page.family(name, help, processes.iter().filter_map(sample));
    };
    family(
        "checkpoint_age_seconds",
        "How much commit time a restart would replay: +Inf with no checkpoint.",
        |process| (!process.is_spare).then(|| process.checkpoint_age.map_or(f64::INFINITY, |age| age.as_secs_f64())),
    );
    family("replica_lag_seconds", "How far a replica trails the log.", |process| Some(process.lag?.as_secs_f64()));
    let backfilling = processes.iter().flat_map(|process| {
        process.backfilling.iter().filter_map(|&(view, rows)| {
            Some((labels([("node", &process.node), ("view", &catalog.view(view)?.name)]), rows as f64))
        })
    });
    page.family("view_backfill_rows", "Rows that a new view has absorbed, until it has caught up.", backfilling);
}

fn views(page: &mut MetricsPage, gateway: &Gateway) {
    let latest = gateway.writer.latest();
    let catalog = &latest.catalog;
    let feeds = catalog.materialized_views().map(|view| (view, gateway.replicas.view_if_heard(view.id)));
    let (stopped, running): (Vec<_>, Vec<_>) = feeds.partition(|(view, feed)| {
        catalog.suspension(view.id).is_some() || feed.as_ref().is_some_and(|feed| feed.ending().is_some())
    });
    let lag = gateway.slowest_view_lag(&latest).as_secs_f64();
    page.family("slowest_view_lag_seconds", "The most that a running view trails the log.", [(Vec::new(), lag)]);

    let sample = |(view, _): &(&Arc<View>, _)| (labels([("view", &view.name)]), 1.0);
    let broken = running.iter().filter(|(_, feed)| feed.as_ref().is_some_and(|feed| feed.is_broken()));
    page.family("view_broken", "A view that cannot be read, because a row causes an error in it.", broken.map(sample));
    let lenient = running.iter().filter(|(view, _)| view.resolution.may_lack_rows);
    let skipped = lenient.filter_map(|(view, feed)| {
        Some((labels([("view", &view.name)]), feed.as_ref()?.skipped_rows(latest.time) as f64))
    });
    page.family("view_skipped_rows", "Rows that a view is computed without, because they cause errors.", skipped);
    let (suspended, stopped): (Vec<_>, Vec<_>) =
        stopped.into_iter().partition(|(view, _)| catalog.suspension(view.id).is_some());
    page.family("view_suspended", "A view that the log has suspended.", suspended.iter().map(sample));
    let help = "A view that this gateway has stopped, because its replicas disagreed or a check of its rows failed.";
    page.family("view_stopped", help, stopped.iter().map(sample));
}

fn nodes(
    page: &mut MetricsPage,
    gateway: &Gateway,
    processes: &[ProcessStats],
    checks: Vec<(String, Result<(), String>)>,
) {
    let others = checks.into_iter().map(|(name, health)| (name, health.is_ok()));
    let workers = gateway.replicas.shards().into_iter().flatten().map(|name| {
        let is_in_order = processes.iter().any(|process| process.node == name && process.is_in_order);
        (name, is_in_order)
    });
    let samples = others.chain(workers).map(|(name, is_well)| (labels([("node", &name)]), f64::from(is_well)));
    page.family("node_in_order", "Whether a node answers and has caught up.", samples);
}

fn clients(page: &mut MetricsPage, gateway: &Gateway) {
    let counters = &gateway.counters;
    let mut single = |name, help, value: u64| page.family(name, help, [(Vec::new(), value as f64)]);
    single(
        "rows_accepted_total",
        "Rows of batches and statements that were applied.",
        counters.rows.accepted.load(Relaxed),
    );
    single("rows_refused_total", "Rows refused one by one.", counters.rows.refused.load(Relaxed));
    single("batches_deferred_total", "Batches answered with 429.", counters.batches_deferred.load(Relaxed));
    single("in_flight_bytes", "Input that this gateway holds.", gateway.input_bytes() as u64);
    single("lookups_total", "Reads that were answered from indexes.", counters.lookups.load(Relaxed));
    single("queries_total", "Reads that ran as dataflows.", counters.queries.load(Relaxed));
    single("sessions", "Open connections, by either protocol.", gateway.sessions.count() as u64);
    single(
        "refusals_total",
        "Wrong tokens, and acts that a role does not allow.",
        gateway.audit.refusal_count.load(Relaxed),
    );
    single("subscribers", "Open subscriptions.", counters.subscribers.load(Relaxed));
    let (live_queries, live_query_bytes) = gateway.live_queries.usage();
    single("live_queries", "Different queries that are maintained for subscribers.", live_queries as u64);
    single("live_query_bytes", "The memory that this gateway holds for their answers.", live_query_bytes as u64);
    single("subscribers_dropped_total", "Subscribers that fell behind.", counters.subscribers_dropped.load(Relaxed));
    single("subscription_bytes_total", "Bytes sent to subscribers.", counters.subscription_bytes.load(Relaxed));
    single("commit_time_milliseconds", "The latest time read from the log.", gateway.writer.latest().time.0);
    let lag = gateway.writer.snapshot_lag().as_secs_f64();
    page.family("snapshot_lag_seconds", "How far the log's compaction trails its head.", [(Vec::new(), lag)]);
    let latest = gateway.writer.latest();
    let lag = latest.backup.map(|backup| (Vec::new(), backup.lag(latest.time).as_secs_f64()));
    page.family("backup_lag_seconds", "How far the continuous backup trails the log.", lag);
    let is_failing = gateway.writer.latest().backup.map(|backup| (Vec::new(), f64::from(backup.trouble.is_some())));
    page.family("backup_failing", "Whether the place of the continuous backup refuses or is slow.", is_failing);
    let ahead = SystemClock.now().map_or(0.0, |now| now.since(gateway.writer.latest().time).as_secs_f64());
    page.family("clock_ahead_seconds", "How far this machine's clock is ahead of that time.", [(Vec::new(), ahead)]);
}

fn connectors(page: &mut MetricsPage, position: &Position) {
    let statuses = Vec::from_iter(position.catalog.connectors().map(|it| (it, ConnectorStatus::of(it, position))));
    let samples = |value: fn(&ConnectorStatus) -> Option<u64>, unit: f64| {
        statuses
            .iter()
            .filter_map(move |(it, status)| Some((labels([("connector", &it.name)]), value(status)? as f64 * unit)))
    };
    page.family(
        "source_lag_records",
        "Records that a Kafka source has yet to commit.",
        samples(|it| it.lag_records, 1.0),
    );
    page.family("source_lag_bytes", "WAL that a PostgreSQL source has yet to commit.", samples(|it| it.lag_bytes, 1.0));
    let refused = samples(ConnectorStatus::refused_rows, 1.0);
    page.family("source_refused_rows", "Rows in a source's dead-letter table, which no view has.", refused);
    page.family("sink_lag_seconds", "How far a sink trails the log.", samples(|it| it.lag_ms, 0.001));
    let lacking = samples(|it| it.lag_ms.map(|_| it.lacks_rows().into()), 1.0);
    page.family("sink_lacks_rows", "A sink into a table that has gone on without some of its view's rows.", lacking);
    let stalled =
        statuses.iter().map(|(it, status)| (labels([("connector", &it.name)]), f64::from(status.is_stalled())));
    page.family("connector_stalled", "A source or sink that is neither running nor paused.", stalled);
}

/// The text of the page. Most of its figures belong to other nodes, so their metrics are made anew for each request.
#[derive(Default)]
struct MetricsPage(String);

/// The name and the value of each label of a sample.
type MetricLabels = Vec<(&'static str, String)>;

impl MetricsPage {
    /// Writes one metric family. By Prometheus's convention, a name that ends in `_total` is a counter.
    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (MetricLabels, f64)>) {
        const VALID: &str = "the names are valid";
        let is_counter = name.ends_with("_total");
        let mut samples = samples.into_iter().peekable();
        let Some((first, _)) = samples.peek() else {
            // The library leaves out a family without samples, but the page also serves as the list of all metrics.
            let kind = if is_counter { "counter" } else { "gauge" };
            self.0 += &format!("# HELP deltaflow_{name} {help}\n# TYPE deltaflow_{name} {kind}\n");
            return;
        };
        let names = Vec::from_iter(first.iter().map(|&(name, _)| name));
        let options = Opts::new(name, help).namespace("deltaflow");
        let samples = samples.map(|(labels, value)| (Vec::from_iter(labels.into_iter().map(|(_, it)| it)), value));
        if is_counter {
            let family = CounterVec::new(options, &names).expect(VALID);
            samples.for_each(|(labels, value)| family.with_label_values(&labels).inc_by(value));
            self.encode(&family);
        } else {
            let family = GaugeVec::new(options, &names).expect(VALID);
            samples.for_each(|(labels, value)| family.with_label_values(&labels).set(value));
            self.encode(&family);
        }
    }

    /// Writes a family, with its samples in the order of their labels.
    fn encode(&mut self, family: &dyn Collector) {
        let mut collected = family.collect();
        let values = |sample: &Metric| Vec::from_iter(sample.get_label().iter().map(|it| it.value().to_owned()));
        collected.iter_mut().for_each(|family| family.mut_metric().sort_by_cached_key(values));
        TextEncoder.encode_utf8(&collected, &mut self.0).expect("the family has a name and samples");
    }
}

fn labels<const N: usize>(pairs: [(&'static str, &dyn Display); N]) -> MetricLabels {
    pairs.map(|(name, value)| (name, value.to_string())).into()
}
