//! The client that writes wide rows: most of a few kilobytes, and a few of nearly the 1 MiB that a row may have.

use std::collections::BTreeMap;

use serde_json::Value;

use super::producer::deliver_nervously;
use super::{Client, nap};
use crate::batch::{Batch, BatchName};

/// Sends about 500 kB a second of upserts and deletes. It alone writes to its table, and so knows how much that holds.
pub(super) async fn upload(mut client: Client) {
    let producer = format!("camera-{}", client.shared.fresh_number());
    let mut widths = BTreeMap::new();
    for sequence in 0.. {
        if client.shared.stop.is_cancelled() {
            break;
        }
        let batch = Batch::photos(BatchName { producer: producer.clone(), sequence }, &mut client.rng);
        if deliver_nervously(&mut client, &batch).await {
            let mut volume = client.shared.volume.lock();
            for row in &batch.rows {
                // A delete has no width.
                let width = row.get(2).and_then(Value::as_u64).unwrap_or(0);
                widths.insert(row[0].as_u64(), width);
                volume.note_written(width);
            }
            volume.note_held(widths.values().sum());
        }
        nap(client.rng.u64(..100)).await;
    }
}
