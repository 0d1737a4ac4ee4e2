//! The kinds of value in generated tables. Each has few values, so that rows collide, tie and join.

use deltaflow_model::CommitTime;
use deltaflow_scalar::text;
use deltaflow_tests::dice::Dice;

/// When every script begins: five seconds before a new year, so that buckets of every size roll over.
pub(crate) const START: CommitTime = CommitTime(1_798_761_595_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Small enough for any arithmetic.
    Int,
    /// Near the ends of a bigint, so that sums overflow one.
    Huge,
    /// A numeric with two decimals.
    Money,
    /// A numeric of any scale. Where `1.0` and `1.00` are one group, SQL lets either stand for it.
    Number,
    /// A multiple of a quarter, so that PostgreSQL's sums are as exact as ours.
    Float,
    Text,
    Bool,
    Time,
    Date,
    /// An interval. Likewise, `1 day` may stand for `24 hours`.
    Span,
}

impl Kind {
    pub(crate) fn random(dice: &Dice) -> Self {
        use Kind::*;
        match dice.roll(10) {
            0..4 => Int,
            4..6 => Text,
            6 => Time,
            _ => dice.pick(&[Huge, Money, Number, Float, Bool, Date, Span]),
        }
    }

    /// The kind whose name `text` begins with.
    pub(crate) fn named(text: &str) -> Option<Self> {
        use Kind::*;
        [Int, Huge, Money, Number, Float, Text, Bool, Time, Date, Span]
            .into_iter()
            .find(|kind| text.starts_with(&format!("{kind:?}|")))
    }

    /// Whether values of the two kinds can be compared, and are ever equal.
    pub(crate) fn meets(self, other: Self) -> bool {
        self == other || [self, other].iter().all(|kind| matches!(kind, Self::Int | Self::Money | Self::Number))
    }

    pub(crate) fn column_type(self, dice: &Dice) -> &'static str {
        match self {
            Self::Int => dice.pick(&["int", "bigint"]),
            Self::Text => dice.pick(&["text", "text", "varchar(40)"]),
            _ => self.type_name(),
        }
    }

    pub(crate) fn type_name(self) -> &'static str {
        match self {
            Self::Int => "int",
            Self::Huge => "bigint",
            Self::Money => "numeric(12,2)",
            Self::Number => "numeric",
            Self::Float => "float8",
            Self::Text => "text",
            Self::Bool => "boolean",
            Self::Time => "timestamptz",
            Self::Date => "date",
            Self::Span => "interval",
        }
    }

    /// One of about `variety` values, if the kind has so many. The first few are the likeliest.
    pub(crate) fn value(self, dice: &Dice, variety: usize, now: CommitTime) -> String {
        const TEXTS: [&str; 6] = ["a", "b", "a text that is too long 1", "", "a text that is too long 2", "é"];
        let n = dice.roll(variety).min(dice.roll(2 * variety));
        let signed = if n % 4 == 3 { -(n as i64) / 3 } else { n as i64 };
        match self {
            Self::Int => signed.to_string(),
            Self::Huge => [i64::MAX - n as i64, 1, i64::MIN + n as i64, 1 << 32][n % 4].to_string(),
            Self::Money => format!("{:.2}", signed as f64 * 0.75),
            Self::Number => format!("{:.*}", 1 + dice.roll(3), signed as f64 * 0.5),
            Self::Float if dice.percent(4) => dice.pick(&["NaN", "Infinity", "-Infinity"]).into(),
            Self::Float => (signed as f64 * 0.25).to_string(),
            Self::Text => TEXTS.get(n).map_or_else(|| format!("{}{n}", TEXTS[n % 3]), |&text| text.into()),
            Self::Bool => n.is_multiple_of(2).to_string(),
            Self::Time => instant(dice, now),
            Self::Date => dice.pick(&["2026-12-31", "2027-01-01", "2027-01-02", "2026-02-28"]).into(),
            Self::Span => dice.pick(&["1 second", "3 seconds", "-2 seconds", "0", "1 day", "24 hours"]).into(),
        }
    }

    pub(crate) fn literal(self, dice: &Dice) -> String {
        let value = self.value(dice, 4, START.saturating_add(std::time::Duration::from_secs(10)));
        match self {
            Self::Int | Self::Money | Self::Number => format!("({value})"),
            Self::Bool => value,
            _ => format!("'{value}'::{}", self.type_name()),
        }
    }
}

/// Late or early by some whole seconds, as most ticks are, or else just beside them.
fn instant(dice: &Dice, now: CommitTime) -> String {
    let second = now.0 as i64 / 1000 + if dice.percent(70) { dice.within(-3..=2) } else { dice.within(-25..=12) };
    let mut out = Vec::new();
    text::print_rfc3339(second * 1_000_000 + dice.pick(&[0, 0, 0, 0, 0, 1, -1, 1000, -1000, 500_000]), &mut out);
    String::from_utf8(out).expect("a timestamp is ASCII")
}
