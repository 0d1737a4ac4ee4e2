//! `deltaflow certify`: makes the certificates for a cluster that spans machines.

use std::path::PathBuf;

use anstream::println;
use deltaflow_launcher::Certificates;

/// The arguments of `deltaflow certify`.
#[derive(Clone, Debug, clap::Args)]
pub struct CertifyOptions {
    /// The folder for the certificates. If it has no authority, one is made.
    dir: PathBuf,
    /// Each machine's name or address, as the cluster will be given it.
    #[arg(value_delimiter = ',', required_unless_present = "clients")]
    hosts: Vec<String>,
    /// The names by which clients know the gateways, if those are others.
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    clients: Vec<String>,
}

/// Creates the certificate authority if there is none, and then a certificate for each host.
pub fn run(CertifyOptions { dir, hosts, clients }: CertifyOptions) -> anyhow::Result<()> {
    let certificates = Certificates(&dir);
    certificates.create_authority()?;
    hosts.iter().try_for_each(|host| certificates.certify_host(host))?;
    if !clients.is_empty() {
        certificates.certify_for_clients(&clients)?;
    }
    println!("Give each machine authority.pem and its own HOST.pem, and keep authority.key to yourself.");
    Ok(())
}
