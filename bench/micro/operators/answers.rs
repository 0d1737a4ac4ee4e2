//! Writes what the views hold at the end of a run, so that another program can check a timed run.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use deltaflow_catalog::Catalog;
use deltaflow_codec::json::{Bigints, RowWriter};
use deltaflow_dataflow::ChangeSet;
use deltaflow_model::{Chunk, ViewId};
use itertools::Itertools;

/// Adds up each view's `changes`, and writes a line for each row: the view, the number of copies and the row as JSON.
pub(crate) fn write(catalog: &Catalog, changes: Vec<(ViewId, ChangeSet)>, path: &Path) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for (id, changes) in changes.into_iter().into_group_map() {
        let view = catalog.view(id).expect("only the catalog's views are installed");
        let chunks = changes.into_iter().map(|changes| changes.rows.to_chunk()).collect_vec();
        let content = Chunk::concat(&chunks).consolidate();
        for (row, copies) in content.diffs().iter().enumerate() {
            let mut line = format!("{} {copies} ", view.name).into_bytes();
            RowWriter { fields: &view.fields, bigints: Bigints::Number }.row(&content, row, &mut line);
            line.push(b'\n');
            file.write_all(&line)?;
        }
    }
    file.flush()
}
