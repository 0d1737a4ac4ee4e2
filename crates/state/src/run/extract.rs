//! Keeps in memory the few columns of a cold page that some reader asks for again and again.
//!
//! A `DISTINCT parcel, hub, hour` that is derived from slabs reads every page of an hour all the time, but needs only 6 of a
//! row's 60 bits. So when it has to fetch a page from disk, it leaves an *extract* behind: a page with the same rows in the
//! same places, in which the other columns are blank. The extract is evicted like any page, and is never saved.
//!
//! Invariant: an extract stands in for its page only while none of the page's rows has expired, since its times are rounded.

use std::sync::Arc;

use deltaflow_model::{CommitTime, Unpacker, bounds};

use super::mark::RowMark;
use super::page::Page;
use crate::format::{StateFormat, with_words};

/// What a reader needs of each row.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct ExtractShape {
    /// The columns that are read, in ascending order.
    pub(crate) columns: Arc<[usize]>,
    /// The reader cannot tell apart two values of the expiry column that have the same quotient by this.
    pub(crate) grain_micros: i64,
}

/// The extracts that have been asked of one page. One that would have spared too little is `None`.
pub(crate) type PageExtracts = Vec<(ExtractShape, Option<Arc<Page>>)>;

impl ExtractShape {
    /// For each of the `pages`, itself or an extract of this shape. Rows that expire before `expired_before` can still be told.
    pub(crate) fn stand_ins(
        &self,
        format: &StateFormat,
        pages: &[&Arc<Page>],
        expired_before: CommitTime,
    ) -> Vec<Arc<Page>> {
        let at_hand = |page: &&Arc<Page>| {
            if page.expiries.first < expired_before {
                return Some(Arc::clone(page));
            }
            let known = self.among(&page.extracts.lock(), page);
            known.or_else(|| page.is_in_memory().then(|| Arc::clone(page)))
        };
        let found = Vec::from_iter(pages.iter().map(at_hand).zip(pages));
        found.iter().filter(|(found, _)| found.is_none()).for_each(|(_, page)| page.start_reading());
        found.into_iter().map(|(found, page)| found.unwrap_or_else(|| self.fetch(format, page))).collect()
    }

    /// What stands in for a `page` that has these `extracts`, if this shape has been asked of it.
    fn among(&self, extracts: &PageExtracts, page: &Arc<Page>) -> Option<Arc<Page>> {
        let (_, extract) = extracts.iter().find(|(shape, _)| shape == self)?;
        Some(Arc::clone(extract.as_ref().unwrap_or(page)))
    }

    /// Reads a cold `page`, and gives it an extract unless all its extracts would then take more than half of its own room.
    fn fetch(&self, format: &StateFormat, page: &Arc<Page>) -> Arc<Page> {
        let extract = Arc::new(self.extract(format, page));
        let mut extracts = page.extracts.lock();
        let others = extracts.iter().filter_map(|(_, extract)| extract.as_ref());
        let bytes: usize = others.chain([&extract]).map(|extract| extract.body_bytes()).sum();
        let extract = Some(extract).filter(|_| 2 * bytes <= page.body_bytes());
        extracts.push((self.clone(), extract.clone()));
        drop(extracts);
        let Some(extract) = extract else { return Arc::clone(page) };
        page.evict_if_saved();
        extract.settle(page.memory());
        extract
    }

    fn extract(&self, format: &StateFormat, page: &Arc<Page>) -> Page {
        let mut unpacker = Unpacker::new(self.columns.iter().map(|&at| (at, format.layouts[at])), page.len);
        unpacker.push(&page.body().rows, 0..page.len);
        let mut rows = unpacker.finish().spread(&format.layouts, &self.columns);
        if let Some(expiry) = format.expiry {
            let times = rows.column(expiry.column).words();
            let (earliest, _) = bounds(times);
            let round = |time: &i64| time.saturating_sub(time.rem_euclid(self.grain_micros)).max(earliest);
            rows = with_words(&rows, expiry.column, times.iter().map(round).collect());
        }
        // Rows are found through the page's own index, so all of them have one rank here.
        let last = RowMark { rank: 0, values: Vec::new() };
        Page::new(&vec![0; page.len], &rows, 0..page.len, last, page.expiries, page.role)
    }
}
