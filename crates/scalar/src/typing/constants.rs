//! Checks the constant templates, patterns, flags and zones of a call when the call is bound.
//!
//! Such an argument fails for every row or for none. If it were checked only when a row arrives, a view over an empty
//! table would be accepted and then broken by its first row. Units and flags need no line here: they must be
//! constant, and are taken apart when the call is built.

use deltaflow_model::{Result, Type};

use crate::regex::RegexSource;
use crate::zones::Zone;
use crate::{Expr, Function, Interval, TextFunction, TimeFunction, eval, text};

/// Fails if a constant among the `arguments` would make `function` fail for every row.
pub(super) fn check_constants(function: Function, arguments: &[Expr]) -> Result<()> {
    use TextFunction::*;
    use TimeFunction::*;
    let folded = |index: usize| arguments.get(index).map(|argument| argument.clone().fold());
    let constant = |index: usize| folded(index)?.as_text().map(str::to_owned);
    let check = |index: usize, check: &dyn Fn(&str) -> Result<()>| constant(index).map_or(Ok(()), |text| check(&text));
    match function {
        Function::Text(Like | Ilike) | Function::UnicodeText(Ilike) if arguments.len() == 2 => {
            check(1, &|pattern| eval::check_like(pattern, None))
        }
        Function::Text(Like | Ilike) | Function::UnicodeText(Ilike) => {
            check(2, &|escape| eval::check_like(&constant(1).unwrap_or_default(), Some(escape)))
        }
        _ if let Some((function, alphabet)) = function.of_text().filter(|(function, _)| function.takes_regex()) => {
            check(1, &|pattern| eval::check_regex(RegexSource::of(function, alphabet, pattern)))
        }
        Function::Text(FormatNumber | ToNumber) => check(1, &text::check_number_template),
        Function::Time(ToChar) if arguments[0].ty() == Type::Interval => {
            check(1, &|template| text::format_interval(Interval::default(), template).map(drop))
        }
        // Stand-ins for the values show whether the template is valid, and whether there are enough of them.
        Function::Text(Format) => check(0, &|template| {
            let values = arguments[1..].iter().map(|_| Expr::bigint(1));
            let arguments = [Expr::Literal(template.into(), Type::Text)].into_iter().chain(values).collect();
            Expr::Call(function, arguments, Type::Text).evaluate_constant().map(drop)
        }),
        Function::Time(FromChar) => check(1, &text::check_scan_template),
        Function::Time(InZone | TruncInZone(_)) => check(1, &|zone| Zone::named(zone).map(drop)),
        Function::Time(DateBin) => {
            folded(0).and_then(|stride| stride.as_interval()).map_or(Ok(()), |stride| eval::stride(stride).map(drop))
        }
        _ => Ok(()),
    }
}
