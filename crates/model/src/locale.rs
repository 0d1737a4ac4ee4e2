//! What decides the meaning of times and of text in a statement, apart from the statement itself.
//!
//! Invariant: a definition records its [`Locale`], and is always bound with that one. The binder puts what it takes from
//! a locale into the expressions, so nothing after the binder needs one. See `journal/a-definition-keeps-its-locale.md`.

use serde::{Deserialize, Serialize};

/// The time zone, the date order and the default collation of a session, or of a definition that was made in one.
///
/// The default is what definitions had before release 0.5.0: UTC, the month first, and the collation `C`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Locale {
    /// The time zone, as `SHOW TimeZone` spells it. `None` stands for UTC.
    pub zone: Option<String>,
    /// The order of the numbers in a date such as `03/01/27`. `None` stands for the month first.
    pub date_order: Option<DateOrder>,
    /// Whether text without a `COLLATE` has the case mapping and the character classes of Unicode, and not those of `C`.
    pub is_unicode: bool,
}

/// The order of the numbers in a date that does not begin with a whole year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DateOrder {
    /// `03/01/27` is 3 January 2027.
    DayFirst,
    /// `03/01/27` is 1 March 2027.
    MonthFirst,
    /// `03/01/27` is 27 January 2003.
    YearFirst,
}

impl Locale {
    /// The locale of a session that has changed no setting.
    pub const STANDARD: Self = Self { zone: None, date_order: None, is_unicode: true };

    /// The name of the time zone.
    pub fn zone_name(&self) -> &str {
        self.zone.as_deref().unwrap_or("UTC")
    }

    /// The date order, as `DateStyle` names it.
    pub fn date_order_name(&self) -> &'static str {
        match self.date_order {
            Some(DateOrder::DayFirst) => "DMY",
            Some(DateOrder::YearFirst) => "YMD",
            Some(DateOrder::MonthFirst) | None => "MDY",
        }
    }
}
