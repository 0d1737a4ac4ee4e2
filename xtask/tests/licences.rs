//! Whoever ships DeltaFlow under Apache-2.0 must be free to. These tests fail when a dependency's licence would stop them.

use std::fs;
use std::process::Command;

use serde_json::Value;
use spdx::{Expression, ParseMode};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");

/// Each asks at most that its notice be kept. Read a licence before adding it.
const PERMITTED: [&str; 13] = [
    "Apache-2.0",
    "Apache-2.0 WITH LLVM-exception",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "MIT-0",
    "NCSA",
    "Unicode-3.0",
    "Zlib",
];

/// The packages that give their licence only as a file, and what that file says.
const READ_FROM_FILE: [(&str, &str); 1] = [("postgresql-cst-parser", "MIT")];

#[test]
fn every_crate_is_permitted() {
    let mut cargo = Command::new(env!("CARGO"));
    let listing =
        cargo.args(["metadata", "--locked", "--all-features", "--format-version=1"]).current_dir(ROOT).output();
    let listing = listing.expect("cargo started this test");
    assert!(listing.status.success(), "{}", String::from_utf8_lossy(&listing.stderr));
    let listing: Value = serde_json::from_slice(&listing.stdout).unwrap();
    check(listing["packages"].as_array().unwrap().iter().map(|package| (package["name"].as_str().unwrap(), package)));
}

#[test]
fn every_package_of_the_console_is_permitted() {
    let lock: Value = serde_json::from_slice(&fs::read(format!("{ROOT}/console/package-lock.json")).unwrap()).unwrap();
    check(lock["packages"].as_object().unwrap().iter().map(|(path, package)| (path.as_str(), package)));
}

#[test]
fn one_good_choice_is_enough_but_every_part_must_be_good() {
    for licence in ["MIT OR LGPL-2.1-or-later", "MIT/Apache-2.0", "ISC AND (Apache-2.0 OR GPL-2.0-only)"] {
        assert!(is_permitted(licence), "{licence}");
    }
    for licence in ["GPL-3.0-only", "MIT AND AGPL-3.0-only", "BUSL-1.1", "SEE LICENSE IN LICENSE.txt", ""] {
        assert!(!is_permitted(licence), "{licence}");
    }
}

fn check<'a>(packages: impl ExactSizeIterator<Item = (&'a str, &'a Value)>) {
    assert!(packages.len() > 1, "no dependencies were found");
    let read = |name| READ_FROM_FILE.iter().find(|(known, _)| *known == name).map_or("", |(_, licence)| licence);
    let licences = packages.map(|(name, package)| (name, package["license"].as_str().unwrap_or_else(|| read(name))));
    assert_eq!(Vec::from_iter(licences.filter(|(_, licence)| !is_permitted(licence))), []);
}

fn is_permitted(licence: &str) -> bool {
    let expression = Expression::parse_mode(licence, ParseMode::LAX);
    expression.is_ok_and(|expression| expression.evaluate(|part| PERMITTED.contains(&&*part.to_string())))
}
