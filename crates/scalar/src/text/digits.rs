//! The templates of numbers, such as `FM9,990.00`, for `to_char` and `to_number`.

use deltaflow_model::{Code, Error, Result, Type};

use super::template::ordinal_suffix;
use crate::numeric::{Numeric, Rounding};
use crate::{errors, work};

/// One part of a template.
#[derive(Clone, Copy, PartialEq)]
enum NumberPlace {
    /// `9`, a digit that is left out if it is a leading zero.
    Nine,
    /// `0`, a digit that is always shown.
    Zero,
    /// `.` or `D`.
    Point,
    /// `,` or `G`.
    Comma,
    /// `S`, which puts the sign next to the digits.
    Sign,
    /// `MI`, `PL` or `SG`, with what it shows at its own position for a positive number and for a negative one.
    FixedSign(char, char),
    /// `PR`, which puts a negative number in angle brackets.
    Brackets,
    /// `TH` or `th`.
    Ordinal {
        is_upper_case: bool,
    },
    /// `FM`, which suppresses padding.
    Tight,
    /// `L`. The currency symbol of the C locale is a space.
    Currency,
    Literal(char),
}

const PATTERNS: [(&str, NumberPlace); 14] = [
    ("9", NumberPlace::Nine),
    ("0", NumberPlace::Zero),
    (".", NumberPlace::Point),
    ("D", NumberPlace::Point),
    (",", NumberPlace::Comma),
    ("G", NumberPlace::Comma),
    ("SG", NumberPlace::FixedSign('+', '-')),
    ("S", NumberPlace::Sign),
    ("MI", NumberPlace::FixedSign(' ', '-')),
    ("PL", NumberPlace::FixedSign('+', ' ')),
    ("PR", NumberPlace::Brackets),
    ("TH", NumberPlace::Ordinal { is_upper_case: true }),
    ("FM", NumberPlace::Tight),
    ("L", NumberPlace::Currency),
];
const UNSUPPORTED_PATTERNS: [&str; 6] = ["EEEE", "RN", "V", "B", "C", "SP"];

struct NumberTemplate {
    places: Vec<NumberPlace>,
    /// The digits before the point and after it, each with whether it is a `0`.
    whole: Vec<bool>,
    fraction: Vec<bool>,
}

/// Fails if no number could be printed by `template`.
pub(crate) fn check_number_template(template: &str) -> Result<()> {
    NumberTemplate::parse(template).map(drop)
}

pub(crate) fn format_number(number: Numeric, template: &str) -> Result<String> {
    let template = NumberTemplate::parse(template)?;
    let rounded = number.round(template.fraction.len() as i32, Rounding::Nearest);
    Ok(template.print(rounded.is_negative(), &rounded.abs().to_string()))
}

/// Prints a numeric `NaN`. With room for fewer than its three letters, it overflows as an infinite float does.
pub(crate) fn format_nan(template: &str) -> Result<String> {
    let template = NumberTemplate::parse(template)?;
    let has_ordinal = template.places.iter().any(|place| matches!(place, NumberPlace::Ordinal { .. }));
    match template.whole.len() {
        ..3 => Ok(template.print(false, "Infinity")),
        _ if has_ordinal && !template.has(NumberPlace::Point) => Err(errors::invalid_text(Type::Int4, "NaN")),
        _ => Ok(template.print(false, "NaN")),
    }
}

/// Prints a float of type `ty`, without the decimals that are beyond its precision.
pub(crate) fn format_float(float: f64, ty: Type, template: &str) -> Result<String> {
    let template = NumberTemplate::parse(template)?;
    let precision = if ty == Type::Float4 { f32::DIGITS } else { f64::DIGITS } as usize;
    let decimals = template.fraction.len().min(precision.saturating_sub(format!("{:.0}", float.abs()).len()));
    let digits = if float.is_infinite() { "Infinity".into() } else { format!("{:.decimals$}", float.abs()) };
    Ok(template.print(float < 0.0, &digits))
}

