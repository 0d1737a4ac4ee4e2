//! Lets the workers of one process agree on the frontiers of their streams, without a message.
//!
//! Every worker writes to each exchange and each sink. After a sweep it posts the frontiers that have moved on a board,
//! and only the worker that was the last to pass a time learns anything from that. It alone tells the stream's readers,
//! so a reader is woken once for each round of exchange, and not once for each of its peers' sweeps.
//!
//! Invariant: a worker sends its rows before it posts the frontier that follows them. So whoever hears that the process
//! has passed a time has been sent all of the process's rows at that time. See `journal/cheap-ticks.md`.

use std::cell::RefCell;
use std::rc::Rc;

use deltaflow_model::CommitTime;
use foldhash::HashMap;

/// Streams are numbered as they are opened, which every worker does in the same order.
type StreamNumber = u64;

/// The frontier of each of a process's threads in each stream. A stream has one slot in all of these lists.
pub(crate) struct FrontierBoard {
    slots: HashMap<StreamNumber, usize>,
    vacant: Vec<usize>,
    streams: Vec<BoardEntry>,
    /// By thread and then by slot, so that a thread writes mostly to memory that is in its own cache.
    frontiers: Vec<Vec<CommitTime>>,
}

#[derive(Clone, Copy)]
struct BoardEntry {
    /// The least of the threads' frontiers.
    least: CommitTime,
    /// How many threads are still there.
    behind: u32,
    /// How many threads have yet to close the stream.
    open: u32,
}

/// What one worker has yet to post. The `Label` of a stream says who must be told when it advances.
pub(crate) struct FrontierPosts<Label> {
    thread: usize,
    opened: StreamNumber,
    labels: HashMap<StreamNumber, Label>,
    unposted: Unposted,
}

/// Each stream's new frontier, or `None` where it was closed, in order.
type Unposted = Rc<RefCell<Vec<(StreamNumber, Option<CommitTime>)>>>;

/// One worker's frontier in one stream. Once it is dropped, the stream completes no more times.
pub(crate) struct PostedFrontier {
    number: StreamNumber,
    unposted: Unposted,
}

impl FrontierBoard {
    pub(crate) fn new(threads: usize) -> Self {
        Self {
            slots: HashMap::default(),
            vacant: Vec::new(),
            streams: Vec::new(),
            frontiers: vec![Vec::new(); threads],
        }
    }

    /// Moves one `thread` on to `frontier`, and returns the stream's new frontier if that has moved too.
    fn advance(&mut self, stream: StreamNumber, thread: usize, frontier: CommitTime) -> Option<CommitTime> {
        let slot = self.slot_of(stream);
        let entry = &mut self.streams[slot];
        let former = std::mem::replace(&mut self.frontiers[thread][slot], frontier);
        assert!(former < frontier, "a frontier moved from {former} to {frontier}");
        entry.behind -= u32::from(former == entry.least);
        (entry.behind == 0).then(|| {
            let frontiers = self.frontiers.iter().map(|of_thread| of_thread[slot]);
            entry.least = frontiers.clone().min().expect("there is a thread");
            entry.behind = frontiers.filter(|&frontier| frontier == entry.least).count() as u32;
            entry.least
        })
    }

    fn close(&mut self, stream: StreamNumber) {
        let slot = self.slot_of(stream);
        self.streams[slot].open -= 1;
        if self.streams[slot].open == 0 {
            self.slots.remove(&stream);
            self.vacant.push(slot);
        }
    }

    /// The slot of a stream, which the first thread to mention the stream allocates.
    fn slot_of(&mut self, stream: StreamNumber) -> usize {
        *self.slots.entry(stream).or_insert_with(|| {
            let threads = self.frontiers.len() as u32;
            let entry = BoardEntry { least: CommitTime::default(), behind: threads, open: threads };
            let slot = self.vacant.pop().unwrap_or_else(|| {
                self.streams.push(entry);
                self.frontiers.iter_mut().for_each(|of_thread| of_thread.push(entry.least));
                self.streams.len() - 1
            });
            self.streams[slot] = entry;
            self.frontiers.iter_mut().for_each(|of_thread| of_thread[slot] = entry.least);
            slot
        })
    }
}

impl<Label: Copy> FrontierPosts<Label> {
    /// Creates the posts of the process's worker number `thread`.
    pub(crate) fn new(thread: usize) -> Self {
        Self { thread, opened: 0, labels: HashMap::default(), unposted: Rc::default() }
    }

    /// Opens the next stream.
    pub(crate) fn open(&mut self, label: Label) -> PostedFrontier {
        self.opened += 1;
        self.labels.insert(self.opened, label);
        PostedFrontier { number: self.opened, unposted: Rc::clone(&self.unposted) }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.unposted.borrow().is_empty()
    }

    /// The worker's own frontiers that have moved since it last posted.
    pub(super) fn own(&self) -> Vec<(Label, CommitTime)> {
        self.unposted.borrow().iter().filter_map(|&(stream, post)| Some((self.labels[&stream], post?))).collect()
    }

    /// Posts everything on the `board`, and returns the frontiers that the whole process has thereby reached.
    pub(crate) fn post(&mut self, board: &mut FrontierBoard) -> Vec<(Label, CommitTime)> {
        let mut reached = Vec::new();
        for (stream, post) in self.unposted.borrow_mut().drain(..) {
            match post {
                Some(own) => {
                    reached.extend(board.advance(stream, self.thread, own).map(|all| (self.labels[&stream], all)))
                }
                None => {
                    board.close(stream);
                    self.labels.remove(&stream);
                }
            }
        }
        reached
    }
}

impl PostedFrontier {
    /// Promises that this worker has sent all its rows before `frontier`.
    pub(super) fn advance_to(&self, frontier: CommitTime) {
        self.unposted.borrow_mut().push((self.number, Some(frontier)));
    }
}

impl Drop for PostedFrontier {
    fn drop(&mut self) {
        self.unposted.borrow_mut().push((self.number, None));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_last_thread_to_pass_a_time_is_told_so_however_streams_come_and_go() {
        const THREADS: usize = 3;
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut board = FrontierBoard::new(THREADS);
            let mut posts = Vec::from_iter((0..THREADS).map(FrontierPosts::<usize>::new));
            let mut streams: [Vec<Option<PostedFrontier>>; THREADS] = Default::default();
            let mut model = BTreeMap::<usize, [u64; THREADS]>::new();
            for _ in 0..600 {
                let thread = random.usize(..THREADS);
                let own = &mut streams[thread];
                let open = Vec::from_iter((0..own.len()).filter(|&stream| own[stream].is_some()));
                let mut expected = Vec::new();
                if open.len() < 4 {
                    own.push(Some(posts[thread].open(own.len())));
                } else if random.usize(..20) == 0 {
                    own[open[0]] = None;
                } else {
                    let stream = random.choice(open).unwrap();
                    let frontiers = model.entry(stream).or_default();
                    let before = *frontiers.iter().min().unwrap();
                    frontiers[thread] += random.u64(1..4);
                    own[stream].as_ref().unwrap().advance_to(CommitTime(frontiers[thread]));
                    let after = *frontiers.iter().min().unwrap();
                    expected.extend((after > before).then_some((stream, CommitTime(after))));
                }
                assert_eq!(posts[thread].post(&mut board), expected, "seed {seed}");
            }
            let is_closed = |stream: &usize| streams.iter().all(|own| matches!(own.get(*stream), Some(None)));
            let opened = streams.iter().map(Vec::len).max().unwrap();
            assert!(board.slots.len() <= opened - (0..opened).filter(is_closed).count(), "seed {seed}");
        }
    }
}
