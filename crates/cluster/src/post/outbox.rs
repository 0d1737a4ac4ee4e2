//! The letters that other shards may yet ask for: in a queue for each, and in sacks for checkpoints.

use std::collections::VecDeque;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use super::{Letter, TooOld};

const SACK_BYTES: usize = 4 << 20;

pub(super) struct Outbox {
    /// By shard.
    queues: Vec<Queue>,
    sacks: Vec<Arc<Sack>>,
    open: Sack,
}

/// Some letters, each with the shard that it is for. It never changes once it is shared, so it is written to disk once.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sack {
    letters: Vec<(usize, Letter)>,
    bytes: usize,
}

/// What a checkpoint holds of an outbox.
#[derive(Default)]
pub(crate) struct Kept {
    /// By shard.
    pub(crate) released: Vec<CommitTime>,
    pub(crate) sacks: Vec<Arc<Sack>>,
}

#[derive(Clone, Default)]
struct Queue {
    /// As they were written, which is only roughly by time.
    letters: VecDeque<Letter>,
    /// How many have left the front.
    gone: usize,
    released: CommitTime,
}

/// A reader's place in a queue.
pub(super) struct Cursor {
    to: usize,
    after: CommitTime,
    next: usize,
}

impl Outbox {
    pub(super) fn new(shards: usize) -> Self {
        Self { queues: vec![Queue::default(); shards], sacks: Vec::new(), open: Sack::default() }
    }

    pub(super) fn restore(&mut self, Kept { released, sacks }: Kept) {
        released.into_iter().enumerate().for_each(|(to, through)| self.release(to, through));
        for (to, letter) in sacks.iter().flat_map(|sack| &sack.letters) {
            let queue = &mut self.queues[*to];
            queue.letters.extend((letter.time > queue.released).then(|| letter.clone()));
        }
        self.sacks.extend(sacks);
    }

    /// A twin that is catching up writes letters that have been released already. They are queued all the same, until
    /// the next release, so that a reader who is further behind than was thought never misses one without being told.
    pub(super) fn extend(&mut self, to: usize, letters: Vec<Letter>) {
        for letter in letters {
            self.open.bytes += letter.bytes.len() + size_of::<Letter>();
            self.open.letters.push((to, letter.clone()));
            self.queues[to].letters.push_back(letter);
            if self.open.bytes >= SACK_BYTES {
                self.seal();
            }
        }
    }

    pub(super) fn release(&mut self, to: usize, through: CommitTime) {
        let queue = &mut self.queues[to];
        queue.released = queue.released.max(through);
        while queue.letters.pop_front_if(|letter| letter.time <= queue.released).is_some() {
            queue.gone += 1;
        }
    }

    pub(super) fn kept(&mut self) -> Kept {
        self.seal();
        Kept { released: self.queues.iter().map(|queue| queue.released).collect(), sacks: self.sacks.clone() }
    }

    pub(super) fn cursor(&self, to: usize, after: CommitTime) -> Result<Cursor, TooOld> {
        let queue = &self.queues[to];
        if after < queue.released { Err(TooOld) } else { Ok(Cursor { to, after, next: queue.gone }) }
    }

    pub(super) fn next(&self, cursor: &mut Cursor) -> Result<Option<Letter>, TooOld> {
        let queue = &self.queues[cursor.to];
        if cursor.next < queue.gone {
            *cursor = self.cursor(cursor.to, cursor.after)?;
        }
        let mut unread = queue.letters.range(cursor.next - queue.gone..).inspect(|_| cursor.next += 1);
        Ok(unread.find(|letter| letter.time > cursor.after).cloned())
    }

    fn seal(&mut self) {
        let is_wanted = |(to, letter): &(usize, Letter)| letter.time > self.queues[*to].released;
        self.sacks.push(Arc::new(std::mem::take(&mut self.open)));
        self.sacks.retain(|sack| sack.letters.iter().rev().any(is_wanted));
    }
}
