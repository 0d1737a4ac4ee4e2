//! Times the queries on stock differential dataflow. `harness` describes the arguments and the report.

mod dataflow;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use harness::{Answer, Job, Step};
use timely::dataflow::ProbeHandle;
use timely::worker::Worker;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let mut job = Job::from_arguments();
    let steps = job.read_steps();
    let many = job.many;
    let workers = timely::execute(timely::Config::process(job.workers), move |worker| run(worker, &steps, many));
    let (took, changes): (Vec<_>, Vec<_>) = workers.unwrap().join().into_iter().map(Result::unwrap).unzip();
    // No worker's probe passes a step until every worker has finished it, so one worker's times serve for all.
    job.report(&took[0], changes.into_iter().flatten());
}

/// Feeds this worker's share of each step. Returns the time that each step took, and this worker's output.
fn run(worker: &mut Worker, steps: &[Step], many: bool) -> (Vec<Duration>, Vec<(usize, Answer, i64)>) {
    let probe = ProbeHandle::new();
    let changes = Rc::new(RefCell::new(Vec::new()));
    let mut inputs = worker.dataflow(|scope| {
        let (inputs, outputs) = dataflow::build(scope, many);
        for (position, output) in outputs.into_iter().enumerate() {
            let changes = Rc::clone(&changes);
            output
                .inspect(move |&(row, _, diff)| changes.borrow_mut().push((position, row, diff as i64)))
                .probe_with(&probe);
        }
        inputs
    });

    let mut took = Vec::new();
    for (time, step) in (0..).zip(steps) {
        let began = Instant::now();
        for &scan in share(worker, &step.scans) {
            inputs.scans.insert(scan);
        }
        for (&parcel, &manifest) in share(worker, &step.manifests) {
            inputs.manifests.send((parcel, Some(manifest), time));
        }
        for (&route, &region) in share(worker, &step.regions) {
            inputs.regions.send((route, Some(region), time));
        }
        inputs.advance_to(time + 1);
        worker.step_or_park_while(None, || probe.less_equal(&time));
        took.push(began.elapsed());
    }
    (took, changes.take())
}

fn share<Rows: IntoIterator>(worker: &Worker, rows: Rows) -> impl Iterator<Item = Rows::Item> + use<Rows> {
    rows.into_iter().skip(worker.index()).step_by(worker.peers())
}
