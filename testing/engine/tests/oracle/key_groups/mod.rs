//! Random views over streams and keyed tables that share one key, as the scans and the manifests of a parcel do.
//!
//! The other random scripts rarely have several operators under one key. Here nearly all state is, and it has a hard
//! life: keys come, expire and come back, views come, lag, fail and go, tables are purged, and replicas crash.

mod queries;
mod tables;

use deltaflow_model::CommitTime;
use deltaflow_tests::dice::Dice;
use deltaflow_tests::postgres::Postgres;

use self::queries::Queries;
use self::tables::{Schema, Traffic};
use crate::generate::START;
use crate::script::{LOOKUP_PREFIX, OracleQuery, Step};
use crate::{expected, try_seeds};

/// The view that overflows.
const DOOMED: &str = "doomed";

#[test]
fn state_under_one_key_equals_postgresql_at_every_complete_time() {
    try_seeds(0..4, script);
}

/// A statement that PostgreSQL refuses is left out of its script, so a mistake in the generator would go unnoticed.
#[test]
fn postgresql_takes_every_statement() {
    let postgres = Postgres::start();
    let mut client = postgres.new_database();
    for script in (0..4).map(script) {
        let taken = expected::from_postgres(&mut client, &script).expect("there is no time limit").script;
        let refused = script.iter().zip(&taken).find(|(step, taken)| step.to_string() != taken.to_string());
        assert_eq!(refused.map(|(step, _)| step.to_string()), None);
    }
}

fn script(seed: u64) -> Vec<Step> {
    let dice = &Dice::new(seed);
    let schema = &Schema::new(dice);
    let mut author = Author {
        dice,
        schema,
        queries: Queries::new(dice, schema),
        traffic: Traffic::new(dice, schema),
        steps: schema.tables.iter().cloned().map(Step::CreateTable).collect(),
        views: Vec::new(),
        former_views: Vec::new(),
        now: START,
    };
    author.write();
    author.steps
}

/// Writes a script from start to end.
struct Author<'a> {
    dice: &'a Dice,
    schema: &'a Schema,
    queries: Queries<'a>,
    traffic: Traffic<'a>,
    steps: Vec<Step>,
    views: Vec<OracleQuery>,
    former_views: Vec<OracleQuery>,
    now: CommitTime,
}

impl Author<'_> {
    fn write(&mut self) {
        let dice = self.dice;
        // With few views, each is often the only reader of what it needs, which then comes and goes with it.
        let views = dice.pick(&[2, 5, 10, 14]);
        if dice.percent(25) {
            (0..3).for_each(|_| self.tick());
        }
        (0..views).for_each(|_| self.create_view());
        let rounds = dice.within(12..=22);
        let round_of_failure = dice.within(0..=3 * rounds);
        for round in 0..rounds {
            self.tick();
            match dice.roll(24) {
                _ if round == round_of_failure => self.overflow(),
                0..3 => (0..dice.within(1..=3)).for_each(|_| self.create_view()),
                3 | 4 => self.replace_views(dice.pick(&[1, 1, 2, views]), 0),
                5 | 6 => {
                    let count = dice.pick(&[1, 1, 2, views]);
                    self.replace_views(count, count);
                }
                7..10 => {
                    let ticks = 3 + dice.roll(6);
                    self.steps.push(Step::Hurry(ticks));
                    (0..ticks).for_each(|_| self.tick());
                }
                10 | 11 => {
                    self.steps.push(self.traffic.removal());
                    self.tick();
                }
                12 | 13 => self.steps.push(Step::Crash),
                14 => self.steps.push(Step::Ask(self.queries.one_off(self.name("ask"), &self.traffic.key_literal()))),
                15 if dice.percent(40) => {
                    let table = dice.pick(&["s", "m", "p"]);
                    self.steps.push(Step::Define(format!("ALTER TABLE {table} ADD COLUMN {} int", self.name("added"))));
                    self.tick();
                }
                16 if dice.percent(40) => {
                    let (table, column) = (dice.pick(&["s", "m", "p"]), dice.pick(&["g", "v", "due"]));
                    self.steps.push(Step::CreateIndex(format!("CREATE INDEX ON {table} ({column})")));
                }
                _ => {}
            }
            for _ in 0..dice.pick(&[0, 0, 1, 2]) {
                let keys = dice.several(1..=12, || self.traffic.key_literal());
                self.steps.push(Step::LookUp(self.queries.lookup(self.name(LOOKUP_PREFIX), &keys)));
            }
        }
        // Everything expires, and then the same keys come back.
        self.now.0 += 100 * self.schema.unit_ms;
        self.steps.push(Step::Tick(self.now, Vec::new()));
        (0..2).for_each(|_| self.tick());
    }

    fn name(&self, prefix: &str) -> String {
        format!("{prefix}_{:03}", self.steps.len())
    }

    fn tick(&mut self) {
        let unit = self.schema.unit_ms;
        self.now.0 += match self.dice.roll(20) {
            0..4 => self.dice.pick(&[1, 50, 100, 700]),
            4..8 => unit / 4,
            8..11 => self.dice.within(1..=unit as i64) as u64,
            11..17 => unit,
            17 | 18 => unit * self.dice.within(2..=5) as u64,
            _ => unit * self.dice.within(6..=14) as u64,
        };
        self.steps.push(Step::Tick(self.now, self.traffic.batches(self.now)));
    }

    /// Some views are ones that were dropped, perhaps just now, and so need the very same operators again.
    fn create_view(&mut self) {
        let name = self.name("view");
        let statement = match self.former_views.pop_if(|_| self.dice.percent(40)) {
            Some(former) => OracleQuery { name, ..former },
            None => self.queries.view(name),
        };
        self.views.push(statement.clone());
        self.steps.push(Step::CreateView { statement, materialized: true, is_with_next: self.dice.percent(70) });
    }

    /// Drops some views and creates others between the same two ticks. That takes one change of the catalog, as it does
    /// in a log. Shards rely on it, since an operator that stopped and started at one time would send that time twice.
    fn replace_views(&mut self, dropped: usize, created: usize) {
        self.steps.push(Step::OneChange);
        self.views = self.dice.shuffled(std::mem::take(&mut self.views));
        for view in self.views.split_off(self.views.len().saturating_sub(dropped)) {
            self.steps.push(Step::DropView(view.name.clone()));
            self.former_views.push(view);
        }
        (0..created).for_each(|_| self.create_view());
        if self.views.is_empty() {
            self.tick();
            self.create_view();
        }
    }

    /// A view that reads the shared state overflows, and stands still for some ticks while the others go on.
    fn overflow(&mut self) {
        self.steps.push(Step::Define(format!("CREATE MATERIALIZED VIEW {DOOMED} AS {}", self.queries.overflowing())));
        (0..2).for_each(|_| self.tick());
        self.steps.push(Step::Doom(DOOMED.into()));
        self.now.0 += 1;
        self.steps.push(Step::Tick(self.now, self.traffic.overflowing(self.now)));
        (0..self.dice.within(1..=5)).for_each(|_| self.tick());
        self.steps.push(Step::Define(format!("DROP MATERIALIZED VIEW {DOOMED}")));
        self.tick();
    }
}
