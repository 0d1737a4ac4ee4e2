//! Repeats and nests many fragments of SQL, from a few times to as often as 64 KiB holds. No stack may overflow, and
//! each text must be accepted or refused within the fuzzers' limits on cost, with slack for time.

use deltaflow_fuzz::TARGETS;
use deltaflow_fuzz::cost::{MAX_CPU_TIME, MAX_HEAP_BYTES, measure};

/// One template a line, in the form that the target `sql-repeats` takes.
const TEMPLATES: &str = include_str!("repeats.txt");
/// Some of these fall just short of the limits on brackets, on operators and on the length of a chain.
const COUNTS: [usize; 8] = [12, 40, 97, 190, 900, 1_900, 3_900, 30_000];
/// A text that spends its whole budget takes half of the time allowed, and a busy machine has been seen to make that
/// four times as long.
const SLACK: u32 = 4;

#[test]
fn no_repetition_overflows_a_stack_or_costs_too_much() {
    let (_, target) = TARGETS.into_iter().find(|(name, _)| *name == "sql-repeats").unwrap();
    target(&[]);
    for template in TEMPLATES.lines().filter(|line| !line.starts_with("--")) {
        for count in COUNTS {
            let input = format!("{count} {template}");
            println!("{input}");
            let cost = measure(|| target(input.as_bytes()));
            println!("    {cost:?}");
            assert!(cost.cpu_time <= SLACK * MAX_CPU_TIME && cost.heap_bytes <= MAX_HEAP_BYTES, "{input}: {cost:?}");
        }
    }
}
