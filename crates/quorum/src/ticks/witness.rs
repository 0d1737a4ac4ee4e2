//! One witness: it syncs each tick that it is offered, and fills its gaps from the other witnesses.
//!
//! Invariant: after a start, a witness's head does not count, and it accepts no offer, until it has everything that both
//! its peers have. Any tick that it once helped to commit is with one of them, so it recovers that tick. etcd cannot
//! stand in for a peer, since a member on the witness's own machine may have forgotten the same ticks. It does so only
//! for a peer that an operator has declared lost, or if the other peer [vouches](super::voucher) that it has forgotten nothing.
//!
//! A witness whose peers both hold another history stops, and leaves its ledger as it is.
//!
//! Every store runs a witness, which is idle unless the layout names it. One that has learned from a quorum, since its
//! start, that it is idle has nothing to recover. So it can take another's place although a third is down.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use deltaflow_log::local::{check_history_not_lost, mark_history_lost};
use deltaflow_log::{Clock, TickIndex, offload, time_of_tick};
use deltaflow_model::{Code, CommitTime, Error, Result};
use deltaflow_wire::{Accept, ClusterId, Replies};
use futures::future::join_all;
use tokio::sync::{Mutex, SetOnce, watch};
use tokio::time::{Instant, sleep, timeout};

use super::kept_time::KeptTime;
use super::ledger::{LedgerEntry, TickLedger};
use super::ledger_file::{self, LedgerFile};
use super::protocol::{WitnessProtocol, WitnessRequest, WitnessStatus};
use super::voucher::WitnessVoucher;
use super::{Witnesses, chain};
use crate::clock::since_epoch;
use crate::etcd::Etcd;
use crate::layout::content_of_tick;
use crate::{ClusterLayout, unavailable};

const MAX_TICKS_PER_READ: usize = 1024;
/// The interval between attempts to copy from a peer. Readers wait this long if one witness dies just as another has
/// missed an offer.
const COPY_EVERY: Duration = Duration::from_millis(100);
const AUDIT_EVERY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a witness that cannot catch up logs the reason.
const EXPLAIN_EVERY: Duration = Duration::from_secs(10);

/// The server that keeps one of the three durable copies of the log's ticks.
pub struct Witness {
    /// The address by which the layout names this witness.
    address: String,
    pub(super) witnesses: Witnesses,
    pub(super) etcd: Etcd,
    pub(super) clock: Arc<dyn Clock>,
    pub(super) time: parking_lot::Mutex<KeptTime>,
    /// The latest term of etcd's that this witness can vouch for.
    pub(super) voucher: parking_lot::Mutex<Option<WitnessVoucher>>,
    /// The ledger in memory. It changes only after the file has, and only under the file's lock.
    ledger: watch::Sender<TickLedger>,
    file: Arc<Mutex<LedgerFile>>,
    has_caught_up: watch::Sender<bool>,
    /// The held ticks before this index are known to stand.
    audited: AtomicU64,
    /// The addresses of the peers that an operator has declared lost since the start.
    lost_peers: parking_lot::Mutex<BTreeSet<String>>,
    /// Why the witness has stopped.
    failure: Arc<SetOnce<Error>>,
}

/// How a peer's ticks compare with a witness's own.
enum PeerHistory {
    Same { head: TickIndex, voucher: Option<WitnessVoucher> },
    Other,
}

impl Witness {
    /// Opens the witness at `address`, and reads or creates its ledger in `folder`.
    pub fn open(
        folder: &Path,
        address: String,
        witnesses: Witnesses,
        etcd: Etcd,
        clock: Arc<dyn Clock>,
    ) -> io::Result<Arc<Self>> {
        let (file, ledger) = LedgerFile::open(folder)?;
        let file = Arc::new(Mutex::new(file));
        let ledger = watch::Sender::new(ledger);
        let has_caught_up = watch::Sender::new(false);
        let audited = AtomicU64::new(0);
        Ok(Arc::new(Self {
            address,
            witnesses,
            etcd,
            clock,
            time: KeptTime::new(Instant::now()).into(),
            voucher: Default::default(),
            ledger,
            file,
            has_caught_up,
            audited,
            lost_peers: Default::default(),
            failure: SetOnce::new_with(check_history_not_lost(folder).err()).into(),
        }))
    }

