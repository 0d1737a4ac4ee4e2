//! Rows that have been retracted leave an arrangement's runs when they are told to, and no reader notices.

use super::*;

#[test]
fn erasing_leaves_no_retracted_row_and_waits_for_readers() {
    let folder = tempfile::tempdir().unwrap();
    for memory in [MemoryBudget::unbounded(), MemoryBudget::new(200_000, folder.path().into())] {
        let mut random = Rng::with_seed(2);
        let arrangement = Arrangement::new(StateFormat::multiset(&LAYOUTS, &[0]), &memory, CommitTime(0));
        let mut expected = ExpectedRows::new();
        for tick in 1..60 {
            let time = CommitTime(tick * 50);
            let before = expected.clone();
            let reader = arrangement.reader(CommitTime(time.0 - 50));
            let mut changes: Vec<_> = (0..random.i64(1..600)).map(|_| (random_row(&mut random), 1)).collect();
            changes.extend(random.choice(expected.keys()).map(|row| (row.clone(), -1)));
            changes.iter().for_each(|(row, diff)| *expected.entry(row.clone()).or_default() += diff);
            expected.retain(|_, copies| *copies != 0);
            arrangement.apply(time, &Chunk::from_rows(&LAYOUTS, changes));
            if tick % 7 == 0 {
                assert!(!arrangement.erase_undone_rows(time));
                assert_eq!(tally(reader.before(time).scan()), before);
                drop(reader);
                let has_begun = (0..10).any(|_| {
                    finish_background_work(&arrangement);
                    arrangement.erase_undone_rows(time)
                });
                finish_background_work(&arrangement);
                assert!(has_begun && arrangement.size().undone_rows() == 0, "at tick {tick}");
                assert_eq!(tally(arrangement.latest().scan()), expected);
            }
        }
    }
}
