//! Constant folding.
//!
//! Invariant: a folded expression has the same type, and the same value for every row on which the original succeeds. A
//! constant that fails is left as it is, since it may be in a branch that no row takes.

use deltaflow_model::{Type, Value};

use crate::{Expr, Function};

impl Expr {
    /// Computes the parts that are constant, unless they fail, and simplifies the logic around them.
    pub fn fold(mut self) -> Self {
        self.rewrite(&mut |part| *part = std::mem::replace(part, Self::Now).fold_top());
        self
    }

    /// Folds only the outermost operation. The subexpressions must already be folded.
    pub(crate) fn fold_top(self) -> Self {
        match self {
            Self::And(terms) => fold_connective(false, Self::and, terms),
            Self::Or(terms) => fold_connective(true, Self::or, terms),
            Self::Case(branches, otherwise) => fold_case(branches, *otherwise),
            Self::Coalesce(choices) => fold_coalesce(choices),
            Self::Call(_, ref arguments, ty) if arguments.iter().all(Self::is_literal) => {
                self.evaluate_constant().map_or(self, |value| Self::Literal(value, ty))
            }
            Self::Call(_, _, ty) if self.propagates_null(&|_| false) => Self::null(ty),
            Self::Call(Function::RecordField(position), ref record, ty)
                if let Self::Call(Function::Record, fields, _) = &record[0]
                    && let Some(field) = fields.get(usize::from(position)).filter(|field| field.ty() == ty) =>
            {
                field.clone()
            }
            Self::Call(Function::Not, mut negated, _) => fold_not(negated.remove(0)),
            Self::Call(Function::Cast, mut arguments, ty) if arguments[0].ty() == ty => arguments.remove(0),
            _ => self,
        }
    }

    pub(crate) fn is_literal(&self) -> bool {
        matches!(self, Self::Literal(..))
    }
}

fn fold_connective(decisive: bool, connect: impl Fn(Vec<Expr>) -> Expr, mut terms: Vec<Expr>) -> Expr {
    terms.retain(|term| *term != Expr::boolean(!decisive));
    if terms.contains(&Expr::boolean(decisive)) {
        Expr::boolean(decisive)
    } else if terms.is_empty() {
        Expr::boolean(!decisive)
    } else {
        connect(terms)
    }
}

/// Pushes a negation inwards. That exposes comparisons and conjuncts at the top, where the planner looks for them.
fn fold_not(negated: Expr) -> Expr {
    match negated {
        Expr::Literal(..) => (!negated).fold_top(),
        Expr::Call(Function::Not, mut twice, _) => twice.remove(0),
        Expr::Call(Function::Compare(comparison), sides, _) => {
            Expr::Call(Function::Compare(comparison.negated()), sides, Type::Bool)
        }
        Expr::And(terms) => Expr::or(terms.into_iter().map(fold_not)),
        Expr::Or(terms) => Expr::and(terms.into_iter().map(fold_not)),
        _ => !negated,
    }
}

fn fold_case(branches: Vec<(Expr, Expr)>, mut otherwise: Expr) -> Expr {
    let mut open = Vec::new();
    for (condition, result) in branches {
        if condition == Expr::boolean(true) {
            otherwise = result;
            break;
        } else if !condition.is_literal() {
            open.push((condition, result));
        }
    }
    if open.is_empty() { otherwise } else { Expr::Case(open, Box::new(otherwise)) }
}

fn fold_coalesce(mut choices: Vec<Expr>) -> Expr {
    let ty = choices[0].ty();
    choices.retain(|choice| !matches!(choice, Expr::Literal(Value::Null, _)));
    if let Some(certain) = choices.iter().position(Expr::is_literal) {
        choices.truncate(certain + 1);
    }
    if choices.len() > 1 { Expr::Coalesce(choices) } else { choices.pop().unwrap_or(Expr::null(ty)) }
}
