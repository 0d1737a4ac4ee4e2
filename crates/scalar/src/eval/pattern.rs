//! `LIKE` and regular expressions. Regular expressions have no back-references, so no match takes exponential time.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, Weak};

use deltaflow_model::{Alphabet, Code, Error, Result, Value};
use itertools::Itertools;
use regex_automata::Input;
use regex_automata::meta::{Cache, Regex};
use regex_syntax::hir::{Hir, HirKind};

use super::Evaluated;
use super::call::Call;
use super::text::{array_of, check_growth, starts_char};
use crate::regex::{self, MatchExtents, MatchedGroups, RegexSource};
use crate::{Expr, TextFunction, errors, letters, work};

/// `LIKE`, or with an alphabet `ILIKE`, which compares the lower cases of the text and the pattern.
pub(super) fn like(any_case: Option<Alphabet>, call: &Call<'_>) -> Evaluated {
    let text = call.reader(0);
    let pattern = call.reader(1);
    let literal = literal_like(call.arguments, any_case);
    if let Some((plain, is_open)) = literal.as_deref().filter(|_| any_case.is_none()).and_then(plain_text) {
        // Checking one byte first spares most rows a call.
        let has_start = |text: &[u8]| text.first() == plain.first() && text.starts_with(&plain);
        let has_end = |text: &[u8]| text.last() == plain.last() && text.ends_with(&plain);
        return match is_open {
            [false, false] => call.strictly(|row| text.read::<&[u8]>(row) == plain),
            [false, true] => call.strictly(|row| has_start(text.read(row))),
            [true, false] => call.strictly(|row| has_end(text.read(row))),
            [true, true] => {
                let finder = memchr::memmem::Finder::new(&plain);
                call.strictly(|row| finder.find(text.read(row)).is_some())
            }
        };
    }
    let test = |text: &[u8], tokens: &[LikeToken]| {
        if any_case != Some(Alphabet::Unicode) || text.is_ascii() {
            return is_like(text, tokens, any_case.is_some());
        }
        let mut lower = Vec::with_capacity(text.len());
        letters::write_lower(text, Alphabet::Unicode, &mut lower);
        is_like(&lower, tokens, false)
    };
    call.strictly(|row| match &literal {
        Some(tokens) => Ok(test(text.read(row), tokens)),
        None => Ok(test(text.read(row), &tokenize(pattern.read(row), call.optional(2, row), any_case)?)),
    })
}

pub(super) fn matches(text: &str, pattern: RegexSource<'_>) -> Result<bool> {
    with_regex(pattern, text, |regex| regex.is_match(text))
}

/// Returns the text that the first capture group matches, or the whole match if the pattern has no group.
pub(super) fn matched<'a>(text: &'a str, pattern: RegexSource<'_>) -> Result<Option<&'a str>> {
    with_regex(pattern, text, |regex| {
        let groups = regex.captures_at(text, 0)?;
        Some(&text[groups[usize::from(groups.len() > 1)].clone()?])
    })
}

/// Calls `visit` with each match from the character at `start` on, and its number from 1, until that returns false.
fn each_match(
    text: &str,
    pattern: RegexSource<'_>,
    start: i64,
    mut visit: impl FnMut(MatchedGroups, i64) -> Result<bool>,
) -> Result<()> {
    let skipped = at_least(1, "start", start)? - 1;
    let mut from = text.char_indices().map(|(at, _)| at).chain([text.len()]).nth(skipped);
    with_regex(pattern, text, |regex| {
        for number in 1.. {
            let Some(groups) = from.and_then(|from| regex.captures_at(text, from)) else { break };
            let whole = whole_match(&groups);
            from = visit(groups, number)?.then(|| regex.resumption(text, &whole)).flatten();
        }
        Ok(())
    })?
}

fn whole_match(groups: &MatchedGroups) -> Range<usize> {
    groups[0].clone().expect("only matches are returned")
}

fn at_least(least: i64, name: &str, value: i64) -> Result<usize> {
    let invalid = || errors::invalid_argument(format!("invalid value for parameter \"{name}\": {value}"));
    (value >= least).then_some(value as usize).ok_or_else(invalid)
}

