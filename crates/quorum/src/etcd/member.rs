//! Prepares one of the cluster's own etcd members to start, whatever has happened to its disk.
//!
//! Invariant: if the other members have a quorum, this member discards its disk and joins under a new identity. It
//! cannot tell an old disk from a current one, and with an old one etcd either panics or votes against what it once
//! confirmed. It starts from its disk only when there is no quorum, and then the witnesses guard against a shortened
//! log.
//!
//! Members that start together are staggered, so that only two start from their disks. Their leader then has the longer
//! log of the two. A third member with an even longer log would permanently refuse to follow it.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io};

use deltaflow_model::Result;
use futures::future::join_all;
use itertools::Itertools;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::api::{ListedMember, MemberList, PLAIN_HOST, base64, endpoint_at};
use crate::{Witnesses, unavailable};

const PROGRAM: &str = "etcd";

/// With these timeouts, a dead or frozen leader is replaced in about a quarter of a second.
const TIMING: [&str; 4] =
    ["--heartbeat-interval=15", "--election-timeout=150", "--pre-vote=true", "--initial-election-tick-advance=false"];
/// A member keeps this many entries of its log in memory, and a new one replays them. The default is ten times as many.
const LOG_LENGTH: &str = "--snapshot-count=10000";
/// A change is durable once it is in the member's log, so its database need not be synced ten times a second as well.
const DATABASE_SYNCS: &str = "--backend-batch-interval=1s";

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the running members get to elect a leader, before this member concludes that they need its vote.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay between the starts of consecutive members, which is enough for the earlier one to start etcd.
const START_STAGGER: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// The two addresses of an etcd member.
#[derive(Clone)]
pub struct MemberAddress {
    /// The `host:port` on which the member serves clients.
    pub client: String,
    /// The `host:port` on which the member talks to the other members.
    pub peer: String,
}

/// The configuration of one of the cluster's own etcd members.
pub struct Member {
    /// All the members, this one included.
    pub members: Vec<MemberAddress>,
    /// This member's index in `members`.
    pub number: usize,
    /// The address of the interface on which this member listens.
    pub interface: IpAddr,
    /// The data folder, which is deleted whenever the member rejoins.
    pub folder: PathBuf,
    /// The DeltaFlow cluster's name, which is used as etcd's cluster token.
    pub cluster_name: String,
    /// The certificates, which must be given exactly if this process has a TLS identity.
    pub tls: Option<MemberTls>,
}

/// The PEM files with which a member secures its connections.
pub struct MemberTls {
    /// The certificate of the authority to trust.
    pub authority: PathBuf,
    /// The member's own certificate and key.
    pub own: PathBuf,
}

/// Checks that the `etcd` program can be run. The error says how to install it.
pub fn check_installed() -> io::Result<()> {
    Command::new(PROGRAM).arg("--version").stdout(Stdio::null()).status().map(drop).map_err(|error| {
        let hint = "install etcd 3.4 or later: on Debian or Ubuntu, `apt-get install etcd-server`";
        io::Error::new(error.kind(), format!("cannot run `{PROGRAM}`: {error}\nhint: {hint}."))
    })
}

impl MemberAddress {
    /// Succeeds if this member is in touch with a quorum, and has applied all that was committed before the call.
    pub async fn check(&self) -> Result<()> {
        self.call::<IgnoredAny>("kv/range", json!({"key": base64("/deltaflow")})).await.map(drop)
    }

    /// Whether the member answers at all, which it does without a quorum too.
    pub async fn answers(&self) -> bool {
        self.call::<IgnoredAny>("maintenance/status", json!({})).await.is_ok()
    }

    async fn call<T: DeserializeOwned>(&self, method: &str, request: Value) -> Result<T> {
        let endpoint = endpoint_at(&client_url(&self.client), deltaflow_wire::tls::caller_config);
        let answer = timeout(CALL_TIMEOUT, endpoint.call(method, &request)).await;
        answer.unwrap_or_else(|_| Err(unavailable(format!("etcd at {} has no quorum", self.client))))
    }

    async fn is_listening(&self) -> bool {
        matches!(timeout(CALL_TIMEOUT, TcpStream::connect(&self.peer)).await, Ok(Ok(_)))
    }
}

