//! Chooses where input is decoded, so that no client's input holds up another's.

use deltaflow_codec::decode::Quota;
use deltaflow_model::{Code, Result};

use crate::Gateway;
use crate::access::Principal;
use crate::offload::offload_decoding;

impl Gateway {
    /// Runs `decode`, which must stay within the quota that it is given, on an input of `sent_bytes`.
    ///
    /// An input of at most `quick_bytes` is first tried on this async thread, with a quota of about a millisecond. If
    /// that is too little, or the input is larger, it waits for one of its token's permits and is decoded on another
    /// thread.
    pub(crate) async fn decode<T, F>(
        &self,
        caller: &Principal,
        sent_bytes: usize,
        quick_bytes: usize,
        decode: F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Fn(Quota) -> Result<T> + Send + 'static,
    {
        if sent_bytes <= quick_bytes {
            match decode(Quota::QUICK) {
                Err(error) if error.code == Code::TooLarge => {}
                outcome => return outcome,
            }
        }
        let permit = self.decoding_permit(caller).await;
        offload_decoding(move || {
            // The permit is held until the work ends, even if the client has disconnected.
            let _permit = permit;
            decode(Quota::for_input(sent_bytes))
        })
        .await
    }
}
