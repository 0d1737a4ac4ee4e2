//! The loss of a whole zone.

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::{Nemesis, networks};
use crate::record::{Promise, Violation};

/// Loses each zone in turn, and each in another way. The rest must carry on, and no view may be computed anew.
pub(super) fn lose_each(nemesis: &mut Nemesis) -> Result<()> {
    let mut zones = nemesis.system.zones()?;
    nemesis.rng.shuffle(&mut zones);
    let rebuilds = |nemesis: &Nemesis| -> usize {
        nemesis.system.nodes.iter().map(|node| node.mentions("forming a replica from the log's tables")).sum()
    };
    for (zone, lose) in zones.iter().zip([crash, pause, cut_off]) {
        nemesis.recover()?;
        let earlier = rebuilds(nemesis);
        nemesis.announce(zone);
        lose(nemesis, zone)?;
        let what = "views were computed anew after the loss of one zone".into();
        ensure!(rebuilds(nemesis) == earlier, Violation { promise: Promise::Progress, what });
    }
    Ok(())
}

fn crash(nemesis: &mut Nemesis, zone: &[usize]) -> Result<()> {
    nemesis.crash(zone)?;
    endure(nemesis)
}

fn pause(nemesis: &mut Nemesis, zone: &[usize]) -> Result<()> {
    nemesis.note("the zone is paused".into());
    zone.iter().for_each(|&node| nemesis.node(node).pause());
    endure(nemesis)?;
    zone.iter().for_each(|&node| nemesis.node(node).signal(Signal::CONT));
    Ok(())
}

fn cut_off(nemesis: &mut Nemesis, zone: &[usize]) -> Result<()> {
    if !nemesis.system.is_isolated {
        return crash(nemesis, zone);
    }
    nemesis.note("the zone is cut off".into());
    networks::split(nemesis, zone)?;
    endure(nemesis)?;
    networks::mend(nemesis)
}

/// Lasts until the workers have missed the silent ones, so that spares act too.
fn endure(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.endure()?;
    nemesis.sleep(3_500..4_500);
    nemesis.endure()
}
