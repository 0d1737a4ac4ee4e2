//! Sends a batch while the one before it is still on its way, so that the gateway decodes one as it commits the other.
//!
//! Invariant: an early request is only a first attempt. It is the request that would follow if all the rows before it were
//! applied, and the gateway holds it until they have been. Without a receipt for it, the batch is sent in the usual way.

use std::collections::BTreeMap;

use tokio_util::task::AbortOnDropHandle;

use crate::{ApiClient, BatchProducer, BatchReceipt, BatchUpload};

/// The early requests of one file.
#[derive(Default)]
pub(super) struct EarlyRequests {
    /// Where the last of them went. A batch can follow another only at the same gateway.
    address: String,
    by_sequence: BTreeMap<u64, EarlyRequest>,
}

struct EarlyRequest {
    /// The path, which has the batch's note, and so tells it from any other batch of that sequence.
    path: String,
    receipt: AbortOnDropHandle<Option<BatchReceipt>>,
}

impl EarlyRequests {
    /// Makes the first attempt at the last batch of `producer`, unless that has been made.
    pub(super) fn begin(&mut self, client: &ApiClient, producer: BatchProducer, upload: BatchUpload) {
        if self.by_sequence.get(&producer.sequence()).is_none_or(|request| request.path != upload.path) {
            self.address = client.gateways.pick().into();
            self.send(producer, upload, "");
        }
    }

    /// Sends the last batch of `producer` to follow the note that has this hash, unless that one's batch has been answered.
    pub(super) fn follow(&mut self, producer: BatchProducer, upload: BatchUpload, note_hash: u64) {
        if self.by_sequence.get(&(producer.sequence() - 1)).is_some_and(|request| !request.receipt.is_finished()) {
            self.send(producer, upload, &format!("&follows={note_hash}"));
        }
    }

    fn send(&mut self, producer: BatchProducer, mut upload: BatchUpload, options: &str) {
        let sequence = producer.sequence();
        let address = self.address.clone();
        let path = upload.path.clone();
        upload.path += options;
        let receipt = tokio::spawn(async move { producer.offer_once(&address, &upload).await });
        self.by_sequence.insert(sequence, EarlyRequest { path, receipt: AbortOnDropHandle::new(receipt) });
    }

    /// Whether this batch has been sent early, and if so its receipt, if it got one.
    pub(super) async fn outcome(&mut self, sequence: u64, upload: &BatchUpload) -> Option<Option<BatchReceipt>> {
        let request = self.by_sequence.remove(&sequence).filter(|request| request.path == upload.path)?;
        Some(request.receipt.await.ok().flatten())
    }
}
