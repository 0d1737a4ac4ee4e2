//! Tests the messages and connections between nodes, and the envelope of stored files.

use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::task::AbortOnDropHandle;

use deltaflow_wire::{Client, ClusterId, Format, FormatError, Protocol, Replies, WireError, serve, verify};

/// Asked for `n`, counts down from `n` to 1.
struct Countdown<const VERSION: u16>;

impl<const VERSION: u16> Protocol for Countdown<VERSION> {
    const FORMAT: Format = Format::new("countdown", VERSION);
    type Request = u32;
    type Response = u32;
}

fn ours() -> ClusterId {
    ClusterId::named("ours")
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

fn count_down(listener: TcpListener) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(serve(listener, ours(), async |from: u32, replies: Replies<Countdown<1>>| {
        for number in (1..=from).rev() {
            replies.send(&number).await?;
        }
        Ok::<_, WireError>(())
    })))
}

#[tokio::test]
async fn each_call_gets_its_own_answer() {
    let (listener, address) = listen().await;
    let _server = count_down(listener);
    let client = &Client::<Countdown<1>>::new(address, ours());
    join_all((0..3000).map(async |call| assert_eq!(client.call(&(call % 3 + 1)).await.unwrap(), call % 3 + 1))).await;
    assert!(matches!(client.call(&0).await, Err(WireError::Unanswered)));
}

#[tokio::test]
async fn a_request_of_a_later_release_goes_unanswered_and_ends_no_other() {
    /// The same protocol, in a release that accepts larger numbers.
    struct LaterCountdown;
    impl Protocol for LaterCountdown {
        const FORMAT: Format = Countdown::<1>::FORMAT;
        type Request = u64;
        type Response = u32;
    }
    let (listener, address) = listen().await;
    let _server = count_down(listener);
    let client = Client::<LaterCountdown>::new(address, ours());
    let (unknown, known) = tokio::join!(client.call(&u64::MAX), client.call(&1));
    assert!(matches!((unknown, known), (Err(WireError::Unanswered), Ok(1))));
}

#[tokio::test]
async fn a_damaged_length_ends_the_link_though_bytes_keep_coming() {
    let (listener, address) = listen().await;
    let _server = count_down(listener);
    let mut socket = TcpStream::connect(address).await.unwrap();
    let greeting = Countdown::<1>::FORMAT.encode(&ours());
    let header = |length: u32, flipped: u32| [length ^ flipped, !length].map(u32::to_be_bytes).concat();
    socket.write_all(&[&header(greeting.len() as u32, 0), &*greeting, &header(9, 1 << 20)].concat()).await.unwrap();
    for _ in 0..1000 {
        if socket.write_all(&[0; 9]).await.is_err() || matches!(socket.read(&mut [0; 64]).await, Ok(0) | Err(_)) {
            return;
        }
    }
    panic!("the server is still waiting for the rest of the frame");
}

#[tokio::test]
async fn a_stream_arrives_in_order_and_ends() {
    let (listener, address) = listen().await;
    let _server = count_down(listener);
    let mut responses = Client::<Countdown<1>>::new(address, ours()).stream(&1000).await.unwrap();
    for number in (1..=1000).rev() {
        assert_eq!(responses.next().await.unwrap(), Some(number));
    }
    assert_eq!(responses.next().await.unwrap(), None);
}

#[tokio::test]
async fn a_frozen_peer_fails_calls_until_it_wakes() {
    let (listener, address) = listen().await;
    let client = Client::<Countdown<1>>::new(address, ours());
    assert!(matches!(client.call(&1).await, Err(WireError::Silent)));
    let _server = count_down(listener);
    client.connected().await;
    assert_eq!(client.call(&1).await.unwrap(), 1);
}

#[tokio::test]
async fn a_client_on_demand_is_in_touch_only_while_it_has_calls_to_make() {
    let (listener, address) = listen().await;
    let _server = count_down(listener);
    let client = Client::<Countdown<1>>::on_demand(address, ours());
    assert_eq!(client.stream(&1).await.unwrap().next().await.unwrap(), Some(1));
    assert!(!client.is_connected());
    assert_eq!(client.call(&1).await.unwrap(), 1);
    while client.is_connected() {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!(client.call(&2).await.unwrap(), 2);
}

#[tokio::test]
async fn strangers_and_other_versions_are_told_why() {
    let (listener, address) = listen().await;
    let _server = count_down(listener);
    let other_cluster = Client::<Countdown<1>>::new(&address, ClusterId::named("theirs"));
    assert!(matches!(other_cluster.call(&1).await, Err(WireError::ClusterMismatch)));
    assert_eq!(
        Client::<Countdown<2>>::new(&address, ours()).call(&1).await.unwrap_err().to_string(),
        "this countdown has format version 1, but this release of DeltaFlow knows only version 2"
    );
}

#[test]
fn an_envelope_notices_every_flipped_bit_and_every_truncation() {
    let format = Format::new("note", 3);
    let sealed = format.encode("hello");
    assert_eq!(format.decode::<String>(&sealed).unwrap(), "hello");
    assert!(matches!(Format::new("other", 3).open(&sealed), Err(FormatError::WrongKind { .. })));
    for bit in 0..sealed.len() * 8 {
        let mut flipped = sealed.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(verify(&flipped), Err(FormatError::Damaged));
        assert_eq!(verify(&sealed[..bit / 8]), Err(FormatError::Damaged));
    }
}