/// Reads the digits, the point and the sign of a number. Each place of the template stands for one character of the
/// text.
pub(crate) fn scan_number(text: &str, template: &str) -> Result<Option<Numeric>> {
    let template = NumberTemplate::parse(template)?;
    let mut rest = text.chars().peekable();
    let mut digits = String::new();
    let mut sign = None;
    let is_sign = |c: &char| matches!(c, '+' | '-');
    let is_filler = |c: &char| !c.is_ascii_digit() && !".,+-".contains(*c);
    let has_fixed_sign = template.places.iter().any(|place| matches!(place, NumberPlace::FixedSign(..)));
    for &place in &template.places {
        match place {
            NumberPlace::Nine | NumberPlace::Zero | NumberPlace::Point => {
                rest.next_if_eq(&' ');
                if sign.is_none() && digits.is_empty() {
                    sign = rest.next_if(|c| is_sign(c) || *c == '<' && template.has(NumberPlace::Brackets));
                }
                let decimals = digits.split_once('.').map(|(_, decimals)| decimals.len());
                let next = rest.next();
                let taken = next.filter(|next| match next {
                    '0'..='9' => decimals.is_none_or(|count| count < template.fraction.len()),
                    _ => *next == '.' && decimals.is_none() && template.has(NumberPlace::Point),
                });
                digits.extend(taken);
                // `S` finds a sign just after a digit, and the other patterns find one in a digit's place.
                if sign.is_none() && !matches!(&*digits, "" | ".") {
                    sign = match taken {
                        Some(_) => rest.next_if(|c| is_sign(c) && template.has(NumberPlace::Sign)),
                        None => next.filter(|c| is_sign(c) && has_fixed_sign),
                    };
                }
            }
            // With `FM`, PostgreSQL leaves the comma to the next place of a digit.
            NumberPlace::Comma if template.has(NumberPlace::Tight) => {}
            NumberPlace::Comma => drop(rest.next_if_eq(&',')),
            NumberPlace::FixedSign(positive, negative) => {
                let own = rest.next_if(|c| [positive, negative].contains(c) || is_filler(c));
                sign = own.filter(is_sign).or(sign);
            }
            NumberPlace::Currency => drop(rest.next_if(is_filler)),
            NumberPlace::Literal(_) => drop(rest.next()),
            NumberPlace::Sign | NumberPlace::Brackets | NumberPlace::Ordinal { .. } | NumberPlace::Tight => {}
        }
    }
    let is_negative = matches!(sign, Some('-' | '<'));
    let number = || Numeric::parse(&digits).map(|number| if is_negative { number.negate() } else { number });
    (!template.places.is_empty()).then(number).transpose()
}

impl NumberTemplate {
    fn parse(template: &str) -> Result<Self> {
        work::spend(100 * template.len());
        let mut places = Vec::new();
        let mut rest = template;
        let mut in_quotes = false;
        while let Some(first) = rest.chars().next() {
            let is_next =
                |pattern: &str| !in_quotes && (rest.starts_with(pattern) || rest.starts_with(&pattern.to_lowercase()));
            if let Some(pattern) = UNSUPPORTED_PATTERNS.into_iter().find(|pattern| is_next(pattern)) {
                return Err(Error::new(
                    Code::NotSupported,
                    format!("the pattern {pattern} is not supported for a number"),
                ));
            }
            let escaped =
                rest.strip_prefix('\\').and_then(|after| after.chars().next()).filter(|&next| in_quotes || next == '"');
            let (length, place) = match (PATTERNS.into_iter().find(|(pattern, _)| is_next(pattern)), escaped) {
                (Some((_, NumberPlace::Ordinal { .. })), _) => {
                    (2, Some(NumberPlace::Ordinal { is_upper_case: first == 'T' }))
                }
                (Some((pattern, place)), _) => (pattern.len(), Some(place)),
                (None, Some(escaped)) => (1 + escaped.len_utf8(), Some(NumberPlace::Literal(escaped))),
                (None, None) => (first.len_utf8(), (first != '"').then_some(NumberPlace::Literal(first))),
            };
            in_quotes ^= first == '"';
            places.extend(place);
            rest = &rest[length..];
        }

        let mut sides = places.split(|&place| place == NumberPlace::Point).map(|side| {
            Vec::from_iter(
                side.iter()
                    .filter(|place| matches!(place, NumberPlace::Nine | NumberPlace::Zero))
                    .map(|&place| place == NumberPlace::Zero),
            )
        });
        let [whole, fraction] = [(); 2].map(|()| sides.next().unwrap_or_default());
        let count = |wanted: fn(&NumberPlace) -> bool| places.iter().filter(|place| wanted(place)).count();
        let anchored_signs = count(|place| matches!(place, NumberPlace::Sign | NumberPlace::Brackets));
        if sides.next().is_some()
            || anchored_signs + count(|place| matches!(place, NumberPlace::FixedSign(..))).min(1) > 1
        {
            return Err(errors::invalid_argument("a template may have only one point and one kind of sign"));
        }
        drop(sides);
        Ok(Self { places, whole, fraction })
    }