    /// The latest layout that this witness knows the log to have stated, if it knows of any.
    pub fn layout(&self) -> Option<ClusterLayout> {
        let stated = self.ledger.borrow().last().and_then(|tick| ClusterLayout::of_tick(tick));
        // A layout of version 0 may be from this node's configuration alone.
        let heard = Some(self.witnesses.layout().get()).filter(|heard| heard.version > 0);
        match heard {
            Some(heard) if stated.as_ref().is_none_or(|stated| heard.is_later_than(stated)) => Some((*heard).clone()),
            _ => stated,
        }
    }

    /// The layout that the latest tick in a witness's `folder` states, whether or not that witness is running.
    pub fn layout_in(folder: &Path) -> Option<ClusterLayout> {
        ClusterLayout::of_tick(ledger_file::peek(folder)?.last()?)
    }

    /// The time of the latest tick in a witness's `folder`. Unlike a file's time, it owes nothing to that machine's clock.
    pub fn last_time_in(folder: &Path) -> Option<CommitTime> {
        time_of_tick(&chain::without_link(content_of_tick(ledger_file::peek(folder)?.last()?)?))
    }

    /// The ticks in a witness's `folder`, as the log wrote them. Only the last may never have stood.
    pub fn ticks_in(folder: &Path) -> Vec<Bytes> {
        let ledger = ledger_file::peek(folder).unwrap_or_default();
        let contents = ledger.starting_at(ledger.first()).map_while(|tick| content_of_tick(tick));
        contents.map(chain::without_link).collect()
    }

    /// Lets this witness catch up without the one at `address`. That is safe only if the other two have their own disks,
    /// as they were when they stopped.
    pub fn declare_lost(&self, address: &str) {
        if !*self.has_caught_up.borrow() && self.lost_peers.lock().insert(address.into()) {
            tracing::warn!("the witness at {address} has been declared lost, so this one does not wait for it");
        }
    }

    /// Whether the ledger has been compared with the peers' since the start, or the layout does not name this witness.
    /// Until then, this node's disk may hold the last copy of another history.
    pub fn is_in_step(&self) -> bool {
        !self.failure.initialized() && (self.number().is_none() || *self.has_caught_up.borrow())
    }

    /// Resolves if both peers hold another history, the log has lost ticks, or this disk has been replaced or cannot
    /// be written. The process should then exit, so that its disk stays as it is.
    pub async fn failed(&self) -> Error {
        self.failure.wait().await.clone()
    }

    /// Serves requests and keeps up with the other witnesses, until the future is dropped or the witness has
    /// [`failed`](Self::failed).
    pub async fn run(self: Arc<Self>, listener: impl Accept, cluster: ClusterId) {
        let witness = self.clone();
        let own_id = cluster.qualified(self.address.as_bytes());
        let serving = deltaflow_wire::serve(listener, own_id, move |request, replies: Replies<WitnessProtocol>| {
            let witness = witness.clone();
            async move { replies.send(&witness.answer(request).await).await }
        });
        let mut layouts = self.witnesses.layout().subscribe();
        let while_named = async {
            loop {
                let number = self.number();
                tokio::select! {
                    biased;
                    _ = layouts.wait_for(|layout| self.number_in(layout) != number) => {}
                    () = self.keep_up(), if number.is_some() => {}
                    () = self.confirm_idle(), if number.is_none() => {}
                }
            }
        };
        tokio::select! {
            biased;
            _ = self.failure.wait() => {}
            _ = async { tokio::join!(serving, while_named, self.keep_checking_disk()) } => {}
        }
    }

