//! The benchmark's command line.

use std::ops::Range;
use std::path::PathBuf;

use clap::value_parser;

use crate::MarrowSchema;
use crate::traffic::{ParcelTraffic, Replanning, TrafficLane};

#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "\
Examples:
  deltaflow bench --rate 50000                        one process, for a minute
  deltaflow bench --nodes 12 --find-max               the highest rate that a cluster holds
  deltaflow bench --rate 50000 --hold 50000000 --kill-after 30     recovery from kill -9
  deltaflow bench --hold 50000000 --steady --barcodes --seconds 600 --csv run.csv -- --memory 1GiB     a long run
  deltaflow bench --producers 39000 --dashboards 2000 --processes 3 --nodes 14 -- --gateways 4     many clients
  deltaflow bench --subscriptions 20000 --processes 2 --nodes 12     pages that track parcels
  deltaflow bench --http HOST:7070 --lane 1/4      one of four machines' share")]
/// The arguments of `deltaflow bench`.
pub struct BenchOptions {
    /// Prints Marrow's tables and views, and does nothing else.
    #[arg(long)]
    pub(super) sql: bool,
    /// Also writes the report to this file, as JSON.
    #[arg(long, value_name = "FILE")]
    pub(super) json: Option<PathBuf>,
    /// Fails if the 99th percentile of freshness is above this.
    #[arg(long, value_name = "MS")]
    pub(super) max_p99_ms: Option<u64>,
    /// Searches, starting from --rate, for the highest rate that keeps within --max-p99-ms (or 1000).
    #[arg(long, conflicts_with_all = ["http", "kill_after"])]
    pub(super) find_max: bool,

    #[command(flatten, next_help_heading = "Load")]
    pub(super) load: TrafficOptions,
    #[command(flatten, next_help_heading = "Engine")]
    pub(super) target: EngineOptions,
}

#[derive(Clone, Debug, clap::Args)]
pub(super) struct TrafficOptions {
    /// Scans a second, over all lanes.
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u64).range(100..=MAX_RATE))]
    pub rate: u64,
    /// How long to measure.
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..))]
    pub seconds: u64,
    /// How long to send before measuring.
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pub warmup: u64,
    /// The seed from which every row is generated.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many standing queries to create, which must be at least 300.
    #[arg(long, value_name = "N", default_value_t = 600, value_parser = value_parser!(u32).range(300..))]
    pub views: u32,
    /// Identifies parcels by barcodes, which are 14 characters of text in no order, in place of serial numbers.
    #[arg(long)]
    pub barcodes: bool,
    /// How many parcels each scan picks among, if not five seconds' worth of scans. Their manifests are loaded first,
    /// and are rerouted and cancelled at any moment of their journeys.
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1000..=MAX_LIVE_PARCELS))]
    pub live_parcels: Option<u64>,
    /// Moves routes to other regions, and all their parcels with them.
    #[arg(long, value_name = "ROUTES")]
    pub replan: Option<Replanning>,
    /// Creates the tables without `partition_by` or `replicated`.
    #[arg(long)]
    pub no_hints: bool,
    /// How late a scan may be.
    #[arg(long, value_name = "SECONDS", default_value_t = MarrowSchema::default().lateness_s)]
    pub lateness: u32,
    /// How long a scan is held. Make it short to measure with rows expiring as fast as they come.
    #[arg(long, value_name = "SECONDS", default_value_t = MarrowSchema::default().retention_s)]
    pub retention: u32,
    /// How many trucks upload a backlog within one second, every 20 s. Each holds a fifth of a second's scans.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub trucks: u64,
    /// Sends the live scans in small batches from this many producers, over all lanes, each on its own connection.
    #[arg(long, value_name = "N")]
    pub producers: Option<u64>,
    /// How many batches a second those producers send between them. Without this, one each.
    #[arg(long, value_name = "N", requires = "producers", value_parser = value_parser!(u64).range(1..))]
    pub requests: Option<u64>,
    /// How many dashboards, over all lanes, watch ten views each.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub dashboards: u64,
    /// How many pages, over all lanes, each subscribe to a different parcel or customer.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub subscriptions: u64,
    /// How many of those pages close each second, each making way for a new one.
    #[arg(long, value_name = "N", default_value_t = 500)]
    pub churn: u64,
    /// How many parcels a second to look up, evenly among all that are held. Each lookup is timed and checked.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub lookups: u64,
    /// Lets those lookups be answered at a time that is this old. Without this, they see every acknowledged scan.
    #[arg(long, value_name = "MS", requires = "lookups")]
    pub lookup_staleness: Option<u64>,
    /// First loads this many scans, as fast as they are accepted.
    #[arg(long, value_name = "SCANS", default_value_t = 0)]
    pub hold: u64,
    /// Sends those in ordinary batches, and not through bulk imports.
    #[arg(long, requires = "hold")]
    pub hold_in_batches: bool,
    /// Makes those scans the whole retention, so that they expire as fast as new ones come, and backlogs are for the
    /// oldest tenth of the parcels. The load goes on until it has caught up with the clock.
    #[arg(long, requires = "hold", conflicts_with_all = ["lateness", "retention"])]
    pub steady: bool,
    /// Creates four more views halfway through, of which one reads every scan.
    #[arg(long, conflicts_with = "kill_after")]
    pub late_views: bool,
    /// Divides the load among this many processes on this machine, since one may open only so many files.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u64).range(1..), conflicts_with = "lane")]
    pub processes: u64,
    /// This machine's share. Give all the same load options, and keep their clocks in step. Lane 0 creates the views,
    /// measures and checks.
    #[arg(long, value_name = "I/N", default_value_t = TrafficLane::ONLY, hide_default_value = true)]
    pub lane: TrafficLane,
    /// The stream begins no earlier than this, in Unix seconds. With --steady, give the time at which the load should
    /// be done, so that little of it expires meanwhile.
    #[arg(long, value_name = "TIME")]
    pub start_at: Option<u64>,
    /// Writes the figures of each minute to this file, as they come.
    #[arg(long, value_name = "FILE")]
    pub csv: Option<PathBuf>,
}

