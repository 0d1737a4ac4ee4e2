//! What an operator does to a cluster that is serving.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::Nemesis;
use crate::record::{Promise, Violation};
use crate::system::Layout;
use crate::{PATIENCE, stalled};

pub(super) fn restart_in_turn(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&nemesis.everyone());
    see_through(nemesis, "restart", &[])
}

/// Widens the cells, and narrows them again. Half the time everything is killed midway, and the operator tries again.
pub(super) fn resize(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&nemesis.workers());
    let usual = nemesis.system.shape.layout();
    let processes_per_cell = usual.processes_per_cell + 1;
    let wider = Layout { processes_per_cell, workers: 2 * usual.squads * processes_per_cell, ..usual };
    for layout in [wider, usual] {
        let size = nemesis.system.size_arguments(layout);
        if nemesis.rng.bool() {
            let limit = Duration::from_millis(nemesis.rng.u64(500..5_000));
            nemesis.system.operate("resize", &size, limit)?;
            nemesis.note("everything is killed".into());
            nemesis.kill(&nemesis.everyone());
            nemesis.recover()?;
        }
        see_through(nemesis, "resize", &size)?;
        nemesis.endure()?;
    }
    Ok(())
}

fn see_through(nemesis: &mut Nemesis, verb: &str, arguments: &[String]) -> Result<()> {
    let status = nemesis.system.operate(verb, arguments, PATIENCE)?;
    let status = status.ok_or_else(|| stalled(&format!("`cluster {verb}` to return")))?;
    let what = format!("`cluster {verb}` failed; see launcher.log");
    ensure!(status.success(), Violation { promise: Promise::Progress, what });
    Ok(())
}
