//! Finds where a match ends, and what each of its groups has, by PostgreSQL's rules.
//!
//! The whole match is the longest that there is, or the shortest if the pattern prefers that. It is then divided from the
//! outside in and from left to right: each part takes the most, or the least, that lets the parts after it match the rest.
//! For example, `(a|ab)(c|bcd)` matches all of `abcd`. The first group prefers `ab`, but the second cannot match `cd`.
//!
//! Invariant: nothing is tried twice. The automaton runs backwards to learn where the later parts can begin, and forwards
//! to learn where a part can end, so no match takes exponential time. Every step is charged as [work].

use std::collections::HashMap;
use std::ops::Range;

use deltaflow_model::Alphabet;
use regex_automata::util::look::{Look, LookMatcher};
use regex_syntax::hir::ClassUnicode;

use super::tree::{Greed, RegexShape, RegexTraits, RegexTree};
use crate::{letters, work};

/// The [work] of following one edge, which takes a few nanoseconds.
const EDGE_UNITS: usize = 2;

/// The bytes of the whole match, followed by those of each capture group that took part in it.
pub(crate) type MatchedGroups = Vec<Option<Range<usize>>>;

/// A nondeterministic automaton for a pattern, and how to divide a match among its groups.
pub(crate) struct MatchExtents {
    /// The edges that leave each state, and those that enter it.
    edges: [AutomatonEdges; 2],
    sets: Vec<ClassUnicode>,
    whole: AutomatonPart,
    groups: usize,
    alphabet: Alphabet,
}

/// Edges, sorted by the state from which they are followed.
struct AutomatonEdges {
    /// The position in `all` of each state's first edge, and then their number.
    firsts: Vec<u32>,
    all: Vec<(EdgeTest, u32)>,
}

#[derive(Clone, Copy)]
enum EdgeTest {
    Always,
    /// Tests the position. Whatever the library calls the test, a word has the letters of the automaton's alphabet.
    Constraint(Look),
    /// Reads one character of the set with this number.
    Character(u32),
}

/// The states of one part of the pattern. Only the part's own edges leave its `entry` or enter its `exit`.
struct AutomatonPart {
    entry: u32,
    exit: u32,
    greed: Option<Greed>,
    division: MatchDivision,
}

/// How the text that a part has matched is handed on to the groups within it.
enum MatchDivision {
    /// The part has no groups.
    Whole,
    Group(usize, Box<AutomatonPart>),
    Sequence(Vec<AutomatonPart>),
    /// The first alternative that matches the text gets it.
    Alternatives(Vec<AutomatonPart>),
    /// The last round of an optional part counts. Each round ends in the next of the states, or in the last of them.
    Rounds(Box<AutomatonPart>, Vec<u32>),
}

impl MatchExtents {
    /// Builds the automaton for a `tree` with so many capture `groups`, unless it would have over `max_states`.
    pub(crate) fn new(tree: &RegexTree, groups: usize, alphabet: Alphabet, max_states: usize) -> Option<Self> {
        let mut builder =
            AutomatonBuilder { states: 1, max_states, edges: Vec::new(), sets: Vec::new(), numbers: HashMap::new() };
        let whole = builder.part(tree, 0)?;
        let edges = [false, true].map(|is_backward| {
            let turned = |&(from, test, to)| if is_backward { (to, test, from) } else { (from, test, to) };
            let mut all = Vec::from_iter(builder.edges.iter().map(turned));
            all.sort_by_key(|&(from, ..)| from);
            AutomatonEdges {
                firsts: (0..=builder.states).map(|state| all.partition_point(|edge| edge.0 < state) as u32).collect(),
                all: all.into_iter().map(|(_, test, to)| (test, to)).collect(),
            }
        });
        Some(Self { edges, sets: builder.sets, whole, groups, alphabet })
    }

    /// About how much memory the automaton takes.
    pub(crate) fn bytes(&self) -> usize {
        let of_sets = self.sets.iter().map(|set| size_of_val(set) + size_of_val(set.ranges())).sum::<usize>();
        let of_edges = size_of_val(&*self.edges[0].all) + size_of_val(&*self.edges[0].firsts);
        of_sets + 2 * of_edges + 4 * self.groups * size_of::<AutomatonPart>()
    }

