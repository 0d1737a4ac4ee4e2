//! Repeats and nests many fragments of SQL, from a few times to as often as 64 KiB holds. No stack may overflow, and
//! each text must be accepted or refused within the fuzzers' limits on cost.

use deltaflow_fuzz::TARGETS;
use deltaflow_fuzz::cost::run_within_limits;

/// One template a line, in the form that the target `sql-repeats` takes.
const TEMPLATES: &str = include_str!("repeats.txt");
/// Some of these fall just short of the limits on brackets, on operators and on the length of a chain.
const COUNTS: [usize; 8] = [12, 40, 97, 190, 900, 1_900, 3_900, 30_000];

#[test]
fn no_repetition_overflows_a_stack_or_costs_too_much() {
    let (_, target) = TARGETS.into_iter().find(|(name, _)| *name == "sql-repeats").unwrap();
    target(&[]);
    for template in TEMPLATES.lines().filter(|line| !line.starts_with("--")) {
        for count in COUNTS {
            let input = format!("{count} {template}");
            println!("{input}");
            println!("    {:?}", run_within_limits(target, input.as_bytes()));
        }
    }
}
