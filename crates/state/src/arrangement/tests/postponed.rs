use std::time::Duration;

use deltaflow_ir::Expiry;
use deltaflow_model::Layout;
use deltaflow_model::work::Work;

use super::*;
use crate::MemoryBudget;

const LAYOUTS: [Layout; 2] = [Layout::Word; 2];

fn changes(rows: &[([i64; 2], i64)]) -> Chunk {
    Chunk::from_rows(&LAYOUTS, rows.iter().map(|&(row, diff)| (row.map(Into::into), diff)))
}

fn content(snapshot: &Snapshot) -> Chunk {
    Chunk::concat(&Vec::from_iter(snapshot.scan().chain([changes(&[])]))).consolidate().sort(&[])
}

#[test]
fn readers_that_lag_and_images_see_each_time_as_it_was() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let expiry = random.bool().then_some(Expiry { column: 1, retention: Duration::from_millis(9) });
        let format = || StateFormat::multiset(&LAYOUTS, &[0]).expiring(expiry);
        let index = Arrangement::new(format(), &MemoryBudget::unbounded(), CommitTime(0)).postponing();
        let mut readers = [(); 2].map(|()| (index.reader(CommitTime(0)), 1));
        readers.iter().for_each(|(reader, _)| reader.accept_unsorted());
        let mut rows = Vec::<[i64; 2]>::new();
        let mut history = vec![changes(&[])];
        let mut images = Vec::new();
        for now in 1..80 {
            let time = CommitTime(now);
            for _ in 0..random.usize(1..3) {
                let leaves = |row: &mut [i64; 2]| expiry.is_some_and(|it| it.of(row[1]) <= time) || random.u8(..9) == 0;
                let mut step = Vec::from_iter(rows.extract_if(.., leaves).map(|row| (row, -1)));
                for _ in 0..random.usize(..4) {
                    rows.push([random.i64(0..5), 1000 * now as i64]);
                    step.push((rows[rows.len() - 1], 1));
                }
                assert_eq!(index.apply_when_needed(time, &changes(&step)).checksum(), changes(&step).checksum());
                readers.iter_mut().filter(|_| random.bool()).for_each(|(reader, _)| reader.detach());
            }
            history.push(changes(&Vec::from_iter(rows.iter().map(|&row| (row, 1)))).consolidate().sort(&[]));

            for (reader, since) in &mut readers {
                let later = random.u64(*since..=now + 1);
                if random.u8(..20) == 0 {
                    let seen = content(&reader.before(CommitTime(later)));
                    assert_eq!(seen, history[later as usize - 1], "seed {seed} differs before {later}");
                } else if random.bool() {
                    *since = later;
                    reader.advance_to(CommitTime(later));
                }
            }
            match random.u8(..30) {
                0 => images.push((time, index.image_at(time))),
                1 => {
                    index.complete_before(time.next());
                    index.tidy();
                }
                _ => {}
            }
            for (time, take) in images.extract_if(.., |_| random.bool()) {
                assert_eq!(content(&Snapshot::new(format(), take(), time)), history[time.0 as usize], "seed {seed}");
            }
        }
    }
}

#[test]
fn rows_that_come_and_go_unread_are_never_written_unless_a_reader_needs_sorted_changes() {
    let written = |accepts_unsorted: bool| {
        let format = StateFormat::multiset(&LAYOUTS, &[0]);
        let account = format.owner.get_or_init(WorkAccount::default).clone();
        let index = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0)).postponing();
        let mut reader = index.reader(CommitTime(0));
        if accepts_unsorted {
            reader.accept_unsorted();
        }
        for now in 1..=20 {
            index.apply_when_needed(CommitTime(now), &changes(&[([1, 1], if now % 2 == 1 { 1 } else { -1 })]));
            reader.advance_to(CommitTime(now + 1));
        }
        assert!(content(&reader.before(CommitTime(21))).is_empty());
        account.counts()[Work::RowsWritten]
    };
    assert_eq!([true, false].map(written), [0, 20]);
}