    /// Where a match starts, at the byte `from` of `text` or later. It may be any match, unless it `is_leftmost`.
    ///
    /// All starts are tried in one pass. Each state is held by the earliest start that reaches it, so the attempts are always
    /// in the order of their starts. Once one has matched, only those before it go on. For example, `abc|b` first
    /// matches `abc` from 1, and a character later from 0.
    pub(crate) fn start_of_match(&self, text: &str, from: usize, is_leftmost: bool) -> Option<usize> {
        let AutomatonEdges { firsts, all } = &self.edges[0];
        work::spend(firsts.len() / 8);
        let mut reached_at = vec![usize::MAX; firsts.len()];
        let mut attempts: Vec<(u32, usize)> = Vec::new();
        let mut next = Vec::new();
        let mut waiting = Vec::new();
        let mut found = None;
        let chars = text[from..].char_indices().map(|(at, c)| (from + at, Some(c)));
        for (at, c) in chars.chain([(text.len(), None)]) {
            attempts.extend(found.is_none().then_some((self.whole.entry, at)));
            let mut followed = 0;
            for (state, start) in attempts.drain(..) {
                waiting.extend(found.is_none_or(|found| start < found).then_some(state));
                while let Some(state) = waiting.pop() {
                    followed += 1;
                    if std::mem::replace(&mut reached_at[state as usize], at) == at {
                        continue;
                    }
                    if state == self.whole.exit {
                        found = Some(start);
                    }
                    for &(test, to) in &all[firsts[state as usize] as usize..firsts[state as usize + 1] as usize] {
                        match test {
                            _ if !self.passes(test, text, at, c) => {}
                            EdgeTest::Character(_) => next.push((to, start)),
                            EdgeTest::Always | EdgeTest::Constraint(_) => waiting.push(to),
                        }
                    }
                }
            }
            work::spend(EDGE_UNITS * followed);
            std::mem::swap(&mut attempts, &mut next);
            if found.is_some_and(|found| !is_leftmost || attempts.first().is_none_or(|&(_, start)| start >= found)) {
                break;
            }
        }
        found
    }

    /// Whether an edge can be followed at the byte `at` of `text`, where `c` is the next character to be read.
    #[inline]
    fn passes(&self, test: EdgeTest, text: &str, at: usize, c: Option<char>) -> bool {
        let is_word = |c: Option<char>| c.is_some_and(|c| c == '_' || letters::is_alphanumeric(c, self.alphabet));
        let words = || (is_word(text[..at].chars().next_back()), is_word(text[at..].chars().next()));
        match test {
            EdgeTest::Always => true,
            EdgeTest::Character(set) => c.is_some_and(|c| has(&self.sets[set as usize], c)),
            EdgeTest::Constraint(Look::WordStartAscii) => words() == (false, true),
            EdgeTest::Constraint(Look::WordEndAscii) => words() == (true, false),
            EdgeTest::Constraint(Look::WordAscii) => matches!(words(), (false, true) | (true, false)),
            EdgeTest::Constraint(Look::WordAsciiNegate) => matches!(words(), (false, false) | (true, true)),
            EdgeTest::Constraint(look) => LookMatcher::new().matches(look, text.as_bytes(), at),
        }
    }

    /// The match that starts at the byte `start` of `text`, if there is one.
    pub(crate) fn of_match_at(&self, text: &str, start: usize) -> Option<MatchedGroups> {
        let states = self.edges[0].firsts.len();
        work::spend(states / 8 + self.groups);
        let mut run = AutomatonRun {
            automaton: self,
            text,
            reached_in: vec![0; states],
            step: 0,
            waiting: Vec::new(),
            next: Vec::new(),
            groups: vec![None; 1 + self.groups],
        };
        let end = run.best_end(&self.whole, start..text.len(), |_| true)?;
        run.groups[0] = Some(start..end);
        run.divide(&self.whole, start..end)?;
        Some(run.groups)
    }
}

struct AutomatonBuilder {
    states: u32,
    max_states: usize,
    edges: Vec<(u32, EdgeTest, u32)>,
    sets: Vec<ClassUnicode>,
    /// The position in `sets` of each set of the tree, so that a repetition does not copy one for each round.
    numbers: HashMap<*const ClassUnicode, u32>,
}

impl AutomatonBuilder {
    /// Adds a state, and an edge to it from the state `from`.
    fn after(&mut self, from: u32, test: EdgeTest) -> Option<u32> {
        self.edges.push((from, test, self.states));
        self.states += 1;
        (self.states as usize <= self.max_states).then_some(self.states - 1)
    }

