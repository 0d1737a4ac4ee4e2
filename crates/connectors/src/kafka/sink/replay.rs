//! Reads back the committed records of a sink's topic. The caller must have fenced all other producers, so that the
//! topic does not change meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use deltaflow_catalog::Connector;
use deltaflow_model::Result;
use rdkafka::Message;

use super::progress::SinkProgress;
use super::records::{KafkaMark, ParsedRecord, TopicSum};
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled};
use crate::thread::DedicatedThread;

/// How many offsets before the end of a partition the search for its last mark starts. The last mark is usually the
/// last record, unless a transaction was aborted after it.
const FIRST_LOOK_BACK: i64 = 64;
/// How long one call reads before it returns, which bounds how long a replay goes on after it has been dropped.
const READ_SLICE: Duration = Duration::from_millis(200);

/// One pass over some partitions of a topic, up to their ends.
pub(super) struct TopicReplay {
    consumer: Consumer,
    unfinished: BTreeSet<usize>,
    received_at: Instant,
    sum: TopicSum,
    /// The last mark that was read on each partition.
    last_marks: BTreeMap<usize, KafkaMark>,
}

/// Finds the last committed mark of every partition, reading further back only on those where it has found none.
pub(super) fn progress(sink: &Connector) -> Result<SinkProgress> {
    let mut marks = BTreeMap::new();
    let mut look_back = FIRST_LOOK_BACK;
    loop {
        let (mut replay, extents) = TopicReplay::open(sink)?;
        let unmarked = extents.iter().enumerate().filter(|(partition, _)| !marks.contains_key(partition));
        replay.follow(unmarked.map(|(partition, &(first, end))| (partition, first.max(end - look_back))))?;
        while !replay.read_on()? {}
        marks.append(&mut replay.last_marks);
        let is_settled = |(partition, &(first, end))| marks.contains_key(&partition) || end - look_back <= first;
        if extents.iter().enumerate().all(is_settled) {
            return Ok(SinkProgress::new((0..extents.len()).map(|partition| marks.remove(&partition)).collect()));
        }
        look_back *= 64;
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
    /// Reads the whole topic, and returns the sum of its changes.
    pub(super) async fn whole_topic(sink: &Connector) -> Result<TopicSum> {
        let sink = sink.clone();
        let replay = DedicatedThread::start("kafka", move || {
            let (mut replay, extents) = Self::open(&sink)?;
            replay.follow(extents.into_iter().map(|(first, _)| first).enumerate()).map(|()| replay)
        });
        let replay = replay.await?;
        while !replay.call(Self::read_on).await? {}
        replay.call(|replay| Ok(std::mem::take(&mut replay.sum))).await
    }

    /// Connects to the topic, and also returns the first offset and the end offset of each partition.
    fn open(sink: &Connector) -> Result<(Self, Vec<(i64, i64)>)> {
        let consumer = Consumer::new(sink, &[("enable.partition.eof", "true")])?;
        // A mark of ours behind an open transaction would be invisible, and its changes would be sent again.
        if !partitions_with_open_transactions(sink)?.is_empty() {
            return Err(consumer.failure("another producer has a transaction open on it"));
        }
        let extents = consumer.extents()?;
        let replay = Self {
            consumer,
            unfinished: BTreeSet::new(),
            received_at: Instant::now(),
            sum: TopicSum::default(),
            last_marks: BTreeMap::new(),
        };
        Ok((replay, extents))
    }

    fn follow(&mut self, starts: impl IntoIterator<Item = (usize, i64)>) -> Result<()> {
        self.consumer.follow(starts.into_iter().inspect(|&(partition, _)| _ = self.unfinished.insert(partition)))
    }

    /// Reads for a short while, and returns whether every partition has been read to its end.
    fn read_on(&mut self) -> Result<bool> {
        let began = Instant::now();
        while !self.unfinished.is_empty() && began.elapsed() < READ_SLICE {
            match self.consumer.poll(READ_SLICE)? {
                Polled::Record(record) => match ParsedRecord::of(record.key(), record.payload()) {
                    Some(ParsedRecord::Mark(mark)) => _ = self.last_marks.insert(record.partition() as usize, mark),
                    Some(other) => self.sum.add(other),
                    None => {}
                },
                Polled::EndOf(partition) => _ = self.unfinished.remove(&partition),
                Polled::Nothing if self.received_at.elapsed() < 6 * BROKER_TIMEOUT => continue,
                Polled::Nothing => return Err(self.consumer.failure("the brokers have stopped sending")),
            }
            self.received_at = began;
        }
        Ok(self.unfinished.is_empty())
    }
}
