//! Derives bounds for a band join from a test of a prefix, such as `zip LIKE prefix || '%'`.
//!
//! Texts are compared by their bytes, so those that begin with a prefix lie between the prefix itself and the prefix
//! followed by a character that none of them has. The original term still tests each pair that is found.

use deltaflow_model::Type;
use deltaflow_scalar::{Comparison, Expr, Function, TextFunction};

use crate::exprs::call;

/// The greatest character. It is replaced by the one before it in both texts, which keeps one a prefix of the other.
const LAST_CHARACTER: &str = "\u{10FFFF}";
const NEXT_TO_LAST_CHARACTER: &str = "\u{10FFFE}";

/// Comparisons that are true whenever `term` is.
pub(super) fn bounds_of_prefix(term: &Expr) -> Option<[Expr; 2]> {
    let Expr::Call(Function::Text(function), operands, _) = term else { return None };
    let literal = |text: &str| Expr::Literal(text.into(), Type::Text);
    let texts = match (function, &operands[..]) {
        (TextFunction::StartsWith, [text, prefix]) => [text.clone(), prefix.clone()],
        // Only the part before the first wildcard or escape is sure to be matched as it is written.
        (TextFunction::Like, [text, Expr::Call(Function::Text(TextFunction::Append), parts, _)]) => {
            let first = Expr::Literal(1.into(), Type::Int4);
            let before = |text, special| Expr::call("split_part", vec![text, literal(special), first.clone()]).ok();
            let start = Some(parts[0].clone()).filter(|it| !it.any(&|part| matches!(part, Expr::Literal(..))))?;
            [text.clone(), ["%", "_", "\\"].into_iter().try_fold(start, before)?]
        }
        _ => return None,
    };
    texts.iter().all(|text| matches!(text.ty(), Type::Text | Type::Varchar(_))).then_some(())?;
    let [text, prefix] =
        texts.map(|it| call("replace", [it, literal(LAST_CHARACTER), literal(NEXT_TO_LAST_CHARACTER)]));
    let end = call("||", [prefix.clone(), literal(LAST_CHARACTER)]);
    Some([text.clone().compare(Comparison::Ge, prefix), text.compare(Comparison::Lt, end)])
}
