//! Bundles the console with npm and esbuild, outside the source tree.
//!
//! The engine doesn't need its console, so where there is no npm the build warns and goes on, and the page says why.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const MANIFESTS: [&str; 3] = ["package.json", "package-lock.json", ".npmrc"];
const APOLOGY: &str = "document.body.textContent = 'This DeltaFlow was built without its console. \
    Install Node.js and npm, and build it again.';";

fn main() -> io::Result<()> {
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets this"));
    MANIFESTS
        .iter()
        .chain(&["src", "tsconfig.json", "../clients/typescript/src"])
        .for_each(|path| println!("cargo::rerun-if-changed={path}"));
    if let Err(error) = install(&out).and_then(|()| bundle(&out)) {
        println!("cargo::warning=building without the console: {error}");
        // A path that doesn't exist counts as changed, so the next build tries again.
        println!("cargo::rerun-if-changed=npm-is-missing");
        fs::write(out.join("console.js"), APOLOGY)?;
        fs::write(out.join("console.css"), "")?;
    }
    Ok(())
}

fn install(out: &Path) -> io::Result<()> {
    for manifest in MANIFESTS {
        fs::copy(manifest, out.join(manifest))?;
    }
    run(Command::new("npm").args(["ci", "--omit=dev", "--prefer-offline", "--fetch-retries=0"]).current_dir(out))
}

fn bundle(out: &Path) -> io::Result<()> {
    let modules = out.join("node_modules");
    let mut esbuild = Command::new(modules.join(".bin/esbuild"));
    esbuild.args(["console=src/main.tsx", "--bundle", "--minify", "--target=es2023"]).env("NODE_PATH", modules);
    run(esbuild.arg(format!("--outdir={}", out.display())))
}

fn run(command: &mut Command) -> io::Result<()> {
    let program = command.get_program().display().to_string();
    let output = command.output().map_err(|error| io::Error::other(format!("cannot run {program}: {error}")))?;
    let complaint = || format!("{program} failed: {}", String::from_utf8_lossy(&output.stderr).replace('\n', " "));
    if output.status.success() { Ok(()) } else { Err(io::Error::other(complaint())) }
}
