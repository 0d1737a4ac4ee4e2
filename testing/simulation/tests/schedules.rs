//! The schedules that every change must pass.

use std::process::Command;

fn simulate(arguments: &[&str]) {
    let output = Command::new(env!("CARGO_BIN_EXE_simulate")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn promises_hold_under_faults() {
    simulate(&[if std::env::var_os("CI").is_some() { "0..2000" } else { "0..200" }]);
}

#[test]
fn promises_hold_while_stores_are_changed_under_faults() {
    simulate(&[if std::env::var_os("CI").is_some() { "0..400" } else { "0..50" }, "--reshape"]);
}

#[test]
fn promises_hold_when_the_nodes_of_a_host_share_a_disk_and_a_clock() {
    simulate(&[if std::env::var_os("CI").is_some() { "0..600" } else { "0..100" }, "--hosts"]);
}

#[test]
fn any_one_zone_can_be_lost() {
    simulate(&[if std::env::var_os("CI").is_some() { "0..100" } else { "0..20" }, "--zones"]);
}

#[test]
fn promises_hold_while_zones_are_changed_under_faults() {
    simulate(&[if std::env::var_os("CI").is_some() { "0..50" } else { "0..10" }, "--zones", "--reshape"]);
}

#[test]
fn the_cluster_goes_on_after_each_mishap() {
    simulate(&["0..48", "--mishaps"]);
}

#[test]
fn no_tick_is_lost_when_etcd_is_rolled_back_into_the_same_term() {
    simulate(&["0..16", "--mishap=repeated-term"]);
}

#[test]
fn a_witness_can_restart_at_the_moment_when_another_host_dies() {
    simulate(&["0..8", "--mishap=host-dies-as-witness-restarts"]);
}

#[test]
fn a_seed_replays_exactly() {
    simulate(&["0..40", "--twice"]);
}
