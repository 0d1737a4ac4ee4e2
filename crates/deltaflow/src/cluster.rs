//! `deltaflow cluster`: manages those nodes of a cluster that run on this machine, which may be all of them.

use std::path::PathBuf;

use anstream::{print, println};
use anyhow::ensure;
use clap::builder::NonEmptyStringValueParser;
use deltaflow_launcher::{
    Address, ClusterShape, ClusterZone, JoiningStore, LeavingStore, LocalCluster, NewWorkers, NodeName, Reshard, Resize,
};

/// The subcommands of `deltaflow cluster`.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Starts every node that isn't running, and waits until they have all caught up.
    Up {
        /// The folder that holds the cluster. If there is none in it, one is made.
        dir: PathBuf,
        /// The size and settings of a cluster that is made anew.
        #[command(flatten)]
        shape: Box<ClusterShape>,
        /// The secret that clients must present. Without one, whoever can connect may do anything.
        #[arg(long, env = "DELTAFLOW_TOKEN", hide_env_values = true, value_parser = NonEmptyStringValueParser::new())]
        token: Option<String>,
        /// A file that holds the token.
        #[arg(long, env = "DELTAFLOW_TOKEN_FILE", value_name = "FILE", conflicts_with = "token")]
        token_file: Option<PathBuf>,
    },
    /// Starts one node if it isn't running, and waits until the cluster could lose another.
    Start {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The node's role and its place in that role's list, such as store-1.
        name: NodeName,
    },
    /// Adds or drains workers while the cluster serves, and waits until its replicas have changed over.
    Resize {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The size that the cluster should have.
        #[command(flatten)]
        resize: Resize,
    },
    /// Changes the number of shards while the cluster serves. New workers compute the views, and replace the old ones.
    Reshard {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The shards that the cluster should have.
        #[command(flatten)]
        reshard: Reshard,
    },
    /// Adds a store while the cluster serves, and waits until it has copied its share.
    AddStore {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The store to add.
        #[command(flatten)]
        joining: JoiningStore,
    },
    /// Takes a store out of the cluster while it serves, once the others have copied what it holds.
    RetireStore {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The store to retire.
        #[command(flatten)]
        leaving: LeavingStore,
    },
    /// Adds one store and retires another while the cluster serves.
    ReplaceStore {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The store to retire.
        #[command(flatten)]
        leaving: LeavingStore,
        /// The store to add.
        #[command(flatten)]
        joining: JoiningStore,
    },
    /// Moves an etcd node to another address while the cluster serves. The node need not be running.
    MoveEtcd {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The node to move, such as etcd-1.
        name: NodeName,
        /// Where the node listens from now on.
        #[arg(long, value_name = "HOST:PORT")]
        address: Address,
    },
    /// Puts machines in zones while the cluster serves. It is refused unless the cluster could then lose any zone.
    SetZones {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// A zone and machines that are in it. Machines that are not named keep their zones.
        #[arg(long = "zone", value_name = "NAME=HOSTS", required = true)]
        zones: Vec<ClusterZone>,
    },
    /// Has every node run this program while the cluster serves. To roll back, run it with the earlier program.
    Upgrade {
        /// The folder that holds the cluster.
        dir: PathBuf,
        /// The workers that compute the views anew, and replace the old ones.
        #[command(flatten)]
        workers: NewWorkers,
    },
    /// Ends an upgrade, so that this release's new features can be used. It can no longer be rolled back.
    Finalize {
        /// The folder that holds the cluster.
        dir: PathBuf,
    },
    /// Stops and starts every node in turn while the cluster serves.
    Restart {
        /// The folder that holds the cluster.
        dir: PathBuf,
    },
    /// Stops every node. Their data stays, and `up` resumes from it.
    Down {
        /// The folder that holds the cluster.
        dir: PathBuf,
    },
    /// Lists the nodes, and fails unless they have all caught up.
    Status {
        /// The folder that holds the cluster.
        dir: PathBuf,
    },
}

