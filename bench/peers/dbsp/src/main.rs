//! Times the queries on dbsp, the engine inside Feldera. `harness` describes the arguments and the report.

mod circuit;

use std::time::Instant;

use dbsp::Runtime;
use dbsp::operator::Update;
use dbsp::typed_batch::IndexedZSetReader;
use dbsp::utils::{Tup2, Tup5};
use harness::Job;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let mut job = Job::from_arguments();
    let mut steps = Vec::new();
    for step in job.read_steps() {
        let scans: Vec<_> = step.scans.into_iter().map(|scan| Tup2(scan.into(), 1)).collect();
        let manifests: Vec<_> =
            step.manifests.into_iter().map(|(parcel, row)| Tup2(parcel, Update::Insert(row.into()))).collect();
        let regions: Vec<_> = step.regions.into_iter().map(|(route, row)| Tup2(route, Update::Insert(row))).collect();
        steps.push((scans, manifests, regions));
    }

    let many = job.many;
    let (mut runtime, mut ports) =
        Runtime::init_circuit(job.workers, move |root| Ok(circuit::build(root, many))).unwrap();
    let mut took = Vec::new();
    let mut history = Vec::new();
    for (mut scans, mut manifests, mut regions) in steps {
        let began = Instant::now();
        ports.scans.append(&mut scans);
        ports.manifests.append(&mut manifests);
        ports.regions.append(&mut regions);
        runtime.transaction().unwrap();
        history.extend(ports.outputs.iter().map(|output| output.take_from_all()).enumerate());
        took.push(began.elapsed());
    }

    // Reading the output between steps would have given dbsp's merging threads time that is not counted.
    let changes = history.iter().flat_map(|(output, batches)| {
        let updates = batches.iter().flat_map(|batch| batch.iter());
        updates.map(|(Tup5(a, b, c, d, e), (), diff)| (*output, [a, b, c, d, e], diff))
    });
    job.report(&took, changes);
}
