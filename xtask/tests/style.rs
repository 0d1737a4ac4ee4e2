//! Enforces the rules of `CONTRIBUTING.md` that neither rustfmt nor clippy can check.
//!
//! The checks read the source as text, and rely on rustfmt's layout.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

/// Words that this project once used in a sense of its own, each with the standard term that replaced it. Words that
/// also have an ordinary use here, such as "cell", "cut", "fold" and "parcel", cannot be checked and are not listed.
const RETIRED_WORDS: [(&str, &str); 28] = [
    ("agenda", "scheduler"),
    ("archivist", "compactor"),
    ("bookmark", "connector offset"),
    ("bulletin", "feed message"),
    ("census", "membership"),
    ("charter", "replica config"),
    ("contender", "top-k candidate"),
    ("courier", "exchange client"),
    ("founder", "leader"),
    ("headway", "backfill progress"),
    ("heritage", "rescaling state"),
    ("merger", "root shard, or merge thread"),
    ("newcomer", "backfilling view"),
    ("pacer", "flow control"),
    ("patience", "timeout"),
    ("pursuit", "lag tracker"),
    ("respite", "tick backoff"),
    ("roster", "cluster config"),
    ("sack", "outbox chunk"),
    ("seating", "slot assignment"),
    ("sheaf", "page block"),
    ("sieve", "filter"),
    ("squad", "shard"),
    ("strand", "exchange channel"),
    ("switchboard", "multiplexer"),
    ("twin", "replica"),
    ("understudy", "shadow view"),
    ("vitals", "health"),
];

/// Where retired words may appear: the project's history, this list, and files whose words are not ours to choose.
const MAY_USE_RETIRED_WORDS: [&str; 7] = [
    "journal",
    "CHANGELOG.md",
    "xtask/tests/style.rs",
    "bench/referee",
    "bench/workloads/independent",
    "testing/fuzz/corpus",
    // This file implements differential dataflow's `Merger` trait.
    "crates/state/src/trace/batch.rs",
];

#[test]
fn no_two_types_in_the_engine_share_a_name() {
    let mut places: BTreeMap<String, Vec<String>> = BTreeMap::new();
    for (path, text) in engine_sources().filter(|(path, _)| !is_test_file(path)) {
        let without_tests = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
        for name in without_tests.lines().filter_map(declared_type) {
            places.entry(name.into()).or_default().push(path.display().to_string());
        }
    }
    let shared = places.iter().filter(|(_, paths)| paths.len() > 1);
    let offences = shared.map(|(name, paths)| format!("{name}: {}", paths.join(", ")));
    expect_none(offences.collect(), "Give each of these types a more specific name, so that a search finds only it");
}

#[test]
fn retired_words_appear_only_in_the_history() {
    let mut offences = Vec::new();
    for (path, text) in text_files(|path| !MAY_USE_RETIRED_WORDS.iter().any(|exempt| path.starts_with(exempt))) {
        let name = path.display().to_string();
        // The file's own name is checked as line 0.
        for (number, line) in [name.as_str()].into_iter().chain(text.lines()).enumerate() {
            // Journal entries keep their old names, and may be cited by those.
            let parts = line.split_whitespace().filter(|part| !part.contains("journal/"));
            for (old, new) in parts.flat_map(words).filter_map(|word| retired(&word)) {
                offences.push(format!("{name}:{number}: write \"{new}\" for \"{old}\""));
            }
        }
    }
    expect_none(offences, "Use the standard terms");
}

#[test]
fn the_engine_binds_one_name_at_a_time() {
    let mut offences = Vec::new();
    for (path, text) in engine_sources() {
        for (start, _) in text.match_indices("let (").filter(|&(start, _)| packs_bindings(&text[start..])) {
            offences.push(format!("{}:{}", path.display(), text[..start].matches('\n').count() + 1));
        }
    }
    expect_none(offences, "Write a separate `let` for each of these values");
}