#[derive(Clone, Debug, clap::Args)]
pub(super) struct EngineOptions {
    /// The gateways of an engine that is running and empty. Without this, the benchmark starts its own.
    #[arg(long, value_name = "ADDR,...", value_delimiter = ',', conflicts_with_all = ["bin", "nodes", "kill_after"])]
    pub http: Vec<String>,
    /// That engine's token.
    #[arg(long, env = "DELTAFLOW_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// If that engine speaks TLS, the certificate to trust.
    #[arg(long, value_name = "FILE", env = "DELTAFLOW_AUTHORITY")]
    pub authority: Option<PathBuf>,
    /// Has the engine that it starts encrypt all its traffic.
    #[arg(long, conflicts_with = "http")]
    pub tls: bool,
    /// The program to start, if not this one.
    #[arg(long, value_name = "FILE")]
    pub bin: Option<PathBuf>,
    /// Starts a cluster of this many processes, in place of one.
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// The first of the ports that the engine listens on.
    #[arg(long, value_name = "PORT", default_value_t = 17_000, value_parser = value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// Where to make the engine's temporary folder.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    pub scratch: PathBuf,
    /// Kills the whole engine this far into the measurement, and starts it again at once.
    #[arg(long, value_name = "SECONDS")]
    pub kill_after: Option<u64>,
    /// More arguments for `serve` or `cluster up`.
    #[arg(last = true, value_name = "ENGINE_ARGS")]
    pub arguments: Vec<String>,
}

/// The highest rate, at which one slot's scans fill the largest batch that the API takes.
pub(super) const MAX_RATE: u64 = 5_000_000;
/// Even at the lowest rate, the journey of one among this many parcels is a number of seconds that a table can retain.
const MAX_LIVE_PARCELS: u64 = 10_000_000_000;
/// A steady history is this much longer than `--hold` asks. It makes up for the pause between the load and the stream,
/// which was 7 s with two lanes on a busy machine.
const STEADY_MARGIN_MS: u64 = 10_000;

impl TrafficOptions {
    pub(super) fn traffic(&self) -> ParcelTraffic {
        let held_s = (self.history_ms() / 1000) as u32;
        let (lateness_s, retention_s) = if self.steady { (held_s, held_s) } else { (self.lateness, self.retention) };
        let views = self.views as usize;
        let schema = MarrowSchema {
            lateness_s,
            retention_s,
            views,
            hints: !self.no_hints,
            barcodes: self.barcodes,
            ..MarrowSchema::default()
        };
        let usual = ParcelTraffic::new(self.rate, schema);
        let traffic = usual.with_live_parcels(self.live_parcels.unwrap_or(usual.live_parcels));
        ParcelTraffic {
            seed: self.seed,
            changes_mid_journey: self.live_parcels.is_some(),
            trucks: self.trucks,
            steady: self.steady,
            replanning: self.replan,
            ..traffic
        }
    }

    /// The options that another lane needs, to send its share of the same stream.
    pub(super) fn shared_arguments(&self) -> impl Iterator<Item = String> + use<> {
        let always = [
            ("rate", self.rate),
            ("seconds", self.seconds),
            ("warmup", self.warmup),
            ("seed", self.seed),
            ("views", self.views.into()),
            ("trucks", self.trucks),
            ("dashboards", self.dashboards),
            ("subscriptions", self.subscriptions),
            ("churn", self.churn),
            ("hold", self.hold),
        ];
        let limits = [("lateness", self.lateness), ("retention", self.retention)];
        let limits = limits.map(|(name, seconds)| (name, (!self.steady).then_some(seconds.into())));
        let optional =
            [("producers", self.producers), ("requests", self.requests), ("live-parcels", self.live_parcels)];
        let given = optional.into_iter().chain(limits).filter_map(|(name, value)| Some((name, value?)));
        let switches =
            [("--barcodes", self.barcodes), ("--steady", self.steady), ("--hold-in-batches", self.hold_in_batches)];
        let switches = switches.into_iter().filter(|(_, is_on)| *is_on).map(|(name, _)| name.into());
        always.into_iter().chain(given).map(|(name, value)| format!("--{name}={value}")).chain(switches)
    }

    /// Returns the span that is measured, for a stream whose first batch is due at `begin_ms`.
    pub(super) fn measured_ms(&self, begin_ms: u64) -> Range<u64> {
        begin_ms + self.warmup * 1000..begin_ms + (self.warmup + self.seconds) * 1000
    }

    /// Returns the length of traffic that contains the scans which `--hold` loads first.
    pub(super) fn history_ms(&self) -> u64 {
        self.hold * 1000 / self.rate + if self.steady { STEADY_MARGIN_MS } else { 0 }
    }
}
