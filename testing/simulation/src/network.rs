//! Simulated connections that behave as TCP's do: they keep order, but may be slow, stalled by a partition, or reset.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, ready};

use deltaflow_wire::{Accept, Socket};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::machine::{Process, one_in};

#[derive(Default)]
pub(crate) struct Network {
    /// Each address that was handed out: who dials it, and for which port.
    addresses: Mutex<Vec<(Arc<Process>, String)>>,
    ports: Mutex<BTreeMap<String, Port>>,
}

#[derive(Clone)]
struct Port {
    server: Arc<Process>,
    backlog: UnboundedSender<(Socket, String)>,
}

pub(crate) struct Listener(UnboundedReceiver<(Socket, String)>);

/// When it arrives, and its bytes. One with none closes the connection.
type Packet = (Instant, Vec<u8>);

impl Network {
    pub(crate) fn install() -> Arc<Self> {
        let network = Arc::<Self>::default();
        let dialler = network.clone();
        deltaflow_wire::dial_through(move |address| dialler.clone().dial(address.into()).boxed());
        network
    }

    pub(crate) fn listen(&self, server: &Arc<Process>, port: String) -> Listener {
        let (backlog, sockets) = unbounded_channel();
        self.ports.lock().insert(port, Port { server: server.clone(), backlog });
        Listener(sockets)
    }

    /// An address for `port` that also tells us who is calling.
    pub(crate) fn address(&self, client: &Arc<Process>, port: String) -> String {
        let mut addresses = self.addresses.lock();
        let address = format!("{port} from {} #{}", client.machine.name, addresses.len());
        addresses.push((client.clone(), port));
        address
    }

    async fn dial(self: Arc<Self>, address: String) -> io::Result<Socket> {
        let (client, port) =
            self.addresses.lock()[address.rsplit('#').next().unwrap().parse::<usize>().unwrap()].clone();
        if client.ended.is_cancelled() {
            return std::future::pending().await;
        }
        let Port { server, backlog } = self.ports.lock().get(&port).cloned().ok_or(ErrorKind::ConnectionRefused)?;
        client.machine.travel_to(&server.machine).await;
        if server.lost_power.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        server.machine.travel_to(&client.machine).await;
        let (ours, their_reader) = pipe(&client, &server);
        let (theirs, our_reader) = pipe(&server, &client);
        let accepted = Socket { reader: Box::new(their_reader), writer: Box::new(theirs) };
        backlog.send((accepted, address)).map_err(|_| ErrorKind::ConnectionRefused)?;
        Ok(Socket { reader: Box::new(our_reader), writer: Box::new(ours) })
    }
}

impl Accept for Listener {
    async fn next(&mut self) -> io::Result<(Socket, String)> {
        self.0.recv().await.ok_or_else(|| ErrorKind::NotConnected.into())
    }
}

fn pipe(from: &Arc<Process>, to: &Arc<Process>) -> (Inlet, Outlet) {
    let (sender, packets) = unbounded_channel();
    let timer = Box::pin(sleep_until(Instant::now()));
    let outlet = Outlet { from: from.clone(), to: to.clone(), packets, next: None, timer };
    (Inlet { from: from.clone(), to: to.clone(), packets: sender }, outlet)
}

struct Inlet {
    from: Arc<Process>,
    to: Arc<Process>,
    packets: UnboundedSender<Packet>,
}

impl Inlet {
    fn send(&self, bytes: Vec<u8>) {
        self.packets.send((Instant::now() + self.from.machine.latency_to(&self.to.machine), bytes)).ok();
    }
}

impl AsyncWrite for Inlet {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut sent = bytes.to_vec();
        if self.from.machine.ailments.lock().noisy_network.lasts() && one_in(20) {
            let at = fastrand::usize(..sent.len());
            if fastrand::bool() {
                self.send(sent[..at].to_vec());
                sent.clear();
            } else {
                sent[at] ^= 1 << fastrand::u8(..8);
            }
        }
        if !self.from.ended.is_cancelled() {
            self.send(sent);
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        if !self.from.lost_power.load(Ordering::Relaxed) {
            self.send(Vec::new());
        }
    }
}

struct Outlet {
    from: Arc<Process>,
    to: Arc<Process>,
    packets: UnboundedReceiver<Packet>,
    next: Option<Packet>,
    timer: Pin<Box<Sleep>>,
}

impl AsyncRead for Outlet {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.next.is_none() {
            this.next = ready!(this.packets.poll_recv(context));
        }
        let Some((arrival, bytes)) = &mut this.next else { return Poll::Pending };
        while let due = this.from.machine.cut_off_from(&this.to.machine).0.unwrap_or(*arrival).max(*arrival)
            && due > Instant::now()
        {
            this.timer.as_mut().reset(due);
            ready!(this.timer.poll_unpin(context));
        }
        let length = bytes.len().min(into.remaining());
        into.put_slice(bytes.drain(..length).as_slice());
        this.next.take_if(|(_, rest)| length > 0 && rest.is_empty());
        Poll::Ready(Ok(()))
    }
}
