use bytes::Bytes;

use super::letter::tear;
use super::*;

fn times(outbox: &Outbox, after: u64) -> Result<Vec<u64>, TooOld> {
    let mut cursor = outbox.cursor(1, CommitTime(after))?;
    Ok(std::iter::from_fn(|| outbox.next(&mut cursor).unwrap()).map(|letter| letter.time.0).collect())
}

#[test]
fn twins_pages_are_never_mixed_in_whatever_order_they_come() {
    let [ours, theirs] = [1, 2].map(|byte| tear(0, CommitTime(5), &Bytes::from(vec![byte; 2_500_000])));
    let mut torn = Torn::default();
    for letter in [&ours[2], &theirs[1], &ours[0], &ours[0], &theirs[2]] {
        assert_eq!(torn.join(letter.clone(), CommitTime(5)), None);
    }
    assert!(torn.join(ours[1].clone(), CommitTime(5)).unwrap().concat() == vec![1; 2_500_000]);
    assert_eq!(torn.join(theirs[0].clone(), CommitTime(6)), None, "it is no longer needed");
}

#[test]
fn a_restored_outbox_has_all_that_was_not_released_and_says_so_of_the_rest() {
    let mut outbox = Outbox::new(2);
    outbox.extend(1, [10, 30, 20].map(|time| Letter::greeting(0, CommitTime(time), 0)).into());
    outbox.kept();
    outbox.extend(1, vec![Letter::greeting(0, CommitTime(40), 0)]);
    outbox.release(1, CommitTime(20));

    let mut restored = Outbox::new(2);
    restored.restore(outbox.kept());
    for outbox in [&outbox, &restored] {
        assert_eq!(times(outbox, 20).unwrap(), [30, 40]);
        assert_eq!(times(outbox, 30).unwrap(), [40]);
        assert!(times(outbox, 19).is_err());
    }
    outbox.release(1, CommitTime(40));
    assert!(outbox.kept().sacks.is_empty());
}

#[test]
fn a_front_knows_of_an_outage_and_counts_only_recent_word_of_the_others_views() {
    let post = Post::new(Place { sharding: deltaflow_plan::Sharding { leaves: 3, mergers: 0 }, shard: 0 });
    for (from, time, views) in [(1, 9000, 5), (2, 2000, 7), (1, 8000, 1)] {
        post.deliver(Letter::greeting(from, CommitTime(time), views));
    }
    assert_eq!(post.applied_elsewhere(), CommitTime(2000));
    assert_eq!(post.punctual_views_elsewhere(CommitTime(6000)), 5);
}
