//! The cases and classes of characters, as PostgreSQL has them in the collations `C` and `pg_c_utf8`.
//!
//! A case is Unicode's simple mapping, of one character to one. A class has the POSIX-compatible definition in annex C of
//! Unicode's standard for regular expressions. See `journal/unicode-case-and-classes.md`.
//!
//! Invariant: the data is compiled in, and comes from one library at one version, so every node gives the same results.
//! The methods of `char` and `str` are not used, since their data changes with the compiler.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use deltaflow_model::Alphabet;
use icu_casemap::CaseMapper;
use icu_properties::props::{
    Alphabetic, BinaryProperty, ChangesWhenCasemapped, GeneralCategory, GeneralCategoryGroup, Lowercase, Uppercase,
    WhiteSpace,
};
use icu_properties::{CodePointMapData, CodePointSetData};
use itertools::Itertools;
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

/// The lower case of `c`.
#[inline]
pub(crate) fn lower(c: char, alphabet: Alphabet) -> char {
    if is_plain(c, alphabet) { c.to_ascii_lowercase() } else { CaseMapper::new().simple_lowercase(c) }
}

/// The upper case of `c`.
#[inline]
pub(crate) fn upper(c: char, alphabet: Alphabet) -> char {
    if is_plain(c, alphabet) { c.to_ascii_uppercase() } else { CaseMapper::new().simple_uppercase(c) }
}

/// Whether `c` is a letter, or one of the digits from 0 to 9.
#[inline]
pub(crate) fn is_alphanumeric(c: char, alphabet: Alphabet) -> bool {
    if is_plain(c, alphabet) { c.is_ascii_alphanumeric() } else { CodePointSetData::new::<Alphabetic>().contains(c) }
}

/// Whether `c` is in the class `space`.
pub(crate) fn is_space(c: char, alphabet: Alphabet) -> bool {
    if is_plain(c, alphabet) {
        matches!(c, '\t'..='\r' | ' ')
    } else {
        CodePointSetData::new::<WhiteSpace>().contains(c)
    }
}

/// Whether the rules of ASCII say all that there is to say about `c`.
#[inline]
fn is_plain(c: char, alphabet: Alphabet) -> bool {
    c.is_ascii() || alphabet == Alphabet::Ascii
}

/// Appends the UTF-8 of `text` in lower case.
pub(crate) fn write_lower(text: &[u8], alphabet: Alphabet, out: &mut Vec<u8>) {
    match decoded(text, alphabet) {
        Some(text) => write_chars(text.chars().map(|c| lower(c, alphabet)), out),
        None => out.extend(text.iter().map(u8::to_ascii_lowercase)),
    }
}

/// Appends the UTF-8 of `text` in upper case.
pub(crate) fn write_upper(text: &[u8], alphabet: Alphabet, out: &mut Vec<u8>) {
    match decoded(text, alphabet) {
        Some(text) => write_chars(text.chars().map(|c| upper(c, alphabet)), out),
        None => out.extend(text.iter().map(u8::to_ascii_uppercase)),
    }
}

/// Appends `text` with the first character of each run of letters and digits in upper case, and the rest in lower case.
pub(crate) fn write_initcap(text: &str, alphabet: Alphabet, out: &mut Vec<u8>) {
    let mut is_in_word = false;
    let cased = text.chars().map(|c| {
        let was_in_word = std::mem::replace(&mut is_in_word, is_alphanumeric(c, alphabet));
        if was_in_word { lower(c, alphabet) } else { upper(c, alphabet) }
    });
    write_chars(cased, out);
}

/// The characters of `text`, unless its case can be changed a byte at a time.
#[inline]
fn decoded(text: &[u8], alphabet: Alphabet) -> Option<&str> {
    if alphabet == Alphabet::Ascii || text.is_ascii() { None } else { str::from_utf8(text).ok() }
}