    /// Counts this witness as having caught up once two others confirm a layout that does not name it. It never returns.
    async fn confirm_idle(&self) {
        while !*self.has_caught_up.borrow() {
            if self.witnesses.head().await.is_ok() && self.number().is_none() {
                self.has_caught_up.send_replace(true);
            }
        }
        std::future::pending().await
    }

    async fn keep_up(&self) {
        let copying = join_all(self.peers().map(|peer| self.keep_copying(peer)));
        tokio::join!(copying, self.keep_auditing(), self.keep_making_rounds(), self.keep_vouching(), async {
            let mut explained = Instant::now();
            while let Err(reason) = self.recover().await {
                if explained.elapsed() >= EXPLAIN_EVERY {
                    tracing::warn!("the witness has not caught up: {reason}");
                    explained = Instant::now();
                }
                sleep(COPY_EVERY).await;
            }
        });
    }

    /// Succeeds once this witness holds every tick that stood when the call began, and no tick that conflicts with one.
    /// A conflicting tick would come to stand if a peer lost its disk and copied it.
    ///
    /// It succeeds at once if the layout does not name this witness.
    pub async fn catch_up(&self) -> Result<()> {
        if self.number().is_none() {
            return Ok(());
        }
        self.recover().await?;
        timeout(CALL_TIMEOUT, self.audit()).await.map_err(|_| unavailable("the witness is still checking its ticks"))?
    }

    /// Catches up with the highest head among the peers and etcd. A peer's answer counts only under the layout that it was
    /// asked under, so this starts again if it learns of a later one.
    async fn recover(&self) -> Result<()> {
        let target = self.witnesses.layout().retry_on_change(|layout| self.recover_under(layout)).await?;
        if self.number().is_some() && !self.has_caught_up.send_replace(true) {
            self.lost_peers.lock().clear();
            tracing::info!("the witness has caught up, at tick {target}");
        }
        Ok(())
    }

    async fn recover_under(&self, layout: Arc<ClusterLayout>) -> Result<TickIndex> {
        // A witness that is about to fill a vacant place is asked too, since it may have done so already.
        let peers = Vec::from_iter(self.peers().map(|peer| layout.witnesses[peer].as_str()));
        let asking = join_all(peers.iter().map(|peer| self.compare_with(peer)));
        let (answers, etcd_head) = tokio::join!(asking, self.etcd.head());
        if answers.len() == 2 && answers.iter().all(|answer| matches!(answer, Some(PeerHistory::Other))) {
            self.failure.set(diverged()).ok();
        }
        let vouched_head = match &answers[..] {
            [Some(PeerHistory::Same { head, voucher: Some(voucher) }), None]
            | [None, Some(PeerHistory::Same { head, voucher: Some(voucher) })]
                if !*self.has_caught_up.borrow() =>
            {
                // The peer may be the next to restart.
                self.voucher.lock().get_or_insert_with(|| voucher.clone());
                voucher.head_beyond(*head, &self.etcd).await
            }
            _ => None,
        };
        let etcd_head = vouched_head.map_or(etcd_head, Ok);
        let mut heads = Vec::new();
        for (peer, answer) in peers.into_iter().zip(answers) {
            match answer {
                Some(PeerHistory::Same { head, .. }) => heads.push((peer, head)),
                // A witness that has caught up since its start has forgotten nothing.
                _ if *self.has_caught_up.borrow() || self.lost_peers.lock().contains(peer) => {}
                Some(PeerHistory::Other) => {
                    return Err(unavailable(format!("the witness at {peer} holds another history of the log")));
                }
                None if vouched_head.is_some() => {}
                None => {
                    return Err(unavailable(format!(
                        "it waits for the witness at {peer}, which may hold ticks that this disk has lost. Start that \
                         node, or if it is gone for good, run `deltaflow node` for it with --declare-lost"
                    )));
                }
            }
        }
        if heads.len() + usize::from(etcd_head.is_ok()) < 2 {
            return Err(unavailable("a witness needs both its peers, or one and etcd, to catch up"));
        }
        let peers_head = heads.iter().map(|&(_, head)| head).fold(0, TickIndex::max);
        let target = peers_head.max(etcd_head.unwrap_or(0));
        if heads.len() < 2 && target.max(self.head()) == 0 {
            return Err(unavailable("a log can begin only once all three witnesses say that they hold none"));
        }

        // Ticks are taken from the peers first, since after forgetting, etcd may hold ticks that never stood.
        let copying = async {
            let Some(last) = peers_head.checked_sub(1) else { return Ok(()) };
            self.reach(last).await;
            self.copy_last_tick(last, heads.iter().filter(|&&(_, head)| head > last).map(|&(peer, _)| peer)).await
        };
        let still_copying = || unavailable("the witness is still copying ticks");
        timeout(CALL_TIMEOUT, copying).await.map_err(|_| still_copying())??;
        if self.head() < peers_head {
            return Err(still_copying());
        }
        while let from = self.head()
            && from < target
        {
            let ticks = self.etcd.ticks_from(from).await?;
            self.amend(|ledger| ledger.adopt(from, ticks)).await;
            if self.head() == from {
                // The member's data may be damaged. Whatever has stood is with the peers, or was never lost here.
                self.etcd.pass_over();
                if heads.len() == 2 || *self.has_caught_up.borrow() {
                    return Ok(from);
                }
                return Err(unavailable(format!("only a witness that is out of touch can supply tick {from}")));
            }
        }
        Ok(target)
    }

