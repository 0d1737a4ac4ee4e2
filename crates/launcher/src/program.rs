//! Tells which program a node runs, so that an upgrade knows what is left to do.

use std::fs::File;
use std::io::{self, BufRead, BufReader};

use deltaflow_wire::release::CLUSTER_VERSION;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::Xxh3Default;

/// One build of DeltaFlow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// The release's number, such as `0.1.0`.
    release: String,
    /// The latest cluster version that the build knows.
    pub cluster_version: u32,
    /// A hash of the executable file, which tells apart the builds of one release.
    digest: u64,
}

impl Program {
    /// The program that this process runs, even if its file has since been replaced.
    pub(crate) async fn own() -> io::Result<&'static Self> {
        static OWN: OnceCell<Program> = OnceCell::const_new();
        OWN.get_or_try_init(async || tokio::task::spawn_blocking(Self::read_own).await?).await
    }

    fn read_own() -> io::Result<Self> {
        let mut file = BufReader::with_capacity(64 << 10, File::open("/proc/self/exe")?);
        let mut hasher = Xxh3Default::new();
        while let block @ [_, ..] = file.fill_buf()? {
            hasher.update(block);
            let length = block.len();
            file.consume(length);
        }
        Ok(Self {
            release: env!("CARGO_PKG_VERSION").into(),
            cluster_version: CLUSTER_VERSION,
            digest: hasher.digest(),
        })
    }
}

impl std::fmt::Display for Program {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "DeltaFlow {} (build {:08x}, cluster version {})",
            self.release,
            self.digest >> 32,
            self.cluster_version
        )
    }
}