fn write_chars(chars: impl Iterator<Item = char>, out: &mut Vec<u8>) {
    for c in chars {
        match c.is_ascii() {
            true => out.push(c as u8),
            false => out.extend(c.encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
}

/// The characters from `first` to `last` that have another case.
pub(crate) fn cased_within(first: char, last: char, alphabet: Alphabet) -> &'static [char] {
    static CASED: LazyLock<Vec<char>> = LazyLock::new(|| {
        let has_case = |&c: &char| lower(c, Alphabet::Unicode) != c || upper(c, Alphabet::Unicode) != c;
        let candidates = having::<ChangesWhenCasemapped>();
        candidates.iter().flat_map(|range| range.start()..=range.end()).filter(has_case).collect()
    });
    let is_known = |c: char| c.is_ascii() || alphabet == Alphabet::Unicode;
    let known = &CASED[..CASED.partition_point(|&c| is_known(c))];
    &known[known.partition_point(|&c| c < first)..known.partition_point(|&c| c <= last)]
}

/// The class that a regular expression calls `[:name:]`.
pub(crate) fn class(name: &str, alphabet: Alphabet) -> Option<ClassUnicode> {
    // Each two characters are the ends of a range.
    let ends = match name {
        "alnum" => "09AZaz",
        "alpha" => "AZaz",
        "ascii" => "\0\x7f",
        "blank" => "\t\t  ",
        "cntrl" => "\0\x1f\x7f\u{9f}",
        "digit" => "09",
        "graph" => "!~",
        "lower" => "az",
        "print" => " ~",
        "punct" => "!/:@[`{~",
        "space" => "\t\r  ",
        "upper" => "AZ",
        "word" => "09AZ__az",
        "xdigit" => "09AFaf",
        _ => return None,
    };
    let mut set = ClassUnicode::new(ends.chars().tuples().map(|(first, last)| ClassUnicodeRange::new(first, last)));
    if alphabet == Alphabet::Unicode
        && let Some((_, others)) = UNICODE_CLASSES.iter().find(|(names, _)| names.contains(&name))
    {
        set.union(others);
    }
    Some(set)
}

/// What Unicode adds to the classes of each list of names. The other classes are the same in every collation.
static UNICODE_CLASSES: LazyLock<[(&[&str], ClassUnicode); 7]> = LazyLock::new(|| {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let of = |group| set_of(categories.iter_ranges_for_group(group));

    let mut punctuation = of(GeneralCategoryGroup::Punctuation.union(GeneralCategoryGroup::Symbol));
    punctuation.difference(&having::<Alphabetic>());

    let mut visible = of(GeneralCategoryGroup::Control.union(GeneralCategoryGroup::Unassigned));
    visible.union(&having::<WhiteSpace>());
    visible.negate();

    let mut printable = of(GeneralCategoryGroup::SpaceSeparator);
    printable.union(&visible);
    [
        (&["alnum", "alpha", "word"], having::<Alphabetic>()),
        (&["graph"], visible),
        (&["lower"], having::<Lowercase>()),
        (&["print"], printable),
        (&["punct"], punctuation),
        (&["space"], having::<WhiteSpace>()),
        (&["upper"], having::<Uppercase>()),
    ]
});

fn having<P: BinaryProperty>() -> ClassUnicode {
    set_of(CodePointSetData::new::<P>().iter_ranges())
}

/// The set of these `ranges`, none of which may end in a surrogate.
fn set_of(ranges: impl Iterator<Item = RangeInclusive<u32>>) -> ClassUnicode {
    let character = |code| char::from_u32(code).expect("surrogates have a category of their own, and no properties");
    ClassUnicode::new(ranges.map(|range| ClassUnicodeRange::new(character(*range.start()), character(*range.end()))))
}

/// A hash of every case and class, which tells whether two builds have the same Unicode data.
pub fn unicode_digest() -> u64 {
    let cases = ('\0'..=char::MAX).flat_map(|c| [lower(c, Alphabet::Unicode), upper(c, Alphabet::Unicode)]);
    let ends = UNICODE_CLASSES.iter().flat_map(|(_, set)| set.iter()).flat_map(|range| [range.start(), range.end()]);
    xxhash_rust::xxh3::xxh3_64(String::from_iter(cases.chain(ends)).as_bytes())
}
