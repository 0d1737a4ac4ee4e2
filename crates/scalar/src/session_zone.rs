//! Says which casts and calls PostgreSQL computes in the session's time zone. Here that is always UTC.
//!
//! A printed `timestamptz` states its offset, and so means the same in any zone.

use deltaflow_model::Type::{self, Date, Time, Timestamp, TimestampTz};

use crate::{Expr, Unit, text};

/// Whether reading `text` as a value of type `to` takes the zone.
pub fn is_in_text(text: &str, to: Type) -> bool {
    match to {
        TimestampTz => text::lacks_zone(text),
        _ => to.element() == Some(TimestampTz) && text.split(['{', ',', '"', '}']).any(text::lacks_zone),
    }
}

/// Whether a cast of `value` takes the zone.
pub fn is_in_cast(value: &Expr, to: Type) -> bool {
    match [value.ty(), to].map(|ty| ty.element().unwrap_or(ty)) {
        _ if is_null(value) => false,
        [TimestampTz, Date | Time | Timestamp] | [Date | Timestamp, TimestampTz] => true,
        [Type::Text | Type::Varchar(_) | Type::Char(_), TimestampTz] => {
            value.as_text().is_none_or(|text| is_in_text(text, to))
        }
        _ => false,
    }
}

/// Whether the overload of the function or operator `name` that has these `parameters` takes the zone.
pub fn is_in_call(name: &str, arguments: &[Expr], parameters: &[Type]) -> bool {
    // A comparison has overloads for both kinds of timestamp together, so its parameters say nothing of the zone.
    if matches!(name, "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" | "is not distinct from" | "nullif" | "in")
        && parameters.contains(&TimestampTz)
    {
        return arguments.iter().any(|value| value.ty() == TimestampTz)
            && arguments.iter().any(|value| is_in_cast(value, TimestampTz));
    }
    let unit = || arguments[0].as_text().and_then(Unit::parse);
    let by_itself = match (name, parameters) {
        ("+" | "-" | "generate_series", [TimestampTz, .., Type::Interval]) => {
            may_count_days(&arguments[arguments.len() - 1])
        }
        ("+", [Type::Interval, TimestampTz]) => may_count_days(&arguments[0]),
        ("date_trunc", [_, TimestampTz]) => unit().is_some_and(|unit| unit > Unit::Minute),
        ("extract" | "date_part", [_, TimestampTz]) => {
            unit().is_none_or(|unit| unit >= Unit::Minute && unit != Unit::Epoch)
        }
        ("to_timestamp", [_, _]) => {
            arguments[1].as_text().is_none_or(|template| !template.to_lowercase().contains("tzh"))
        }
        ("age" | "date" | "to_char", [TimestampTz, ..]) | ("make_timestamptz", [.., Type::Float8]) => true,
        _ => false,
    };
    by_itself && !arguments.iter().any(is_null)
        || arguments.iter().zip(parameters).any(|(value, &to)| is_in_cast(value, to))
}

/// Whether an interval may have days or months, whose length depends on where they are counted.
fn may_count_days(span: &Expr) -> bool {
    let span = span.clone().fold();
    !is_null(&span) && span.as_interval().is_none_or(|span| span.months != 0 || span.days != 0)
}

fn is_null(value: &Expr) -> bool {
    *value == Expr::null(value.ty())
}
