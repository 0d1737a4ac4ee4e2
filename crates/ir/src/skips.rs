//! Marks the places at which a view with `on_error = 'skip'` leaves out the rows that would fail, and finds them again.
//!
//! A *skip* is a condition that no expression of a list fails. It is a whole filter, or a term of a join's condition.
//!
//! Invariant: nothing else in a bound query has that form. See `journal/skipping-rows-that-fail.md`.

use deltaflow_model::{Error, Type};
use deltaflow_scalar::{Expr, Function};

use crate::{JoinType, Operator, Relation};

/// One place at which rows are left out.
pub struct Skip {
    /// The rows that arrive there.
    pub input: Relation,
    /// The expressions over those rows, of which none may fail.
    pub exprs: Vec<Expr>,
}

impl Skip {
    /// The condition that none of the `exprs` fails. Each must be able to, and none may mention `now()`.
    pub fn condition(exprs: impl IntoIterator<Item = Expr>) -> Expr {
        Expr::Coalesce(exprs.into_iter().map(Expr::failure).collect()).test_null()
    }

    /// A relation without rows, which raises [`Error::skipped_row`] for each row that is left out.
    pub fn tally(&self) -> Relation {
        let Error { code, message, .. } = Error::skipped_row();
        let passes = Self::condition(self.exprs.iter().cloned());
        let message = Expr::Literal(message.as_str().into(), Type::Text);
        let if_failing = Expr::Case(vec![(passes.clone(), Expr::null(Type::Text))], Box::new(message));
        let raise = Expr::Call(Function::Raise(code), vec![if_failing], Type::Bool);
        self.input.clone().filter(Expr::and([!passes, raise])).project(Vec::new())
    }
}

impl Relation {
    /// The skips in the relation, without those of the materialized views that it reads.
    pub fn skips(&self) -> Vec<Skip> {
        let of_part = |part: &Self| match part.operator() {
            Operator::Filter { input, predicate } => Some(Skip { input: input.clone(), exprs: guarded_by(predicate)? }),
            Operator::Join { left, right, on: Expr::And(terms), .. } => {
                // The terms before it choose the pairs, and cannot fail.
                let (at, exprs) = terms.iter().enumerate().find_map(|(at, term)| Some((at, guarded_by(term)?)))?;
                let on = Expr::and(terms[..at].iter().cloned().chain([Expr::boolean(true)]));
                Some(Skip { input: left.clone().join(right.clone(), JoinType::Inner, on), exprs })
            }
            _ => None,
        };
        self.parts().into_iter().filter_map(of_part).collect()
    }
}

/// The expressions of a [`Skip::condition`].
fn guarded_by(condition: &Expr) -> Option<Vec<Expr>> {
    let Expr::Call(Function::IsNull, operands, _) = condition else { return None };
    let Expr::Coalesce(failures) = &operands[0] else { return None };
    let expr = |it: &Expr| if let Expr::Call(Function::Failure, of, _) = it { Some(of[0].clone()) } else { None };
    failures.iter().map(expr).collect()
}
