//! Keeps a worker's or a gateway's topology in step with the roster's file.
//!
//! Nodes need not see a change at the same moment, or in any order: what a replica computes doesn't depend on its size.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use deltaflow_cluster::{Sharding, Topology, WorkerAddress};
use deltaflow_launcher::{Role, Roster};
use tokio::sync::watch;

use crate::serve::default_workers;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Source {
    file: Option<PathBuf>,
    /// The roster in force, and when the file that was last read had been written.
    latest: Mutex<(Roster, Option<SystemTime>)>,
    topology: watch::Sender<Topology>,
}

impl Source {
    pub(super) fn start(roster: Roster, file: Option<PathBuf>) -> Arc<Self> {
        let topology = watch::Sender::new(topology(&roster));
        let source = Arc::new(Self { file, latest: Mutex::new((roster, None)), topology });
        let watched = source.clone();
        tokio::spawn(async move {
            loop {
                watched.refresh();
                tokio::time::sleep(LOOK_EVERY).await;
            }
        });
        source
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Topology> {
        self.topology.subscribe()
    }

    pub(super) fn refresh(&self) {
        let Some(file) = &self.file else { return };
        let written = file.metadata().and_then(|file| file.modified()).ok();
        let (roster, known) = &mut *self.latest.lock().expect("nothing panics while holding this lock");
        if std::mem::replace(known, written) == written {
            return;
        }
        let next = Roster::read(file).map(|next| Roster { security: roster.security.clone(), ..next });
        match next.and_then(|next| roster.check_change(&next).and(next.check_exposure()).map(|()| next)) {
            Ok(next) if next == *roster => {}
            Ok(next) => {
                tracing::info!(
                    "there are now {} workers, in replicas of {}",
                    next.workers.len(),
                    next.processes_per_replica()
                );
                self.topology.send_replace(topology(&next));
                *roster = next;
            }
            Err(error) => tracing::warn!("ignoring the change to {}: {error:#}", file.display()),
        }
    }
}

fn topology(roster: &Roster) -> Topology {
    let workers = roster.nodes().filter(|(name, _)| name.role == Role::Worker).map(|(name, address)| WorkerAddress {
        name: name.to_string(),
        machine: address.host.clone(),
        control: address.first(),
        exchange: address.second(),
    });
    Topology {
        cluster: roster.id(),
        sharding: sharding(roster),
        workers: workers.collect(),
        draining: roster.draining.unwrap_or(0),
        processes_per_replica: roster.processes_per_replica(),
        threads: roster.threads.unwrap_or_else(default_workers),
    }
}

pub(super) fn sharding(roster: &Roster) -> Sharding {
    let mergers = roster.mergers.unwrap_or(0);
    Sharding { leaves: roster.shards() - mergers, mergers }
}
