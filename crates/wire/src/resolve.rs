//! Turns a node's address into socket addresses, anew for each connection, since a name may move to another machine.
//!
//! Invariant: a process has at most one lookup of an address in progress, on a thread of its own. A node redials each
//! lost peer ten times a second, and a lookup cannot be cancelled. While the name server is silent, a lookup for each
//! attempt would soon occupy every one of the runtime's blocking threads, which also do the disk's work.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};
use std::{io, thread};

use tokio::sync::watch;

/// The outcome of a lookup, once it has one.
type Resolution = Option<Result<Vec<SocketAddr>, String>>;

/// The socket addresses that `address`, which is `HOST:PORT`, stands for now.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    resolve_with(address, |address| Ok(address.to_socket_addrs()?.collect())).await
}

async fn resolve_with(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let mut lookup = join_or_start(address, look_up)?;
    let outcome = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?;
    outcome.clone().expect("the wait ends with an outcome").map_err(io::Error::other)
}

fn join_or_start(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<watch::Receiver<Resolution>> {
    let mut lookups = in_progress();
    if let Some(lookup) = lookups.get(address) {
        return Ok(lookup.clone());
    }
    let (publish, lookup) = watch::channel(None);
    let name = address.to_owned();
    thread::Builder::new().name("resolver".into()).spawn(move || {
        let outcome = look_up(&name).map_err(|error| error.to_string());
        in_progress().remove(&name);
        publish.send_replace(Some(outcome));
    })?;
    lookups.insert(address.to_owned(), lookup.clone());
    Ok(lookup)
}

fn in_progress() -> MutexGuard<'static, BTreeMap<String, watch::Receiver<Resolution>>> {
    static LOOKUPS: Mutex<BTreeMap<String, watch::Receiver<Resolution>>> = Mutex::new(BTreeMap::new());
    LOOKUPS.lock().expect("nothing panics while holding this lock")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn attempts_share_a_lookup_that_hangs_and_a_later_one_sees_the_name_move() {
        let [old, new] = ["192.0.2.1:1", "192.0.2.2:1"].map(|address| vec![address.parse().unwrap()]);
        let (answer, answers) = mpsc::channel();
        let abandoned = resolve_with("peer:1", move |_| Ok(answers.recv().unwrap())).now_or_never();
        assert!(abandoned.is_none());

        let mut second = Box::pin(resolve_with("peer:1", |_| unreachable!("a lookup is in progress")));
        assert!(second.as_mut().now_or_never().is_none());
        answer.send(old.clone()).unwrap();
        assert_eq!(second.await.unwrap(), old);

        let moved = new.clone();
        assert_eq!(resolve_with("peer:1", |_| Ok(moved)).await.unwrap(), new);
    }
}