fn nth_match(text: &str, pattern: RegexSource<'_>, start: i64, nth: i64) -> Result<Option<MatchedGroups>> {
    at_least(1, "n", nth)?;
    let mut found = None;
    each_match(text, pattern, start, |groups, number| {
        found = (number == nth).then_some(groups);
        Ok(found.is_none())
    })?;
    Ok(found)
}

/// Returns an array of what each capture group matches in the `nth` match, or of the whole match if there is no group.
pub(super) fn groups(text: &str, pattern: RegexSource<'_>, nth: i64) -> Result<Option<Value>> {
    let Some(groups) = nth_match(text, pattern, 1, nth)? else { return Ok(None) };
    let parts: Vec<_> =
        groups.iter().skip(usize::from(groups.len() > 1)).map(|group| Some(&text[group.clone()?])).collect();
    check_growth(parts.iter().flatten().map(|part| part.len()).sum::<usize>().saturating_sub(text.len()))?;
    array_of(parts).map(Some)
}

/// Returns the bytes of one group of the `nth` match. Group 0 is the whole match, as is group 1 if there is no other.
pub(super) fn find(
    text: &str,
    pattern: RegexSource<'_>,
    start: i64,
    nth: i64,
    group: i64,
) -> Result<Option<Range<usize>>> {
    let group = at_least(0, "subexpr", group)?;
    let range = |groups: MatchedGroups| groups.get(if groups.len() == 1 && group == 1 { 0 } else { group })?.clone();
    Ok(nth_match(text, pattern, start, nth)?.and_then(range))
}

pub(super) fn count(text: &str, pattern: RegexSource<'_>, start: i64) -> Result<i64> {
    let mut count = 0;
    each_match(text, pattern, start, |_, number| {
        count = number;
        Ok(true)
    })?;
    Ok(count)
}

/// Splits `text` at each match. An empty match is ignored at either end of the text, and directly after another match.
pub(super) fn split(text: &str, pattern: RegexSource<'_>) -> Result<Value> {
    let mut parts = Vec::new();
    let mut from = 0;
    each_match(text, pattern, 1, |groups, _| {
        let Range { start, end } = whole_match(&groups);
        if start < text.len() && end > from {
            parts.push(Some(&text[std::mem::replace(&mut from, end)..start]));
        }
        Ok(true)
    })?;
    parts.push(Some(&text[from..]));
    array_of(parts)
}

/// Replaces the `nth` match, or every match if `nth` is 0.
pub(super) fn replace(text: &str, pattern: RegexSource<'_>, replacement: &str, start: i64, nth: i64) -> Result<String> {
    at_least(0, "n", nth)?;
    let mut replaced = String::new();
    let mut copied = 0;
    each_match(text, pattern, start, |groups, number| {
        if number < nth {
            return Ok(true);
        }
        let whole = whole_match(&groups);
        replaced.push_str(&text[copied..whole.start]);
        work::spend(replacement.len());
        let mut chars = replacement.chars().peekable();
        while let Some(c) = chars.next() {
            match chars.next_if(|&next| c == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                None | Some('\\') => replaced.push(c),
                Some(group) => replaced.extend(
                    groups.get(group.to_digit(10).unwrap_or(0) as usize).and_then(|group| Some(&text[group.clone()?])),
                ),
            }
            check_growth(replaced.len().saturating_sub(text.len()))?;
        }
        copied = whole.end;
        Ok(nth == 0)
    })?;
    Ok(replaced + &text[copied..])
}

/// Translates a pattern of `SIMILAR TO`.
pub(super) fn from_similar(pattern: &str, escape: &str) -> Result<String> {
    regex::from_similar(pattern, escape_character(escape)?)
}

fn escape_character(escape: &str) -> Result<Option<char>> {
    let invalid = |_| errors::invalid_argument("invalid escape string").with_hint("It must be empty or one character.");
    escape.chars().at_most_one().map_err(invalid)
}

/// Fails if `pattern` is not a regular expression that we can run.
pub(crate) fn check_regex(pattern: RegexSource<'_>) -> Result<()> {
    with_regex(pattern, "", |_| ())
}

/// Fails if `pattern` and `escape` make no sense to `LIKE`.
pub(crate) fn check_like(pattern: &str, escape: Option<&str>) -> Result<()> {
    tokenize(pattern, escape, None).map(drop)
}