#[test]
fn the_checks_recognise_what_they_look_for() {
    assert_eq!(declared_type("pub(crate) struct Page<'a> {"), Some("Page"));
    assert_eq!(declared_type("type Rows = Vec<Row>;"), Some("Rows"));
    assert_eq!(declared_type("    type Item = Row;"), None);

    assert_eq!(words("MAX_ROWS of aTwinSet"), ["max", "rows", "of", "a", "twin", "set"]);
    assert_eq!(retired("twins"), Some(("twin", "replica")));
    assert_eq!(retired("emerger"), None);

    assert!(packs_bindings("let (a, mut b) =\n    (f(x), 0);"));
    assert!(packs_bindings("let (a, b): (u8, u8) = Default::default();"));
    assert!(!packs_bindings("let (sender, receiver) = channel();"));
    assert!(!packs_bindings("let (head, tail) = (rows.as_slice()).split_at(1);"));
    assert!(!packs_bindings("let (Some(a), Some(b)) = (x, y) else { return };"));
}

fn expect_none(offences: Vec<String>, advice: &str) {
    assert!(offences.is_empty(), "{advice}:\n{}", offences.join("\n"));
}

/// Returns the name of the type or trait that `line` declares. An indented `type` is an associated type, and is skipped.
fn declared_type(line: &str) -> Option<&str> {
    let mut words = line.split_whitespace().skip_while(|word| word.starts_with("pub"));
    let keyword = words.next()?;
    let is_declaration = matches!(keyword, "struct" | "enum" | "trait") || keyword == "type" && !line.starts_with(' ');
    let name = words.next()?.split(|character: char| !character.is_alphanumeric()).next()?;
    (is_declaration && !name.is_empty()).then_some(name)
}

/// Splits prose and identifiers of any case convention into lowercase words.
fn words(line: &str) -> Vec<String> {
    let mut spaced = String::new();
    let mut previous = ' ';
    for character in line.chars() {
        if character.is_uppercase() && previous.is_lowercase() {
            spaced.push(' ');
        }
        spaced.push(if character.is_alphabetic() { character.to_ascii_lowercase() } else { ' ' });
        previous = character;
    }
    spaced.split_whitespace().map(String::from).collect()
}

/// Returns the entry of [`RETIRED_WORDS`] for `word`, which may be a plural.
fn retired(word: &str) -> Option<(&'static str, &'static str)> {
    RETIRED_WORDS.into_iter().find(|&(old, _)| word == old || word.strip_suffix('s') == Some(old))
}

/// Returns whether `statement`, which begins with `let (`, builds a tuple only to take it apart again.
fn packs_bindings(statement: &str) -> bool {
    let Some((_, value)) = statement.split_once('=') else { return false };
    let value = value.trim_start();
    value.starts_with("Default::default();") || after_parentheses(value).is_some_and(|rest| rest.starts_with(';'))
}

/// Returns what follows the parenthesised group with which `text` begins, if it begins with one.
fn after_parentheses(text: &str) -> Option<&str> {
    let inside = text.strip_prefix('(')?;
    let mut depth = 1;
    let end = inside.find(|character| {
        depth += i32::from(character == '(') - i32::from(character == ')');
        depth == 0
    })?;
    Some(&inside[end + 1..])
}

fn is_test_file(path: &Path) -> bool {
    path.iter().any(|part| part == "tests") || path.to_string_lossy().ends_with("tests.rs")
}

fn engine_sources() -> impl Iterator<Item = (PathBuf, String)> {
    text_files(|path| path.starts_with("crates") && path.extension().is_some_and(|extension| extension == "rs"))
}

/// Reads the text files that `is_wanted` accepts. Paths are relative to the repository's root.
fn text_files(is_wanted: impl Fn(&Path) -> bool) -> impl Iterator<Item = (PathBuf, String)> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let entries = WalkDir::new(root).min_depth(1).sort_by_file_name().into_iter();
    let ours = entries.filter_entry(|entry| {
        !matches!(entry.file_name().to_str(), Some("target" | ".git" | ".venv" | "node_modules"))
    });
    ours.map(move |entry| entry.unwrap().path().strip_prefix(root).unwrap().to_owned())
        .filter(move |path| is_wanted(path))
        .filter_map(move |path| fs::read_to_string(root.join(&path)).ok().map(|text| (path, text)))
}
