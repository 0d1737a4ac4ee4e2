//! A witness's word that etcd has forgotten nothing, by which a peer can restart while the third witness is down.
//!
//! etcd forgets only by electing a leader. That need not begin a new term: a member that missed a term can begin it again,
//! together with one that was rolled back. So a witness vouches only for a term in which it has seen every member.
//!
//! Invariant: while etcd is in the term of a voucher, its head is past every tick from the voucher's first on that any witness
//! has held. See `journal/a-witness-vouches.md`.

use std::time::Duration;

use deltaflow_log::TickIndex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Witness;
use crate::etcd::{Etcd, MemberTerm};

/// After an election, a witness has no voucher for up to twice this long.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A term of etcd's that can have no other leader.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WitnessVoucher {
    /// Every member, in that term.
    terms: Vec<MemberTerm>,
    /// No tick from this index on was chosen in an earlier term.
    first_tick: TickIndex,
}

impl WitnessVoucher {
    /// etcd's head, if it is shown to be past every tick that has stood and that a peer with this head lacks.
    pub(super) async fn head_beyond(&self, peers_head: TickIndex, etcd: &Etcd) -> Option<TickIndex> {
        // The peer's last tick must be of this term too, or it could be the rival of one that etcd has forgotten.
        if peers_head <= self.first_tick {
            return None;
        }
        etcd.head_within(&self.terms).await.filter(|&head| head >= peers_head)
    }
}

impl Witness {
    pub(super) async fn keep_vouching(&self) {
        let mut seen = None;
        loop {
            // A member can answer in a term just before it syncs that term, so it must answer twice.
            let earlier = std::mem::replace(&mut seen, self.etcd.common_term().await);
            if let Some(terms) = earlier.filter(|terms| seen.as_ref() == Some(terms))
                && self.voucher.lock().as_ref().is_none_or(|voucher| voucher.terms != terms)
                && let Ok(head) = self.witnesses.head().await
            {
                // A tick is proposed only once the one before it stands.
                *self.voucher.lock() = Some(WitnessVoucher { terms, first_tick: head + 1 });
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