/// Whether a call of one of these functions has a literal pattern that makes sense.
pub(crate) fn is_valid_pattern(function: TextFunction, alphabet: Alphabet, arguments: &[Expr]) -> bool {
    match function {
        TextFunction::Like | TextFunction::Ilike => literal_like(arguments, None).is_some(),
        _ => arguments[1]
            .as_text()
            .is_some_and(|pattern| check_regex(RegexSource::of(function, alphabet, pattern)).is_ok()),
    }
}

#[derive(Clone, Copy)]
enum LikeToken {
    Byte(u8),
    AnyChar,
    AnyRun,
}

fn literal_like(arguments: &[Expr], any_case: Option<Alphabet>) -> Option<Vec<LikeToken>> {
    let escape = if let Some(escape) = arguments.get(2) { Some(escape.as_text()?) } else { None };
    tokenize(arguments[1].as_text()?, escape, any_case).ok()
}

/// Reads a pattern, and puts it in lower case if it is to match `any_case` of an alphabet.
fn tokenize(pattern: &str, escape: Option<&str>, any_case: Option<Alphabet>) -> Result<Vec<LikeToken>> {
    let escape = escape_character(escape.unwrap_or("\\"))?;
    let dangling = || errors::invalid_argument("LIKE pattern must not end with escape character");
    let cased = |c| any_case.map_or(c, |alphabet| letters::lower(c, alphabet));
    let bytes = |c: char| cased(c).encode_utf8(&mut [0; 4]).bytes().map(LikeToken::Byte).collect::<Vec<_>>();
    let mut tokens = Vec::new();
    let mut chars = pattern.chars();
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => tokens.extend(bytes(chars.next().ok_or_else(dangling)?)),
            '_' => tokens.push(LikeToken::AnyChar),
            '%' => tokens.push(LikeToken::AnyRun),
            _ => tokens.extend(bytes(c)),
        }
    }
    Ok(tokens)
}

/// The text of a pattern whose only wildcards are a `%` at its start or end, and whether it has each of those.
fn plain_text(tokens: &[LikeToken]) -> Option<(Vec<u8>, [bool; 2])> {
    let is_open = [tokens.first(), tokens.last()].map(|token| matches!(token, Some(LikeToken::AnyRun)));
    let inner = tokens.get(usize::from(is_open[0])..tokens.len() - usize::from(is_open[1]))?;
    let bytes = inner.iter().map(|token| if let LikeToken::Byte(byte) = token { Some(*byte) } else { None });
    Some((bytes.collect::<Option<_>>()?, is_open)).filter(|_| !inner.is_empty())
}

/// Matches a `LIKE` pattern. On a mismatch, the latest `%` takes one more character and matching resumes after it. An
/// earlier `%` never has to be revisited, so the time is at most quadratic.
///
/// For example, `%ab` against `aab` first lets `%` take nothing and fails at the second `a`. It then lets `%` take one
/// character, and matches.
fn is_like<'a>(mut text: &'a [u8], mut tokens: &[LikeToken], any_case: bool) -> bool {
    let past_char = |text: &'a [u8]| &text[1 + text[1..].iter().take_while(|&&byte| !starts_char(byte)).count()..];
    let mut retry: Option<(&[u8], &[LikeToken])> = None;
    loop {
        (text, tokens) = match (tokens, text) {
            ([], []) | ([LikeToken::AnyRun], _) => return true,
            ([LikeToken::AnyRun, rest @ ..], _) => *retry.insert((text, rest)),
            ([LikeToken::AnyChar, rest @ ..], [_, ..]) => (past_char(text), rest),
            ([LikeToken::Byte(wanted), rest @ ..], [byte, after @ ..])
                if byte == wanted || (any_case && byte.eq_ignore_ascii_case(wanted)) =>
            {
                (after, rest)
            }
            _ => match retry {
                Some((from @ [_, ..], rest)) => {
                    // A step takes a few nanoseconds. It is charged more, since only a contrived pattern goes back far.
                    work::spend(8 * (from.len() - text.len()));
                    *retry.insert((past_char(from), rest))
                }
                _ => return false,
            },
        };
    }
}

