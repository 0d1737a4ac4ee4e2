//! Sources and sinks, between real engines and a real broker.

mod broker;
mod debezium;
mod evidence;
mod final_windows;
mod formats;
mod history;
mod placement;
mod setup_script;
mod sinks;
mod sources;
mod strikes;
mod topic;
mod versions;

pub(crate) use self::broker::Broker;
use crate::engine::until;

/// Starts a broker whose topic `name` has these `records`, each in its partition. Returns what keeps the broker running,
/// and the options that name the topic in SQL.
pub(crate) async fn topic_with(name: &str, records: &[(i32, &str)]) -> (impl Sized + use<>, String) {
    let broker = Broker::with(&[name]).await;
    let producer = broker.producer(&[]);
    records.iter().for_each(|&(partition, record)| producer.send(name, partition, "", record));
    producer.flush();
    let options = broker.topic(name);
    (broker, options)
}
