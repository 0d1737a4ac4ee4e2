//! Reads back what a topic's consumers have been given. Only for whoever has just seized it, so that it stands still.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use deltaflow_model::Result;
use deltaflow_plan::Connector;
use rdkafka::Message;

use super::records::{Mark, Parsed, Sum};
use crate::kafka::aside::Aside;
use crate::kafka::client::{Consumer, PATIENCE, Polled};

/// The last mark is usually the last record, unless a transaction was aborted after it.
const FIRST_LOOK_BACK: i64 = 64;
/// Between these, a replay that is no longer wanted is dropped.
const STRETCH: Duration = Duration::from_millis(200);

pub(super) struct Replay {
    consumer: Consumer,
    unfinished: BTreeSet<usize>,
    heard_at: Instant,
    sum: Sum,
    last_mark: Option<Mark>,
}

/// Every mark goes to every partition, so the first will do.
pub(super) fn last_mark(sink: &Connector) -> Result<Option<Mark>> {
    let mut look_back = FIRST_LOOK_BACK;
    loop {
        let (mut replay, extents) = Replay::open(sink)?;
        let (first, end) = extents[0];
        replay.follow([(0, first.max(end - look_back))])?;
        while !replay.read_on()? {}
        if replay.last_mark.is_some() || end - look_back <= first {
            return Ok(replay.last_mark);
        }
        look_back *= 64;
    }
}

impl Replay {
    pub(super) async fn whole_topic(sink: &Connector) -> Result<Sum> {
        let sink = sink.clone();
        let replay = Aside::start(move || {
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
        let written = Consumer::new(sink, &[("isolation.level", "read_uncommitted")])?.extents()?;
        let extents = consumer.extents()?;
        // Marks of ours that lay behind it could not be seen, and their changes would be sent again.
        if written.iter().zip(&extents).any(|((_, written), (_, readable))| readable < written) {
            return Err(consumer.failure("another producer has a transaction open on it"));
        }
        let (unfinished, sum) = Default::default();
        Ok((Self { consumer, unfinished, heard_at: Instant::now(), sum, last_mark: None }, extents))
    }

    fn follow(&mut self, starts: impl IntoIterator<Item = (usize, i64)>) -> Result<()> {
        self.consumer.follow(starts.into_iter().inspect(|&(partition, _)| _ = self.unfinished.insert(partition)))
    }

    /// Says whether it has reached the end.
    fn read_on(&mut self) -> Result<bool> {
        let began = Instant::now();
        while !self.unfinished.is_empty() && began.elapsed() < STRETCH {
            match self.consumer.poll(STRETCH)? {
                Polled::Record(record) => match Parsed::of(record.key(), record.payload()) {
                    Some(Parsed::Mark(mark)) => self.last_mark = Some(mark),
                    Some(other) => self.sum.add(other),
                    None => {}
                },
                Polled::EndOf(partition) => _ = self.unfinished.remove(&partition),
                Polled::Nothing if self.heard_at.elapsed() < 6 * PATIENCE => continue,
                Polled::Nothing => return Err(self.consumer.failure("the brokers have stopped sending")),
            }
            self.heard_at = began;
        }
        Ok(self.unfinished.is_empty())
    }
}
