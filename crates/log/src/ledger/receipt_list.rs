//! One producer's receipts, packed into blocks, in which each takes about 40 bytes.
//!
//! A sequencer that compacts holds a second ledger, which is a moment behind the first. Blocks with equal content are
//! stored once in a process, so the two ledgers share nearly all of theirs.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, LazyLock, Mutex};

use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use super::receipts::long_list_bytes;
use crate::answer::{BatchAnswer, BatchFingerprint, ReceiptDetail};
use crate::entry::Stamp;

/// A block begins at each sequence that is a multiple of this, so that two ledgers divide their receipts alike. For
/// sequences that do not count upwards, it has from half to twice as many receipts.
const BLOCK_RECEIPTS: usize = 16;

static SHARED_BLOCKS: LazyLock<Mutex<HashSet<Arc<[u8]>>>> = LazyLock::new(Mutex::default);

/// What is remembered of one batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Kept {
    pub sequence: i64,
    pub digest: u64,
    pub stamp: Stamp,
    pub running_seconds: u64,
    /// This is saved apart, so that the rest keeps the format of cluster version 1.
    #[serde(skip)]
    pub detail: Option<ReceiptDetail>,
}

/// Receipts in the order of their stamps.
#[derive(Default)]
pub(super) struct ReceiptList {
    blocks: VecDeque<ReceiptBlock>,
    len: usize,
    /// The sum of the blocks' [sizes](ReceiptBlock::bytes).
    bytes: usize,
}

struct ReceiptBlock {
    /// A [`PackedReceipt`] for each receipt.
    packed: Arc<[u8]>,
    len: u8,
    /// The size of the receipts' long lists of refused rows.
    long_list_bytes: u32,
    /// The lowest and the highest sequence.
    sequences: [i64; 2],
    /// The stamp's time and the running seconds of the last receipt.
    last: (CommitTime, u64),
}

/// A receipt as its differences from the one before it in the block, which are small numbers.
#[derive(Serialize, Deserialize)]
struct PackedReceipt {
    /// The differences in the sequence, the stamp's time, the time of judging and the running seconds.
    steps: [i64; 4],
    digest: [u8; 8],
    order: u32,
    /// The hashes of the content and of the table's name, which is left out if it repeats, and the answer.
    detail: Option<([u8; 16], Option<std::num::NonZeroU64>, BatchAnswer)>,
}

impl ReceiptList {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// The memory that the receipts take, in two ledgers together.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of the receipts' long lists of refused rows.
    pub(super) fn long_list_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.long_list_bytes as usize).sum()
    }

    /// The stamp's time and the running seconds of the latest receipt.
    pub(super) fn last(&self) -> Option<(CommitTime, u64)> {
        self.blocks.back().map(|block| block.last)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Kept> {
        self.blocks.iter().flat_map(ReceiptBlock::unpack)
    }

    /// The receipts that were stamped at `time` or later.
    pub(super) fn since(&self, time: CommitTime) -> impl Iterator<Item = Kept> {
        let blocks = self.blocks.range(self.blocks.partition_point(|block| block.last.0 < time)..);
        blocks.flat_map(ReceiptBlock::unpack).skip_while(move |kept| kept.stamp.time < time)
    }

    pub(super) fn count_before(&self, time: CommitTime) -> usize {
        let whole = self.blocks.partition_point(|block| block.last.0 < time);
        let others = self.blocks.get(whole).into_iter().flat_map(ReceiptBlock::unpack);
        let in_whole: usize = self.blocks.range(..whole).map(|block| usize::from(block.len)).sum();
        in_whole + others.take_while(|kept| kept.stamp.time < time).count()
    }

    pub(super) fn find(&self, sequence: i64) -> Option<Kept> {
        let blocks = self.blocks.iter().rev().filter(|it| (it.sequences[0]..=it.sequences[1]).contains(&sequence));
        blocks.flat_map(ReceiptBlock::unpack).find(|kept| kept.sequence == sequence)
    }

    /// Forgets the receipts from before these running `seconds`, apart from the latest `keep` receipts.
    pub(super) fn forget_before(&mut self, seconds: u64, keep: usize) {
        while self.len > keep {
            let first = &mut self.blocks[0];
            let is_old = |kept: &Kept| kept.running_seconds < seconds;
            let count = first.unpack().take(self.len - keep).take_while(is_old).count();
            self.len -= count;
            if count < usize::from(first.len) {
                if count > 0 {
                    let rest = ReceiptBlock::pack(&Vec::from_iter(first.unpack().skip(count)));
                    self.bytes = self.bytes + rest.bytes() - first.bytes();
                    *first = rest;
                }
                break;
            }
            self.bytes -= first.bytes();
            self.blocks.pop_front();
        }
    }
}