    fn has(&self, place: NumberPlace) -> bool {
        self.places.contains(&place)
    }

    /// Prints a number, given the `digits` of its magnitude, which have been rounded to the template.
    fn print(&self, is_negative: bool, digits: &str) -> String {
        let is_tight = self.has(NumberPlace::Tight);
        let has_point = self.has(NumberPlace::Point);
        let (whole, decimals) = digits.split_once('.').unwrap_or((digits, ""));
        let overflows = whole.len() > self.whole.len();

        // Decide what each digit and the point show. A leading zero that is left out shows nothing.
        let needed = decimals
            .trim_end_matches('0')
            .len()
            .max(self.fraction.iter().rposition(|&is_zero| is_zero).map_or(0, |last| last + 1));
        let scale = decimals.len();
        let decimals = if is_tight && !overflows { &decimals[..needed.min(decimals.len())] } else { decimals };
        let first_zero = self.whole.iter().position(|&is_zero| is_zero).unwrap_or(self.whole.len());
        let whole =
            if whole == "0" && !self.fraction.is_empty() && !(is_tight && decimals.is_empty()) { "" } else { whole };
        let leading = (0..self.whole.len().saturating_sub(whole.len())).map(|at| (at >= first_zero).then_some('0'));
        let mut shown: Vec<Option<char>> = match overflows {
            true => [
                vec![Some('#'); self.whole.len()],
                Vec::from_iter(has_point.then_some(Some('.'))),
                vec![Some('#'); if whole == "Infinity" { self.fraction.len() } else { scale }],
            ]
            .concat(),
            false => {
                leading.chain(whole.chars().chain(has_point.then_some('.')).chain(decimals.chars()).map(Some)).collect()
            }
        };
        shown.truncate(self.whole.len() + usize::from(has_point) + self.fraction.len());

        // Decide what goes directly before the first thing that is shown, and directly after the last.
        let sign = if is_negative { "-" } else { "+" };
        let is_digit =
            |place: &NumberPlace| matches!(place, NumberPlace::Nine | NumberPlace::Zero | NumberPlace::Point);
        let sign_at = self.places.iter().position(|&place| place == NumberPlace::Sign);
        let sign_leads = sign_at
            .is_some_and(|at| self.places[..at].iter().filter(|place| is_digit(place)).count() < self.whole.len());
        let blank = if is_tight { "" } else { " " };
        let [before, after] = match () {
            () if sign_at.is_some() => {
                if sign_leads {
                    [sign, ""]
                } else {
                    ["", sign]
                }
            }
            () if self.has(NumberPlace::Brackets) => {
                if is_negative {
                    ["<", ">"]
                } else {
                    [blank; 2]
                }
            }
            () if self.places.iter().any(|place| matches!(place, NumberPlace::FixedSign(_, '-'))) => ["", ""],
            () => [if is_negative { sign } else { blank }, ""],
        };

        let first_shown = shown.iter().position(Option::is_some);
        let mut out = String::new();
        let mut at = 0;
        for place in &self.places {
            let follows_digit = at > 0 && shown.get(at - 1).is_some_and(|last| last.is_some_and(|last| last != '.'));
            match *place {
                // PostgreSQL's text ends here if the number was printed with no decimals.
                NumberPlace::Point if scale == 0 && !overflows => break,
                _ if is_digit(place) => {
                    out += if Some(at) == first_shown { before } else { "" };
                    out.extend(shown.get(at).and_then(|shown| shown.or(blank.chars().next())));
                    at += 1;
                    out += if at == shown.len() { after } else { "" };
                }
                NumberPlace::Currency => out.push(' '),
                NumberPlace::Comma => out += if follows_digit { "," } else { blank },
                NumberPlace::FixedSign(positive, negative) => {
                    out.extend(
                        Some(if is_negative { negative } else { positive }).filter(|&sign| sign != ' ' || !is_tight),
                    );
                }
                NumberPlace::Ordinal { is_upper_case } if !(is_negative || has_point || overflows) => {
                    let suffix = ordinal_suffix(whole[whole.len().saturating_sub(2)..].parse().unwrap_or(0));
                    out += &if is_upper_case { suffix.to_uppercase() } else { suffix.into() };
                }
                NumberPlace::Literal(literal) => out.push(literal),
                _ => {}
            }
        }
        out
    }
}
