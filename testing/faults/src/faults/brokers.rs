//! Faults on either side of Kafka.

use anyhow::Result;
use rustix::process::Signal;

use super::Nemesis;

/// Kills the broker. Half the time a gateway crashes too, possibly during a transaction with that broker.
pub(super) fn kill(nemesis: &mut Nemesis) -> Result<()> {
    let gateway = nemesis.pick(&["gateway"]);
    let victims = if nemesis.rng.bool() { vec![gateway] } else { Vec::new() };
    nemesis.announce(&victims);
    signal(nemesis, Signal::KILL)?;
    nemesis.crash(&victims)?;
    nemesis.endure()?;
    nemesis.system.broker.as_mut().map_or(Ok(()), |broker| broker.restart())
}

pub(super) fn pause(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.announce(&[]);
    signal(nemesis, Signal::STOP)?;
    nemesis.sleep(500..8_000);
    nemesis.endure()?;
    signal(nemesis, Signal::CONT)
}

/// Pauses each gateway in turn until another has taken over its connectors. The gateway resumes as if it still ran
/// them.
pub(super) fn pause_connectors(nemesis: &mut Nemesis) -> Result<()> {
    let gateways = if nemesis.is_cluster() { nemesis.system.with_role("gateway") } else { vec![0] };
    nemesis.announce(&gateways);
    for gateway in gateways {
        nemesis.node(gateway).pause();
        nemesis.sleep(4_000..7_000);
        nemesis.node(gateway).signal(Signal::CONT);
        nemesis.sleep(500..2_000);
    }
    Ok(())
}

fn signal(nemesis: &Nemesis, signal: Signal) -> Result<()> {
    nemesis.system.broker.iter().try_for_each(|broker| broker.signal(signal))
}