    /// Adds the states of `tree`, which begin at the state `entry`.
    fn part(&mut self, tree: &RegexTree, entry: u32) -> Option<AutomatonPart> {
        let RegexTraits { greed, has_groups, .. } = tree.traits;
        let (exit, division) = match &tree.shape {
            RegexShape::Character(set) => {
                let number = *self.numbers.entry(set).or_insert_with(|| {
                    if self.sets.last() != Some(set) {
                        self.sets.push(set.clone());
                    }
                    self.sets.len() as u32 - 1
                });
                (self.after(entry, EdgeTest::Character(number))?, MatchDivision::Whole)
            }
            RegexShape::Constraint(look) => {
                let look = Look::from_repr(look.as_repr()).expect("the two libraries number their constraints alike");
                (self.after(entry, EdgeTest::Constraint(look))?, MatchDivision::Whole)
            }
            RegexShape::Group(number, inner) => {
                let inner = self.part(inner, entry)?;
                (inner.exit, MatchDivision::Group(*number, Box::new(inner)))
            }
            RegexShape::Sequence(trees) if trees.is_empty() => {
                (self.after(entry, EdgeTest::Always)?, MatchDivision::Whole)
            }
            RegexShape::Sequence(trees) => self.sequence(trees, entry)?,
            RegexShape::Alternatives(trees) => {
                let parts: Vec<_> = trees.iter().map(|tree| self.branch(tree, entry)).collect::<Option<_>>()?;
                let exit = self.after(parts[0].exit, EdgeTest::Always)?;
                self.edges.extend(parts[1..].iter().map(|part| (part.exit, EdgeTest::Always, exit)));
                (exit, MatchDivision::Alternatives(parts))
            }
            RegexShape::Repeat(inner, 0, max) => self.optional_rounds(inner, *max, entry)?,
            // All the rounds before the last are one part, which has the quantifier's greed.
            RegexShape::Repeat(inner, min, max) => {
                let needed = (1..*min).try_fold(entry, |at, _| Some(self.part(inner, at)?.exit))?;
                let (exit, _) = self.optional_rounds(inner, max.map(|max| max - min), needed)?;
                let earlier = AutomatonPart { entry, exit, greed, division: MatchDivision::Whole };
                let last = self.part(inner, exit)?;
                (last.exit, MatchDivision::Sequence(vec![earlier, last]))
            }
        };
        Some(AutomatonPart { entry, exit, greed, division: if has_groups { division } else { MatchDivision::Whole } })
    }

    /// Adds `tree` as one of several ways on from the state `fork`.
    fn branch(&mut self, tree: &RegexTree, fork: u32) -> Option<AutomatonPart> {
        let entry = self.after(fork, EdgeTest::Always)?;
        self.part(tree, entry)
    }

    /// Adds `trees` one after another. Neighbours that have no groups, and do not differ in greed, are one part.
    fn sequence(&mut self, trees: &[RegexTree], entry: u32) -> Option<(u32, MatchDivision)> {
        let mut parts: Vec<(AutomatonPart, RegexTraits)> = Vec::new();
        let mut exit = entry;
        for tree in trees {
            let part = self.part(tree, exit)?;
            exit = part.exit;
            if let Some((last, traits)) = parts.last_mut()
                && let both @ RegexTraits { is_mixed: false, has_groups: false, greed } = traits.then(tree.traits)
            {
                last.exit = exit;
                last.greed = greed;
                *traits = both;
            } else {
                parts.push((part, tree.traits));
            }
        }
        parts.truncate(parts.iter().rposition(|(_, traits)| traits.has_groups).map_or(0, |last| last + 1));
        Some((exit, MatchDivision::Sequence(parts.into_iter().map(|(part, _)| part).collect())))
    }

    /// Adds up to `max` rounds of `tree`, or any number.
    fn optional_rounds(&mut self, tree: &RegexTree, max: Option<u32>, entry: u32) -> Option<(u32, MatchDivision)> {
        let fork = self.after(entry, EdgeTest::Always)?;
        let exit = self.after(fork, EdgeTest::Always)?;
        let mut first = None;
        let mut ends = Vec::new();
        for _ in 0..max.unwrap_or(1) {
            let round = self.branch(tree, ends.last().copied().unwrap_or(fork))?;
            self.edges.push((round.exit, EdgeTest::Always, if max.is_some() { exit } else { fork }));
            ends.push(round.exit);
            first.get_or_insert(round);
        }
        Some((exit, first.map_or(MatchDivision::Whole, |round| MatchDivision::Rounds(Box::new(round), ends))))
    }
}

/// The search for the extents of one match.
struct AutomatonRun<'a> {
    automaton: &'a MatchExtents,
    text: &'a str,
    /// The latest step in which each state was reached. A step is one position of one walk.
    reached_in: Vec<usize>,
    step: usize,
    /// The states that are yet to be visited at this position, and those for the next.
    waiting: Vec<u32>,
    next: Vec<u32>,
    groups: MatchedGroups,
}

