//! Reads the text of a regular expression, in the syntax that PostgreSQL calls advanced.
//!
//! Invariant: a pattern has PostgreSQL's meaning in the collation of its alphabet, or is refused.

use deltaflow_model::{Alphabet, Code, Error, Result};
use itertools::Itertools;
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange, Look};

use super::tree::{Greed, RegexShape, RegexTree};
use crate::{TextFunction, errors, letters};

/// How deeply parentheses may nest. Code that walks a tree recurses a few times for each level.
const MAX_DEPTH: usize = 100;
/// The greatest count in braces. PostgreSQL stops at 255, and the limit on an expression's size comes before this one.
const MAX_COUNT: u32 = 100_000;

/// The text of a regular expression, with all else that decides what it matches.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RegexSource<'a> {
    pub any_case: bool,
    pub alphabet: Alphabet,
    pub pattern: &'a str,
}

impl<'a> RegexSource<'a> {
    /// The `pattern` as an argument of `function`.
    pub(crate) fn of(function: TextFunction, alphabet: Alphabet, pattern: &'a str) -> Self {
        Self { any_case: function == TextFunction::MatchesAnyCase, alphabet, pattern }
    }
}

/// Returns the tree of a pattern, and the number of its capture groups.
pub(crate) fn parse(RegexSource { any_case, alphabet, pattern }: RegexSource<'_>) -> Result<(RegexTree, usize)> {
    let (options, rest) = split_options(pattern);
    check_options(options)?;
    // Of the options that set one thing, the last counts.
    let last_of = |letters: &str| options.chars().rfind(|&option| letters.contains(option));
    let mut parser = RegexParser {
        pattern,
        rest,
        groups: 0,
        alphabet,
        any_case: last_of("ci").map_or(any_case, |option| option == 'i'),
        ignores_spaces: last_of("tx") == Some('x'),
        stops_at_lines: matches!(last_of("mnpsw"), Some('m' | 'n' | 'p')),
        anchors_at_lines: matches!(last_of("mnpsw"), Some('m' | 'n' | 'w')),
    };
    if options.contains('q') {
        return Ok((RegexShape::Sequence(rest.chars().map(|c| one_of(parser.single(c))).collect()).into(), 0));
    }
    let tree = parser.alternatives(0)?;
    if parser.rest.is_empty() {
        Ok((tree, parser.groups))
    } else {
        Err(parser.invalid("A parenthesis is never opened."))
    }
}

/// Puts `flags` at the start of a pattern, before any options that are there, since those take precedence. The flag
/// `g` is for the caller.
pub(crate) fn with_flags(pattern: &str, flags: &str) -> Result<String> {
    let (own, rest) = if flags.contains('q') { ("", pattern) } else { split_options(pattern) };
    let options = flags.replace('g', "") + own;
    check_options(&options)?;
    Ok(if options.is_empty() { pattern.into() } else { format!("(?{options}){rest}") })
}

/// Splits a pattern such as `(?in)a.b` into the letters of its options and the rest.
fn split_options(pattern: &str) -> (&str, &str) {
    if let Some(literal) = pattern.strip_prefix("***=") {
        return ("q", literal);
    }
    let pattern = pattern.strip_prefix("***:").unwrap_or(pattern);
    let are_options = |options: &str| !options.is_empty() && options.bytes().all(|letter| letter.is_ascii_lowercase());
    let split = pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'));
    split.filter(|(options, _)| are_options(options)).unwrap_or(("", pattern))
}

fn check_options(options: &str) -> Result<()> {
    match options.chars().find(|&option| !"cimnpqstwx".contains(option)) {
        None => Ok(()),
        Some('b' | 'e') => {
            Err(Error::new(Code::NotSupported, "the regular expression options b and e are not supported"))
        }
        Some(other) => Err(errors::invalid_argument(format!("invalid regular expression option: \"{other}\""))),
    }
}

struct RegexParser<'a> {
    pattern: &'a str,
    /// What has not been read yet.
    rest: &'a str,
    /// How many capture groups have been opened.
    groups: usize,
    alphabet: Alphabet,
    any_case: bool,
    ignores_spaces: bool,
    /// Whether `.` and `[^...]` leave out the end of a line.
    stops_at_lines: bool,
    /// Whether `^` and `$` match at the ends of each line.
    anchors_at_lines: bool,
}