/// A regular expression, with bounds on what searching with it costs.
struct Compiled {
    /// Finds where a match starts.
    regex: Regex,
    /// Whether `regex` serves only for texts of ASCII, so that `extents` must search the others.
    is_for_ascii: bool,
    extents: MatchExtents,
    pattern: String,
    any_case: bool,
    alphabet: Alphabet,
    /// The most [work] that one byte of text can take.
    units_per_byte: usize,
    /// How far past the end of a match a search may read to rule out a longer one, if that is limited.
    overshoot_bytes: Option<usize>,
    /// The memory of both automata and the pattern.
    bytes: usize,
}

/// What one thread's searches have left for the next, and the most memory that it has taken. It changes only their speed.
type Scratch = RefCell<Option<(Cache, usize)>>;

/// A regular expression, with this thread's scratch space for it.
struct Searcher<'a> {
    compiled: &'a Compiled,
    scratch: &'a Scratch,
    /// Whether the library's automaton serves for the text at hand.
    fits_library: bool,
}

impl Compiled {
    fn new(regex: Regex, extents: MatchExtents, hir: &Hir, source: RegexSource<'_>, is_for_ascii: bool) -> Self {
        let RegexSource { pattern, any_case, alphabet } = source;
        // At worst each byte is tried at each position of the pattern.
        let units_per_byte = 2 * (1 + positions(hir));
        let bytes = regex.memory_usage() + extents.bytes() + pattern.len();
        let overshoot_bytes = overshoot_bytes(hir);
        Self {
            regex,
            is_for_ascii,
            extents,
            pattern: pattern.into(),
            any_case,
            alphabet,
            units_per_byte,
            overshoot_bytes,
            bytes,
        }
    }

    fn source(&self) -> RegexSource<'_> {
        RegexSource { pattern: &self.pattern, any_case: self.any_case, alphabet: self.alphabet }
    }
}

impl Searcher<'_> {
    fn is_match(&self, text: &str) -> bool {
        if !self.fits_library {
            return self.compiled.extents.start_of_match(text, 0, false).is_some();
        }
        let input = Input::new(text).earliest(true);
        self.with_scratch(|cache| (self.compiled.regex.search_half_with(cache, &input).is_some(), 0))
    }

    fn captures_at(&self, text: &str, from: usize) -> Option<MatchedGroups> {
        if !self.fits_library {
            let extents = &self.compiled.extents;
            return extents.of_match_at(text, extents.start_of_match(text, from, true)?);
        }
        let found = self.with_scratch(|cache| {
            let found = self.compiled.regex.search_with(cache, &Input::new(text).range(from..));
            // The search may take a stack frame of 16 bytes for each byte of the match at each position.
            (found, found.map_or(0, |whole| whole.len().saturating_mul(8 * self.compiled.units_per_byte)))
        })?;
        Some(self.compiled.extents.of_match_at(text, found.start()).expect("both automata match the same texts"))
    }

    /// Runs `search`, which also returns how much of the scratch space the library may have left unreported.
    fn with_scratch<T>(&self, search: impl FnOnce(&mut Cache) -> (T, usize)) -> T {
        let mut scratch = self.scratch.borrow_mut();
        let (cache, counted_bytes) = scratch.get_or_insert_with(|| (self.compiled.regex.create_cache(), 0));
        let (found, unreported_bytes) = search(cache);
        // The library reports the lengths of its vectors, whose capacities may be twice that.
        let bytes = unreported_bytes.saturating_add(2 * cache.memory_usage());
        if bytes > MAX_SCRATCH_BYTES {
            SCRATCH_BYTES.set(SCRATCH_BYTES.get() - *counted_bytes);
            *scratch = None;
        } else if bytes > *counted_bytes {
            SCRATCH_BYTES.set(SCRATCH_BYTES.get() + bytes - std::mem::replace(counted_bytes, bytes));
        }
        found
    }

    /// The position at which the search continues after a match. Unlike the `regex` crate, PostgreSQL finds an empty
    /// match directly after another match.
    fn resumption(&self, text: &str, last: &Range<usize>) -> Option<usize> {
        if self.fits_library {
            work::spend((text.len() - last.end).min(self.compiled.overshoot_bytes.unwrap_or(usize::MAX)));
        }
        Some(last.end + if last.is_empty() { text[last.end..].chars().next()?.len_utf8() } else { 0 })
    }
}