    /// Copies the tick at `index`, which was the last that these peers held.
    ///
    /// If they differ, etcd has forgotten one tick and chosen the other. This witness may have forgotten along with etcd,
    /// and so may have helped to commit the earlier one, but not the one that etcd holds now.
    async fn copy_last_tick(&self, index: TickIndex, holders: impl Iterator<Item = &str>) -> Result<()> {
        if self.head() > index {
            return Ok(());
        }
        let request = WitnessRequest::Read(index);
        let mut held: Vec<Vec<Bytes>> = Vec::new();
        for status in join_all(holders.map(|peer| self.witnesses.ask_at(peer, &request))).await {
            held.push(status.ok_or_else(|| unavailable("a witness has gone out of touch"))?.ticks);
        }
        if let [one, other] = &held[..]
            && one.len().max(other.len()) == 1
            && one != other
        {
            let chosen_since = self.etcd.ticks_from(index).await?;
            held.retain(|ticks| ticks.first() != chosen_since.first());
        }
        // A tick that has a successor has stood.
        let tick = held.into_iter().max_by_key(Vec::len).and_then(|ticks| ticks.into_iter().next());
        self.amend(|ledger| ledger.adopt(index, Vec::from_iter(tick))).await;
        Ok(())
    }

    /// Finds out whether the witness at `peer` holds the same history as this one, and if so trims as far as it has.
    /// Returns `None` if it does not answer.
    async fn compare_with(&self, peer: &str) -> Option<PeerHistory> {
        let status = self.witnesses.ask_at(peer, &WitnessRequest::Status).await?;
        if self.is_of_another_log(&status) {
            return Some(PeerHistory::Other);
        }
        // The last tick of a ledger may never have stood. The hashes make the one before it speak for all earlier ones.
        let common = status.head.min(self.head()).checked_sub(2);
        if let Some(common) = common.filter(|&common| common >= status.first.max(self.first())) {
            let request = WitnessRequest::Read(common);
            let theirs = timeout(CALL_TIMEOUT, self.witnesses.ask_at(peer, &request)).await.ok()??.ticks;
            if self.ledger.borrow().contradicts(common, &theirs[..theirs.len().min(1)]) {
                return Some(PeerHistory::Other);
            }
        }
        // Copying reveals a missed trim only with a new tick, and until then no audit could end.
        if self.is_in_step() {
            self.amend(|ledger| ledger.trim(status.first)).await;
        }
        Some(PeerHistory::Same { head: status.head, voucher: status.term_voucher })
    }

    fn is_of_another_log(&self, status: &WitnessStatus) -> bool {
        status.log.zip(self.ledger.borrow().log()).is_some_and(|(theirs, ours)| theirs != ours)
    }

