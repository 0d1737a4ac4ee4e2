//! Lists every fault by name, with what it requires and how often it is chosen.

use anyhow::Result;

use super::{
    Nemesis, backfills, backups, brokers, clients, definitions, degraded, disks, drives, expensive, illness, intruders,
    laggard, networks, operators, processes, recoveries, reshaping, zones,
};

pub(crate) struct Fault {
    pub name: &'static str,
    pub(super) needs: Needs,
    /// How many times the fault appears in each shuffled list of faults. Slow faults appear rarely.
    pub(super) weight: usize,
    pub(super) inject: fn(&mut Nemesis) -> Result<()>,
}

#[derive(Clone, Copy)]
pub(super) enum Needs {
    Nothing,
    Drives,
    DrivesInCluster,
    OneProcess,
    Cluster,
    /// A cluster whose nodes have no drives of their own, since a drive stays with one node for the whole run.
    NoDrives,
    /// Such a cluster, which also has stores.
    StoresWithoutDrives,
    Isolation,
    Zones,
    Kafka,
    /// An engine with TLS and a token.
    Tokens,
    /// A cluster, and a run of at least five minutes.
    LongRun,
}

const fn fault(name: &'static str, needs: Needs, weight: usize, inject: fn(&mut Nemesis) -> Result<()>) -> Fault {
    Fault { name, needs, weight, inject }
}