impl Extend<Kept> for ReceiptList {
    fn extend<I: IntoIterator<Item = Kept>>(&mut self, receipts: I) {
        self.bytes -= self.blocks.back().map_or(0, ReceiptBlock::bytes);
        let mut open = self.blocks.pop_back().map_or_else(Vec::new, |last| last.unpack().collect());
        let untouched = self.blocks.len();
        for kept in receipts {
            let is_boundary = kept.sequence % BLOCK_RECEIPTS as i64 == 0 && open.len() >= BLOCK_RECEIPTS / 2;
            if is_boundary || open.len() == 2 * BLOCK_RECEIPTS {
                self.blocks.reserve_exact(1 + self.blocks.len() / 8);
                self.blocks.push_back(ReceiptBlock::pack(&std::mem::take(&mut open)));
            }
            open.push(kept);
            self.len += 1;
        }
        if !open.is_empty() {
            self.blocks.reserve_exact(1);
            self.blocks.push_back(ReceiptBlock::pack(&open));
        }
        self.bytes += self.blocks.range(untouched..).map(ReceiptBlock::bytes).sum::<usize>();
    }
}

impl FromIterator<Kept> for ReceiptList {
    fn from_iter<I: IntoIterator<Item = Kept>>(receipts: I) -> Self {
        let mut list = Self::default();
        list.extend(receipts);
        list
    }
}

impl ReceiptBlock {
    fn pack(receipts: &[Kept]) -> Self {
        let mut bytes = Vec::new();
        let mut numbers = [0; 4];
        let mut last_name = None;
        for Kept { sequence, digest, stamp, running_seconds, detail } in receipts {
            let next = [*sequence, stamp.time.0 as i64, stamp.judged_at.0 as i64, *running_seconds as i64];
            let steps = std::array::from_fn(|at| next[at].wrapping_sub(numbers[at]));
            numbers = next;
            let detail = detail.clone().map(|ReceiptDetail { fingerprint, answer }| {
                let BatchFingerprint { content, table_name } = fingerprint;
                (content, (last_name.replace(table_name) != Some(table_name)).then_some(table_name), answer)
            });
            let packed = PackedReceipt { steps, digest: digest.to_le_bytes(), order: stamp.order, detail };
            bytes = postcard::to_io(&packed, bytes).expect("a receipt is plain data");
        }
        let mut shared = SHARED_BLOCKS.lock().expect("nothing panics under this lock");
        let packed = shared.get(&*bytes).cloned().unwrap_or_else(|| bytes.into());
        shared.insert(packed.clone());
        drop(shared);

        let last = receipts.last().expect("a block has a receipt");
        let widen = |[low, high]: [i64; 2], kept: &Kept| [low.min(kept.sequence), high.max(kept.sequence)];
        Self {
            packed,
            len: receipts.len() as u8,
            long_list_bytes: receipts.iter().map(|kept| long_list_bytes(kept.detail.as_ref()) as u32).sum(),
            sequences: receipts.iter().fold([last.sequence; 2], widen),
            last: (last.stamp.time, last.running_seconds),
        }
    }

