//! Limits the size of a statement's relation, so that code which walks it may recurse and will finish in time.

use deltaflow_ir::Relation;
use deltaflow_model::Result;
use deltaflow_scalar::Expr;

use crate::errors::{too_complex, too_deep};

const MAX_HEIGHT: usize = 200;
const MAX_OPERATORS: usize = 5_000;
const MAX_WIDTH: usize = 4_000;

/// Refuses a relation that is too tall, too wide or of too many operators.
pub(crate) fn check_size(relation: &Relation) -> Result<()> {
    check_dimensions(relation)?;
    if relation.parts().len() > MAX_OPERATORS {
        return Err(too_complex(format!("It needs more than {MAX_OPERATORS} operators.")));
    }
    Ok(())
}

/// The part of [`check_size`] that takes constant time, for each step of a long chain.
pub(crate) fn check_dimensions(relation: &Relation) -> Result<()> {
    if relation.height() > MAX_HEIGHT {
        Err(too_deep())
    } else if relation.width() > MAX_WIDTH {
        Err(too_complex(format!("It needs rows of more than {MAX_WIDTH} columns.")))
    } else {
        Ok(())
    }
}

/// The number of nodes in the expression's tree.
pub(crate) fn size(expr: &Expr) -> usize {
    1 + expr.children().map(size).sum::<usize>()
}
