//! Runs every test of every program, and the lints, from one queue. See `journal/one-queue-of-tests.md`.
//!
//! Invariant: each job runs exactly once, and passes only if its process succeeds and has run all of the job's tests.
//! Recorded costs decide when a job starts, and never whether it runs.

mod costs;
mod jobs;
mod report;
mod schedule;
pub(crate) mod supervisor;

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, io, process, thread};

use self::costs::{Cost, CostTable};
use self::jobs::{Job, JobKind, Selection};
use self::report::Outcome;
use self::schedule::{Capacity, Schedule};
use self::supervisor::PrivateNetwork;
use crate::step::{Step, root, run_in_turn};

pub(crate) use self::costs::record_last_run;

/// A job is taken to hang after this long, or after ten times what it should take on this machine if that is longer.
/// The longest limit that a test sets for itself is 20 minutes.
const MIN_TIMEOUT: Duration = Duration::from_secs(25 * 60);
/// Jobs that only compute keep their files here if it has room, so that they hold up nobody's syncs.
const MEMORY_FOLDER: &str = "/dev/shm";
const MEMORY_FOLDER_BYTES: u64 = 24 << 30;

/// Whether those of the tests and of the `lints` that `arguments` select all pass.
pub(crate) fn all_pass(arguments: &[String], lints: Vec<Step>) -> bool {
    let Some(selection) = Selection::parse(arguments) else {
        eprintln!("{}", crate::USAGE);
        return false;
    };
    let Some(network) = PrivateNetwork::probe() else {
        eprintln!("This user cannot make network namespaces, so the test programs run one after another.");
        return run_in_turn(lints.into_iter().chain([selection.plain_cargo_test()]));
    };
    let began = Instant::now();
    let Some(tests) = selection.build_and_list() else { return false };
    // The build leaves gigabytes unwritten, and the first tests' syncs would queue behind them.
    rustix::fs::sync();
    println!("Built and listed the tests in {} s.", began.elapsed().as_secs());

    let mut table = CostTable::recorded();
    if selection.has_all_programs() {
        table.forget_tests_other_than(&tests);
    }
    let doc_tests = selection.has_all_programs().then(|| Step::cargo("test --workspace --locked --no-fail-fast --doc"));
    let chores = doc_tests.into_iter().chain(lints).map(Job::chore);
    let jobs = Vec::from_iter(tests.into_iter().chain(chores).filter(|job| selection.includes(job)));
    if jobs.is_empty() {
        eprintln!("No test matches.");
        return false;
    }
    run(jobs, table, Capacity::of_this_machine(selection.cores), network)
}

/// The folder with the last run's costs, and the logs of its failures.
fn results_folder() -> PathBuf {
    root().join("target/queue")
}

fn run(jobs: Vec<Job>, mut table: CostTable, capacity: Capacity, network: PrivateNetwork) -> bool {
    fs::remove_dir_all(results_folder()).ok();
    fs::create_dir_all(results_folder()).expect("the target folder can be written");
    let costs = Vec::from_iter(jobs.iter().map(|job| table.expected(&job.name)));
    let mut schedule = Schedule::new(capacity, jobs.iter().zip(&costs).map(|(job, cost)| (job.kind, *cost)));
    println!("Running {} jobs on {} cores.", jobs.len(), capacity.cores);

    let began = Instant::now();
    let mut outcomes = Vec::new();
    let (sender, finished) = mpsc::channel();
    thread::scope(|scope| {
        while outcomes.len() < jobs.len() {
            for number in schedule.start() {
                let job = &jobs[number];
                let expected_s = costs[number].wall_s.max(costs[number].cpu_s / capacity.cores);
                let timeout = MIN_TIMEOUT.max(Duration::from_secs_f64(10.0 * expected_s));
                let sender = sender.clone();
                scope.spawn(move || sender.send((number, run_job(number, job, timeout, network))));
            }
            let (number, outcome) = finished.recv().expect("we hold a sender");
            schedule.finish(number);
            report::print_progress(&outcome, outcomes.len() + 1, jobs.len(), began.elapsed());
            // A failure may have been cut short or have waited in vain, so its cost says little.
            if outcome.failure.is_none() {
                table.insert(&outcome.job.name, outcome.cost);
                table.save_as_last_run();
            }
            outcomes.push(outcome);
        }
    });
    report::print_summary(&outcomes, began.elapsed());
    outcomes.iter().all(|outcome| outcome.failure.is_none())
}

/// Runs a job with a temporary folder of its own. That folder and the job's log are kept only if it fails.
fn run_job(number: usize, job: &Job, timeout: Duration, network: PrivateNetwork) -> Outcome<'_> {
    let file_name = job.name.replace(|character: char| !character.is_alphanumeric() && character != '_', "-");
    let log = results_folder().join(format!("{number}-{file_name:.200}.log"));
    // The name is short, because the path of a socket in this folder may have only 107 bytes.
    let scratch = temporary_folder(job.kind).join(format!("df-{}-{number}", process::id()));
    let supervise = || -> io::Result<_> {
        fs::create_dir_all(&scratch)?;
        // Like /tmp, it is open to the other users as whom the tests start some servers.
        fs::set_permissions(&scratch, PermissionsExt::from_mode(0o1777))?;
        let mut command = supervisor::command(&job.command, &wrappers(job.kind, network), timeout);
        let output = command.env("TMPDIR", &scratch).stderr(File::create(&log)?).output()?;
        let cost = Cost::parse(String::from_utf8_lossy(&output.stdout).trim_end()).unwrap_or_default();
        Ok((cost, output.status.success(), String::from_utf8_lossy(&fs::read(&log)?).into_owned()))
    };
    let (cost, failure) = match supervise() {
        Ok((cost, false, output)) => (cost, Some(output)),
        Ok((cost, true, output)) if job.has_run_its_tests(&output) => (cost, None),
        Ok((cost, true, output)) => (cost, Some(format!("{output}\nThe program ended without running its tests."))),
        Err(error) => (Cost::default(), Some(format!("The job could not be run: {error}"))),
    };
    if failure.is_none() {
        fs::remove_file(&log).ok();
        fs::remove_dir_all(&scratch).ok();
    }
    Outcome { job, cost, failure, log, scratch }
}

/// The commands through which a job of this kind is started, each of which runs the rest of its arguments.
fn wrappers(kind: JobKind, network: PrivateNetwork) -> Vec<&'static str> {
    match kind {
        // Linux usually divides the cores among sessions before threads, so a neighbour with many threads takes no more.
        JobKind::WithDeadlines => [&["setsid"], network.wrapper()].concat(),
        JobKind::Computing => [&["nice", "-n", "19"], network.wrapper()].concat(),
        // The chores form one long chain that often uses a single core, so they go before the tests that compute.
        JobKind::Chore => vec!["nice", "-n", "10"],
    }
}

fn temporary_folder(kind: JobKind) -> PathBuf {
    let has_room =
        || rustix::fs::statvfs(MEMORY_FOLDER).is_ok_and(|it| it.f_bavail * it.f_frsize >= MEMORY_FOLDER_BYTES);
    if kind == JobKind::Computing && has_room() { Path::new(MEMORY_FOLDER).into() } else { env::temp_dir() }
}

/// What a command prints, if it succeeds. Its errors go to ours.
fn output_of(command: &mut Command) -> Option<String> {
    let output = command.stderr(process::Stdio::inherit()).output();
    let output = output.inspect_err(|error| eprintln!("cannot run {command:?}: {error}")).ok()?;
    if !output.status.success() {
        eprintln!("{command:?} failed");
    }
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned())
}
