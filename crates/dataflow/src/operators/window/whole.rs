//! Window functions of whole groups, with no state.

use deltaflow_ir::Framing;
use deltaflow_model::Chunk;
use deltaflow_state::{Groups, StateFormat};

use super::output;
use super::stretch::Stretch;

/// Each copy of each row of some small `groups`, in the order of their `format`, followed by the values of the calls.
pub(in crate::operators) fn evaluate(framing: &Framing, format: &StateFormat, groups: &Groups) -> Chunk {
    let stretch = Stretch::new(framing, format, groups, [false; 2]);
    output(&stretch.state(0..stretch.len(), None), framing.calls.len())
}