/// How many characters, classes and assertions a pattern has once its counted repetitions are written out.
fn positions(hir: &Hir) -> usize {
    match hir.kind() {
        HirKind::Empty | HirKind::Class(_) | HirKind::Look(_) => 1,
        HirKind::Literal(literal) => literal.0.len(),
        HirKind::Repetition(repetition) => {
            positions(&repetition.sub).saturating_mul(repetition.max.unwrap_or(repetition.min).max(1) as usize)
        }
        HirKind::Capture(capture) => positions(&capture.sub),
        HirKind::Concat(parts) | HirKind::Alternation(parts) => parts.iter().map(positions).sum(),
    }
}

/// How far a search can read without finding a match or a longer one. There is a limit if the only unbounded repetition
/// is at the very end, as in `id-\d+`, since each further round of it is a match. There is none for `a.*b`.
fn overshoot_bytes(hir: &Hir) -> Option<usize> {
    hir.properties().maximum_len().or_else(|| match hir.kind() {
        HirKind::Repetition(repetition) => {
            repetition.sub.properties().maximum_len()?.checked_mul(repetition.min as usize + 1)
        }
        HirKind::Capture(capture) => overshoot_bytes(&capture.sub),
        HirKind::Alternation(choices) => choices.iter().map(overshoot_bytes).sum(),
        HirKind::Concat(parts) => {
            let (last, others) = parts.split_last()?;
            others.iter().map(|part| part.properties().maximum_len()).chain([overshoot_bytes(last)]).sum()
        }
        _ => None,
    })
}

/// The most memory of the expressions that one thread remembers. It is about what the [work] of one row can compile, so
/// a row does not evict the expressions that it needs itself.
const MAX_COMPILED_BYTES: usize = 16 << 20;
/// The most scratch space that one thread keeps. A search with an ordinary pattern leaves about 10 kB.
const MAX_SCRATCH_BYTES: usize = 4 << 20;
/// Under any budget, the process has room for twice the expressions that one thread remembers.
const MIN_SHARED_BYTES: usize = 2 * MAX_COMPILED_BYTES;

/// The expressions that a thread has used lately, which it is not charged [work] for compiling again.
///
/// [`SharedPatterns`] owns them, and may free them at any time. That changes nothing that a thread remembers, so what a
/// row is charged depends neither on the memory budget nor on other threads, within the limit of [`work::repeat`].
struct PatternCache {
    /// Those that match in one case, and those that match in any, by the hash of their pattern, which may be long.
    by_hash: [HashMap<u64, Remembered>; 2],
    /// The expression that was used last. Holding it keeps a run of rows from writing to anything that threads share.
    latest: Option<Arc<Compiled>>,
    shared: Arc<SharedPatterns>,
    uses: u64,
    /// Whether [`MAX_COMPILED_BYTES`] is lifted.
    is_unbounded: bool,
}

/// What a thread keeps of an expression.
struct Remembered {
    compiled: Weak<Compiled>,
    /// The memory of `compiled`, even if that has been freed.
    bytes: usize,
    scratch: Scratch,
    /// The value of [`PatternCache::uses`] when this was last used.
    last_use: u64,
}

/// The compiled expressions of all threads, each held once. All are freed when there is no room for another.
#[derive(Default)]
struct SharedPatterns {
    hasher: RandomState,
    /// The expressions by their hash, and the memory that they take.
    held: Mutex<(HashMap<u64, Arc<Compiled>>, usize)>,
    budget_bytes: AtomicUsize,
}

static SHARED: LazyLock<Arc<SharedPatterns>> = LazyLock::new(Arc::default);

thread_local! {
    static KEPT: RefCell<PatternCache> = RefCell::new(PatternCache::new(&SHARED));
    /// The scratch space that has been counted since all of it was last freed.
    static SCRATCH_BYTES: Cell<usize> = const { Cell::new(0) };
    static COMPILATIONS: Cell<u64> = const { Cell::new(0) };
}

/// How many regular expressions this thread has compiled. Work that ran out after compiling one gets further the next time.
pub fn compiled_patterns() -> u64 {
    COMPILATIONS.get()
}

/// Lets the process's regular expressions take their share of its memory budget. It changes only their speed.
pub fn fit_patterns_to(budget_bytes: usize) {
    SHARED.budget_bytes.store(budget_bytes, Ordering::Relaxed);
}

impl PatternCache {
    fn new(shared: &Arc<SharedPatterns>) -> Self {
        Self { by_hash: Default::default(), latest: None, shared: shared.clone(), uses: 0, is_unbounded: false }
    }

