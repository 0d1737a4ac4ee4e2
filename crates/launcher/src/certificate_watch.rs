//! Keeps a process's certificates current while it runs: loads a file again when it changes, and renews the folder's
//! certificates where the authority's key is at hand.
//!
//! Invariant: a file that cannot be used changes nothing. The process keeps the certificate that it has, and goes on
//! reporting that certificate's expiry.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use tokio::task::JoinHandle;

use crate::Certificates;
use crate::certificates::earliest_expiry;

/// The files are read and compared, since that also notices a swap of the folder's links, as Kubernetes makes.
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Watches some files of a folder of certificates, until it is dropped.
pub struct CertificateWatch {
    expiry_s: Arc<AtomicU64>,
    task: JoinHandle<()>,
}

impl CertificateWatch {
    /// Calls `load` now, and again whenever the content of the `files` has changed and passes `check`. It needs a
    /// tokio runtime.
    pub fn start(
        certificates: &Certificates<'_>,
        files: impl Fn(&Certificates<'_>) -> Vec<PathBuf> + Send + 'static,
        check: impl Fn(&Certificates<'_>) -> Result<()> + Send + 'static,
        load: impl Fn(&Certificates<'_>) -> Result<()> + Send + 'static,
    ) -> Result<Self> {
        let read = move |certificates: &Certificates<'_>| {
            Vec::from_iter(files(certificates).iter().map(|file| fs::read(file).unwrap_or_default()))
        };
        let mut loaded = read(certificates);
        let mut seen = loaded.clone();
        load(certificates)?;
        let expiry_s = Arc::new(AtomicU64::new(expiry_of(&seen)));
        let folder = certificates.0.to_owned();
        let published = expiry_s.clone();
        let task = tokio::spawn(async move {
            let certificates = Certificates(&folder);
            loop {
                if let Err(error) = certificates.renew_due() {
                    tracing::warn!("cannot renew the certificates: {error:#}");
                }
                let contents = read(&certificates);
                // A file that was refused is tried again, since another file or the time may have made it usable.
                if contents != loaded {
                    match check(&certificates).and_then(|()| load(&certificates)) {
                        Ok(()) => {
                            published.store(expiry_of(&contents), Relaxed);
                            tracing::info!("loaded the new certificates in {}", folder.display());
                            loaded = contents.clone();
                        }
                        Err(error) if contents != seen => tracing::warn!("keeping the old certificates: {error:#}"),
                        Err(_) => {}
                    }
                }
                seen = contents;
                tokio::time::sleep(CHECK_EVERY).await;
            }
        });
        Ok(Self { expiry_s, task })
    }

    /// When the first of the certificates in use expires, in seconds since the Unix epoch.
    pub fn expiry_s(&self) -> u64 {
        self.expiry_s.load(Relaxed)
    }
}

impl Drop for CertificateWatch {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn expiry_of(files: &[Vec<u8>]) -> u64 {
    let earliest = files.iter().filter_map(|pem| earliest_expiry(pem)).min();
    earliest.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default().as_secs()
}
