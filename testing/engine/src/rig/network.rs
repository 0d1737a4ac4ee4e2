//! Delivers exchange messages between shards in any order, and from both replicas of the sender, as a real network may.

use deltaflow_dataflow::ExchangeMessage;
use deltaflow_model::CommitTime;

use crate::dice::Dice;

pub(super) struct ShardNetwork {
    dice: Dice,
    /// Every message that some replica could still send again.
    kept: Vec<EncodedMessage>,
    /// The messages in flight, each with the index of the replica that it is addressed to.
    travelling: Vec<(usize, EncodedMessage)>,
}

#[derive(Clone)]
struct EncodedMessage {
    from_replica: usize,
    to_shard: usize,
    time: CommitTime,
    bytes: Vec<u8>,
}

impl ShardNetwork {
    pub(super) fn new(dice: Dice) -> Self {
        Self { dice, kept: Vec::new(), travelling: Vec::new() }
    }

    pub(super) fn send(
        &mut self,
        from_replica: usize,
        to_shard: usize,
        replicas: impl Iterator<Item = usize>,
        message: &ExchangeMessage,
    ) {
        let bytes = postcard::to_stdvec(message).expect("it encodes");
        let encoded = EncodedMessage { from_replica, to_shard, time: message.time, bytes };
        self.travelling.extend(replicas.map(|replica| (replica, encoded.clone())));
        self.kept.push(encoded);
    }

    /// Returns any one message, and the replica that it has reached.
    pub(super) fn next(&mut self) -> Option<(usize, ExchangeMessage)> {
        let any = (!self.travelling.is_empty()).then(|| self.dice.roll(self.travelling.len()))?;
        let (replica, encoded) = self.travelling.swap_remove(any);
        Some((replica, postcard::from_bytes(&encoded.bytes).expect("it decodes")))
    }

    /// A `replica` of `shard` has gone back to a checkpoint at `time`.
    pub(super) fn restart(&mut self, replica: usize, shard: usize, time: CommitTime) {
        let survives = |encoded: &EncodedMessage| encoded.from_replica != replica || encoded.time <= time;
        self.kept.retain(survives);
        self.travelling.retain(|(to, encoded)| *to != replica && survives(encoded));
        let wanted = self.kept.iter().filter(|encoded| encoded.to_shard == shard && encoded.time > time);
        self.travelling.extend(wanted.map(|encoded| (replica, encoded.clone())));
    }
}