    async fn answer(&self, request: WitnessRequest) -> WitnessStatus {
        let mut ticks = Vec::new();
        let mut is_behind = false;
        match request {
            WitnessRequest::Status => {}
            WitnessRequest::CatchUp => is_behind = self.catch_up().await.is_err(),
            WitnessRequest::Read(from) => {
                self.reach(from.saturating_add(1)).await;
                ticks.extend(self.ledger.borrow().starting_at(from).take(MAX_TICKS_PER_READ).cloned());
            }
            WitnessRequest::Offer(index, tick) => {
                self.has_caught_up.subscribe().wait_for(|has| *has).await.ok();
                self.reach(index).await;
                self.amend(|ledger| ledger.adopt(index, vec![tick])).await;
            }
            WitnessRequest::Trim(before) if self.is_in_step() => self.amend(|ledger| ledger.trim(before)).await,
            // The witness will trim as its peers have, once it knows that they hold the same history.
            WitnessRequest::Trim(_) => {}
            WitnessRequest::DeclareLost(address) => self.declare_lost(&address),
            WitnessRequest::ReportLoss(Some(log)) if self.ledger.borrow().log().is_some_and(|own| own != log) => {}
            WitnessRequest::ReportLoss(_) => {
                let folder = self.file.lock().await.folder().to_owned();
                self.failure.set(mark_history_lost(&folder)).ok();
            }
        }
        let has_caught_up = *self.has_caught_up.borrow() && !is_behind;
        let ledger = self.ledger.borrow();
        if let Some(stated) = ledger.last().and_then(|tick| ClusterLayout::of_tick(tick)) {
            self.witnesses.layout().adopt(&stated);
        }
        let layout = (*self.witnesses.layout().get()).clone();
        let wall_clock = self.clock.now();
        let time = self.time.lock();
        let stamp = |time| CommitTime(0).saturating_add(time);
        WitnessStatus {
            first: ledger.first(),
            head: ledger.head(),
            has_caught_up,
            log: ledger.log(),
            clock: wall_clock.and_then(|wall| time.vote(since_epoch(wall), Instant::now())).map(stamp),
            wall_clock,
            kept_time: time.at(Instant::now()).map(stamp),
            term_voucher: self.voucher.lock().clone(),
            layout,
            ticks,
        }
    }

    /// Copies ticks from `peer` continuously. Whatever a peer holds was chosen by etcd, so it is equivalent to a late
    /// offer.
    async fn keep_copying(&self, peer: usize) {
        while let address = self.witnesses.layout().get().witnesses[peer].clone()
            && !matches!(self.compare_with(&address).await, Some(PeerHistory::Same { .. }))
        {
            sleep(COPY_EVERY).await;
        }
        loop {
            let from = self.head();
            // A witness that has been replaced gets no more ticks, so a read from it would wait for ever.
            let request = WitnessRequest::Read(from);
            let reading = self.witnesses.layout().retry_on_change(|_| self.witnesses.ask(peer, &request));
            if let Some(status) = reading.await.filter(|status| !self.is_of_another_log(status)) {
                let WitnessStatus { first, head, mut ticks, .. } = status;
                // A peer's last tick may be the rival of one that this witness helped to commit and has forgotten.
                if !*self.has_caught_up.borrow() {
                    ticks.truncate(head.saturating_sub(from + 1) as usize);
                }
                self.amend(|ledger| ledger.trim(first)).await;
                self.amend(|ledger| ledger.adopt(from, ticks)).await;
                if from < self.head() && self.head() < head {
                    continue;
                }
            }
            sleep(COPY_EVERY).await;
        }
    }

    async fn keep_auditing(&self) {
        loop {
            self.audit().await.ok();
            sleep(AUDIT_EVERY).await;
        }
    }

