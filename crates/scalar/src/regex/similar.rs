//! Restates a pattern of `SIMILAR TO` as a regular expression.
//!
//! Invariant: the result is the text that PostgreSQL's `similar_to_escape` gives.

use deltaflow_model::Result;

use crate::errors;
use crate::eval::check_growth;

/// Translates `pattern`. The part between two escaped double quotes becomes the only capture group, and what comes
/// before that group matches as little as it can.
pub(crate) fn from_similar(pattern: &str, escape: Option<char>) -> Result<String> {
    let mut regex = String::from("^(?:");
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    // Brackets nest, as in `[[:digit:]_]`. The outermost pair begins at the byte `opened_at` of the result.
    let mut open_brackets = 0;
    let mut opened_at = 0;
    let mut chars = pattern.chars();
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => match chars.next() {
                Some('"') if open_brackets == 0 => {
                    let too_many = || errors::invalid_argument("a pattern may have at most two escaped double quotes");
                    regex += separators.next().ok_or_else(too_many)?;
                }
                escaped => regex.extend(escaped.into_iter().flat_map(|escaped| ['\\', escaped])),
            },
            '\\' => regex += r"\\",
            '[' => {
                if open_brackets == 0 {
                    opened_at = regex.len();
                }
                open_brackets += 1;
                regex.push(c);
            }
            _ if open_brackets > 0 => {
                // A `]` that comes first is a member of the set.
                open_brackets -= usize::from(c == ']' && !matches!(&regex[opened_at..], "[" | "[^"));
                regex.push(c);
            }
            '%' => regex += ".*",
            '_' => regex.push('.'),
            '(' => regex += "(?:",
            '.' | '^' | '$' => regex.extend(['\\', c]),
            _ => regex.push(c),
        }
    }
    check_growth(regex.len() - pattern.len().min(regex.len())).map(|()| regex + ")$")
}
