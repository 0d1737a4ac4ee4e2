//! Tests the generated certificates on a connection between two processes of a replica.

use std::io::{Read, Write};
use std::thread;

use deltaflow_launcher::{Certificates, USUAL_VALIDITY};
use deltaflow_wire::{Duplex, tls};
use tokio::net::{TcpListener, TcpStream};

/// Far more than the sockets' buffers hold, so that neither end can finish writing unless it reads meanwhile.
const BYTES: usize = 32 << 20;

#[tokio::test]
async fn both_ends_write_at_once_and_only_to_the_host_that_was_meant() {
    let folder = tempfile::TempDir::new().unwrap();
    let certificates = Certificates(folder.path());
    certificates.create_authority().unwrap();
    certificates.certify_host("127.0.0.1", USUAL_VALIDITY).unwrap();
    certificates.assume_identity("127.0.0.1").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let connect = async |meant: &str| {
        let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::try_join!(tls::call(caller, meant), tls::answer(listener.accept().await.unwrap().0))
    };
    assert!(connect("10.0.0.1:7070").await.is_err());

    let sent = Vec::from_iter((0..BYTES).map(|place| (place % 251) as u8));
    let ends: [_; 2] = connect("127.0.0.1:7070").await.unwrap().into();
    thread::scope(|scope| {
        for mut reader in ends.map(|end| Duplex::blocking(end).unwrap()) {
            let mut writer = reader.try_clone().unwrap();
            let sent = &sent;
            scope.spawn(move || writer.write_all(sent).unwrap());
            scope.spawn(move || {
                let mut received = vec![0; BYTES];
                reader.read_exact(&mut received).unwrap();
                assert!(received == *sent);
            });
        }
    });
}
