//! A parcel as it travels and is kept: encoded once, and torn into pages that hold up no connection for long.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use deltaflow_dataflow::Parcel;
use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use crate::checkpoint::nonce;

const PAGE_BYTES: usize = 1 << 20;

/// One page of a parcel, which is usually all of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub(crate) from: usize,
    pub(crate) time: CommitTime,
    page: Option<Page>,
    pub(super) bytes: Bytes,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Page {
    /// Twins' parcels differ, so their pages must not be mixed.
    parcel: u64,
    number: usize,
    of: usize,
}

/// The parcels of which only some pages have come.
#[derive(Default)]
pub(super) struct Torn(HashMap<(CommitTime, u64), BTreeMap<usize, Bytes>>);

impl Letter {
    pub(super) fn blank(from: usize, time: CommitTime) -> Self {
        Self { from, time, page: None, bytes: Bytes::new() }
    }
}

impl Torn {
    /// All the pages of the letter's parcel, if they have now come and its time is `needed_from` or later.
    pub(super) fn join(&mut self, letter: Letter, needed_from: CommitTime) -> Option<Vec<Bytes>> {
        self.0.retain(|&(time, _), _| time >= needed_from);
        let Letter { time, page, bytes, .. } =
            Some(letter).filter(|it| it.time >= needed_from && !it.bytes.is_empty())?;
        let Some(Page { parcel, number, of }) = page else { return Some(vec![bytes]) };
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
        page: (of > 1).then_some(Page { parcel: id, number, of }),
        bytes: bytes.slice_ref(page),
    };
    bytes.chunks(PAGE_BYTES).enumerate().map(letter).collect()
}

/// One that can't be read is as good as lost, and the twin's may do.
pub(super) fn open(pages: &[Bytes]) -> Option<Parcel> {
    let parcel = if let [only] = pages { postcard::from_bytes(only) } else { postcard::from_bytes(&pages.concat()) };
    parcel.inspect_err(|error| tracing::error!("cannot read a parcel from another cell: {error}")).ok()
}
