//! What the programs for dbsp and for differential dataflow share: their arguments, their input and their report.
//!
//! The arguments are DATA QUERIES WORKERS STEPS_AT_ONCE, where QUERIES is `core` or `600`. The report is the mean and
//! the 99th percentile of a step in milliseconds, and then every view's rows. Nothing here is timed.

use std::collections::HashMap;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Among the 600 queries, each hub below this number has a view of its own.
pub const WATCHED_HUBS: i32 = 300;
/// Among the 600 queries, each customer below this number has a view of its own.
pub const WATCHED_CUSTOMERS: i32 = 226;
/// How many routes a view of delays keeps.
pub const WORST_ROUTES: usize = 50;

/// A parcel, and the hub, kind and time of its scan. Each word in the data is replaced by a byte.
pub type Scan = (i64, i32, u8, i64);
/// A route, a customer, a service, grams and the promised time.
pub type Manifest = (i32, i32, u8, i32, i64);
/// A row of an output, padded with zeros.
pub type Answer = [i64; 5];

/// The name of an output, and for each of its columns whether it is a number or a word.
///
/// Queries that differ only by literals share an output, whose first columns fill the `{}` in the view's name.
pub type Output = (&'static str, &'static str);

const CORE: &[Output] =
    &[("per_hub", "nn"), ("delays", "nnn"), ("throughput", "nnnn"), ("activity", "nnwn"), ("status", "nwwn")];
const MANY: &[Output] = &[
    ("per_hub", "nn"),
    ("delays", "nnn"),
    ("throughput_{}", "wnnnn"),
    ("activity_{}", "nnwn"),
    ("status_{}", "nwwn"),
    ("delays_{}", "wnnn"),
    ("delays_{}_{}", "wwnnn"),
];

/// The rows that arrive at one time. A keyed table has at most one row for each key.
#[derive(Default)]
pub struct Step {
    pub scans: Vec<Scan>,
    pub manifests: HashMap<i64, Manifest>,
    pub regions: HashMap<i32, u8>,
}

pub struct Job {
    /// Whether to run the 600 queries, in place of the core ones.
    pub many: bool,
    pub workers: usize,
    steps_at_once: usize,
    folder: PathBuf,
    words: Vec<String>,
}

impl Job {
    pub fn from_arguments() -> Self {
        let [_, folder, queries, workers, at_once] = &std::env::args().collect::<Vec<_>>()[..] else {
            panic!("the arguments are DATA QUERIES WORKERS STEPS_AT_ONCE")
        };
        Self {
            many: queries == "600",
            workers: workers.parse().unwrap(),
            steps_at_once: at_once.parse().unwrap(),
            folder: Path::new(folder).into(),
            words: Vec::new(),
        }
    }

    /// The first step loads the routes and the manifests, and is never merged with another.
    pub fn read_steps(&mut self) -> Vec<Step> {
        let mut steps = Vec::<Step>::new();
        for table in ["scans", "manifests", "routes"] {
            for row in self.read_table(table) {
                let merged = (row[0] as usize).div_ceil(self.steps_at_once);
                steps.resize_with(steps.len().max(merged + 1), Step::default);
                let step = &mut steps[merged];
                match table {
                    "scans" => step.scans.push((row[1], row[2] as i32, row[3] as u8, row[4])),
                    "manifests" => {
                        let manifest = (row[2] as i32, row[3] as i32, row[4] as u8, row[5] as i32, row[6]);
                        step.manifests.insert(row[1], manifest);
                    }
                    _ => drop(step.regions.insert(row[1] as i32, row[2] as u8)),
                }
            }
        }
        steps
    }

    /// `took` has the time of every step. `changes` has every change of every output, with that output's position.
    pub fn report(&self, took: &[Duration], changes: impl IntoIterator<Item = (usize, Answer, i64)>) {
        let mut out = BufWriter::new(std::io::stdout().lock());
        let mut took_ms: Vec<f64> = took[1..].iter().map(|took| 1e3 * took.as_secs_f64()).collect();
        took_ms.sort_by(f64::total_cmp);
        let mean_ms = took_ms.iter().sum::<f64>() / took_ms.len() as f64;
        writeln!(out, "{mean_ms} {}", took_ms[(took_ms.len() - 1) * 99 / 100]).unwrap();

        let mut content = HashMap::new();
        for (output, row, diff) in changes {
            if *content.entry((output, row)).and_modify(|copies| *copies += diff).or_insert(diff) == 0 {
                content.remove(&(output, row));
            }
        }
        for ((output, row), copies) in content {
            let (template, shape) = if self.many { MANY[output] } else { CORE[output] };
            let mut fields = shape.chars().zip(row).map(|(kind, value)| match kind {
                'w' => self.words[value as usize].clone(),
                _ => value.to_string(),
            });
            let mut name = template.to_string();
            while name.contains("{}") {
                name = name.replacen("{}", &fields.next().unwrap(), 1);
            }
            writeln!(out, "{name} {copies} {}", fields.collect::<Vec<_>>().join(",")).unwrap();
        }
    }

    /// The rows of a table's CSV files in the order of their steps, padded with zeros.
    fn read_table(&mut self, table: &str) -> Vec<[i64; 7]> {
        let mut rows = Vec::new();
        for file in self.folder.join(table).read_dir().unwrap() {
            for line in std::fs::read_to_string(file.unwrap().path()).unwrap().lines() {
                let mut fields = line.split(',');
                rows.push(std::array::from_fn(|_| fields.next().map_or(0, |field| self.number(field))));
            }
        }
        rows.sort_by_key(|row| row[0]);
        rows
    }

    fn number(&mut self, field: &str) -> i64 {
        field.parse().unwrap_or_else(|_| {
            let known = self.words.iter().position(|word| word == field);
            known.unwrap_or_else(|| {
                self.words.push(field.into());
                self.words.len() - 1
            }) as i64
        })
    }
}
