//! Runs the console's own checks, which drive a real Chromium against this build. They are in `testing/console`.

use std::process::Command;

#[test]
fn the_console_passes_its_checks() {
    for arguments in ["run lint", "test"] {
        let mut npm = Command::new("npm");
        npm.args(arguments.split(' ')).current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../console"));
        let output = npm.env("DELTAFLOW", env!("CARGO_BIN_EXE_deltaflow")).output().expect("./test installs npm");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
    }
}
