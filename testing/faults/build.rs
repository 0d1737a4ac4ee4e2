//! Compiles `shim.c`, which the suite carries inside itself so that it runs on machines with no compiler.

use std::env;
use std::path::PathBuf;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=shim.c");
    let library = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets this")).join("shim.so");
    let mut compiler = Command::new(env::var_os("CC").unwrap_or("cc".into()));
    compiler.args(["-shared", "-fPIC", "-O2", "-Wall", "shim.c", "-ldl", "-o"]).arg(library);
    assert!(compiler.status().expect("a C compiler is installed").success(), "shim.c did not compile");
}
