//! `deltaflow certify`: makes the certificates for a cluster that spans machines.

use std::path::PathBuf;
use std::time::Duration;

use anstream::println;
use deltaflow_launcher::{Certificates, USUAL_VALIDITY};

const DAY: Duration = Duration::from_hours(24);

/// The arguments of `deltaflow certify`.
#[derive(Clone, Debug, clap::Args)]
pub struct CertifyOptions {
    /// The folder for the certificates. If it has no authority, one is made.
    dir: PathBuf,
    /// Each machine's name or address, as the cluster will be given it.
    #[arg(value_delimiter = ',', required_unless_present_any = ["clients", "renew"])]
    hosts: Vec<String>,
    /// The names by which clients know the gateways, if those are others.
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    clients: Vec<String>,
    /// How long the certificates are valid.
    #[arg(long, value_name = "N", default_value_t = USUAL_VALIDITY.as_secs() / DAY.as_secs(), value_parser = clap::value_parser!(u64).range(1..=3650))]
    days: u64,
    /// Replaces each certificate in the folder that its authority has signed. Running nodes load the new files.
    #[arg(long)]
    renew: bool,
}

/// Creates the certificate authority if there is none, and then a certificate for each host.
pub fn run(CertifyOptions { dir, hosts, clients, days, renew }: CertifyOptions) -> anyhow::Result<()> {
    let certificates = Certificates(&dir);
    certificates.create_authority()?;
    let validity = DAY * days as u32;
    if renew {
        certificates.renew_all(validity)?.iter().for_each(|file| println!("renewed {}", file.display()));
    }
    hosts.iter().try_for_each(|host| certificates.certify_host(host, validity))?;
    if !clients.is_empty() {
        certificates.certify_for_clients(&clients, validity)?;
    }
    println!("Give each machine authority.pem and its own HOST.pem, and keep authority.key to yourself.");
    Ok(())
}
