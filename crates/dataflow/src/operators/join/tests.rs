use deltaflow_model::Value;
use deltaflow_model::work::{Work, WorkAccount, WorkCounts};
use deltaflow_state::Arrangement;

use super::*;

/// A value, and then the two columns of the key.
const LAYOUTS: [Layout; 3] = [Layout::Bytes, Layout::Bytes, Layout::Word];

/// A join, and the arrangements that it reads.
struct JoinRig {
    sides: [Arrangement; 2],
    join: JoinOperator,
    time: CommitTime,
}

/// The rows that some pairs of a key and a value stand for.
fn rows(changes: impl IntoIterator<Item = ([i64; 2], Diff)>) -> Chunk {
    let text = |number: i64| match number % 3 {
        _ if number == 0 => Value::Null,
        1 => number.to_string().as_str().into(),
        _ => format!("too long to be inline: {number}").as_str().into(),
    };
    let row = |[key, value]: [i64; 2]| [text(value), text(key % 4), Value::Word(key / 4)];
    Chunk::from_rows(&LAYOUTS, changes.into_iter().map(|(change, diff)| (row(change), diff)))
}

fn checksum(pieces: impl Iterator<Item = Chunk>) -> u64 {
    pieces.map(|piece| piece.checksum()).fold(0, u64::wrapping_add)
}

impl JoinRig {
    fn new(kind: JoinKind, budget_bytes: usize) -> Self {
        let side =
            || Arrangement::new(StateFormat::multiset(&LAYOUTS, &[2, 1]), &MemoryBudget::unbounded(), CommitTime(0));
        let sides = [side(), side()];
        let [left, right] = sides.each_ref().map(|side| side.reader(CommitTime(0)));
        let memory = MemoryBudget::new(budget_bytes, "/no/such/folder".into());
        Self { join: JoinOperator::new(left, right, kind, &memory), sides, time: CommitTime(0) }
    }

    /// Joins the `changes` to each side in parts of `part_rows`. Returns the output, and the work that the join did.
    fn tick(&mut self, changes: [Chunk; 2], part_rows: usize, foresees: bool) -> (Vec<Chunk>, WorkCounts) {
        self.time = self.time.next();
        let [left, right] = [0, 1].map(|side| self.sides[side].apply(self.time, &changes[side]).pieces(part_rows));
        let mut parts =
            Vec::from_iter(left.map(|it| vec![vec![it], vec![]]).chain(right.map(|it| vec![vec![], vec![it]])));
        let account = WorkAccount::default();
        let charged = account.charge();
        let mut output = Vec::new();
        while parts.len() > 1 {
            let part = parts.remove(0);
            self.join.foresee(&|| foresees.then(|| parts.iter().flat_map(|part| part[1].clone()).collect()));
            output.extend(self.join.stage(self.time, part));
        }
        output.extend(parts.into_iter().flat_map(|last| self.join.step(self.time, last)));
        drop(charged);
        self.join.advance_to(self.time.next());
        (output, account.counts())
    }
}

#[test]
fn changes_add_up_to_the_whole_join_while_mirrors_come_and_go() {
    for seed in 0..80 {
        let mut random = fastrand::Rng::with_seed(seed);
        let kind = [JoinKind::Inner, JoinKind::Left, JoinKind::Semi, JoinKind::Anti][seed as usize % 4];
        let mut rig = JoinRig::new(kind, [4 << 20, 1 << 30][random.usize(..2)]);
        let keys = random.i64(2..60);
        let mut held = [Vec::<[i64; 2]>::new(), Vec::new()];
        let mut output = 0_u64;
        for _ in 0..40 {
            let changes = [0, 1].map(|side| {
                let held = &mut held[side];
                let odds = [0, 0, 10, 60][random.usize(..4)];
                let mut changes = Vec::from_iter(held.extract_if(.., |_| random.u8(..100) < odds).map(|row| (row, -1)));
                for _ in 0..random.usize(..[60, 5][side]) {
                    let row = [random.i64(0..keys), random.i64(0..9)];
                    let may_repeat = side == 0 || kind == JoinKind::Inner && random.u8(..10) == 0;
                    if may_repeat || held.iter().all(|other| other[0] != row[0]) {
                        held.push(row);
                        changes.push((row, 1));
                    }
                }
                rows(changes)
            });
            let (pieces, _) = rig.tick(changes, random.usize(1..40), random.u8(..8) > 0);
            output = output.wrapping_add(checksum(pieces.into_iter()));
            let [left, right] = rig.sides.each_ref().map(Arrangement::latest);
            let whole = content(Arc::clone(left.format()), Box::new(left.scan()), right, kind);
            assert_eq!(output, checksum(whole), "seed {seed} differs at {}", rig.time);
        }
    }
}

#[test]
fn a_stream_that_comes_in_parts_is_neither_sorted_nor_searched_for_in_the_runs_of_a_small_dimension() {
    let mut rig = JoinRig::new(JoinKind::Inner, 1 << 30);
    let all = |value: i64, diff| (0..500).map(move |key| ([key, value], diff));
    rig.tick([rows(all(0, 1)), rows(all(7, 1))], 500, true);
    let mut replace = |old| rig.tick([rows(all(old, -1).chain(all(old + 1, 1))), rows([])], 100, true);
    replace(0);
    let (output, work) = replace(1);
    assert_eq!(output.iter().map(Chunk::len).sum::<usize>(), 1000);
    assert_eq!([Work::RunsSearched, Work::RowsSorted, Work::RowsWritten].map(|kind| work[kind]), [0; 3]);
}

#[test]
fn a_column_that_comes_to_be_read_is_not_missing_from_the_mirror() {
    let mut rig = JoinRig::new(JoinKind::Inner, 1 << 30);
    rig.join.note_columns_read(&BTreeSet::from([0]));
    rig.tick([rows([]), rows([([1, 7], 1)])], 9, true);
    rig.tick([rows((0..5).map(|value| ([1, value], 1))), rows([])], 9, true);
    rig.join.note_columns_read(&BTreeSet::from([0, 3]));
    let (output, _) = rig.tick([rows([([1, 5], 1)]), rows([])], 9, true);
    assert_eq!(output[0].column(3).get(0), ValueRef::Bytes(b"7"));
}
