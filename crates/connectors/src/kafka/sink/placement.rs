//! Chooses the partition of a key.
//!
//! Invariant: a topic's records say how their keys were placed, and every sink of that topic places them so. See
//! `journal/placing-keys-in-partitions.md`.

use std::{fmt, ptr};

use deltaflow_model::{Code, Error};
use rdkafka::bindings::rd_kafka_msg_partitioner_murmur2;
use xxhash_rust::xxh3::xxh3_64;

/// The hash by which a topic's keys are spread over its partitions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Partitioner {
    /// That of Kafka's Java client, which a topic gets if it has no records.
    #[default]
    Murmur2,
    /// That of a topic whose records name none, as those of releases before 0.5.0 do not.
    Xxh3,
}

/// Where the keys of a topic go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct KeyPlacement {
    pub partitioner: Partitioner,
    pub partitions: usize,
}

impl Partitioner {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Murmur2 => "murmur2",
            Self::Xxh3 => "xxh3",
        }
    }

    pub(super) fn named(name: &str) -> Option<Self> {
        [Self::Murmur2, Self::Xxh3].into_iter().find(|it| it.name() == name)
    }

    /// The partition of `key` in a topic that has so many `partitions`.
    #[expect(unsafe_code, reason = "the client's safe interface does not say which partition it would choose")]
    pub(super) fn partition(self, key: &[u8], partitions: usize) -> usize {
        assert!(partitions > 0, "a topic has a partition");
        match self {
            Self::Murmur2 => {
                let none = ptr::null_mut();
                let count = partitions as i32;
                // SAFETY: This partitioner reads the bytes of the key, and follows none of its other pointers.
                unsafe {
                    rd_kafka_msg_partitioner_murmur2(ptr::null(), key.as_ptr().cast(), key.len(), count, none, none)
                        as usize
                }
            }
            Self::Xxh3 => (xxh3_64(key) % partitions as u64) as usize,
        }
    }
}

impl KeyPlacement {
    /// Reads a placement as it is displayed, such as `murmur2 6`.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let (name, partitions) = text.split_once(' ')?;
        Some(Self { partitioner: Partitioner::named(name)?, partitions: partitions.parse().ok()? })
    }

    pub(super) fn partition(self, key: &[u8]) -> usize {
        self.partitioner.partition(key, self.partitions)
    }
}

impl fmt::Display for KeyPlacement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.partitioner.name(), self.partitions)
    }
}

/// The error of a keyed sink whose topic now has this many `partitions`, and had another number when its keys were placed.
pub(super) fn repartitioned(partitions: usize) -> Error {
    let message = format!(
        "the topic's partitions have changed to {partitions} since its keys were placed, so keys would move and leave their old \
         records behind. Create the sink again on a new topic, or delete this topic and create it again, which the sink \
         then fills. Have consumers discard their rows and read it from its start"
    );
    Error::new(Code::InvalidDefinition, message)
}
