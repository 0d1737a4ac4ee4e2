//! Tells whether a client on loopback is another user of this machine. A server that has no token serves only its own.
//!
//! Linux says who owns a socket, through `sock_diag(7)`. Where the system does not, every client counts as the server's user.

use std::io::Read;
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Protocol, Socket, Type};

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
/// The size of an `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Where the answer has its `idiag_uid`, which `idiag_inode` follows.
const UID_AT: usize = 80;

/// Whether the client at `peer` of the listener at `server` is not known to be this process's user or root. Its own
/// address says nothing, since it may choose any of the machine's.
pub(crate) fn is_another_user(peer: SocketAddr, server: SocketAddr) -> bool {
    let is_trusted = |user| user == 0 || user == rustix::process::geteuid().as_raw();
    // A client that has closed its socket has no owner any more. The listener has, if the system tells owners at all.
    let tells_owners = || owner(server, SocketAddr::new(server.ip(), 0)).is_some();
    cfg!(target_os = "linux") && !owner(peer, server).is_some_and(is_trusted) && tells_owners()
}

/// The user who has the TCP socket open whose own address is `from`, and which is connected `to` another or listens.
fn owner(from: SocketAddr, to: SocketAddr) -> Option<u32> {
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().into(),
    };
    let family = i32::from(Domain::for_address(from)) as u8;
    let header =
        [&REQUEST_BYTES.to_ne_bytes()[..], &SOCK_DIAG_BY_FAMILY.to_ne_bytes(), &NLM_F_REQUEST.to_ne_bytes(), &[0; 8]];
    let in_any_state = [family, i32::from(Protocol::TCP) as u8, 0, 0, 0xff, 0xff, 0xff, 0xff];
    let on_any_interface = [0; 4];
    let with_any_cookie = [0xff; 8];
    let id = [
        &from.port().to_be_bytes()[..],
        &to.port().to_be_bytes(),
        &padded(from),
        &padded(to),
        &on_any_interface,
        &with_any_cookie,
    ];

    // The kernel has answered by the time that the request is sent, so nothing here waits.
    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into())).ok()?;
    kernel.set_nonblocking(true).ok()?;
    kernel.send(&[header.concat(), in_any_state.into(), id.concat()].concat()).ok()?;
    let mut answer = [0; 512];
    let length = kernel.read(&mut answer).ok()?;
    let word = |at: usize| Some(u32::from_ne_bytes(*answer.get(at..length)?.first_chunk()?));
    let is_open = answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() && word(UID_AT + 4)? != 0;
    word(UID_AT).filter(|_| is_open)
}

#[cfg(target_os = "linux")]
#[test]
fn a_client_is_not_trusted_for_having_an_address_beyond_loopback() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    let own = std::net::TcpStream::connect(server).unwrap();
    assert!(!is_another_user(own.local_addr().unwrap(), server));
    assert!(is_another_user("192.0.2.1:40000".parse().unwrap(), server));
}
