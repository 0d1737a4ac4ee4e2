//! Bounds what a statement may build, so that whoever walks a relation may recurse, and will finish.

use std::collections::HashMap;

use deltaflow_model::Result;
use deltaflow_plan::Relation;
use deltaflow_scalar::Expr;

use crate::errors::{too_complex, too_deep};

const MAX_HEIGHT: usize = 200;
const MAX_OPERATORS: usize = 5_000;
const MAX_WIDTH: usize = 4_000;

pub(crate) fn check_size(relation: &Relation) -> Result<()> {
    let mut heights: HashMap<&Relation, usize> = HashMap::new();
    for part in relation.parts() {
        let below = part.operator().inputs().into_iter().map(|input| heights[input]).max();
        heights.insert(part, below.unwrap_or(0) + 1);
    }
    if heights[relation] > MAX_HEIGHT {
        Err(too_deep())
    } else if heights.len() > MAX_OPERATORS {
        Err(too_complex(format!("It needs more than {MAX_OPERATORS} operators.")))
    } else if relation.width() > MAX_WIDTH {
        Err(too_complex(format!("It needs rows of more than {MAX_WIDTH} columns.")))
    } else {
        Ok(())
    }
}

/// How many parts the expression has.
pub(crate) fn size(expr: &Expr) -> usize {
    1 + expr.children().map(size).sum::<usize>()
}
