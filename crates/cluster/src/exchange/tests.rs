use bytes::Bytes;

use super::message::split;
use super::*;

fn times(outbox: &ExchangeOutbox, after: u64) -> Result<Vec<u64>, TooOld> {
    let mut cursor = outbox.cursor(1, CommitTime(after))?;
    let unread = std::iter::from_fn(|| outbox.next(&mut cursor).unwrap());
    Ok(unread.flat_map(|unread| unread.read(CommitTime(after))).map(|message| message.time.0).collect())
}

#[test]
fn two_replicas_fragments_are_never_mixed_in_whatever_order_they_come() {
    let [ours, theirs] = [1, 2].map(|byte| split(0, CommitTime(5), &Bytes::from(vec![byte; 600_000]), false));
    let mut reassembly = Reassembly::default();
    for message in [&ours[2], &theirs[1], &ours[0], &ours[0], &theirs[2]] {
        assert_eq!(reassembly.join(message.clone(), CommitTime(5)), None);
    }
    assert!(reassembly.join(ours[1].clone(), CommitTime(5)).unwrap().concat() == vec![1; 600_000]);
    assert_eq!(reassembly.join(theirs[0].clone(), CommitTime(6)), None, "it is no longer needed");
}

#[test]
fn a_restored_outbox_has_all_that_was_not_released_and_says_so_of_the_rest() {
    let mut outbox = ExchangeOutbox::new(2, &BufferPool::for_shard_exchange(&MemoryBudget::unbounded()));
    outbox.extend(1, [10, 30, 20].map(|time| OutboxMessage::heartbeat(0, CommitTime(time), 0)).into());
    outbox.kept();
    outbox.extend(1, vec![OutboxMessage::heartbeat(0, CommitTime(40), 0)]);
    outbox.release(1, CommitTime(20));

    let mut restored = ExchangeOutbox::new(2, &BufferPool::for_shard_exchange(&MemoryBudget::unbounded()));
    restored.restore(outbox.kept());
    for outbox in [&outbox, &restored] {
        assert_eq!(times(outbox, 20).unwrap(), [30, 40]);
        assert_eq!(times(outbox, 30).unwrap(), [40]);
        assert!(times(outbox, 19).is_err());
    }
    outbox.release(1, CommitTime(40));
    assert!(outbox.kept().chunks.is_empty());
}

#[test]
fn an_outbox_larger_than_its_memory_spills_and_a_reader_that_falls_behind_its_release_is_told() {
    let folder = tempfile::tempdir().unwrap();
    let mut outbox =
        ExchangeOutbox::new(2, &BufferPool::for_shard_exchange(&MemoryBudget::new(64 << 20, folder.path().into())));
    let mut slow = outbox.cursor(1, CommitTime(0)).unwrap();
    for time in 1..=100 {
        (0..2).for_each(|to| outbox.extend(to, split(0, CommitTime(time), &Bytes::from(vec![1; 100_000]), false)));
    }
    assert!(!outbox.is_overdrawn());
    assert_eq!(times(&outbox, 7).unwrap(), Vec::from_iter(8..=100));

    (0..2).for_each(|to| outbox.release(to, CommitTime(50)));
    assert!(outbox.kept().chunks.len() < 12);
    assert_eq!(times(&outbox, 50).unwrap(), Vec::from_iter(51..=100));
    assert!(outbox.next(&mut slow).is_err());
}

#[tokio::test]
async fn an_owner_knows_of_an_outage_and_counts_only_recent_word_of_the_others_views() {
    let exchange = ExchangeEndpoint::new(
        Place { sharding: deltaflow_ir::Sharding { leaves: 3, root_shards: 0 }, shard: 0 },
        &MemoryBudget::unbounded(),
    );
    for (from, time, views) in [(1, 9000, 5), (2, 2000, 7), (1, 8000, 1)] {
        exchange.deliver(OutboxMessage::heartbeat(from, CommitTime(time), views)).await;
    }
    assert_eq!(exchange.applied_elsewhere(), CommitTime(2000));
    assert_eq!(exchange.other_shards(CommitTime(9000)).fresh_views, 5);
}

#[tokio::test]
async fn ordinary_messages_overtake_bulk_even_after_a_restart_and_none_is_lost() {
    let open = |kept| {
        let place = Place { sharding: deltaflow_ir::Sharding { leaves: 2, root_shards: 0 }, shard: 0 };
        let exchange = ExchangeEndpoint::new(place, &MemoryBudget::unbounded());
        exchange.open(Build::default(), Inbox::default(), kept, CommitTime(0));
        exchange
    };
    let first = open(OutboxSnapshot::default());
    first.enqueue(1, split(0, CommitTime(5), &Bytes::from(vec![1; 100 * (256 << 10)]), true));
    let restarted = open(first.kept());
    for exchange in [first, restarted] {
        let mut messages = exchange.outgoing(1, CommitTime(0)).await.unwrap().map(|message| message.time.0).boxed();
        assert_eq!(messages.next().await, Some(5));
        exchange.send_heartbeats(CommitTime(6), 0);
        assert_eq!(messages.next().await, Some(6));
        assert_eq!(messages.take(99).collect::<Vec<_>>().await, [5; 99]);
    }
}

#[test]
fn only_the_second_copy_of_a_recent_whole_message_is_passed_over() {
    let mut recent = RecentMessages::default();
    let mut is_repeated = |from, byte: u8, is_bulk| {
        recent.is_repeated(&message::split(from, CommitTime(1), &vec![byte].into(), is_bulk)[0])
    };
    let arrivals = [(1, 7), (2, 7), (1, 8), (1, 7), (2, 7)].map(|(from, byte)| is_repeated(from, byte, false));
    assert_eq!(arrivals, [false, false, false, true, true]);
    assert!(!is_repeated(1, 8, true), "equal fragments may be of different messages");
    assert!(!(0..100).chain([0]).any(|byte| is_repeated(3, byte, false)), "what one replica alone sends is forgotten");
}
