//! At every complete time, every view equals its SQL run from scratch by PostgreSQL.
//!
//! ```text
//! seed ─▶ script ─┬─▶ PostgreSQL, after every tick ───────────────────────┐
//!                 ├─▶ one worker, a step at a time ───────────────────────┼─▶ compare
//!                 ├─▶ several, in a hurry, with slices and crashes ───────┤
//!                 ├─▶ the same, divided among shards and their replicas ──┤
//!                 └─▶ either, with each time cut up and shuffled ─────────┘
//! ```
//! `DELTAFLOW_SEEDS=100..5000` runs other seeds. Given just one, a failing script is shortened before it is printed.

mod actual;
mod check;
mod derived;
mod expected;
mod expiry;
mod generate;
mod in_place;
mod key_groups;
mod leading;
mod live;
mod matched;
mod pieces;
mod script;
mod suites;
mod swept;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::sync::atomic::Ordering;
use std::thread;

use actual::Record;
use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::rig::{RandomSlices, Rig, Size};
use expected::Expected;
use itertools::Itertools;
use postgres::Client;
use script::Step;

#[test]
fn views_equal_postgresql_at_every_complete_time() {
    let is_replay = try_seeds(0..80, generate::script);
    let lookups = actual::LOOKUPS_WITH_ROWS.load(Ordering::Relaxed);
    eprintln!("{lookups} lookups found rows.");
    assert!(is_replay || lookups > 0, "no lookup found a row");
}

#[test]
fn rewritten_queries_equal_postgresql_at_every_complete_time() {
    try_seeds(0..10, generate::script_of_rewrites);
}

#[test]
fn restated_and_guarded_queries_equal_postgresql_at_every_complete_time() {
    try_seeds(0..4, generate::script_of_restatements);
}

/// Plays the `script` of each seed, and returns whether just one was replayed.
fn try_seeds(usual: Range<u64>, script: fn(u64) -> Vec<Step>) -> bool {
    let postgres = Postgres::start();
    let seeds = seeds(usual);
    hush_timely();
    let is_replay = seeds.clone().count() == 1;
    let seeds = Mutex::new(seeds);
    let failed = Mutex::new(Vec::new());
    let next_seed = || seeds.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(8) {
            scope.spawn(|| {
                let mut client = postgres.new_database();
                client.batch_execute("SET statement_timeout = '10 s'").expect("PostgreSQL has that setting");
                for seed in std::iter::from_fn(next_seed) {
                    if let Err(report) = try_seed(&mut client, script(seed), seed, is_replay) {
                        eprintln!("{report}");
                        failed.lock().unwrap().push(seed);
                    }
                }
            });
        }
    });
    assert_eq!(failed.into_inner().unwrap(), [0_u64; 0], "these seeds failed");
    is_replay
}

#[test]
fn a_seed_always_gives_the_same_script() {
    assert_eq!(generate::script(1).iter().join("\n"), generate::script(1).iter().join("\n"));
}

fn try_seed(client: &mut Client, mut script: Vec<Step>, seed: u64, shorten: bool) -> Result<(), String> {
    let Err(mut failure) = play(client, &script, seed) else { return Ok(()) };
    for index in (0..script.len()).rev().filter(|_| shorten) {
        let length = script.len();
        while script.len() == length
            && let Some(shorter) = script::shortenings(&script, index)
                .into_iter()
                .find_map(|shorter| play(client, &shorter, seed).err().map(|failure| (shorter, failure)))
        {
            (script, failure) = shorter;
        }
    }
    let concerns_it = |step: &&Step| step.oracle_query().is_some_and(|it| failure.contains(&format!("{} ", it.name)));
    let steps = script.iter().filter(|step| shorten || concerns_it(step)).join("\n");
    let replay = format!("DELTAFLOW_SEEDS={seed} cargo test -p deltaflow-tests --test oracle");
    Err(format!("\nSeed {seed}: {failure}\n{steps}\nReplay and shorten it with: {replay}\n"))
}

fn play(client: &mut Client, script: &[Step], seed: u64) -> Result<(), String> {
    let Some(expected) = attempt("in PostgreSQL", || expected::from_postgres(client, script))? else {
        eprintln!("Seed {seed} is too slow for PostgreSQL.");
        return Ok(());
    };
    hold_engines_to(&expected.without_dull_queries(), seed)
}

fn hold_engines_to(expected: &Expected, seed: u64) -> Result<(), String> {
    let dice = Dice::new(!seed);
    let root_shards = dice.roll(3);
    let count = dice.within(1..=4).max(2 - root_shards as i64) + root_shards as i64;
    let shards = dice.several(count..=count, || dice.several(1..=2, || actual::any_size(&dice)));
    let run = |shards: &[Vec<Size>], root_shards, faults, replicas: Option<&[Record<'_>]>| {
        let with = if Option::is_some(&faults) { "with" } else { "without" };
        attempt(&format!("on {shards:?}, {root_shards} of them root shards, {with} faults"), || {
            let mut rig = Rig::layered(shards, root_shards, Dice::new(seed), generate::START);
            rig.per_query_threshold = [None, Some(0), None, Some(8)][seed as usize % 4];
            rig.statistics_seed = (!seed.is_multiple_of(3)).then_some(seed);
            rig.slices = Option::is_some(&faults).then(|| RandomSlices::new(Dice::new(seed.rotate_left(32))));
            let records = actual::from_engine(&expected.script, rig, faults);
            records
                .iter()
                .for_each(|record| check::against_postgres(record, &expected.answers[&record.statement.name]));
            if let Some(replicas) = replicas {
                // Whether a lookup is answered depends on whether its index is ready, so those are left out.
                let is_standing = |record: &&Record<'_>| !record.statement.is_lookup();
                let pairs = records.iter().filter(is_standing).zip_eq(replicas.iter().filter(is_standing));
                pairs.for_each(|(record, replica)| check::against_replica(record, replica));
            }
            records
        })
    };
    let calm = run(&[vec![Size::one_process(1)]], 0, None, None)?;
    for (shards, root_shards) in [(&[vec![actual::any_size(&dice)]][..], 0), (&shards, root_shards)] {
        run(shards, root_shards, Some(&dice), Some(&calm))?;
    }
    let (shards, root_shards) = dice.pick(&[(vec![vec![actual::any_size(&dice)]], 0), (shards, root_shards)]);
    let scrambled = |sizes: &Vec<Size>| sizes.iter().map(|&size| Size { scramble_seed: Some(seed), ..size }).collect();
    run(&shards.iter().map(scrambled).collect_vec(), root_shards, Some(&dice), Some(&calm))?;
    Ok(())
}

/// Turns a panic into a message that says at which `stage` it came.
fn attempt<T>(stage: &str, work: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        format!("{stage}: {}", message.unwrap_or("a panic"))
    })
}

/// Timely's threads panic whenever a peer goes away, as one does at each crash and at the end of each run.
fn hush_timely() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !panic.location().is_some_and(|place| place.file().contains("timely_communication")) {
            usual(panic);
        }
    }));
}
