//! The demo and the benchmark, run as a user runs them. They judge answers here, never speed.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use deltaflow::serve::{ServeOptions, Server};
use deltaflow_client::ApiClient;
use deltaflow_log::SystemClock;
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
    let report = bench(10_000, "--seconds 12 --lateness 24 --retention 24 --late-views --lookups 50");
    assert!(report.contains("600 lookups found") && report.contains("right, in 604 views"), "{report}");
}

#[test]
fn marrows_answers_are_right_after_kill_9() {
    let report = bench(11_000, "--seconds 6 --hold 20000 --kill-after 2 --lookups 20 --lookup-staleness 1000");
    assert!(report.contains("after kill -9") && report.contains("right, in 600 views"), "{report}");
}

#[test]
fn marrows_answers_are_right_with_many_producers_and_dashboards() {
    let report = bench(12_000, "--seconds 3 --producers 200 --dashboards 60 --processes 2");
    assert!(report.contains("dashboards") && report.contains("right, in 600 views"), "{report}");
}

#[test]
fn marrows_answers_are_right_after_a_steady_history_with_barcodes_and_new_plans() {
    let folder = tempfile::tempdir().unwrap();
    let csv = folder.path().join("minutes.csv");
    let load = "--barcodes --replan all --live-parcels 60000 --hold 30000 --steady --processes 2 --lookups 20";
    let report = bench(13_000, &format!("--seconds 12 {load} --csv {}", csv.display()));
    assert!(report.contains("backlogs") && report.contains("right, in 600 views"), "{report}");

    let csv = std::fs::read_to_string(csv).unwrap();
    let [header, minute] = csv.lines().collect::<Vec<_>>()[..] else { panic!("{csv}") };
    assert_eq!(minute.split(',').filter(|cell| !cell.is_empty()).count(), header.split(',').count(), "{csv}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_benchmark_fails_if_the_engine_holds_one_scan_that_was_not_sent() {
    let data = tempfile::tempdir().unwrap();
    let server = Server::start(&ServeOptions::local(data.path().into(), 2), Arc::new(SystemClock)).unwrap();
    let address = server.http.to_string();
    let client = ApiClient::new(vec![address.clone()], None).unwrap();
    let mut command = deltaflow(&format!("bench --http {address} --rate 1000 --warmup 0 --seconds 5"));
    let bench = tokio::task::spawn_blocking(move || command.output().unwrap());
    while client.sql("INSERT INTO scans VALUES (5, 1, 3, 'sorted', now())").await.is_err() {
        assert!(!bench.is_finished(), "the benchmark ended before it had created its tables");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }

    let output = bench.await.unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success(), "{report}");
    for wrong in ["a read of national_totals", "the subscription of national_totals", "a read of hub_3_activity"] {
        assert!(report.contains(wrong), "{report}");
    }
    assert!(!report.contains("hub_4_activity"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_benchmark_fails_but_checks_the_other_views_if_a_late_view_cannot_be_created() {
    let data = tempfile::tempdir().unwrap();
    let server = Server::start(&ServeOptions::local(data.path().into(), 2), Arc::new(SystemClock)).unwrap();
    let address = server.http.to_string();
    let client = ApiClient::new(vec![address.clone()], None).unwrap();
    client.sql("CREATE TABLE scans_by_device (taken int)").await.unwrap();
    let mut command = deltaflow(&format!("bench --http {address} --rate 1000 --warmup 0 --seconds 2 --late-views"));
    let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();

    let report = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success(), "{report}");
    let (_, wrong) = report.split_once("WRONG\n").expect("the answers were checked");
    assert!(wrong.contains("the late views are unchecked") && wrong.lines().count() == 1, "{report}");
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
