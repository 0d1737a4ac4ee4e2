//! The tree of a regular expression.
//!
//! Invariant: each part knows whether it prefers a long or a short match. That is decided by the first quantifier in it
//! that has a preference, and a choice among alternatives always prefers a long one.

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, Hir, Look, Repetition};

/// A regular expression, or a part of one.
pub(crate) struct RegexTree {
    pub(super) shape: RegexShape,
    pub(super) traits: RegexTraits,
}

pub(super) enum RegexShape {
    /// One character of a set.
    Character(ClassUnicode),
    /// A test of a position, such as `^`.
    Constraint(Look),
    Sequence(Vec<RegexTree>),
    Alternatives(Vec<RegexTree>),
    /// A capture group, with its number.
    Group(usize, Box<RegexTree>),
    /// A part, with the fewest and the most times that it may match.
    Repeat(Box<RegexTree>, u32, Option<u32>),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Greed {
    Longest,
    Shortest,
}

/// What decides how a match is divided among the parts of a tree.
#[derive(Clone, Copy, Default)]
pub(super) struct RegexTraits {
    pub(super) greed: Option<Greed>,
    /// Whether some parts prefer a long match and others a short one.
    pub(super) is_mixed: bool,
    pub(super) has_groups: bool,
}

impl RegexTraits {
    /// The traits of a part that has these, followed by a part that has the `later` ones.
    pub(super) fn then(self, later: Self) -> Self {
        let disagree = self.greed.zip(later.greed).is_some_and(|(this, that)| this != that);
        Self {
            greed: self.greed.or(later.greed),
            is_mixed: self.is_mixed || later.is_mixed || disagree,
            has_groups: self.has_groups || later.has_groups,
        }
    }
}

impl From<RegexShape> for RegexTree {
    fn from(shape: RegexShape) -> Self {
        let preferring = |greed| RegexTraits { greed, ..RegexTraits::default() };
        let of_all = |greed, parts: &[Self]| parts.iter().fold(preferring(greed), |all, part| all.then(part.traits));
        let traits = match &shape {
            RegexShape::Character(_) | RegexShape::Constraint(_) => preferring(None),
            RegexShape::Sequence(parts) => of_all(None, parts),
            RegexShape::Alternatives(parts) => of_all(Some(Greed::Longest), parts),
            RegexShape::Group(_, inner) => RegexTraits { has_groups: true, ..inner.traits },
            RegexShape::Repeat(inner, ..) => inner.traits,
        };
        Self { shape, traits }
    }
}

impl RegexTree {
    /// This part under a quantifier, which has no `greed` if it is an exact count.
    pub(super) fn repeated(self, min: u32, max: Option<u32>, greed: Option<Greed>) -> Self {
        if max == Some(0) {
            return RegexShape::Sequence(Vec::new()).into();
        }
        let traits = RegexTraits { greed, ..RegexTraits::default() }.then(self.traits);
        Self { shape: RegexShape::Repeat(Box::new(self), min, max), traits }
    }

    /// Whether the expression tests for the end of a word, or has a class with the many ranges of Unicode's letters.
    pub(crate) fn needs_unicode_tables(&self) -> bool {
        /// `\S` and the classes that people write out have fewer ranges than this, and the letters have hundreds.
        const MAX_RANGES: usize = 32;
        match &self.shape {
            RegexShape::Character(set) => set.ranges().len() > MAX_RANGES,
            RegexShape::Constraint(look) => !matches!(look, Look::Start | Look::End | Look::StartLF | Look::EndLF),
            RegexShape::Sequence(parts) | RegexShape::Alternatives(parts) => {
                parts.iter().any(Self::needs_unicode_tables)
            }
            RegexShape::Group(_, inner) | RegexShape::Repeat(inner, ..) => inner.needs_unicode_tables(),
        }
    }

    /// The library's form of an expression that matches the same texts, or if it `is_for_ascii`, the same texts of ASCII.
    /// It is lazy, since only a match's start is wanted.
    pub(crate) fn to_hir(&self, is_for_ascii: bool) -> Hir {
        let to_hir = |part: &Self| part.to_hir(is_for_ascii);
        match &self.shape {
            RegexShape::Character(set) if is_for_ascii => {
                let mut ascii = ClassUnicode::new([ClassUnicodeRange::new('\0', '\x7f')]);
                ascii.intersect(set);
                Hir::class(Class::Unicode(ascii))
            }
            RegexShape::Character(set) => Hir::class(Class::Unicode(set.clone())),
            RegexShape::Constraint(look) => Hir::look(*look),
            RegexShape::Sequence(parts) => Hir::concat(parts.iter().map(to_hir).collect()),
            RegexShape::Alternatives(parts) => Hir::alternation(parts.iter().map(to_hir).collect()),
            RegexShape::Group(_, inner) => to_hir(inner),
            RegexShape::Repeat(inner, min, max) => {
                Hir::repetition(Repetition { min: *min, max: *max, greedy: false, sub: Box::new(to_hir(inner)) })
            }
        }
    }
}
