//! The overloads of the functions that the binder builds itself, because they are not one expression over their arguments.

use deltaflow_model::Type::{self, Int4, Int8, Interval, Numeric, Time, Timestamp, TimestampTz};
use itertools::iproduct;

/// The parameters of each overload of `name`, as PostgreSQL has them.
pub(super) fn overloads(name: &str) -> Vec<Vec<Type>> {
    match name {
        "generate_series" => {
            let numbers = iproduct!([Int4, Int8, Numeric(None)], [2, 3]).map(|(ty, count)| vec![ty; count]);
            numbers.chain([Timestamp, TimestampTz].map(|ty| vec![ty, ty, Interval])).collect()
        }
        "overlaps" => {
            let periods =
                |ty| iproduct!([ty, Interval], [ty, Interval]).map(move |(this, that)| vec![ty, this, ty, that]);
            [Time, Timestamp, TimestampTz].into_iter().flat_map(periods).collect()
        }
        _ => unreachable!("{name} is not a special form"),
    }
}
