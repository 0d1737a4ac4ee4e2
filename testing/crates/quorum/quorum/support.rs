//! Helpers that the tests of the stores and of the ticks share.

use std::fmt::Debug;
use std::net::{Ipv4Addr, Shutdown, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use deltaflow_wire::ClusterId;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

/// Only a test that has failed waits this long.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Addresses that stay free while their server is down: each test process has a loopback address of its own.
pub(crate) fn reserve_addresses<const N: usize>() -> [String; N] {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(25_000);
    let host = Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() + std::process::id());
    [(); N].map(|()| format!("{host}:{}", NEXT_PORT.fetch_add(1, Ordering::Relaxed)))
}

pub(crate) async fn eventually<T, E: Debug, F: Future<Output = Result<T, E>>>(attempt: impl Fn() -> F) -> T {
    let began = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(began.elapsed() < TIMEOUT, "still failing: {error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// A server on a runtime of its own, so that dropping it ends all its tasks and writes, as a process's death would.
pub(crate) struct Running(Option<(oneshot::Sender<()>, JoinHandle<()>, OwnedFd)>);

impl Running {
    pub(crate) fn on<F>(address: &str, run: impl FnOnce(TcpListener, ClusterId) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        // On a single-threaded runtime a slow sync would hold up the heartbeats, and the server would be taken for dead.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = std::net::TcpListener::bind(address).unwrap();
        listener.set_nonblocking(true).unwrap();
        let socket = listener.try_clone().unwrap().into();
        let entered = runtime.enter();
        runtime.spawn(run(TcpListener::from_std(listener).unwrap(), ClusterId::named("test")));
        drop(entered);
        let (stop, stopped) = oneshot::channel();
        Self(Some((stop, thread::spawn(move || runtime.block_on(stopped).unwrap_or_default()), socket)))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some((stop, thread, socket)) = self.0.take() {
            drop(stop);
            thread.join().unwrap();
            // An etcd that another test is just starting has a copy of the socket, and would keep its address taken.
            TcpStream::from(socket).shutdown(Shutdown::Both).unwrap();
        }
    }
}
