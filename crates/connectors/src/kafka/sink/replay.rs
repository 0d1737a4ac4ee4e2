//! Reads back what a topic's consumers have been given. Only for whoever has just seized it, so that it stands still.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use deltaflow_catalog::Connector;
use deltaflow_model::Result;
use rdkafka::Message;

use super::progress::SinkProgress;
use super::records::{KafkaMark, ParsedRecord, TopicSum};
use crate::kafka::client::{BROKER_TIMEOUT, Consumer, Polled};
use crate::thread::DedicatedThread;

/// The last mark is usually the last record, unless a transaction was aborted after it.
const FIRST_LOOK_BACK: i64 = 64;
/// Between these, a replay that is no longer wanted is dropped.
const STRETCH: Duration = Duration::from_millis(200);

pub(super) struct TopicReplay {
    consumer: Consumer,
    unfinished: BTreeSet<usize>,
    heard_at: Instant,
    sum: TopicSum,
    /// By partition.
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

    /// Also gives the extent of each partition.
    fn open(sink: &Connector) -> Result<(Self, Vec<(i64, i64)>)> {
        let consumer = Consumer::new(sink, &[("enable.partition.eof", "true")])?;
        // Marks of ours that lay behind an open transaction could not be seen, and their changes would be sent again.
        if !partitions_with_open_transactions(sink)?.is_empty() {
            return Err(consumer.failure("another producer has a transaction open on it"));
        }
        let extents = consumer.extents()?;
        let replay = Self {
            consumer,
            unfinished: BTreeSet::new(),
            heard_at: Instant::now(),
            sum: TopicSum::default(),
            last_marks: BTreeMap::new(),
        };
        Ok((replay, extents))
    }

    fn follow(&mut self, starts: impl IntoIterator<Item = (usize, i64)>) -> Result<()> {
        self.consumer.follow(starts.into_iter().inspect(|&(partition, _)| _ = self.unfinished.insert(partition)))
    }

    /// Says whether it has reached the end.
    fn read_on(&mut self) -> Result<bool> {
        let began = Instant::now();
        while !self.unfinished.is_empty() && began.elapsed() < STRETCH {
            match self.consumer.poll(STRETCH)? {
                Polled::Record(record) => match ParsedRecord::of(record.key(), record.payload()) {
                    Some(ParsedRecord::Mark(mark)) => _ = self.last_marks.insert(record.partition() as usize, mark),
                    Some(other) => self.sum.add(other),
                    None => {}
                },
                Polled::EndOf(partition) => _ = self.unfinished.remove(&partition),
                Polled::Nothing if self.heard_at.elapsed() < 6 * BROKER_TIMEOUT => continue,
                Polled::Nothing => return Err(self.consumer.failure("the brokers have stopped sending")),
            }
            self.heard_at = began;
        }
        Ok(self.unfinished.is_empty())
    }
}
