//! Reads one subscriber's answer out of the changes of a live query's view.

use std::collections::BTreeMap;

use deltaflow_catalog::LiveQuery;
use deltaflow_dataflow::Changes;
use deltaflow_model::{Chunk, Code, CommitTime, Diff, Error, Value, ValueRef};

/// The changes of the answer for `values`, from the first time `after` its subscription until it is no longer maintained,
/// and whether some error among them could not be traced to those values.
pub(crate) fn answer_for(
    values: &[Value],
    after: CommitTime,
    view: &BTreeMap<CommitTime, Changes>,
) -> (BTreeMap<CommitTime, Changes>, bool) {
    let all_known = (1 << values.len()) - 1;
    let mut answer = BTreeMap::new();
    let mut has_shared_errors = false;
    let mut errors = Vec::new();
    let mut unsent = Vec::new();
    let mut leases = 0;
    let mut size = 0;
    for (&time, Changes { rows, errors: inherited }) in view {
        let kind_column = rows.width() - 2;
        let kind = |row: usize| rows.column(kind_column).words()[row];
        let agrees = |row, known: i64| {
            values
                .iter()
                .enumerate()
                .all(|(at, value)| known & (1 << at) == 0 || rows.column(at).get(row) == value.as_ref())
        };
        let of_kind = |wanted| rows.filter(|row| kind(row) == wanted && agrees(row, all_known));

        errors.extend(inherited.iter().cloned());
        for row in (0..rows.len()).filter(|&row| kind(row) >= 0 && agrees(row, kind(row))) {
            let ValueRef::Bytes(message) = rows.column(kind_column + 1).get(row) else {
                panic!("an error has a message")
            };
            errors.push((rows.diffs()[row], Error::new(Code::InvalidText, String::from_utf8_lossy(message))));
            has_shared_errors |= kind(row) != all_known;
        }
        let changes = of_kind(LiveQuery::ROW).project(values.len()..kind_column);
        size += changes.diffs().iter().sum::<Diff>();
        leases += of_kind(LiveQuery::MAINTAINED).diffs().iter().sum::<Diff>();
        unsent.push(changes);
        match leases {
            _ if time <= after => {}
            1 => {
                // An answer opens with the errors that stand then, whichever of them came and went before.
                if answer.is_empty() {
                    errors = summed(errors);
                }
                let rows = Chunk::concat(&std::mem::take(&mut unsent)).consolidate().sort(&[]);
                answer.insert(time, Changes { rows, errors: std::mem::take(&mut errors) });
            }
            0 => {
                assert_eq!(size, 0, "an answer has rows at {time}, when it has no lease");
                if !answer.is_empty() {
                    break;
                }
            }
            _ => panic!("an answer is marked as maintained {leases} times at {time}"),
        }
    }
    (answer, has_shared_errors)
}

/// Adds up the changes to each error, in the order of their messages, and leaves out those that cancel.
fn summed(changes: Vec<(Diff, Error)>) -> Vec<(Diff, Error)> {
    let mut sums = BTreeMap::new();
    for (diff, error) in changes {
        sums.entry(error.message.clone()).or_insert((0, error)).0 += diff;
    }
    sums.into_values().filter(|(diff, _)| *diff != 0).collect()
}
