//! A parcel as it travels and is kept: encoded once, and torn into pages that hold up no connection for long.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use deltaflow_dataflow::Parcel;
use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use crate::checkpoint::nonce;

const PAGE_BYTES: usize = 1 << 20;

/// Usually a whole parcel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub(crate) from: usize,
    pub(crate) time: CommitTime,
    pub(super) kind: Kind,
    pub(super) bytes: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Kind {
    Parcel,
    Page(Page),
    /// The sender's tables have got to this time, and so many of its views are keeping up with them.
    Greeting {
        punctual_views: usize,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Page {
    /// Twins' parcels differ, so their pages must not be mixed.
    parcel: u64,
    number: usize,
    of: usize,
}

/// The parcels of which only some pages have come.
#[derive(Default)]
pub(super) struct Torn(HashMap<(CommitTime, u64), BTreeMap<usize, Bytes>>);

impl Letter {
    pub(super) fn greeting(from: usize, time: CommitTime, punctual_views: usize) -> Self {
        Self { from, time, kind: Kind::Greeting { punctual_views }, bytes: Bytes::new() }
    }
}

impl Torn {
    /// All the pages of the letter's parcel, if they have now come and its time is `needed_from` or later.
    pub(super) fn join(&mut self, letter: Letter, needed_from: CommitTime) -> Option<Vec<Bytes>> {
        self.0.retain(|&(time, _), _| time >= needed_from);
        let Letter { time, kind, bytes, .. } = Some(letter).filter(|letter| letter.time >= needed_from)?;
        let Page { parcel, number, of } = match kind {
            Kind::Parcel => return Some(vec![bytes]),
            Kind::Page(page) => page,
            Kind::Greeting { .. } => return None,
        };
        let pages = self.0.entry((time, parcel)).or_default();
        pages.insert(number, bytes);
        (pages.len() == of).then_some(())?;
        self.0.remove(&(time, parcel)).map(|pages| pages.into_values().collect())
    }
}

pub(super) fn write(parcel: &Parcel) -> Vec<Letter> {
    let bytes = postcard::to_stdvec(parcel).expect("a parcel is plain data");
    tear(parcel.from, parcel.time, &bytes.into_boxed_slice().into())
}

pub(super) fn tear(from: usize, time: CommitTime, bytes: &Bytes) -> Vec<Letter> {
    let (of, id) = (bytes.len().div_ceil(PAGE_BYTES), nonce());
    let letter = |(number, page)| Letter {
        from,
        time,
        kind: if of == 1 { Kind::Parcel } else { Kind::Page(Page { parcel: id, number, of }) },
        bytes: bytes.slice_ref(page),
    };
    bytes.chunks(PAGE_BYTES).enumerate().map(letter).collect()
}

/// One that can't be read is as good as lost, and the twin's may do.
pub(super) fn open(pages: &[Bytes]) -> Option<Parcel> {
    let parcel = if let [only] = pages { postcard::from_bytes(only) } else { postcard::from_bytes(&pages.concat()) };
    parcel.inspect_err(|error| tracing::error!("cannot read a parcel from another shard: {error}")).ok()
}