    fn all(&self) -> impl Iterator<Item = &Remembered> {
        self.by_hash.iter().flat_map(HashMap::values)
    }

    /// Evicts the least recently used expressions until `bytes` more fit, or none is left.
    fn make_room(&mut self, bytes: usize) {
        while !self.is_unbounded
            && bytes + self.all().map(|remembered| remembered.bytes).sum::<usize>() > MAX_COMPILED_BYTES
            && let Some(oldest) = self.all().map(|remembered| remembered.last_use).min()
        {
            self.by_hash.iter_mut().for_each(|kept| kept.retain(|_, remembered| remembered.last_use != oldest));
        }
    }

    /// Frees all the thread's scratch space if it is more than `max_bytes`.
    fn limit_scratch(&self, max_bytes: usize) {
        if SCRATCH_BYTES.get() > max_bytes {
            self.all().for_each(|remembered| drop(remembered.scratch.take()));
            SCRATCH_BYTES.set(0);
        }
    }

    /// Remembers `pattern` under its `hash`, and makes it the latest expression.
    fn switch_to(&mut self, hash: u64, pattern: RegexSource<'_>) -> Result<()> {
        const MAX_PATTERNS: usize = 256;
        self.limit_scratch(self.shared.max_bytes() / self.shared.threads());
        let case = usize::from(pattern.any_case);
        let is_wanted = |compiled: &Arc<Compiled>| compiled.source() == pattern;
        let compiled = match self.by_hash[case].get(&hash) {
            Some(remembered) => {
                if let Some(compiled) = remembered.compiled.upgrade().filter(is_wanted) {
                    self.latest = Some(compiled);
                    return Ok(());
                }
                match self.shared.get(hash).filter(is_wanted) {
                    Some(compiled) => compiled,
                    None => work::repeat(|| Ok(self.shared.add(hash, compile(pattern)?)))?,
                }
            }
            None => {
                // Even if another thread has the expression, this one compiles it, and so is charged alike either way.
                let compiled = compile(pattern)?;
                if self.by_hash[case].len() == MAX_PATTERNS {
                    self.by_hash[case].clear();
                }
                self.make_room(compiled.bytes);
                self.shared.add(hash, compiled)
            }
        };
        // Scratch space fits only the very expression that it was made for.
        let scratch = Scratch::default();
        let remembered =
            Remembered { compiled: Arc::downgrade(&compiled), bytes: compiled.bytes, scratch, last_use: 0 };
        self.by_hash[case].insert(hash, remembered);
        self.latest = Some(compiled);
        Ok(())
    }
}

impl SharedPatterns {
    /// The most memory that the expressions take. The scratch space of all threads may take as much again.
    fn max_bytes(self: &Arc<Self>) -> usize {
        /// From a budget of 16 GiB on, each of 32 threads has room for all that it remembers.
        const BUDGET_FRACTION: usize = 32;
        let share = self.budget_bytes.load(Ordering::Relaxed) / BUDGET_FRACTION;
        share.min(self.threads() * MAX_COMPILED_BYTES).max(MIN_SHARED_BYTES)
    }

    /// About how many threads use expressions, since each holds a reference to this.
    fn threads(self: &Arc<Self>) -> usize {
        Arc::strong_count(self)
    }

    fn get(&self, hash: u64) -> Option<Arc<Compiled>> {
        self.held.lock().unwrap().0.get(&hash).cloned()
    }

    /// Holds `compiled` and returns it, or else the same expression that another thread has added.
    fn add(self: &Arc<Self>, hash: u64, compiled: Compiled) -> Arc<Compiled> {
        /// The library leaves a few kilobytes unreported, which is most of a small expression.
        const MIN_COUNTED_BYTES: usize = 16 << 10;
        // This is dropped after the lock, since freeing takes time.
        let _evicted;
        let mut held = self.held.lock().unwrap();
        if let Some(same) = held.0.get(&hash).filter(|held| held.source() == compiled.source()) {
            return same.clone();
        }
        let bytes = compiled.bytes.max(MIN_COUNTED_BYTES);
        if held.1 + bytes > self.max_bytes() {
            _evicted = std::mem::take(&mut *held);
        }
        let compiled = Arc::new(compiled);
        held.0.insert(hash, compiled.clone());
        held.1 += bytes;
        compiled
    }
}