/// Runs one subcommand, and returns once the cluster has reached the state that it asks for.
pub async fn run(command: ClusterCommand) -> anyhow::Result<()> {
    crate::process::keep_files_private();
    match command {
        ClusterCommand::Up { dir, shape, token, token_file } => {
            let token = crate::token::given_or_read(token, token_file.as_deref())?;
            let cluster = LocalCluster::open_or_create(&dir, &shape)?;
            // The command may be run again until it has succeeded. After that, it would seem to restore and do nothing.
            let restored = dir.join("restored");
            anyhow::ensure!(
                shape.restore.is_none() || !restored.try_exists()?,
                "{} holds a cluster that has been restored already\nhint: leave out --restore to start it, or choose a new folder.",
                dir.display()
            );
            cluster.check_layout().await?;
            cluster.start(&cluster.names(), token.as_deref())?;
            cluster.wait_for(&cluster.names()).await?;
            let listing = cluster.listing()?;
            println!("{} nodes are ready", listing.nodes.len());
            println!("HTTP:     {}\nPostgres: {}", listing.http.join(", "), listing.pg.join(", "));
            if shape.restore.is_some() {
                std::fs::write(restored, "")?;
                let report = std::fs::read_to_string(dir.join("sequencer-0").join(crate::restore::REPORT_FILE));
                println!("{}", report.as_deref().unwrap_or("the log of sequencer-0 says what has been restored"));
                eprintln!("warning: {}", crate::restore::caution_about(&report.unwrap_or_default()));
            }
            Ok(())
        }
        ClusterCommand::Start { dir, name } => {
            let cluster = LocalCluster::open(&dir)?;
            cluster.check_layout().await?;
            cluster.start(&[name], None)?;
            cluster.wait_for(&[name]).await?;
            println!("{name} has caught up");
            Ok(())
        }
        ClusterCommand::Resize { dir, resize } => {
            LocalCluster::open(&dir)?.resize(&resize).await?;
            println!("{} nodes are ready", resize.nodes);
            Ok(())
        }
        ClusterCommand::Reshard { dir, reshard } => {
            LocalCluster::open(&dir)?.reshard(&reshard, announce_step).await?;
            println!("the number of shards is {}", reshard.shards);
            Ok(())
        }
        ClusterCommand::AddStore { dir, joining } => {
            LocalCluster::open(&dir)?.change_stores(Some(&joining), None, announce_step).await?;
            println!("{} has caught up", joining.name);
            Ok(())
        }
        ClusterCommand::RetireStore { dir, leaving } => {
            LocalCluster::open(&dir)?.change_stores(None, Some(&leaving), announce_step).await?;
            println!("{} has left, and its folder can be removed", leaving.name);
            Ok(())
        }
        ClusterCommand::ReplaceStore { dir, leaving, joining } => {
            LocalCluster::open(&dir)?.change_stores(Some(&joining), Some(&leaving), announce_step).await?;
            println!("{} has replaced {}, whose folder can be removed", joining.name, leaving.name);
            Ok(())
        }
        ClusterCommand::MoveEtcd { dir, name, address } => {
            LocalCluster::open(&dir)?.move_etcd(name, &address, announce_step).await?;
            println!("{name} has caught up");
            Ok(())
        }
        ClusterCommand::SetZones { dir, zones } => {
            LocalCluster::open(&dir)?.set_zones(&zones, announce_step).await?;
            println!(
                "the zones are set; once that is so on every machine, `deltaflow cluster status` says which could be lost"
            );
            Ok(())
        }
        ClusterCommand::Upgrade { dir, workers } => {
            let program = LocalCluster::open(&dir)?.upgrade(&workers, announce_step).await?;
            println!("every node runs {program}");
            Ok(())
        }
        ClusterCommand::Finalize { dir } => {
            let version = LocalCluster::open(&dir)?.finalize().await?;
            println!("the cluster version is {version}");
            Ok(())
        }
        ClusterCommand::Restart { dir } => {
            let announce = |wave: &[NodeName]| match wave {
                [one] => println!("restarting {one}"),
                _ => println!("restarting {} and {} workers of other shards", wave[0], wave.len() - 1),
            };
            LocalCluster::open(&dir)?.restart(announce).await
        }
        ClusterCommand::Down { dir } => LocalCluster::open(&dir)?.stop().await,
        ClusterCommand::Status { dir } => {
            let status = LocalCluster::open(&dir)?.status().await?;
            print!("{status}");
            ensure!(status.has_caught_up(), "not every node has caught up");
            Ok(())
        }
    }
}

fn announce_step(step: &str) {
    println!("{step}");
}
