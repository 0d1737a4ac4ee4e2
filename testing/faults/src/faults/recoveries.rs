//! Faults that a cluster seems to have got over, until the next failure or the next change shows whether it has.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;

use super::operators::see_through;
use super::{Nemesis, networks};
use crate::load::{Client, Stream};
use crate::record::{Millis, Promise, Protocol, Violation};
use crate::schema::STANDING;
use crate::system::{Layout, disk, network};
use crate::{TIMEOUT, stalled};

/// Cuts each sequencer in turn off from etcd alone. It could not lead, so `cluster status` must not say that all is well.
pub(super) fn cut_sequencer_from_etcd(nemesis: &mut Nemesis) -> Result<()> {
    for sequencer in nemesis.system.with_role("sequencer") {
        nemesis.announce(&[sequencer]);
        let members = nemesis.system.with_role("etcd");
        network::deafen(nemesis.node(sequencer), members.iter().map(|&member| nemesis.node(member)))?;
        nemesis.endure()?;
        let status = nemesis.system.operate("status", &[], TIMEOUT)?.ok_or_else(|| stalled("`cluster status`"))?;
        let what = format!("{} cannot reach etcd, but is said to have caught up", nemesis.node(sequencer).name);
        ensure!(!status.success(), Violation { promise: Promise::Progress, what });
        networks::mend(nemesis)?;
        nemesis.recover()?;
    }
    Ok(())
}

/// A gateway is paused through two resizes in a row. Once it has caught up, it must do without any one worker.
pub(super) fn miss_resizes(nemesis: &mut Nemesis) -> Result<()> {
    let gateway = nemesis.victim(&["gateway"]);
    let gateway = nemesis.node(gateway).clone();
    let usual = nemesis.system.shape.layout();
    let resize = |nemesis: &mut Nemesis, spares: usize| {
        let size = nemesis.system.size_arguments(Layout { workers: usual.workers + spares, ..usual });
        see_through(nemesis, "resize", &size)
    };
    resize(nemesis, 2)?;
    gateway.pause();
    resize(nemesis, 0)?;
    resize(nemesis, 1)?;
    gateway.signal(Signal::CONT);
    nemesis.recover()?;

    let worker = nemesis.pick(&["worker"]);
    nemesis.kill(&[worker]);
    nemesis.load.await_every_gateway("with one worker dead after two resizes")?;
    nemesis.recover()?;
    resize(nemesis, 0)
}

/// The zone that has the most stores falls silent for good, and each of them is replaced as lost.
pub(super) fn replace_stores_of_zone(nemesis: &mut Nemesis) -> Result<()> {
    let mut zones = nemesis.system.zones()?;
    zones.iter_mut().for_each(|zone| zone.retain(|&node| nemesis.node(node).role == "store"));
    let lost = zones.into_iter().max_by_key(Vec::len).context("the cluster has no zones")?;
    nemesis.announce(&lost);
    let stores = nemesis.system.nodes.iter().filter_map(|node| node.name.strip_prefix("store-")?.parse::<u16>().ok());
    let first_new = stores.max().unwrap_or_default() + 1;
    let lost = Vec::from_iter(lost.into_iter().map(|store| nemesis.node(store).clone()));
    // The commands would start a store that is dead.
    lost.iter().for_each(|store| store.pause());
    for (new, old) in (first_new..).zip(&lost) {
        // The new stores take eight spare addresses in turn.
        let address = format!("--address={}:{}", old.address, nemesis.system.spare_port() - 3 * (1 + new % 8));
        see_through(nemesis, "replace-store", &[old.name.clone(), format!("store-{new}"), "--lost".into(), address])?;
        nemesis.endure()?;
    }
    lost.iter().try_for_each(|store| disk::empty(&store.data))
}

/// Every worker is away for longer than a view's history lasts, and the sequencers restart meanwhile. Half the time the
/// checkpoints are lost too. A subscriber must go on from where it was.
pub(super) fn go_without_workers(nemesis: &mut Nemesis) -> Result<()> {
    let workers = nemesis.workers();
    nemesis.announce(&workers);
    let place = nemesis.load.within_timeout("a subscription", async |client| next_complete(client, None).await)??;
    nemesis.kill(&workers);
    if nemesis.rng.bool() {
        nemesis.note("the workers' disks are emptied".into());
        workers.iter().try_for_each(|&worker| disk::empty(&nemesis.node(worker).data))?;
    }
    let sequencers = nemesis.system.with_role("sequencer");
    nemesis.kill(&sequencers);
    sequencers.into_iter().try_for_each(|sequencer| nemesis.system.launch(sequencer))?;
    nemesis.sleep(90_000..95_000);
    let back = crate::record::clock();
    workers.into_iter().try_for_each(|worker| nemesis.system.launch(worker))?;
    let resume = async |client| next_complete(client, Some((place, back))).await;
    nemesis.load.within_timeout("a subscriber to go on", resume)?.map(drop)
}

/// The first complete time of a subscription. With a `span`, it resumes from the start of that and goes beyond its end.
async fn next_complete(mut client: Client, span: Option<(Millis, Millis)>) -> Result<Millis> {
    let (mut place, end) = span.unzip();
    let lost =
        |place| Violation { promise: Promise::History, what: format!("a subscriber lost its place at {place:?}") };
    loop {
        let (answer, mut stream) = Stream::open(&mut client, Protocol::Ndjson, &[STANDING[0].name.into()], place).await;
        ensure!(answer.status != Some(410), lost(place));
        while let Some(stream) = &mut stream
            && let Some(lines) = stream.next_lines(&mut client).await
        {
            for line in lines {
                match line["complete"].as_i64() {
                    Some(time) if Some(time) > end => return Ok(time),
                    None if line["error"]["code"] == "history_gone" => bail!(lost(place)),
                    time => place = time.or(place),
                }
            }
        }
        client.move_on();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