/// Runs `evaluate` so that the [work] that it is charged depends neither on what this thread has evaluated before, nor
/// on how large expressions come out on this machine. Only its budget of work bounds what it compiles.
pub fn with_fresh_patterns<T>(evaluate: impl FnOnce() -> T) -> T {
    KEPT.set(PatternCache { is_unbounded: true, ..PatternCache::new(&SHARED) });
    let outcome = catch_unwind(AssertUnwindSafe(evaluate));
    KEPT.set(PatternCache::new(&SHARED));
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

/// Gives `apply` a regular expression with which to search `text`. Compiling takes far longer than matching, so the
/// expressions that have been used lately are kept.
fn with_regex<T>(source: RegexSource<'_>, text: &str, apply: impl FnOnce(&Searcher) -> T) -> Result<T> {
    KEPT.with_borrow_mut(|kept| {
        kept.limit_scratch(MAX_SCRATCH_BYTES);
        let hash = kept.shared.hasher.hash_one(source);
        if !kept.latest.as_ref().is_some_and(|latest| latest.source() == source) {
            kept.switch_to(hash, source)?;
        }
        let compiled = kept.latest.as_deref().expect("it has just been set");
        let remembered =
            kept.by_hash[usize::from(source.any_case)].get_mut(&hash).expect("the latest is never evicted");
        kept.uses += 1;
        remembered.last_use = kept.uses;
        work::spend(source.pattern.len() / 8 + text.len().saturating_mul(compiled.units_per_byte));
        let fits_library = !compiled.is_for_ascii || text.is_ascii();
        Ok(apply(&Searcher { compiled, scratch: &remembered.scratch, fits_library }))
    })
}

/// The library does not say beforehand how large an expression will be, so we try rising limits, and charge the [work] of each.
fn compile(source: RegexSource<'_>) -> Result<Compiled> {
    const LIMITS_BYTES: [usize; 3] = [8 << 10, 128 << 10, 1 << 20];
    const CACHE_BYTES: usize = 256 << 10;
    /// The library takes at least about this much for each state of ours, so its limit is usually met first.
    const STATE_BYTES: usize = 16;
    /// The limit does not cover reading the pattern, in which two bytes such as `\w` may stand for 6 kB of ranges.
    const UNITS_PER_ESCAPE: usize = 100_000;
    const UNITS_PER_BYTE: usize = 200;
    let pattern = source.pattern;
    let reading = UNITS_PER_BYTE * pattern.len() + UNITS_PER_ESCAPE * pattern.matches(['\\', '[']).count();
    for bytes in LIMITS_BYTES {
        work::spend(reading + 8 * bytes);
        let (tree, groups) = regex::parse(source)?;
        let Some(extents) = MatchExtents::new(&tree, groups, source.alphabet, bytes / STATE_BYTES) else { continue };
        let is_for_ascii = source.alphabet == Alphabet::Unicode && tree.needs_unicode_tables();
        let hir = tree.to_hir(is_for_ascii);
        let limits = Regex::config().nfa_size_limit(Some(bytes)).hybrid_cache_capacity(CACHE_BYTES);
        // Only its size can make the library refuse a tree.
        if let Ok(regex) = Regex::builder().configure(limits).build_from_hir(&hir) {
            COMPILATIONS.set(COMPILATIONS.get() + 1);
            return Ok(Compiled::new(regex, extents, &hir, source, is_for_ascii));
        }
    }
    Err(Error::new(Code::TooLarge, "regular expression is too complex"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(text: &str, pattern: &str, start: i64) -> Result<i64> {
        super::count(text, RegexSource { pattern, any_case: false, alphabet: Alphabet::Ascii }, start)
    }

    fn check_regex(pattern: &str, any_case: bool) -> Result<()> {
        super::check_regex(RegexSource { pattern, any_case, alphabet: Alphabet::Ascii })
    }

    #[test]
    fn large_patterns_that_differ_for_each_row_stay_within_bounds_and_do_not_evict_a_constant_one() {
        let text = "0123-abcd-".repeat(30);
        check_regex("[a-d]+", false).unwrap();
        for row in 0..100 {
            assert_eq!(count(&text, &format!(r"(\w|-){{200}}.{{200}}z{row}"), 1).unwrap(), 0);
            let too_little_to_compile = 50_000;
            assert_eq!(work::within(too_little_to_compile, || count(&text, "[a-d]+", 1).unwrap()), Some(30));
        }
        let bytes: usize = KEPT.with_borrow(|kept| kept.all().map(|remembered| remembered.bytes).sum());
        assert!(bytes <= MAX_COMPILED_BYTES, "{bytes}");
    }

    #[test]
    fn many_threads_together_keep_no_more_than_the_process_has_room_for() {
        let shared = Arc::<SharedPatterns>::default();
        let mut threads = Vec::from_iter((0..24).map(|_| PatternCache::new(&shared)));
        let text = "0123-abcd-".repeat(30);
        for (thread, cache) in threads.iter_mut().enumerate() {
            KEPT.with_borrow_mut(|kept| std::mem::swap(kept, cache));
            SCRATCH_BYTES.set(0);
            for row in 0..3 {
                assert_eq!(count(&text, &format!(r"(\w|-){{200}}.{{200}}z{thread}-{row}"), 1).unwrap(), 0);
            }
            check_regex("small", false).unwrap();
            KEPT.with_borrow_mut(|kept| std::mem::swap(kept, cache));
        }
        let all = || threads.iter().flat_map(PatternCache::all);
        let compiled_bytes: usize = all().filter_map(|it| Some(it.compiled.upgrade()?.regex.memory_usage())).sum();
        assert!(compiled_bytes <= MIN_SHARED_BYTES, "{compiled_bytes}");
        let scratch_bytes: usize = all().filter_map(|it| Some(it.scratch.borrow().as_ref()?.1)).sum();
        assert!(scratch_bytes <= MIN_SHARED_BYTES, "{scratch_bytes}");
    }

    #[test]
    fn a_pattern_that_the_process_has_freed_is_charged_only_to_work_that_can_be_retried() {
        let shared = Arc::<SharedPatterns>::default();
        KEPT.set(PatternCache::new(&shared));
        let both = || ["[a-d]+", "[0-9]"].map(|pattern| count("01-abcd-", pattern, 1).unwrap());
        let too_little_to_compile = 50_000;
        assert_eq!(work::of_functions_within(too_little_to_compile, both), None);
        assert_eq!(both(), [1, 2]);
        assert_eq!(work::try_within(too_little_to_compile, both), Some([1, 2]));
        shared.held.lock().unwrap().0.clear();
        assert_eq!(work::try_within(too_little_to_compile, both), None);
        assert_eq!(work::try_all_within(too_little_to_compile, both), None);
        assert_eq!(work::of_functions_within(too_little_to_compile, both), Some([1, 2]));
    }

    #[test]
    fn a_budget_compiles_only_so_much_again_free_of_charge_and_nothing_twice() {
        let shared = Arc::<SharedPatterns>::default();
        KEPT.set(PatternCache::new(&shared));
        // Each is small, and is charged about 40 million units. Other threads keep freeing them all.
        let check = |numbers: Range<usize>| {
            for number in numbers {
                check_regex(&format!("{}{number}", r"\W{0}".repeat(400)), false).unwrap();
                shared.held.lock().unwrap().0.clear();
            }
        };
        check(0..8);
        assert_eq!(work::of_functions_within(50_000_000, || check(0..6)), None);
        assert_eq!(work::of_functions_within(50_000, || (0..10).for_each(|_| check(0..2))), Some(()));
        let is_held = |remembered: &&Remembered| remembered.compiled.strong_count() > 0;
        assert_eq!(KEPT.with_borrow(|kept| kept.all().filter(is_held).count()), 1);
    }

    #[test]
    fn the_scratch_space_of_small_patterns_stays_within_bounds() {
        // Nearly every digit of this text takes the automaton to a new state.
        let text: String = (0..100u64).map(|n| format!("{:b}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48)).collect();
        for row in 0..200 {
            assert_eq!(count(&text, &format!("[01]*1[01]{{12}}[2-9]{{1,{}}}", 1 + row), 1).unwrap(), 0);
        }
        let scratch = |remembered: &Remembered| Some(remembered.scratch.borrow().as_ref()?.0.memory_usage());
        let bytes: usize = KEPT.with_borrow(|kept| kept.all().filter_map(scratch).sum());
        assert!(bytes <= MAX_SCRATCH_BYTES, "{bytes}");
    }
}
