//! The demo and the benchmark, run as a user runs them. They judge answers here, never speed.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

fn deltaflow(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_deltaflow"));
    command.args(arguments.split_whitespace()).env_remove("DELTAFLOW_TOKEN");
    command
}

/// Runs the benchmark on a free port, from a range that the system doesn't hand out while the engine is down.
fn bench(first_port: u16, arguments: &str) -> String {
    let first_port = first_port + (std::process::id() % 500) as u16;
    let port = (first_port..).find(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok()).unwrap();
    let output = deltaflow(&format!("bench --base-port {port} --rate 1000 --warmup 0 {arguments} -- --workers 2"))
        .output()
        .unwrap();
    let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    assert!(output.status.success(), "{text}");
    text
}

#[test]
fn marrows_answers_are_right_with_backlogs_expiry_and_late_views() {
    let report = bench(10_000, "--seconds 12 --lateness 24 --retention 24 --late-views");
    assert!(report.contains("right, in 25 views"), "{report}");
}

#[test]
fn marrows_answers_are_right_after_kill_9() {
    let report = bench(11_000, "--seconds 6 --hold 20000 --kill-after 2");
    assert!(report.contains("after kill -9") && report.contains("right, in 22 views"), "{report}");
}

#[test]
fn marrows_answers_are_right_with_many_producers_and_dashboards() {
    let report = bench(12_000, "--seconds 3 --producers 200 --dashboards 60 --processes 2");
    assert!(report.contains("dashboards") && report.contains("right, in 22 views"), "{report}");
}

#[test]
fn the_demo_shows_a_correction_and_stops_when_interrupted() {
    let mut demo = deltaflow("demo --rate 500").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    let correction = lines.find(|line| line.contains("its scans in the")).expect("the demo ended early");
    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert!(demo.wait().unwrap().success());

    let counts: Vec<u64> = correction.split_whitespace().filter_map(|word| word.parse().ok()).collect();
    assert!(matches!(counts[..], [before, after] if after == before + 200), "{correction}");
}
