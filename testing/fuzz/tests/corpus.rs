//! Replays every input in the corpus.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, panic};

use deltaflow_fuzz::TARGETS;
use deltaflow_fuzz::cost::run_within_limits;

static PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn no_input_in_the_corpus_causes_a_panic_or_costs_too_much() {
    // The server's panics are on threads of its own.
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        PANICKED.store(true, Ordering::SeqCst);
        report(panic);
    }));
    for (name, target) in TARGETS {
        target(&[]);
        for input in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name)).expect(name) {
            let path = input.unwrap().path();
            println!("{}", path.display());
            println!("    {:?}", run_within_limits(target, &fs::read(&path).unwrap()));
            assert!(!PANICKED.load(Ordering::SeqCst), "{} caused a panic", path.display());
        }
    }
}
