//! Checks the constant templates, patterns, flags and zones of a call when the call is bound.
//!
//! Such an argument fails for every row or for none. If it were checked only when a row arrives, a view over an empty
//! table would be accepted and then broken by its first row. Units and the template of `format` need no line here:
//! they must be constant, and are taken apart when the call is built.

use deltaflow_model::Result;

use crate::zones::Zone;
use crate::{Expr, Function, TextFunction, TimeFunction, eval, text};

/// Fails if a constant among the `arguments` would make `function` fail for every row.
pub(super) fn check_constants(function: Function, arguments: &[Expr]) -> Result<()> {
    use TextFunction::*;
    use TimeFunction::*;
    let folded = |index: usize| arguments.get(index).map(|argument| argument.clone().fold());
    let constant = |index: usize| folded(index)?.as_text().map(str::to_owned);
    let check = |index: usize, check: &dyn Fn(&str) -> Result<()>| constant(index).map_or(Ok(()), |text| check(&text));
    match function {
        Function::Text(Like | Ilike) if arguments.len() == 2 => check(1, &|pattern| eval::check_like(pattern, None)),
        Function::Text(Like | Ilike) => {
            check(2, &|escape| eval::check_like(&constant(1).unwrap_or_default(), Some(escape)))
        }
        Function::Text(Matches | Matched | RegexpMatch | RegexpSubstr | RegexpCount | RegexpSplit) => {
            check(1, &|pattern| eval::check_regex(pattern, false))
        }
        Function::Text(MatchesAnyCase) => check(1, &|pattern| eval::check_regex(pattern, true)),
        Function::Text(RegexpReplace) => {
            check(3, &eval::check_replace_flags)?;
            check(1, &|pattern| eval::check_regex(pattern, constant(3).is_some_and(|flags| flags.contains('i'))))
        }
        Function::Text(FormatNumber) => check(1, &text::check_number_template),
        Function::Time(FromChar) => check(1, &text::check_scan_template),
        Function::Time(InZone | TruncInZone(_)) => check(1, &|zone| Zone::named(zone).map(drop)),
        Function::Time(DateBin) => {
            folded(0).and_then(|stride| stride.as_interval()).map_or(Ok(()), |stride| eval::stride(stride).map(drop))
        }
        _ => Ok(()),
    }
}