impl Member {
    /// Waits until the member can safely start, and returns the command that starts it.
    ///
    /// With `refound`, a member that has an empty disk and no quorum to join bootstraps etcd afresh, as in a new
    /// cluster.
    pub async fn prepare(&self, witnesses: &Witnesses, refound: bool) -> io::Result<Command> {
        // etcd does not sync its self-signed certificate, and won't start if a power loss has torn that file.
        fs::remove_dir_all(self.folder.join("fixtures")).ok();
        let our_turn = Instant::now() + START_STAGGER * self.number as u32;
        let mut is_first_try = true;
        loop {
            if self.others_have_quorum().await {
                match self.rejoin().await {
                    Ok(()) => return Ok(self.command("existing")),
                    Err(error) => tracing::warn!("cannot rejoin etcd yet: {error}"),
                }
            } else if self.folder.join("member/wal").try_exists()? {
                if Instant::now() >= our_turn {
                    tracing::info!("the other members have no quorum, so this one starts from its disk");
                    return Ok(self.command("existing"));
                }
            } else if refound || witnesses.know_no_ticks().await.unwrap_or(false) {
                return Ok(self.command("new"));
            } else if std::mem::take(&mut is_first_try) {
                tracing::info!("this member's disk is empty, so it waits for the others to have a quorum");
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn others_have_quorum(&self) -> bool {
        let began = Instant::now();
        while began.elapsed() < ELECTION_TIMEOUT
            && !join_all(self.others().map(MemberAddress::is_listening)).await.contains(&false)
        {
            if join_all(self.others().map(MemberAddress::check)).await.iter().all(Result::is_ok) {
                return true;
            }
            sleep(RETRY_AFTER).await;
        }
        false
    }

    /// Removes this member from etcd, empties its folder, and adds it again. It may be interrupted and repeated at any
    /// step. A member that has moved is removed under its old address.
    async fn rejoin(&self) -> Result<()> {
        let sponsor = self.others().next().expect("others have a quorum");
        for former in Self::members_by(sponsor).await?.iter().filter(|listed| self.was(listed)) {
            sponsor.call::<IgnoredAny>("cluster/member/remove", json!({"ID": former.id})).await?;
        }
        let cannot = |error| unavailable(format!("cannot empty {}: {error}", self.folder.display()));
        if self.folder.try_exists().map_err(cannot)? {
            fs::remove_dir_all(&self.folder).map_err(cannot)?;
        }
        sponsor.call::<IgnoredAny>("cluster/member/add", json!({"peerURLs": [self.peer_url()]})).await?;

        // etcd asks any one of the others for the member list, and gives up if that one does not list the new member
        // yet.
        for other in self.others() {
            let is_expected =
                |listed: &ListedMember| listed.name.is_empty() && listed.peer_urls.contains(&self.peer_url());
            if !Self::members_by(other).await?.iter().any(is_expected) {
                return Err(unavailable(format!("etcd at {} does not expect a new member", other.client)));
            }
        }
        tracing::info!("joining etcd as a new member");
        Ok(())
    }

    /// Whether an entry of the member list is an earlier identity of this member. One that never started has no name, and
    /// is known by its address being that of no other member.
    fn was(&self, listed: &ListedMember) -> bool {
        let is_anothers = self.others().any(|other| listed.peer_urls.contains(&format!("https://{}", other.peer)));
        listed.name == self.name() || listed.name.is_empty() && !is_anothers
    }

    fn name(&self) -> String {
        format!("etcd-{}", self.number)
    }

    /// The member list of `other`.
    async fn members_by(other: &MemberAddress) -> Result<Vec<ListedMember>> {
        // A member lists what it has applied, which after a quorum read is up to date.
        other.check().await?;
        let list: MemberList = other.call("cluster/member/list", json!({})).await?;
        Ok(list.members)
    }

    fn command(&self, cluster_state: &str) -> Command {
        let own = &self.members[self.number];
        let members =
            self.members.iter().enumerate().map(|(number, member)| format!("etcd-{number}=https://{}", member.peer));
        let mut command = Command::new(PROGRAM);
        // Etcd would otherwise call its peers through the machine's proxy for the web.
        command.env("NO_PROXY", "*");
        // A member handles one tick at a time, and further threads would only wake each other at every heartbeat.
        command.env("GOMAXPROCS", "1");
        command.arg(format!("--name={}", self.name())).arg("--data-dir").arg(&self.folder).args([
            format!("--listen-client-urls={}", client_url(&self.listen_address(&own.client))),
            format!("--advertise-client-urls={}", client_url(&own.client)),
            format!("--listen-peer-urls=https://{}", self.listen_address(&own.peer)),
            format!("--initial-advertise-peer-urls={}", self.peer_url()),
            format!("--initial-cluster={}", members.format(",")),
            format!("--initial-cluster-state={cluster_state}"),
            format!("--initial-cluster-token={}", self.cluster_name),
        ]);
        // The strict check makes a new member wait until the others have been in touch for five seconds.
        command.args(TIMING).args([LOG_LENGTH, DATABASE_SYNCS, "--strict-reconfig-check=false", "--logger=zap"]);
        match &self.tls {
            Some(MemberTls { authority, own }) => {
                // A trusted authority is what makes etcd demand a caller's certificate. `--client-cert-auth` would also have it
                // look for a user's name there, and log a warning for each request in JSON.
                command.arg("--peer-client-cert-auth");
                for side in ["--", "--peer-"] {
                    command.arg(format!("{side}trusted-ca-file")).arg(authority);
                    command.arg(format!("{side}cert-file")).arg(own).arg(format!("{side}key-file")).arg(own);
                }
            }
            // Neither option authenticates anyone, but both keep web pages out: a browser rejects a self-signed
            // certificate.
            None => _ = command.arg(format!("--host-whitelist={PLAIN_HOST}")).arg("--peer-auto-tls"),
        }
        command
    }

    fn others(&self) -> impl Iterator<Item = &MemberAddress> {
        self.members.iter().enumerate().filter(|(number, _)| *number != self.number).map(|(_, member)| member)
    }

    /// Where to listen for connections to `address`. etcd listens only on a numeric address.
    fn listen_address(&self, address: &str) -> String {
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        SocketAddr::new(self.interface, port.expect("a member's address has a port")).to_string()
    }

    fn peer_url(&self) -> String {
        format!("https://{}", self.members[self.number].peer)
    }
}

fn client_url(address: &str) -> String {
    format!("{}://{address}", if deltaflow_wire::tls::caller_config().is_some() { "https" } else { "http" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_is_known_by_a_name_listens_only_on_its_own_interface() {
        let members = vec![MemberAddress { client: "localhost:7100".into(), peer: "localhost:7101".into() }];
        let interface = IpAddr::from([127, 0, 0, 1]);
        let member =
            Member { members, number: 0, interface, folder: "etcd".into(), cluster_name: "test".into(), tls: None };
        let command = member.command("new");
        let flags = command.get_args().filter_map(|flag| flag.to_str()?.strip_prefix("--listen-"));
        assert_eq!(Vec::from_iter(flags), ["client-urls=http://127.0.0.1:7100", "peer-urls=https://127.0.0.1:7101"]);
    }
}
