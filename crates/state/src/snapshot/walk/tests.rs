//! Compares walks with a sorted list of the rows.

use deltaflow_model::{CommitTime, RowOrder};

use super::*;
use crate::{Arrangement, MemoryBudget, StateFormat};

#[test]
fn a_walk_from_any_place_passes_the_rows_in_order() {
    for seed in 0..24 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let layouts = [0, 1, 2].map(|bit| [Layout::Word, Layout::Bytes][(seed >> bit) as usize % 2]);
        let order = SortKey { column: 1, descending: random.bool(), nulls_first: random.bool() };
        let format = StateFormat::ordered(&layouts, &[0], &[order]);
        let state = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
        let format = state.format();

        // Zero shares its rank with null, the extreme words share their leads with it, and all long strings have one lead.
        let mut random_row = || {
            [(0, 3), (1, 3000), (2, 3)].map(|(column, count)| match (random.i64(-1..count), layouts[column]) {
                (-1, _) => Value::Null,
                (number, _) if number % 100 == 99 => Value::Null,
                (number, Layout::Word) if number % 100 == 98 => Value::Word([i64::MIN, i64::MAX][random.usize(..2)]),
                (number, Layout::Word) => Value::Word(number),
                (number, Layout::Bytes) => format!("{number:0$}", 20 * (number as usize % 2)).as_str().into(),
            })
        };
        let mut held = Vec::new();
        for (time, count) in (1..).zip([14_000, 3_000, 500, 80, 10, 1]) {
            let deleted = held.split_off(held.len().saturating_sub(count / 2));
            let added = Vec::from_iter((0..count).map(|_| random_row()));
            let changes = deleted.iter().map(|row| (row, -1)).chain(added.iter().map(|row| (row, 1)));
            state.apply(CommitTime(time), &Chunk::from_rows(&layouts, changes));
            held.extend(added);
        }

        let sorted = |rows: &[[Value; 3]]| format.sort(&Chunk::from_rows(&layouts, rows.iter().map(|row| (row, 1))));
        let all = sorted(&held).rows;
        let origins = format.groups(sorted(&Vec::from_iter((0..8).map(|_| random_row()))));
        let [keys, order] = [format.key_terms(), &format.order].map(|by| RowOrder::new(&all, &origins.rows, by));
        let snapshot = state.latest();
        let mut walk = snapshot.walk(&origins);
        for group in 0..origins.len() {
            walk.turn_to(group);
            for origin in origins.rows_of(group) {
                walk.seek(2, |column| origins.rows.column(column).get(origin));
                for direction in [WalkDirection::Backward, WalkDirection::Forward] {
                    let is_backward = direction == WalkDirection::Backward;
                    let mut walked = Vec::from_iter(std::iter::from_fn(|| walk.step(direction)));
                    walked.retain(|row| row.copies != 0);
                    if is_backward {
                        walked.reverse();
                    }
                    let is_passed = |row| keys.equal(row, origin) && order.compare(row, origin).is_lt() == is_backward;
                    assert!(walk.rows(&walked) == all.filter(is_passed), "seed {seed} differs going {direction:?}");
                }
            }
        }
    }
}