impl AutomatonRun<'_> {
    /// Sets the groups within `part`, which has matched exactly these `bytes`.
    fn divide(&mut self, part: &AutomatonPart, bytes: Range<usize>) -> Option<()> {
        let Range { mut start, end } = bytes;
        match &part.division {
            MatchDivision::Whole => {}
            MatchDivision::Group(number, inner) => {
                self.groups[*number] = Some(start..end);
                self.divide(inner, bytes)?;
            }
            MatchDivision::Alternatives(parts) => {
                let chosen = parts.iter().find(|part| self.best_end(part, start..end, |at| at == end).is_some())?;
                self.divide(chosen, bytes)?;
            }
            MatchDivision::Sequence(parts) => {
                let exits = Vec::from_iter(parts.iter().map(|part| part.exit));
                for (part, allowed) in parts.iter().zip(self.ways_to_finish(part, bytes, &exits)) {
                    let middle = self.best_end(part, start..end, |at| allowed.binary_search(&at).is_ok())?;
                    self.divide(part, std::mem::replace(&mut start, middle)..middle)?;
                }
            }
            // A part that is not lazy would rather match nothing once than not match at all.
            MatchDivision::Rounds(round, _) if start == end => {
                if round.greed != Some(Greed::Shortest) && self.best_end(round, start..end, |_| true).is_some() {
                    self.divide(round, bytes)?;
                }
            }
            MatchDivision::Rounds(round, ends) => {
                let ways = self.ways_to_finish(part, bytes, ends);
                for allowed in ways.iter().chain(std::iter::repeat(ways.last()?)) {
                    match self.best_end(round, start..end, |at| at > start && allowed.binary_search(&at).is_ok())? {
                        middle if middle < end => start = middle,
                        _ => return self.divide(round, start..end),
                    }
                }
            }
        }
        Some(())
    }

    /// Of the positions within `bytes` that are allowed and at which `part` can end, the one that it prefers.
    fn best_end(&mut self, part: &AutomatonPart, bytes: Range<usize>, allows: impl Fn(usize) -> bool) -> Option<usize> {
        let mut best = None;
        self.walk(part, bytes, false, |at, has_reached| {
            if has_reached(part.exit) && allows(at) {
                best = Some(at);
            }
            best.is_none() || part.greed != Some(Greed::Shortest)
        });
        best
    }

    /// For each of these `states` of `part`, the positions from which the part can finish at the end of `bytes`, in order.
    fn ways_to_finish(&mut self, part: &AutomatonPart, bytes: Range<usize>, states: &[u32]) -> Vec<Vec<usize>> {
        let mut ways = vec![Vec::new(); states.len()];
        self.walk(part, bytes, true, |at, has_reached| {
            work::spend(states.len());
            for (_, positions) in states.iter().zip(&mut ways).filter(|(state, _)| has_reached(**state)) {
                work::spend(size_of::<usize>());
                positions.push(at);
            }
            true
        });
        ways.iter_mut().for_each(|positions| positions.reverse());
        ways
    }

    /// Runs `part` over `bytes`, from one end of both. At each position it calls `visit` with a test of whether a state
    /// has been reached, until that returns false or no state is left.
    fn walk(
        &mut self,
        part: &AutomatonPart,
        bytes: Range<usize>,
        is_backward: bool,
        mut visit: impl FnMut(usize, &dyn Fn(u32) -> bool) -> bool,
    ) {
        let AutomatonEdges { firsts, all } = &self.automaton.edges[usize::from(is_backward)];
        let [first, last] = if is_backward { [part.exit, part.entry] } else { [part.entry, part.exit] };
        let mut at = if is_backward { bytes.end } else { bytes.start };
        let mut chars = self.text[bytes].chars();
        self.next.clear();
        self.next.push(first);
        while !self.next.is_empty() {
            std::mem::swap(&mut self.waiting, &mut self.next);
            self.step += 1;
            let c = if is_backward { chars.next_back() } else { chars.next() };
            let mut followed = 0;
            while let Some(state) = self.waiting.pop() {
                followed += 1;
                if std::mem::replace(&mut self.reached_in[state as usize], self.step) == self.step || state == last {
                    continue;
                }
                for &(test, to) in &all[firsts[state as usize] as usize..firsts[state as usize + 1] as usize] {
                    match test {
                        _ if !self.automaton.passes(test, self.text, at, c) => {}
                        EdgeTest::Character(_) => self.next.push(to),
                        EdgeTest::Always | EdgeTest::Constraint(_) => self.waiting.push(to),
                    }
                }
            }
            work::spend(EDGE_UNITS * followed);
            if !visit(at, &|state| self.reached_in[state as usize] == self.step) {
                break;
            }
            let width = c.map_or(0, char::len_utf8);
            at = if is_backward { at - width } else { at + width };
        }
    }
}

fn has(set: &ClassUnicode, c: char) -> bool {
    let ranges = set.ranges();
    ranges.get(ranges.partition_point(|range| range.end() < c)).is_some_and(|range| range.start() <= c)
}