pub(crate) const FAULTS: &[Fault] = &[
    fault("kill", Needs::Nothing, 5, processes::kill),
    fault("terminate", Needs::Nothing, 2, processes::terminate),
    fault("pause", Needs::Nothing, 4, processes::pause),
    fault("long-pause", Needs::Nothing, 1, processes::pause_for_long),
    fault("stutter", Needs::Nothing, 2, processes::stutter),
    fault("crash-recovering", Needs::Nothing, 4, processes::crash_while_recovering),
    fault("crash-checkpointing", Needs::Nothing, 1, processes::crash_while_checkpointing),
    fault("crash-compacting", Needs::Nothing, 1, processes::crash_while_compacting),
    fault("crash-defining", Needs::Nothing, 2, processes::crash_while_defining),
    fault("kill-role", Needs::Cluster, 4, processes::kill_role),
    fault("kill-all", Needs::Cluster, 2, processes::kill_all),
    fault("lose-machine", Needs::Cluster, 3, processes::lose_machine),
    fault("lose-zone", Needs::Zones, 2, zones::lose_each),
    fault("long-outage", Needs::LongRun, 1, processes::long_outage),
    fault("long-absence", Needs::LongRun, 1, processes::long_absence),
    fault("storm", Needs::Cluster, 3, processes::storm),
    fault("wrong-clock", Needs::Nothing, 3, processes::wrong_clock),
    fault("clock-jump", Needs::Nothing, 1, processes::jump_clock),
    fault("cut", Needs::Isolation, 4, networks::cut),
    fault("cut-one-way", Needs::Isolation, 3, networks::cut_one_way),
    fault("cut-minority", Needs::Isolation, 2, networks::cut_minority),
    fault("cut-at-random", Needs::Isolation, 3, networks::cut_at_random),
    fault("stale-sequencer", Needs::Isolation, 1, networks::stale_sequencer),
    fault("flap", Needs::Isolation, 2, networks::flap),
    fault("lose-packets", Needs::Isolation, 2, networks::lose_packets),
    fault("congestion", Needs::Isolation, 2, networks::congest),
    fault("empty-disk", Needs::Nothing, 4, disks::empty),
    fault("empty-each-in-turn", Needs::Cluster, 1, disks::empty_each_in_turn),
    fault("empty-all-workers", Needs::Cluster, 2, disks::empty_all_workers),
    fault("old-disk", Needs::Cluster, 4, disks::old),
    fault("forgetful-majority", Needs::Cluster, 2, disks::forgetful_majority),
    fault("kill-all-lose-disk", Needs::Cluster, 2, disks::kill_all_and_lose_one),
    fault("refound-etcd", Needs::Cluster, 1, disks::refound_etcd),
    fault("flip-bits", Needs::Nothing, 3, disks::flip_bits),
    fault("truncate", Needs::Nothing, 3, disks::truncate),
    fault("damage-each-in-turn", Needs::Cluster, 1, disks::damage_each_in_turn),
    fault("rot", Needs::Cluster, 1, disks::rot),
    fault("failed-reads", Needs::Cluster, 1, disks::fail_reads_then_replace_stores),
    fault("slow-disk", Needs::Nothing, 2, disks::slow),
    fault("stalled-syncs", Needs::Nothing, 2, disks::stall_syncs),
    fault("failed-sync", Needs::Nothing, 2, disks::fail_syncs),
    fault("failed-write", Needs::Nothing, 2, disks::fail_writes),
    fault("full-disk", Needs::Drives, 1, drives::fill),
    fault("hung-disk", Needs::Drives, 2, drives::hang),
    fault("dead-disk", Needs::Drives, 2, drives::unplug),
    fault("power-loss", Needs::Drives, 3, drives::lose_power),
    fault("blackout", Needs::Drives, 3, drives::black_out),
    fault("blackout-after-crash", Needs::Drives, 2, drives::black_out_after_crash),
    fault("blackout-after-repair", Needs::DrivesInCluster, 2, drives::black_out_after_repair),
    fault("kill-broker", Needs::Kafka, 1, brokers::kill),
    fault("pause-broker", Needs::Kafka, 1, brokers::pause),
    fault("pause-connectors", Needs::Kafka, 2, brokers::pause_connectors),
    fault("rolling-restart", Needs::LongRun, 1, operators::restart_in_turn),
    fault("resize", Needs::Cluster, 1, operators::resize),
    fault("wrong-configuration", Needs::Cluster, 2, operators::misconfigure),
    fault("alter-table", Needs::Nothing, 2, definitions::alter_table),
    fault("replace-view", Needs::Nothing, 2, definitions::replace_view),
    fault("backup", Needs::Nothing, 1, backups::back_up_and_restore),
    fault("overload", Needs::Nothing, 1, clients::overload),
    fault("backlog", Needs::Nothing, 3, clients::upload_backlog),
    fault("stuck-subscriber", Needs::Nothing, 1, clients::stop_reading),
    fault("exploding-view", Needs::Nothing, 1, clients::explode),
    fault("exploding-query", Needs::Nothing, 1, clients::explode_once),
    fault("hostile-tokens", Needs::Tokens, 1, intruders::attack),
    // This takes half a minute of a core for each replica, so it is dealt only when asked for.
    fault("crash-backfilling", Needs::Nothing, 0, backfills::crash_while_backfilling),
    // This takes five minutes, so it is dealt only when asked for.
    fault("lagging-view", Needs::Nothing, 0, laggard::crash_behind),
    // This takes three minutes, and the next needs a small `--memory`, so they too are dealt only when asked for.
    fault("slow-worker", Needs::Cluster, 0, degraded::slow_worker),
    fault("full-worker", Needs::DrivesInCluster, 0, degraded::full_worker),
    // This holds every process to `--memory`, which the other faults may have made it pass.
    fault("expensive-views", Needs::Nothing, 0, expensive::create_at_random),
    // These two find little unless `--memory` is so small that pages are read from the checkpoints' files.
    fault("rot-state", Needs::Nothing, 0, disks::rot_state),
    fault("lose-state-file", Needs::Nothing, 0, disks::lose_state_file),
    // These four change which nodes the other faults strike, so they are dealt only when asked for.
    fault("reshard", Needs::NoDrives, 0, reshaping::reshard),
    fault("replace-store", Needs::StoresWithoutDrives, 0, reshaping::replace_store),
    fault("move-etcd", Needs::NoDrives, 0, reshaping::move_etcd),
    fault("upgrade", Needs::NoDrives, 0, reshaping::upgrade),
    // These two strike several nodes as one machine, so they are dealt only when asked for.
    fault("forgetful-machine", Needs::StoresWithoutDrives, 0, disks::forgetful_machine),
    fault("wrong-machine-clock", Needs::StoresWithoutDrives, 0, processes::wrong_machine_clock),
    // This harms all three stores at once, so it is dealt only when asked for.
    fault("forgetful-stores", Needs::StoresWithoutDrives, 0, disks::forgetful_stores),
    // These three may each take a minute, so they are dealt only when asked for.
    fault("hung-amid-starts", Needs::DrivesInCluster, 0, illness::hang),
    fault("full-amid-starts", Needs::DrivesInCluster, 0, illness::fill),
    fault("cut-amid-starts", Needs::Isolation, 0, illness::cut_partly),
    // These four take up to two minutes each, so they are dealt only when asked for.
    fault("cut-from-etcd", Needs::Isolation, 0, recoveries::cut_sequencer_from_etcd),
    fault("missed-resizes", Needs::NoDrives, 0, recoveries::miss_resizes),
    fault("replace-zone", Needs::Zones, 0, recoveries::replace_stores_of_zone),
    fault("no-workers", Needs::Cluster, 0, recoveries::go_without_workers),
    // This starts a whole cluster beside the server, so it is dealt only when asked for.
    fault("restore-into-cluster", Needs::OneProcess, 0, backups::restore_into_cluster),
    // This needs an engine with a continuous backup, so it is dealt only when asked for.
    fault("recover-moment", Needs::Nothing, 0, backups::recover_moment),
    // Nothing survives these. They are here to show that the checks can fail.
    fault("lose-every-disk", Needs::Nothing, 0, disks::roll_back_all),
    fault("lying-disks", Needs::Drives, 0, drives::lie),
];