    /// Stops the witness once its disk is not the one that it wrote to. Only a start makes it catch up.
    async fn keep_checking_disk(&self) {
        loop {
            sleep(AUDIT_EVERY).await;
            let file = self.file.clone().lock_owned().await;
            if offload(move || file.is_replaced()).await {
                let error = Error::new(Code::Damaged, "this node's disk has been replaced or rolled back while it ran");
                self.failure.set(error.with_hint("Start the node again, and it catches up from the others.")).ok();
            }
        }
    }

    /// Corrects each held tick that differs from the one that stands. They differ only if etcd forgot a tick and chose
    /// again.
    async fn audit(&self) -> Result<()> {
        let head = self.head();
        while let from = self.audited.load(Ordering::Relaxed).max(self.first())
            && from < head
        {
            let standing = self.witnesses.read(from).await?;
            if self.ledger.borrow().contradicts(from, &standing) {
                self.failure.set(diverged()).ok();
                return Err(self.failed().await);
            }
            let until = head.min(from + standing.len() as TickIndex);
            self.amend(|ledger| ledger.correct(from, standing)).await;
            self.audited.fetch_max(until, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Syncs the entries that `decide` derives from the ledger, and only then makes them visible. If they cannot be
    /// written, the witness fails, and neither this call nor a later one returns.
    async fn amend(&self, decide: impl FnOnce(&TickLedger) -> Vec<LedgerEntry>) {
        let mut file = self.file.clone().lock_owned().await;
        let entries = decide(&self.ledger.borrow());
        if entries.is_empty() {
            return;
        }
        // The task keeps the lock and finishes the write, even if the caller is cancelled.
        let ledger = self.ledger.clone();
        let failure = self.failure.clone();
        let writing = offload(move || {
            let written = file.append(&entries).and_then(|()| {
                ledger.send_modify(|ledger| entries.into_iter().for_each(|entry| ledger.apply(entry)));
                if !file.is_mostly_trimmed(&ledger.borrow()) {
                    return Ok(());
                }
                let entries = ledger.borrow().entries();
                file.rewrite(&entries)
            });
            written.inspect_err(|error| {
                failure.set(unwritable(file.folder(), error)).ok();
                // After a failed write or sync the file's content is unknown, so its lock is never released.
                std::mem::forget(file);
            })
        });
        if writing.await.is_err() {
            std::future::pending().await
        }
    }

    /// Waits until the ledger's head is at least `head`.
    async fn reach(&self, head: TickIndex) {
        self.ledger.subscribe().wait_for(|ledger| ledger.head() >= head).await.ok();
    }

    fn first(&self) -> TickIndex {
        self.ledger.borrow().first()
    }

    fn head(&self) -> TickIndex {
        self.ledger.borrow().head()
    }

    /// This witness's number among the three, if the layout names it.
    fn number(&self) -> Option<usize> {
        self.number_in(&self.witnesses.layout().get())
    }

    fn number_in(&self, layout: &ClusterLayout) -> Option<usize> {
        let is_ours = |&number: &usize| {
            layout.witnesses[number] == self.address || layout.witnesses_at(number).contains(&self.address.as_str())
        };
        (0..Witnesses::COUNT).find(is_ours)
    }

    /// The numbers of the other two witnesses. There are none unless the layout names this one.
    pub(super) fn peers(&self) -> impl Iterator<Item = usize> {
        let number = self.number();
        (0..Witnesses::COUNT).filter(move |&peer| number.is_some_and(|number| peer != number))
    }
}

fn unwritable(folder: &Path, error: &io::Error) -> Error {
    let code = if error.kind() == io::ErrorKind::StorageFull { Code::DiskFull } else { Code::Damaged };
    Error::new(code, format!("this witness cannot write its ledger in {}: {error}", folder.display()))
        .with_hint("Make room on its disk or replace it, and start the node again. It catches up from the others.")
}

fn diverged() -> Error {
    Error::new(Code::Damaged, "this witness holds another history of the log than the other two")
        .with_detail("Its folder may have the only copy of acknowledged rows, so it has been left as it is.")
        .with_hint(
            "To keep this node's history, stop the cluster and empty the other witnesses' and etcd's folders. To \
                 keep theirs, empty this node's folder.",
        )
}
