//! Carries parcels between shards as badly as a network may: in any order, and from both twins.

use deltaflow_dataflow::ExchangeMessage;
use deltaflow_model::CommitTime;

use crate::dice::Dice;

pub(super) struct Post {
    dice: Dice,
    /// All that some twin could still send again.
    kept: Vec<Letter>,
    /// Each with the twin that it is on its way to.
    travelling: Vec<(usize, Letter)>,
}

#[derive(Clone)]
struct Letter {
    from_twin: usize,
    to_shard: usize,
    time: CommitTime,
    bytes: Vec<u8>,
}

impl Post {
    pub(super) fn new(dice: Dice) -> Self {
        Self { dice, kept: Vec::new(), travelling: Vec::new() }
    }

    pub(super) fn send(
        &mut self,
        from_twin: usize,
        to_shard: usize,
        twins: impl Iterator<Item = usize>,
        parcel: &ExchangeMessage,
    ) {
        let bytes = postcard::to_stdvec(parcel).expect("it encodes");
        let letter = Letter { from_twin, to_shard, time: parcel.time, bytes };
        self.travelling.extend(twins.map(|twin| (twin, letter.clone())));
        self.kept.push(letter);
    }

    /// Any one parcel, and the twin that it has reached.
    pub(super) fn next(&mut self) -> Option<(usize, ExchangeMessage)> {
        let any = (!self.travelling.is_empty()).then(|| self.dice.roll(self.travelling.len()))?;
        let (twin, letter) = self.travelling.swap_remove(any);
        Some((twin, postcard::from_bytes(&letter.bytes).expect("it decodes")))
    }

    /// A `twin` of `shard` has gone back to a checkpoint at `time`.
    pub(super) fn restart(&mut self, twin: usize, shard: usize, time: CommitTime) {
        let survives = |letter: &Letter| letter.from_twin != twin || letter.time <= time;
        self.kept.retain(survives);
        self.travelling.retain(|(to, letter)| *to != twin && survives(letter));
        let wanted = self.kept.iter().filter(|letter| letter.to_shard == shard && letter.time > time);
        self.travelling.extend(wanted.map(|letter| (twin, letter.clone())));
    }
}