    /// The memory that the block takes in two ledgers, which share what is packed.
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.packed.len()
    }

    fn unpack(&self) -> impl Iterator<Item = Kept> {
        let mut rest = &*self.packed;
        let mut numbers = [0_i64; 4];
        let mut last_name = None;
        (0..self.len).map(move |_| {
            let packed: PackedReceipt;
            (packed, rest) = postcard::take_from_bytes(rest).expect("a block holds what was packed into it");
            numbers = std::array::from_fn(|at| numbers[at].wrapping_add(packed.steps[at]));
            let [sequence, time, judged_at, running_seconds] = numbers;
            let detail = packed.detail.map(|(content, name, answer)| {
                last_name = name.or(last_name);
                let table_name = last_name.expect("the first detail names its table");
                ReceiptDetail { fingerprint: BatchFingerprint { content, table_name }, answer }
            });
            let stamp =
                Stamp { time: CommitTime(time as u64), order: packed.order, judged_at: CommitTime(judged_at as u64) };
            let digest = u64::from_le_bytes(packed.digest);
            Kept { sequence, digest, stamp, running_seconds: running_seconds as u64, detail }
        })
    }
}

impl Drop for ReceiptBlock {
    /// Gives up this block's reference under the lock, so that exactly one of the blocks that share it is the last.
    fn drop(&mut self) {
        let mut shared = SHARED_BLOCKS.lock().expect("nothing panics under this lock");
        let packed = std::mem::take(&mut self.packed);
        if Arc::strong_count(&packed) == 2 {
            shared.remove(&packed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn receipt(sequence: i64, second: u64) -> Kept {
        let time = CommitTime(1_800_000_000_000 + 1_000 * second);
        let fingerprint =
            BatchFingerprint { content: [second as u8; 16], table_name: (1 + second / 50).try_into().unwrap() };
        let detail = Some(ReceiptDetail { fingerprint, answer: BatchAnswer::new(100, 0, std::iter::empty()) });
        let stamp = Stamp { time, order: 7, judged_at: CommitTime(time.0 - 20) };
        Kept { sequence, digest: !second, stamp, running_seconds: second, detail }
    }

    #[test]
    fn receipts_are_found_and_forgotten_as_they_were_given() {
        let sequences = [i64::MAX, i64::MIN].into_iter().chain((0..100).map(|n| n * 37 % 101));
        let given = Vec::from_iter(sequences.zip(0..).map(|(sequence, second)| receipt(sequence, second)));
        let mut list = ReceiptList::from_iter(given.clone());
        for (at, kept) in given.iter().enumerate() {
            assert_eq!(format!("{:?}", list.find(kept.sequence)), format!("{:?}", Some(kept)));
            assert_eq!(list.count_before(kept.stamp.time), at);
            assert_eq!(list.since(kept.stamp.time).count(), given.len() - at);
        }
        for (seconds, first) in [(35, 35), (1_000, 38)] {
            list.forget_before(seconds, 64);
            assert_eq!(format!("{:?}", Vec::from_iter(list.iter())), format!("{:?}", &given[first..]));
            assert_eq!(list.bytes(), list.blocks.iter().map(ReceiptBlock::bytes).sum::<usize>());
        }
    }

    #[test]
    fn two_ledgers_keep_a_producers_receipts_in_under_three_kilobytes_together() {
        let mut running = ReceiptList::default();
        for second in 0..200 {
            running.forget_before(second, 63);
            running.extend([receipt(second as i64, second)]);
        }
        let restored = ReceiptList::from_iter(running.iter());
        let blocks = HashSet::<_>::from_iter(
            running.blocks.iter().chain(&restored.blocks).map(|it| (it.packed.as_ptr(), it.packed.len())),
        );
        assert!(blocks.iter().map(|(_, bytes)| bytes).sum::<usize>() < 3_000);

        let weak = Arc::downgrade(&running.blocks[1].packed);
        drop((running, restored));
        assert!(weak.upgrade().is_none(), "a block is freed with its last holder");
    }
}
