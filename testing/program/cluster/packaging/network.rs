//! A network for containers: a bridge, a namespace for each container, and a real name server.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::release::output_of;

pub(super) struct Network {
    subnet: u32,
    /// The last number of the address of each host that is attached.
    attached: BTreeMap<String, u8>,
    hosts_file: PathBuf,
    name_server: Child,
}

impl Network {
    /// Creates the network, whose name server knows no name yet, and writes a `resolv.conf` for it into `folder`.
    pub(super) fn create(folder: &Path) -> Self {
        // The launcher's isolated clusters reserve their subnets in the same way, by creating a bridge of this name.
        let reserve = |subnet: &u32| {
            let mut ip = Command::new("ip");
            ip.args(["link", "add", &bridge(*subnet), "address", &format!("02:df:00:00:00:{subnet:02x}")]);
            ip.args(["type", "bridge"]).stderr(Stdio::null()).status().unwrap().success()
        };
        let subnet = (0..64).find(reserve).expect("some subnet is free");
        let own = address(subnet, 1);
        ip(&format!("address add {own}/24 dev {}", bridge(subnet)));
        ip(&format!("link set {} up", bridge(subnet)));

        let hosts_file = folder.join("hosts");
        fs::write(&hosts_file, "").unwrap();
        fs::write(folder.join("resolv.conf"), format!("nameserver {own}\n")).unwrap();
        let mut dnsmasq = Command::new("dnsmasq");
        dnsmasq.args(["--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", "--address=/#/"]);
        dnsmasq.args(["--bind-interfaces", "--listen-address", &own, "--addn-hosts"]).arg(&hosts_file);
        let name_server = dnsmasq.stderr(Stdio::null()).spawn().expect("./test installs dnsmasq");
        Self { subnet, attached: BTreeMap::new(), hosts_file, name_server }
    }

    /// The address at which containers reach this machine.
    pub(super) fn own_address(&self) -> String {
        self.address(1)
    }

    pub(super) fn address(&self, number: u8) -> String {
        address(self.subnet, number)
    }

    pub(super) fn number_of(&self, host: &str) -> u8 {
        self.attached[host]
    }

    pub(super) fn namespace_of(&self, host: &str) -> String {
        format!("{}n{}", bridge(self.subnet), self.number_of(host))
    }

    /// Gives `host` a new namespace, and the address that ends in `number`.
    pub(super) fn attach(&mut self, host: &str, number: u8) {
        self.attached.insert(host.into(), number);
        let name = self.namespace_of(host);
        ip(&format!("netns add {name}"));
        // An address keeps its hardware address, so that no neighbour's ARP entry goes stale.
        ip(&format!("link add {name} type veth peer name eth0 address 02:df:01:00:00:{number:02x} netns {name}"));
        ip(&format!("link set {name} master {} up", bridge(self.subnet)));
        ip(&format!("-netns {name} address add {}/24 dev eth0", self.address(number)));
        ip(&format!("-netns {name} link set eth0 up"));
        ip(&format!("-netns {name} link set lo up"));
    }

    pub(super) fn detach(&mut self, host: &str) {
        let name = self.namespace_of(host);
        ip(&format!("link delete {name}"));
        ip(&format!("netns delete {name}"));
        self.attached.remove(host);
    }

    /// Makes each name resolve to its host's present address. Until then, names are unknown or stale.
    pub(super) fn publish_names(&self) {
        let lines = self.attached.iter().map(|(host, &number)| format!("{} {host}\n", self.address(number)));
        fs::write(&self.hosts_file, String::from_iter(lines)).unwrap();
        kill_process(Pid::from_child(&self.name_server), Signal::HUP).unwrap();
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.name_server.kill().and_then(|()| self.name_server.wait()).ok();
        for host in Vec::from_iter(self.attached.keys().cloned()) {
            self.detach(&host);
        }
        ip(&format!("link delete {}", bridge(self.subnet)));
    }
}

fn bridge(subnet: u32) -> String {
    format!("dflow{subnet}")
}

fn address(subnet: u32, number: u8) -> String {
    format!("198.18.{}.{number}", subnet * 4)
}

fn ip(arguments: &str) {
    output_of(Command::new("ip").args(arguments.split(' ')));
}
