//! Generates `docs/reference/limits.md` from `limits.template` and the engine's constants, and checks that it is current.
//!
//! In the template, `{codec/decode/limits.rs MAX_ROWS}` stands for that constant of `crates/codec/src/decode/limits.rs`.
//! The source is read as text, so a constant need not be public, and the engine need not be built.

use std::path::Path;
use std::{env, fs};

const TEMPLATE: &str = include_str!("limits.template");
/// Each unit with its size, from the largest to the smallest.
const BYTE_UNITS: [(&str, u64); 4] = [("GiB", 1 << 30), ("MiB", 1 << 20), ("KiB", 1 << 10), ("bytes", 1)];
const TIME_UNITS: [(&str, u64); 4] = [("days", 86_400_000), ("min", 60_000), ("s", 1000), ("ms", 1)];
/// The constructors of a `Duration`, each with its unit in milliseconds.
const CONSTRUCTORS: [(&str, u64); 4] =
    [("from_hours", 3_600_000), ("from_mins", 60_000), ("from_secs", 1000), ("from_millis", 1)];

#[test]
fn the_page_of_limits_is_current() {
    let mut pieces = TEMPLATE.split('{');
    let mut page = pieces.next().unwrap().to_owned();
    for piece in pieces {
        let (reference, text) = piece.split_once('}').expect("each brace of the template is closed");
        let (file, name) = reference.split_once(' ').expect("a reference has a file and a name");
        page += &describe(name, &value_of(file, name));
        page += text;
    }
    let path = root().join("docs/reference/limits.md");
    if env::var_os("BLESS").is_some() {
        fs::write(&path, &page).unwrap();
    }
    let advice = "edit xtask/tests/limits.template and not the page, and run `cargo xtask bless --test limits`";
    assert!(fs::read_to_string(&path).unwrap() == page, "{} is stale: {advice}", path.display());
}

#[test]
fn a_constant_is_written_in_its_largest_whole_unit() {
    assert_eq!(describe("MAX_ROWS", "1_000_000"), "1,000,000");
    assert_eq!(describe("MAX_RACES", "100"), "100");
    assert_eq!(describe("MAX_BYTES", "64 << 20"), "64 MiB");
    assert_eq!(describe("MAX_BYTES", "3 * 512"), "1,536 bytes");
    assert_eq!(describe("GRACE", "Duration::from_secs(70)"), "70 s");
    assert_eq!(describe("IDLE_LIMIT", "Duration::from_hours(7 * 24)"), "7 days");
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// The expression that defines the constant `name` in `file`, which is a crate's name and then a path within its `src`.
fn value_of(file: &str, name: &str) -> String {
    let path = root().join("crates").join(file.replacen('/', "/src/", 1));
    let source = fs::read_to_string(&path).unwrap_or_default();
    let definition = source.split_once(&format!("const {name}: ")).and_then(|(_, rest)| rest.split_once(';'));
    let Some((_, value)) = definition.and_then(|(definition, _)| definition.split_once('=')) else {
        panic!("{} has no constant {name}, so correct xtask/tests/limits.template", path.display());
    };
    value.trim().to_owned()
}

/// Writes a constant for people. It is a time if it is a `Duration`, a size if its name says so, and otherwise a count.
fn describe(name: &str, value: &str) -> String {
    if let Some((constructor, argument)) = value.strip_prefix("Duration::").and_then(|call| call.split_once('(')) {
        let (_, unit_ms) = CONSTRUCTORS.iter().find(|(known, _)| *known == constructor).expect("a known constructor");
        in_units(evaluate(argument.trim_end_matches(')')) * unit_ms, TIME_UNITS)
    } else if name.contains("BYTES") {
        in_units(evaluate(value), BYTE_UNITS)
    } else {
        with_commas(evaluate(value))
    }
}

/// Computes an expression of whole numbers, `*` and `<<`.
fn evaluate(expression: &str) -> u64 {
    if let Some((value, bits)) = expression.rsplit_once("<<") {
        return evaluate(value) << evaluate(bits);
    }
    let number = |factor: &str| factor.trim().replace('_', "").parse::<u64>();
    let product: Result<u64, _> = expression.split('*').map(number).product();
    product.unwrap_or_else(|_| panic!("the page of limits cannot compute `{expression}`"))
}

fn in_units(amount: u64, units: [(&str, u64); 4]) -> String {
    let (unit, size) = units.into_iter().find(|(_, size)| amount.is_multiple_of(*size)).unwrap();
    format!("{} {unit}", with_commas(amount / size))
}

fn with_commas(number: u64) -> String {
    if number < 1000 { number.to_string() } else { format!("{},{:03}", with_commas(number / 1000), number % 1000) }
}
