//! etcd as its clients see it: one map that answers while two members are well, and that can be made to forget.
//!
//! A request goes ahead whatever becomes of its caller, and may take effect long after it was given up on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use deltaflow_model::{Code, Error, Result};
use deltaflow_quorum::etcd::Endpoint;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::machine::{Machine, Process, millis, one_in};

const ELECTION: Duration = Duration::from_millis(250);
/// How many elections a member keeps a request for.
const TIMEOUT: usize = 8;

/// Values are left in base64.
pub(crate) type Keys = BTreeMap<Vec<u8>, Value>;

pub(crate) struct Etcd {
    pub(crate) members: Vec<Arc<Machine>>,
    pub(crate) keys: Mutex<Keys>,
    /// Elections are held only to forget, or when a mishap asks for one, which lets the witnesses trust etcd most.
    term: Mutex<u64>,
    /// The number of the member that has yet to hear of the term.
    uninformed: Mutex<Option<usize>>,
}

#[derive(Clone)]
struct Connection {
    etcd: Arc<Etcd>,
    client: Arc<Process>,
    member: Arc<Machine>,
}

impl Etcd {
    pub(crate) fn new(members: Vec<Arc<Machine>>) -> Self {
        Self { members, keys: Mutex::default(), term: Mutex::default(), uninformed: Mutex::default() }
    }

    /// Begins a term of which the `absent` member knows nothing until it next answers.
    pub(crate) fn elect_without(&self, absent: &Machine) {
        *self.term.lock() += 1;
        *self.uninformed.lock() = Some(absent.number);
    }

    /// Holds the election by which etcd forgets. If a member has missed the term, the same term begins again.
    pub(crate) fn elect_after_forgetting(&self) {
        *self.term.lock() += u64::from(self.uninformed.lock().take().is_none());
    }

    pub(crate) fn endpoints(self: &Arc<Self>, client: &Arc<Process>) -> Arc<[Box<dyn Endpoint>]> {
        let connect = |member: &Arc<Machine>| -> Box<dyn Endpoint> {
            Box::new(Connection { etcd: self.clone(), client: client.clone(), member: member.clone() })
        };
        self.members.iter().map(connect).collect()
    }

    /// Flips a bit in the value of the head, which is the first key, or of the last tick.
    pub(crate) fn flip_a_bit(&self) {
        let mut keys = self.keys.lock();
        let value = if one_in(4) { keys.values_mut().last() } else { keys.values_mut().next() }.unwrap();
        let mut bytes = decode(value);
        let at = fastrand::usize(..bytes.len());
        bytes[at] ^= 1 << fastrand::u8(..5);
        *value = BASE64_STANDARD.encode(bytes).into();
    }

    fn has_quorum(&self, member: &Machine) -> bool {
        let in_touch = |peer: &Machine| !member.cut_off_from(peer).max(peer.cut_off_from(member)).lasts();
        member.is_up() && self.members.iter().filter(|peer| peer.is_up() && in_touch(peer)).count() >= 2
    }
}

#[async_trait]
impl Endpoint for Connection {
    async fn post(&self, method: &str, request: &Value) -> Result<Value> {
        let answer = tokio::spawn(self.clone().deliver(method.into(), request.clone())).await.ok().flatten();
        answer.ok_or_else(|| Error::new(Code::Unavailable, format!("{} has no quorum", self.member.name)))
    }
}

impl Connection {
    async fn deliver(self, method: String, request: Value) -> Option<Value> {
        (!self.client.ended.is_cancelled()).then_some(())?;
        self.client.machine.travel_to(&self.member).await;
        for _ in 0..TIMEOUT {
            self.member.is_up().then_some(())?;
            if self.etcd.has_quorum(&self.member) {
                self.etcd.uninformed.lock().take_if(|member| *member == self.member.number);
                let mut answer = apply(&mut self.etcd.keys.lock(), &method, &request);
                answer["header"] =
                    json!({"member_id": self.member.name, "raft_term": self.etcd.term.lock().to_string()});
                sleep(millis(..3)).await;
                self.member.travel_to(&self.client.machine).await;
                return self.member.is_up().then_some(answer);
            }
            sleep(ELECTION).await;
        }
        None
    }
}

fn apply(keys: &mut Keys, method: &str, request: &Value) -> Value {
    match method {
        "kv/range" => range(keys, request),
        "kv/deleterange" => {
            let doomed = span(request);
            keys.retain(|key, _| !doomed.contains(key));
            json!({})
        }
        "kv/txn" => transact(keys, request),
        _ => panic!("the simulated etcd has no {method}"),
    }
}

fn transact(keys: &mut Keys, request: &Value) -> Value {
    let holds = |compare: &Value| match (compare["target"].as_str(), keys.get(&decode(&compare["key"]))) {
        (Some("VERSION"), value) if compare["version"] == 0 => value.is_none(),
        (Some("VALUE"), value) => value == Some(&compare["value"]),
        _ => panic!("the simulated etcd can't compare {compare}"),
    };
    let succeeded = request["compare"].as_array().unwrap().iter().all(holds);
    let perform = |step: &Value| match step.get("request_put") {
        Some(put) => {
            keys.insert(decode(&put["key"]), put["value"].clone());
            json!({})
        }
        None => json!({"response_range": range(keys, &step["request_range"])}),
    };
    let steps = request[if succeeded { "success" } else { "failure" }].as_array().unwrap();
    json!({"succeeded": succeeded, "responses": Vec::from_iter(steps.iter().map(perform))})
}

fn range(keys: &Keys, request: &Value) -> Value {
    let pair = |(key, value)| json!({"key": BASE64_STANDARD.encode(key), "value": value});
    json!({"kvs": Vec::from_iter(keys.range(span(request)).map(pair))})
}

fn span(request: &Value) -> std::ops::Range<Vec<u8>> {
    let key = decode(&request["key"]);
    let end = request.get("range_end").map_or_else(|| [&key[..], &[0]].concat(), decode);
    key..end
}

fn decode(text: &Value) -> Vec<u8> {
    BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap()
}