/// What an escape, or an item in brackets, stands for. Only a single character may be the end of a range.
enum SetMember {
    Single(char),
    Several(ClassUnicode),
}

impl RegexParser<'_> {
    /// Reads up to a closing parenthesis or the end, within so many parentheses.
    fn alternatives(&mut self, depth: usize) -> Result<RegexTree> {
        if depth > MAX_DEPTH {
            return Err(self.invalid(&format!("Parentheses may nest {MAX_DEPTH} deep.")));
        }
        let mut branches = Vec::new();
        while branches.is_empty() || self.take("|") {
            let mut parts = Vec::new();
            self.skip_comments();
            while !self.rest.is_empty() && !self.rest.starts_with(['|', ')']) {
                parts.push(match self.constraint() {
                    Some(look) => RegexShape::Constraint(look).into(),
                    None => self.atom(depth).and_then(|atom| self.quantified(atom))?,
                });
                self.skip_comments();
            }
            branches.push(RegexShape::Sequence(parts).into());
        }
        Ok(if branches.len() == 1 { branches.remove(0) } else { RegexShape::Alternatives(branches).into() })
    }

    fn constraint(&mut self) -> Option<Look> {
        let spellings = [
            ("^", if self.anchors_at_lines { Look::StartLF } else { Look::Start }),
            ("$", if self.anchors_at_lines { Look::EndLF } else { Look::End }),
            (r"\A", Look::Start),
            (r"\Z", Look::End),
            (r"\m", Look::WordStartAscii),
            ("[[:<:]]", Look::WordStartAscii),
            (r"\M", Look::WordEndAscii),
            ("[[:>:]]", Look::WordEndAscii),
            (r"\y", Look::WordAscii),
            (r"\Y", Look::WordAsciiNegate),
        ];
        spellings.into_iter().find_map(|(spelling, look)| self.take(spelling).then_some(look))
    }

    /// Reads what a quantifier may follow.
    fn atom(&mut self, depth: usize) -> Result<RegexTree> {
        if self.rest.starts_with(['*', '+', '?']) || self.take_start_of_count() {
            return Err(self.invalid("A quantifier has nothing to repeat."));
        }
        Ok(match self.next()? {
            '(' => self.parenthesized(depth)?,
            '[' if self.take("^") => self.members().map(|set| self.none_of(set))?,
            '[' => self.members().map(one_of)?,
            '.' => self.none_of(ClassUnicode::empty()),
            '\\' => match self.escape()? {
                SetMember::Single(c) => one_of(self.single(c)),
                SetMember::Several(set) => one_of(set),
            },
            c => one_of(self.single(c)),
        })
    }

    fn parenthesized(&mut self, depth: usize) -> Result<RegexTree> {
        if ["?=", "?!", "?<=", "?<!"].iter().any(|start| self.rest.starts_with(start)) {
            return Err(too_costly("look-around"));
        }
        let number = (!self.take("?:")).then_some(self.groups + 1);
        self.groups = number.unwrap_or(self.groups);
        let inner = self.alternatives(depth + 1)?;
        match number {
            _ if !self.take(")") => Err(self.invalid("A parenthesis is never closed.")),
            Some(number) => Ok(RegexShape::Group(number, Box::new(inner)).into()),
            None => Ok(inner),
        }
    }

    /// Applies to `atom` the quantifier that follows, if one does.
    fn quantified(&mut self, atom: RegexTree) -> Result<RegexTree> {
        self.skip_comments();
        let mut is_exact = false;
        let signs = [("*", 0, None), ("+", 1, None), ("?", 0, Some(1))];
        let (min, max) = if let Some((_, min, max)) = signs.into_iter().find(|(sign, ..)| self.take(sign)) {
            (min, max)
        } else if self.take_start_of_count() {
            let min = self.count().unwrap_or_default();
            is_exact = !self.take(",");
            let max = if is_exact { Some(min) } else { self.count() };
            if !self.take("}") || !(min..=MAX_COUNT).contains(&max.unwrap_or(min)) {
                return Err(self.invalid("A count in braces is not valid."));
            }
            (min, max)
        } else {
            return Ok(atom);
        };
        let greed = if self.take("?") { Greed::Shortest } else { Greed::Longest };
        Ok(atom.repeated(min, max, (!is_exact).then_some(greed)))
    }

    /// Takes a brace that a digit follows. Any other brace is an ordinary character.
    fn take_start_of_count(&mut self) -> bool {
        let before = self.rest;
        if self.take("{") {
            self.skip_spaces();
            if !self.rest.starts_with(|c: char| c.is_ascii_digit()) {
                self.rest = before;
            }
        }
        self.rest.len() < before.len()
    }

    fn count(&mut self) -> Option<u32> {
        self.skip_spaces();
        let count = self.number(10, 1, usize::MAX);
        self.skip_spaces();
        count
    }

    /// Reads what is between brackets, and the closing one.
    fn members(&mut self) -> Result<ClassUnicode> {
        let has_range = |rest: &str| rest.starts_with('-') && !rest.starts_with("-]");
        let mut ranges = Vec::new();
        // A `]` or a `-` that comes first is an ordinary character.
        while ranges.is_empty() || !self.take("]") {
            if !ranges.is_empty() && has_range(self.rest) {
                return Err(self.invalid("A range must begin with one character."));
            }
            // A collating element, such as `[.a.]`, counts as a range of one character.
            let is_element = self.rest.starts_with("[.");
            match self.member()? {
                SetMember::Single(first) if has_range(self.rest) && self.take("-") => match self.member()? {
                    SetMember::Single(last) if first <= last => ranges.extend(self.range(first, last).iter()),
                    _ => return Err(self.invalid("A range must end with a character that is not before its first.")),
                },
                SetMember::Single(c) if is_element => ranges.extend(self.range(c, c).iter()),
                SetMember::Single(c) => ranges.extend(self.single(c).iter()),
                SetMember::Several(set) => ranges.extend(set.iter()),
            }
        }
        Ok(ClassUnicode::new(ranges))
    }

    fn member(&mut self) -> Result<SetMember> {
        let pairs = [("[:", ":]"), ("[.", ".]"), ("[=", "=]")];
        let Some((open, close)) = pairs.into_iter().find(|(open, _)| self.take(open)) else {
            return if self.take("\\") { self.escape() } else { self.next().map(SetMember::Single) };
        };
        let (name, rest) = self.rest.split_once(close).ok_or_else(|| self.invalid("A bracket is never closed."))?;
        self.rest = rest;
        match (open, name.chars().exactly_one()) {
            ("[:", _) => {
                self.class(name).map(SetMember::Several).ok_or_else(|| self.invalid("No class has that name."))
            }
            ("[.", Ok(c)) => Ok(SetMember::Single(c)),
            (_, Ok(c)) => Ok(SetMember::Several(self.single(c))),
            _ => {
                Err(Error::new(Code::NotSupported, "the name of a character in a regular expression is not supported")
                    .with_hint("Write the character itself."))
            }
        }
    }

    /// Reads what follows a backslash, if that is not a constraint.
    fn escape(&mut self) -> Result<SetMember> {
        let before = self.rest;
        let code = match self.next()? {
            letter @ ('d' | 'D' | 's' | 'S' | 'w' | 'W') => {
                let name =
                    ["digit", "space", "word"].into_iter().find(|it| it.starts_with(letter.to_ascii_lowercase()));
                let mut set =
                    name.and_then(|name| self.class(name)).expect("each of the letters begins the name of a class");
                if letter.is_ascii_uppercase() {
                    set.negate();
                }
                return Ok(SetMember::Several(set));
            }
            'a' => Some(0x07),
            'b' => Some(0x08),
            't' => Some(0x09),
            'n' => Some(0x0a),
            'v' => Some(0x0b),
            'f' => Some(0x0c),
            'r' => Some(0x0d),
            'e' => Some(0x1b),
            'B' => Some('\\'.into()),
            'c' => Some(u32::from(self.next()?) & 0x1f),
            'u' => self.number(16, 4, 4),
            'U' => self.number(16, 8, 8),
            'x' => self.number(16, 1, usize::MAX),
            first @ '0'..='9' => {
                // One digit is a back-reference, and so are several if there are that many groups. Others are octal.
                self.rest = before;
                let decimal = self.number(10, 1, usize::MAX).unwrap_or_default() as usize;
                if first != '0' && decimal <= self.groups.max(9) {
                    return Err(too_costly("a back-reference"));
                }
                self.rest = before;
                self.number(8, 1, if first < '4' { 3 } else { 2 })
            }
            other => (!other.is_ascii_alphabetic()).then_some(other.into()),
        };
        code.and_then(char::from_u32).map(SetMember::Single).ok_or_else(|| self.invalid("An escape is not valid."))
    }

    /// Takes as many digits as it may, and returns their value if they are enough. A huge value saturates.
    fn number(&mut self, radix: u32, min_digits: usize, max_digits: usize) -> Option<u32> {
        let digits = self.rest.chars().map_while(|c| c.to_digit(radix)).take(max_digits).collect_vec();
        self.rest = &self.rest[digits.len()..];
        let value = digits.iter().fold(0_u32, |value, &digit| value.saturating_mul(radix).saturating_add(digit));
        (digits.len() >= min_digits).then_some(value)
    }

    fn skip_comments(&mut self) {
        self.skip_spaces();
        while self.take("(?#") {
            self.rest = self.rest.split_once(')').map_or("", |(_, rest)| rest);
            self.skip_spaces();
        }
    }

    /// Under the option `x`, skips spaces, and each line from its `#` on.
    fn skip_spaces(&mut self) {
        while self.ignores_spaces {
            self.rest = self.rest.trim_start_matches(|c| letters::is_space(c, self.alphabet));
            if !self.take("#") {
                break;
            }
            self.rest = self.rest.split_once('\n').map_or("", |(_, rest)| rest);
        }
    }

    fn take(&mut self, start: &str) -> bool {
        self.rest.strip_prefix(start).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Result<char> {
        let c = self.rest.chars().next().ok_or_else(|| self.invalid("It ends within brackets or an escape."))?;
        self.rest = &self.rest[c.len_utf8()..];
        Ok(c)
    }

    fn none_of(&self, mut set: ClassUnicode) -> RegexTree {
        if self.stops_at_lines {
            set.union(&only('\n'));
        }
        set.negate();
        RegexShape::Character(set).into()
    }

    /// What the character `c` matches by itself. In any case that is its lower and its upper case, and so, as in PostgreSQL,
    /// one in title case such as `ǅ` does not match itself.
    fn single(&self, c: char) -> ClassUnicode {
        if self.any_case { ClassUnicode::new(self.cases(c).map(|c| ClassUnicodeRange::new(c, c))) } else { only(c) }
    }

    /// What the characters from `first` to `last` match: themselves, and in any case also their other cases.
    fn range(&self, first: char, last: char) -> ClassUnicode {
        let cased = if self.any_case { letters::cased_within(first, last, self.alphabet) } else { &[] };
        let others = cased.iter().flat_map(|&c| self.cases(c)).filter(|c| !(first..=last).contains(c));
        ClassUnicode::new(others.map(|c| ClassUnicodeRange::new(c, c)).chain([ClassUnicodeRange::new(first, last)]))
    }

    fn cases(&self, c: char) -> [char; 2] {
        [letters::lower(c, self.alphabet), letters::upper(c, self.alphabet)]
    }

    /// The class of this name. In any case, `lower` and `upper` have all the letters.
    fn class(&self, name: &str) -> Option<ClassUnicode> {
        letters::class(if self.any_case && matches!(name, "lower" | "upper") { "alpha" } else { name }, self.alphabet)
    }

    fn invalid(&self, why: &str) -> Error {
        errors::invalid_argument(format!("invalid regular expression: {}", errors::quoted(self.pattern)))
            .with_detail(why)
    }
}

fn one_of(set: ClassUnicode) -> RegexTree {
    RegexShape::Character(set).into()
}

fn only(c: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(c, c)])
}

fn too_costly(feature: &str) -> Error {
    Error::new(Code::NotSupported, format!("{feature} in a regular expression is not supported"))
        .with_detail("With it, a match could take exponential time.")
}
