//! Groups rows for a lookup in runs, which needs the keys in order and nothing else.

use deltaflow_model::Chunk;
use deltaflow_model::work::{self, Work};

use super::rank::ranks;
use super::sort::sort;
use super::{Groups, Sorted, StateFormat, gather};

impl StateFormat {
    /// Divides `rows` by key. They may be in any order, and those of one group are neither sorted nor consolidated.
    pub fn group_by_key(&self, rows: Chunk) -> Groups {
        let ranks = ranks(&rows, &self.key);
        let terms = if self.rank_is_key(&rows) { &[] } else { self.key_terms() };
        let is_grouped = ranks.is_sorted_by(|this, next| this < next || this == next && terms.is_empty());
        let order = (!is_grouped).then(|| sort(&rows, &ranks, terms, false).rows);
        let Some(order) = order.filter(|order| !order.is_sorted()) else { return self.groups(Sorted { ranks, rows }) };
        work::count(Work::RowsSorted, rows.len());
        self.groups(Sorted { ranks: gather(&ranks, &order), rows: rows.gather(&order) })
    }
}
