//! A short run of the history checker in `testing/promises`.

use tokio::process::Command;

use crate::rig::TURNS;

#[tokio::test]
async fn what_clients_send_and_get_amid_faults_keeps_every_promise() {
    if !rustix::process::geteuid().is_root() {
        return deltaflow_tests::skipping::skip("the history checker needs root");
    }
    let _turn = TURNS.acquire().await.unwrap();
    let mut checker = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/promises/run"));
    checker.args("--shape cluster --seed 1 --seconds 60 --rate 3000 --check-seconds 20".split(' '));
    checker.envs([("DELTAFLOW", env!("CARGO_BIN_EXE_deltaflow")), ("LIMIT_S", "1200")]);
    let output = checker.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}
