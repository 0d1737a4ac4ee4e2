//! These tests fail when the documents, or the comments that point into the journal, name a file that does not exist.

use std::fs;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

const PROSE: [&str; 3] = ["README.md", "ARCHITECTURE.md", "docs"];
const FOLDERS: [&str; 10] =
    ["bench/", "console/", "crates/", "docs/", "journal/", "scripts/", "src/", "testing/", "tests/", "xtask/"];

#[test]
fn the_documents_name_only_paths_that_exist() {
    let is_prose = |path: &Path| PROSE.iter().any(|prose| path.starts_with(root().join(prose))) && has(path, "md");
    let is_path = |code: &str| code.ends_with(".rs") || FOLDERS.iter().any(|folder| code.starts_with(folder));
    assert_eq!(missing(is_prose, is_path), [""; 0]);
}

#[test]
fn the_code_names_only_journal_entries_that_exist() {
    assert_eq!(missing(|path| has(path, "rs"), |code| code.starts_with("journal/")), [""; 0]);
}

#[test]
fn the_journals_index_lists_every_entry() {
    for folder in ["journal", "journal/bugs"].map(|folder| root().join(folder)) {
        let index = fs::read_to_string(folder.join("README.md")).unwrap();
        let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
        let entries = names.filter(|name| name.ends_with(".md") && name != "README.md");
        assert_eq!(Vec::from_iter(entries.filter(|name| !index.contains(&format!("({name})")))), [""; 0]);
    }
}

/// The paths in backquotes that no file's path ends with. A crate's paragraph may leave out the crate's own folder.
fn missing(is_read: impl Fn(&Path) -> bool, is_path: impl Fn(&str) -> bool) -> Vec<String> {
    let tree = tree();
    let mut missing = Vec::new();
    for file in tree.iter().filter(|path| is_read(path)) {
        let text = fs::read_to_string(file).unwrap();
        let names = text.split('`').filter(|code| is_path(code) && !code.contains([' ', '\n', '*', '{']));
        let gone = names.filter(|name| !tree.iter().any(|path| path.ends_with(name)));
        missing.extend(gone.map(|name| format!("{} names {name}", file.display())));
    }
    missing
}

fn tree() -> Vec<PathBuf> {
    let entries = WalkDir::new(root()).min_depth(1).into_iter();
    let ours =
        entries.filter_entry(|entry| !matches!(entry.file_name().to_str(), Some("target" | ".git" | "node_modules")));
    ours.map(|entry| entry.unwrap().into_path()).collect()
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn has(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|actual| actual == extension)
}
