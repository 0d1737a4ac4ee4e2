//! One witness: it syncs each tick that it is offered, and fills its gaps from the other witnesses.
//!
//! Invariant: after a start, a witness's head does not count, and it accepts no offer, until it has everything that two
//! of three sources have: its two peers and etcd. Any tick that it once helped to commit is in etcd and with a peer, so
//! it recovers that tick. A witness that takes another's place does the same.
//!
//! Every store runs a witness, which is idle unless the layout names it.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltaflow_log::{Clock, TickIndex, offload};
use deltaflow_model::Result;
use deltaflow_wire::{Accept, ClusterId, Replies};
use futures::future::join_all;
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use super::Witnesses;
use super::ledger::{LedgerEntry, TickLedger};
use super::ledger_file::{self, LedgerFile};
use super::protocol::{WitnessProtocol, WitnessRequest, WitnessStatus};
use crate::etcd::Etcd;
use crate::{ClusterLayout, unavailable};

const MAX_TICKS_PER_READ: usize = 1024;
/// The interval between attempts to copy from a peer. Readers wait this long if one witness dies just as another has
/// missed an offer.
const COPY_EVERY: Duration = Duration::from_millis(100);
const AUDIT_EVERY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The server that keeps one of the three durable copies of the log's ticks.
pub struct Witness {
    /// The address by which the layout names this witness.
    address: String,
    witnesses: Witnesses,
    etcd: Etcd,
    clock: Arc<dyn Clock>,
    /// The ledger in memory. It changes only after the file has, and only under the file's lock.
    ledger: watch::Sender<TickLedger>,
    file: Arc<Mutex<LedgerFile>>,
    has_caught_up: watch::Sender<bool>,
    /// The held ticks before this index are known to stand.
    audited: AtomicU64,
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
        Ok(Arc::new(Self { address, witnesses, etcd, clock, ledger, file, has_caught_up, audited }))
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

    /// Serves requests and keeps up with the other witnesses, until the future is dropped.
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
                }
                self.has_caught_up.send_replace(false);
            }
        };
        tokio::join!(serving, while_named);
    }

    async fn keep_up(&self) {
        let copying = join_all(self.peers().map(|peer| self.keep_copying(peer)));
        tokio::join!(copying, self.keep_auditing(), async {
            while self.recover().await.is_err() {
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

    /// Catches up with the highest head among at least two of the two peers and etcd.
    async fn recover(&self) -> Result<()> {
        let peers = join_all(self.peers().map(|peer| self.witnesses.ask(peer, &WitnessRequest::Status)));
        let (peers, etcd_head) = tokio::join!(peers, self.etcd.head());
        let mut heads: Vec<_> = peers.into_iter().flatten().map(|status| status.head).collect();
        let peers_head = heads.iter().copied().max().unwrap_or(0);
        heads.extend(etcd_head);
        if heads.len() < 2 {
            return Err(unavailable("a witness needs both its peers, or one and etcd, to catch up"));
        }

        // Ticks are taken from the peers first, since after forgetting, etcd may hold ticks that never stood.
        let target = heads.into_iter().fold(0, TickIndex::max);
        timeout(CALL_TIMEOUT, self.reach(peers_head))
            .await
            .map_err(|_| unavailable("the witness is still copying ticks"))?;
        while let from = self.head()
            && from < target
        {
            let ticks = self.etcd.ticks_from(from).await?;
            if ticks.is_empty() {
                return Err(unavailable(format!("only a witness that is out of touch can supply tick {from}")));
            }
            self.amend(|ledger| ledger.adopt(from, ticks)).await;
        }
        if !self.has_caught_up.send_replace(true) {
            tracing::info!("the witness has caught up, at tick {target}");
        }
        Ok(())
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
            WitnessRequest::Trim(before) => self.amend(|ledger| ledger.trim(before)).await,
        }
        let has_caught_up = *self.has_caught_up.borrow() && !is_behind;
        let ledger = self.ledger.borrow();
        if let Some(stated) = ledger.last().and_then(|tick| ClusterLayout::of_tick(tick)) {
            self.witnesses.layout().adopt(&stated);
        }
        let layout = (*self.witnesses.layout().get()).clone();
        let clock = self.clock.now();
        WitnessStatus { first: ledger.first(), head: ledger.head(), has_caught_up, clock, layout, ticks }
    }

    /// Copies ticks from `peer` continuously. Whatever a peer holds was chosen by etcd, so it is equivalent to a late
    /// offer.
    async fn keep_copying(&self, peer: usize) {
        loop {
            let from = self.head();
            // A witness that has been replaced gets no more ticks, so a read from it would wait for ever.
            let request = WitnessRequest::Read(from);
            let reading = self.witnesses.layout().retry_on_change(|_| self.witnesses.ask(peer, &request));
            if let Some(WitnessStatus { first, head, ticks, .. }) = reading.await {
                self.amend(|ledger| ledger.trim(first)).await;
                self.amend(|ledger| ledger.adopt(from, ticks)).await;
                if self.head() < head {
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

    /// Corrects each held tick that differs from the one that stands. They differ only if etcd forgot a tick and chose
    /// again.
    async fn audit(&self) -> Result<()> {
        let head = self.head();
        while let from = self.audited.load(Ordering::Relaxed).max(self.first())
            && from < head
        {
            let standing = self.witnesses.read(from).await?;
            let until = head.min(from + standing.len() as TickIndex);
            self.amend(|ledger| ledger.correct(from, standing)).await;
            self.audited.fetch_max(until, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Syncs the entries that `decide` derives from the ledger, and only then makes them visible.
    async fn amend(&self, decide: impl FnOnce(&TickLedger) -> Vec<LedgerEntry>) {
        let mut file = self.file.clone().lock_owned().await;
        let entries = decide(&self.ledger.borrow());
        if entries.is_empty() {
            return;
        }
        // The task keeps the lock and finishes the write, even if the caller is cancelled.
        let ledger = self.ledger.clone();
        let writing = offload(move || {
            // After a failed sync the disk's content is unknown, so the only safe course is a restart.
            file.append(&entries).expect("a witness stops when it can't write its ledger");
            ledger.send_modify(|ledger| entries.into_iter().for_each(|entry| ledger.apply(entry)));
            if file.is_mostly_trimmed(&ledger.borrow()) {
                let entries = ledger.borrow().entries();
                file.rewrite(&entries).expect("a witness stops when it can't write its ledger");
            }
        });
        writing.await;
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
        layout.witnesses.iter().position(|address| *address == self.address)
    }

    /// The numbers of the other two witnesses. There are none unless the layout names this one.
    fn peers(&self) -> impl Iterator<Item = usize> {
        let number = self.number();
        (0..Witnesses::COUNT).filter(move |&peer| number.is_some_and(|number| peer != number))
    }
}
