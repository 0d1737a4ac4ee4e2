//! Reads back the committed records of a sink's topic. The caller must have fenced all other producers, so that the
//! topic does not change meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use deltaflow_catalog::Connector;
use deltaflow_cluster::RowStore;
use deltaflow_model::Result;
use rdkafka::Message;
use rdkafka::message::BorrowedMessage;

use super::progress::SinkProgress;
use super::records::{ParsedRecord, TopicSum};
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled};
use crate::thread::DedicatedThread;

/// How many offsets before the end of a partition the search for its last mark starts. The last mark is usually the
/// last record, unless a transaction was aborted after it.
const FIRST_LOOK_BACK: i64 = 64;
/// How long one call reads before it returns, which bounds how long a replay goes on after it has been dropped.
const READ_SLICE: Duration = Duration::from_millis(200);
/// A replay fetches less ahead than the client's 64 MiB, which is outside the process's budget.
const SETTINGS: [(&str, &str); 2] = [("enable.partition.eof", "true"), ("queued.max.messages.kbytes", "8192")];

/// One pass over some partitions of a topic, up to their ends.
struct TopicReplay {
    consumer: Consumer,
    unfinished: BTreeSet<usize>,
    received_at: Instant,
}

/// Finds the last committed mark of every partition.
pub(super) fn progress(sink: &Connector) -> Result<SinkProgress> {
    let mark = |record: &BorrowedMessage<'_>| match ParsedRecord::of(record.key(), record.payload())? {
        ParsedRecord::Mark(mark) => Some(mark),
        _ => None,
    };
    last_of_each_partition(sink, mark).map(SinkProgress::new)
}

/// Finds in each partition the last committed record that `read` makes something of. It reads further back only on the
/// partitions where it has found none.
pub(super) fn last_of_each_partition<T>(
    sink: &Connector,
    read: impl Fn(&BorrowedMessage<'_>) -> Option<T>,
) -> Result<Vec<Option<T>>> {
    let mut found = BTreeMap::new();
    let mut look_back = FIRST_LOOK_BACK;
    loop {
        let (mut replay, extents) = TopicReplay::open(sink)?;
        let unmarked = extents.iter().enumerate().filter(|(partition, _)| !found.contains_key(partition));
        replay.follow(unmarked.map(|(partition, &(first, end))| (partition, first.max(end - look_back))))?;
        let mut note = |record: &BorrowedMessage<'_>| {
            found.extend(read(record).map(|it| (record.partition() as usize, it)));
            Ok(())
        };
        while !replay.read_on(&mut note)? {}
        let is_settled = |(partition, &(first, end))| found.contains_key(&partition) || end - look_back <= first;
        if extents.iter().enumerate().all(is_settled) {
            return Ok((0..extents.len()).map(|partition| found.remove(&partition)).collect());
        }
        look_back *= 64;
    }
}

/// Reads the whole topic, and returns the sum of its changes.
pub(super) async fn sum(sink: &Connector, store: RowStore) -> Result<TopicSum> {
    let add = |sum: &mut TopicSum, record: &BorrowedMessage<'_>| {
        ParsedRecord::of(record.key(), record.payload()).into_iter().for_each(|parsed| sum.add(parsed));
        Ok(())
    };
    whole_topic(sink, TopicSum::new(store), add).await
}

/// Reads the whole topic, and returns `state` after `add` has seen each record.
pub(super) async fn whole_topic<T: Send + 'static>(
    sink: &Connector,
    mut state: T,
    add: fn(&mut T, &BorrowedMessage<'_>) -> Result<()>,
) -> Result<T> {
    let sink = sink.clone();
    let replay = DedicatedThread::start("kafka", move || {
        let (mut replay, extents) = TopicReplay::open(&sink)?;
        replay.follow(extents.into_iter().map(|(first, _)| first).enumerate()).map(|()| replay)
    });
    let replay = replay.await?;
    loop {
        let is_done;
        (is_done, state) = replay.call(move |replay| Ok((replay.read_on(|it| add(&mut state, it))?, state))).await?;
        if is_done {
            return Ok(state);
        }
    }
}

/// The partitions on which a consumer of committed records stops before the end.
pub(super) fn partitions_with_open_transactions(sink: &Connector) -> Result<Vec<usize>> {
    let written = Consumer::new(sink, &[("isolation.level", "read_uncommitted")])?.extents()?;
    let committed = Consumer::new(sink, &[])?.extents()?;
    let is_open = |&partition: &usize| committed[partition].1 < written[partition].1;
    Ok((0..written.len().min(committed.len())).filter(is_open).collect())
}

impl TopicReplay {
    /// Connects to the topic, and also returns the first offset and the end offset of each partition.
    fn open(sink: &Connector) -> Result<(Self, Vec<(i64, i64)>)> {
        let consumer = Consumer::new(sink, &SETTINGS)?;
        // A mark of ours behind an open transaction would be invisible, and its changes would be sent again.
        if !partitions_with_open_transactions(sink)?.is_empty() {
            return Err(consumer.failure("another producer has a transaction open on it"));
        }
        let extents = consumer.extents()?;
        let replay = Self { consumer, unfinished: BTreeSet::new(), received_at: Instant::now() };
        Ok((replay, extents))
    }

    fn follow(&mut self, starts: impl IntoIterator<Item = (usize, i64)>) -> Result<()> {
        self.consumer.follow(starts.into_iter().inspect(|&(partition, _)| _ = self.unfinished.insert(partition)))
    }

    /// Reads for a short while, giving each record to `visit`, and returns whether every partition has been read to its
    /// end.
    fn read_on(&mut self, mut visit: impl FnMut(&BorrowedMessage<'_>) -> Result<()>) -> Result<bool> {
        let began = Instant::now();
        while !self.unfinished.is_empty() && began.elapsed() < READ_SLICE {
            match self.consumer.poll(READ_SLICE)? {
                Polled::Record(record) => visit(&record)?,
                Polled::EndOf(partition) => _ = self.unfinished.remove(&partition),
                Polled::Nothing if self.received_at.elapsed() < 6 * BROKER_TIMEOUT => continue,
                Polled::Nothing => return Err(self.consumer.failure("the brokers have stopped sending")),
            }
            self.received_at = began;
        }
        Ok(self.unfinished.is_empty())
    }
}
