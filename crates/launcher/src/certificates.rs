//! A folder of TLS certificates, the creation of those that are missing, and the renewal of those that expire.
//!
//! ```text
//! authority.pem   the certificate authority that nodes trust, and that clients may trust
//! authority.key   the key that signs the other certificates; needed only where they are created
//! HOST.pem        a host's certificate and key, with which its nodes prove that they belong to the cluster
//! nodes.pem       optional: a certificate that names many hosts, and stands in for each HOST.pem that is missing
//! clients.pem     optional: the certificate that gateways present to clients in place of HOST.pem
//! ```
//!
//! Invariant: a file appears atomically, and only its owner can read a key. A file is replaced only by a renewal, which
//! leaves alone the authority and whatever another authority has signed.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use deltaflow_wire::tls::Identity;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::RootCertStore;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5280::ID_KP_CLIENT_AUTH;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::ext::pkix::{ExtendedKeyUsage, SubjectAltName};

use crate::security::is_loopback;

const AUTHORITY: &str = "authority";
const NODES: &str = "nodes";
const CLIENTS: &str = "clients";
/// How long a certificate is valid, unless the operator says otherwise.
pub const USUAL_VALIDITY: Duration = Duration::from_hours(365 * 24);
/// The authority outlives many renewals, since replacing it takes a restart of etcd.
const AUTHORITY_VALIDITY: Duration = Duration::from_hours(20 * 365 * 24);
/// A certificate is valid from this long before it is made, so that a machine whose clock is behind accepts it.
const BACKDATING: Duration = Duration::from_hours(24);
const AUTHORITY_NAME: &str = "DeltaFlow cluster authority";
const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// The folder that holds a cluster's certificates.
pub struct Certificates<'a>(pub &'a Path);

impl Certificates<'_> {
    /// The path of the certificate authority's own certificate.
    pub fn authority(&self) -> PathBuf {
        self.pem(AUTHORITY)
    }

    /// The path of the file that holds a host's certificate and key.
    pub fn of_host(&self, host: &str) -> PathBuf {
        let own = self.pem(bare(host));
        Some(self.pem(NODES)).filter(|shared| !own.exists() && shared.exists()).unwrap_or(own)
    }

    /// The path of the certificate that a gateway at `host` presents to its clients.
    pub fn for_clients(&self, host: &str) -> PathBuf {
        Some(self.pem(CLIENTS)).filter(|file| file.exists()).unwrap_or_else(|| self.of_host(host))
    }

    /// Makes this process use the certificate of `host` for all later connections to nodes, and require a certificate
    /// of them.
    pub fn assume_identity(&self, host: &str) -> Result<()> {
        let authority = self.read(&self.authority())?;
        let own = self.read(&self.of_host(host))?;
        let identity = Identity::from_pem(authority.as_bytes(), own.as_bytes());
        identity.map(Identity::assume).map_err(|why| anyhow!("cannot use {}: {why}", self.of_host(host).display()))
    }

    /// Fails unless other nodes that have this folder's authority would accept the certificate of `host` at present.
    pub fn check_host(&self, host: &str) -> Result<()> {
        let file = self.of_host(host);
        let check = || {
            let roots = roots(&self.read(&self.authority())?)?;
            let chain: Vec<_> = CertificateDer::pem_file_iter(&file)?.collect::<Result<_, _>>()?;
            let (own, intermediates) = chain.split_first().context("it holds no certificate")?;
            verify_chain(own, intermediates, &roots, UnixTime::now())?;
            verify_server_name(&ParsedCertificate::try_from(own)?, &bare(host).try_into()?)?;
            let members = WebPkiClientVerifier::builder_with_provider(Arc::new(roots), Arc::new(default_provider()));
            members.build()?.verify_client_cert(own, intermediates, UnixTime::now())?;
            anyhow::Ok(())
        };
        check().with_context(|| format!("cannot use {}", file.display()))
    }

    /// Fails unless the certificate that a gateway at `host` presents to its clients can be used at present. Only the
    /// dates can be checked of one that may be another authority's.
    pub fn check_for_clients(&self, host: &str) -> Result<()> {
        let file = self.for_clients(host);
        if file != self.pem(CLIENTS) && self.authority().exists() {
            return self.check_host(host);
        }
        let is_valid = parse(self.read(&file)?.as_bytes()).first().is_some_and(|own| {
            let period = own.tbs_certificate().validity();
            (period.not_before.to_system_time()..period.not_after.to_system_time()).contains(&SystemTime::now())
        });
        ensure!(is_valid, "{} holds no certificate that is valid at present", file.display());
        Ok(())
    }

    /// Creates the certificate authority, unless there is one.
    pub fn create_authority(&self) -> Result<()> {
        self.create_authority_with(CertificateDates::from_now(AUTHORITY_VALIDITY))
    }

    /// Creates the authority and the host's certificate, where they are missing, with dates that no clock is outside.
    /// They are for links within one machine, which must not depend on a renewal or on the time.
    pub(crate) fn certify_for_good(&self, host: &str) -> Result<()> {
        self.create_authority_with(CertificateDates::always())?;
        self.certify_host_with(host, CertificateDates::always())
    }

    fn create_authority_with(&self, dates: CertificateDates) -> Result<()> {
        if self.authority().try_exists()? {
            return Ok(());
        }
        if !self.0.is_dir() {
            fs::create_dir_all(self.0).with_context(|| format!("cannot make {}", self.0.display()))?;
            // Clients need the authority's certificate, whoever runs them.
            fs::set_permissions(self.0, fs::Permissions::from_mode(0o755))?;
        }
        self.create(&self.authority_key(), SECRET, &new_key()?.serialize_pem())?;
        let key = KeyPair::from_pem(&self.read(&self.authority_key())?)?;
        let mut authority = authority();
        dates.apply_to(&mut authority);
        self.create(&self.authority(), PUBLIC, &authority.self_signed(&key)?.pem())
    }

    /// Makes the host's certificate, unless it has one.
    pub fn certify_host(&self, host: &str, validity: Duration) -> Result<()> {
        self.certify_host_with(host, CertificateDates::from_now(validity))
    }

    fn certify_host_with(&self, host: &str, dates: CertificateDates) -> Result<()> {
        ensure!(
            ![AUTHORITY, NODES, CLIENTS].contains(&host) && !host.contains('/'),
            "\"{host}\" can't be a host's name"
        );
        // etcd wants a peer's certificate to name the address that it calls from.
        let aliases = if is_loopback(host) { &["localhost", "127.0.0.1", "::1"][..] } else { &[] };
        let names = aliases.iter().copied().filter(|&alias| alias != bare(host));
        let names = Vec::from_iter([bare(host)].into_iter().chain(names).map(String::from));
        self.certify(&self.pem(bare(host)), names, dates)
    }

    /// Makes a certificate for all the names by which clients know the gateways. It admits nobody to the cluster.
    pub fn certify_for_clients(&self, names: &[String], validity: Duration) -> Result<()> {
        let file = self.pem(CLIENTS);
        self.certify(&file, names.to_vec(), CertificateDates::from_now(validity))?;
        // The file may be from an earlier call, with other names.
        let certificate = CertificateDer::from_pem_slice(self.read(&file)?.as_bytes())?;
        let certificate = ParsedCertificate::try_from(&certificate)?;
        for name in names {
            // A wildcard is checked by way of one name that it covers.
            let is_named = verify_server_name(&certificate, &name.replace('*', "any").try_into()?).is_ok();
            ensure!(is_named, "{} does not name {name}; remove it to make another", file.display());
        }
        Ok(())
    }

    /// Gives each certificate that this authority has signed a new key and this `validity`. Returns their files.
    pub fn renew_all(&self, validity: Duration) -> Result<Vec<PathBuf>> {
        self.trusted_key()?;
        self.renew(|_| Some(CertificateDates::from_now(validity)))
    }

    /// Renews the certificates that have a third of their validity left, for as long again, and those that have yet to
    /// begin. It does nothing where the authority's key is missing.
    ///
    /// Either this clock or the one that dated the old certificate may be wrong, so the new one covers the old one's dates too.
    pub(crate) fn renew_due(&self) -> Result<()> {
        self.renew_due_at(SystemTime::now())
    }

    fn renew_due_at(&self, now: SystemTime) -> Result<()> {
        let if_due = |certificate: &Certificate| {
            let CertificateDates { start, expiry, validity } = CertificateDates::of(certificate)?;
            let widened = CertificateDates {
                start: start.min(now - BACKDATING).max(SystemTime::UNIX_EPOCH),
                expiry: expiry.max(now + validity),
                validity,
            };
            (!(start..=expiry - validity / 3).contains(&now)).then_some(widened)
        };
        if self.authority_key().exists() {
            self.renew(if_due)?;
        }
        Ok(())
    }

    /// Renews each of this authority's certificates for which `dates_for` returns dates.
    fn renew(&self, dates_for: impl Fn(&Certificate) -> Option<CertificateDates>) -> Result<Vec<PathBuf>> {
        let mut renewed = Vec::new();
        for entry in fs::read_dir(self.0)? {
            let file = entry?.path();
            if file.extension().is_none_or(|extension| extension != "pem") || file == self.authority() {
                continue;
            }
            let Ok(der) = CertificateDer::from_pem_file(&file) else { continue };
            let Ok(old) = Certificate::from_der(&der) else { continue };
            if let Some(dates) = dates_for(&old)
                && self.has_signed(&der, &old)?
                && let Some(names) = names_in(&old)
            {
                self.draft(SECRET, &self.sign(&file, names, dates, is_for_a_member(&old))?)?.persist(&file)?;
                renewed.push(file);
            }
        }
        Ok(renewed)
    }

    /// Whether `authority.key` has signed this certificate, which may have expired since. The issuer's name does not
    /// tell, since all authorities have the same.
    fn has_signed(&self, der: &CertificateDer<'_>, certificate: &Certificate) -> Result<bool> {
        let key = KeyPair::from_pem(&self.read(&self.authority_key())?)?;
        let made = certificate.tbs_certificate().validity().not_before.to_unix_duration();
        let roots = roots(&authority().self_signed(&key)?.pem())?;
        Ok(verify_chain(der, &[], &roots, UnixTime::since_unix_epoch(made)).is_ok())
    }

    /// Reads `authority.key`, and fails if nodes would not trust what it signs.
    fn trusted_key(&self) -> Result<KeyPair> {
        let key = KeyPair::from_pem(&self.read(&self.authority_key())?)?;
        let has_key = |authority: &Certificate| {
            authority.tbs_certificate().subject_public_key_info().subject_public_key.raw_bytes() == key.public_key_raw()
        };
        ensure!(
            parse(self.read(&self.authority())?.as_bytes()).iter().any(has_key),
            "{} is not the key of an authority in authority.pem\nhint: replace it with the present authority's key.",
            self.authority_key().display()
        );
        Ok(key)
    }

    fn certify(&self, file: &Path, names: Vec<String>, dates: CertificateDates) -> Result<()> {
        if file.try_exists()? {
            return Ok(());
        }
        self.create(file, SECRET, &self.sign(file, names, dates, true)?)
    }

    /// Makes the content of `file`: a certificate for these `names`, and its new key. Only if it `may_call` nodes
    /// does the certificate make its holder a member of the cluster, and the one for clients never does.
    fn sign(&self, file: &Path, names: Vec<String>, dates: CertificateDates, may_call: bool) -> Result<String> {
        let signer = self.trusted_key().with_context(|| format!("cannot make {}", file.display()))?;
        let issuer = Issuer::new(authority(), signer);
        let mut certificate = CertificateParams::new(names.clone())?;
        certificate.distinguished_name.push(DnType::CommonName, &names[0]);
        certificate.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        certificate.extended_key_usages =
            if may_call && file != self.pem(CLIENTS) { vec![ServerAuth, ClientAuth] } else { vec![ServerAuth] };
        dates.apply_to(&mut certificate);
        let validity = format!("{}{}", CertificateDates::VALIDITY_LABEL, dates.validity.as_secs());
        certificate.distinguished_name.push(DnType::OrganizationalUnitName, validity);
        certificate.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        Ok(certificate.signed_by(&key, &issuer)?.pem() + &key.serialize_pem())
    }

    fn read(&self, file: &Path) -> Result<String> {
        let hint =
            "`deltaflow certify DIR HOST...` makes the certificates; copy authority.pem and HOST.pem to each host";
        fs::read_to_string(file).map_err(|error| anyhow!("cannot read {}: {error}\nhint: {hint}.", file.display()))
    }

    /// Creates `file` atomically. If two processes create it at once, the first one's content stays.
    fn create(&self, file: &Path, mode: u32, text: &str) -> Result<()> {
        match self.draft(mode, text)?.persist_noclobber(file) {
            Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error.into()),
            _ => Ok(fs::File::open(self.0)?.sync_all()?),
        }
    }

    /// Writes a temporary file, which is ready to be renamed.
    fn draft(&self, mode: u32, text: &str) -> Result<tempfile::NamedTempFile> {
        let mut draft = tempfile::NamedTempFile::new_in(self.0)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        Ok(draft)
    }

    fn authority_key(&self) -> PathBuf {
        self.authority().with_extension("key")
    }

    fn pem(&self, name: &str) -> PathBuf {
        self.0.join(format!("{name}.pem"))
    }
}

fn authority() -> CertificateParams {
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, AUTHORITY_NAME);
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    authority
}

fn roots(pem: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    Ok(roots)
}

/// Fails unless one of the `roots` vouches for `own` as a server's certificate at `time`.
fn verify_chain(
    own: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    roots: &RootCertStore,
    time: UnixTime,
) -> Result<()> {
    let algorithms = default_provider().signature_verification_algorithms.all;
    Ok(verify_server_cert_signed_by_trust_anchor(&own.try_into()?, roots, intermediates, time, algorithms)?)
}

/// When a certificate is valid.
struct CertificateDates {
    start: SystemTime,
    expiry: SystemTime,
    /// How far ahead each renewal puts the expiry. The subject states it, since the dates of a renewed certificate do not.
    validity: Duration,
}

impl CertificateDates {
    /// Comes before the validity in a certificate's subject.
    const VALIDITY_LABEL: &str = "renewal seconds ";

    /// From 1970 until the last second of the year 9999, by which X.509 means that a certificate does not expire.
    fn always() -> Self {
        let validity = Duration::from_secs(253_402_300_799);
        Self { start: SystemTime::UNIX_EPOCH, expiry: SystemTime::UNIX_EPOCH + validity, validity }
    }

    fn from_now(validity: Duration) -> Self {
        let now = SystemTime::now();
        Self { start: now - BACKDATING, expiry: now + validity, validity }
    }

    fn of(certificate: &Certificate) -> Option<Self> {
        let period = certificate.tbs_certificate().validity();
        let start = period.not_before.to_system_time();
        let expiry = period.not_after.to_system_time();
        let span = expiry.duration_since(start + BACKDATING).ok()?;
        let subject = certificate.tbs_certificate().subject().to_string();
        let stated_s = subject.split([',', '=']).find_map(|part| part.strip_prefix(Self::VALIDITY_LABEL)?.parse().ok());
        Some(Self { start, expiry, validity: stated_s.map_or(span, Duration::from_secs).min(span) })
    }

    fn apply_to(&self, certificate: &mut CertificateParams) {
        certificate.not_before = self.start.into();
        certificate.not_after = self.expiry.into();
    }
}

/// When the first of the certificates in `pem` expires.
pub(crate) fn earliest_expiry(pem: &[u8]) -> Option<SystemTime> {
    parse(pem).iter().map(|certificate| certificate.tbs_certificate().validity().not_after.to_system_time()).min()
}

fn parse(pem: &[u8]) -> Vec<Certificate> {
    CertificateDer::pem_slice_iter(pem)
        .map_while(Result::ok)
        .filter_map(|der| Certificate::from_der(&der).ok())
        .collect()
}

/// Whether a certificate allows client authentication, which nodes ask of their callers.
fn is_for_a_member(certificate: &Certificate) -> bool {
    let uses = certificate.tbs_certificate().get_extension::<ExtendedKeyUsage>();
    matches!(uses, Ok(Some((_, ExtendedKeyUsage(uses)))) if uses.contains(&ID_KP_CLIENT_AUTH))
}

/// The host names and addresses for which a certificate is valid, if it has any.
fn names_in(certificate: &Certificate) -> Option<Vec<String>> {
    let (_, SubjectAltName(names)) = certificate.tbs_certificate().get_extension().ok()??;
    let written = |name: &GeneralName| match name {
        GeneralName::DnsName(name) => Some(name.to_string()),
        GeneralName::IpAddress(bytes) => {
            let version_4 = <[u8; 4]>::try_from(bytes.as_bytes()).map(IpAddr::from);
            Some(version_4.or_else(|_| <[u8; 16]>::try_from(bytes.as_bytes()).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    Some(Vec::from_iter(names.iter().filter_map(written))).filter(|names| !names.is_empty())
}

/// Generates a P-256 key. The default curve makes handshakes slower, and after an outage every node does them at once.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn bare(host: &str) -> &str {
    host.trim_matches(['[', ']'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renewal_does_not_make_a_member_of_a_copy_of_the_certificate_for_clients() {
        let folder = tempfile::TempDir::new().unwrap();
        let certificates = Certificates(folder.path());
        certificates.create_authority().unwrap();
        certificates.certify_host("127.0.0.1", USUAL_VALIDITY).unwrap();
        certificates.certify_for_clients(&["flow.example.com".into()], USUAL_VALIDITY).unwrap();
        fs::copy(certificates.pem(CLIENTS), certificates.pem("proxy")).unwrap();
        assert_eq!(certificates.renew_all(USUAL_VALIDITY).unwrap().len(), 3);
        let is_member = |name| is_for_a_member(&parse(&fs::read(certificates.pem(name)).unwrap())[0]);
        assert_eq!(["127.0.0.1", CLIENTS, "proxy"].map(is_member), [true, false, false]);
    }

    /// A folder with a new authority, and a certificate for each of two hosts.
    fn certified() -> tempfile::TempDir {
        let folder = tempfile::TempDir::new().unwrap();
        let certificates = Certificates(folder.path());
        certificates.create_authority().unwrap();
        ["10.0.0.1", "10.0.0.2"].iter().for_each(|host| certificates.certify_host(host, USUAL_VALIDITY).unwrap());
        folder
    }

    /// Gives the host a certificate that has just expired.
    fn expire(certificates: &Certificates<'_>, host: &str) {
        fs::remove_file(certificates.pem(host)).unwrap();
        certificates.certify_host(host, Duration::from_millis(1)).unwrap();
        std::thread::sleep(Duration::from_millis(2100));
    }

    #[test]
    fn a_certificate_that_is_dated_in_the_future_is_renewed() {
        let folder = certified();
        let certificates = Certificates(folder.path());
        let mut future = CertificateParams::new(["10.0.0.1".to_owned()]).unwrap();
        future.extended_key_usages = vec![ServerAuth, ClientAuth];
        future.not_before = (SystemTime::now() + USUAL_VALIDITY).into();
        future.not_after = (SystemTime::now() + 2 * USUAL_VALIDITY).into();
        let key = new_key().unwrap();
        let issuer = Issuer::new(authority(), certificates.trusted_key().unwrap());
        let pem = future.signed_by(&key, &issuer).unwrap().pem() + &key.serialize_pem();
        fs::write(certificates.pem("10.0.0.1"), pem).unwrap();
        certificates.check_host("10.0.0.1").unwrap_err();
        let sound = fs::read(certificates.pem("10.0.0.2")).unwrap();

        certificates.renew_due().unwrap();
        certificates.check_host("10.0.0.1").unwrap();
        assert_eq!(fs::read(certificates.pem("10.0.0.2")).unwrap(), sound);
    }

    #[test]
    fn a_renewal_by_a_wrong_clock_leaves_a_certificate_that_is_valid_by_the_right_one() {
        let folder = certified();
        let certificates = Certificates(folder.path());
        let now = SystemTime::now();
        for wrong in [now - 2 * USUAL_VALIDITY, SystemTime::UNIX_EPOCH, now + 2 * USUAL_VALIDITY] {
            certificates.renew_due_at(wrong).unwrap();
            certificates.check_host("10.0.0.1").unwrap();
        }
        let expiry = earliest_expiry(&fs::read(certificates.pem("10.0.0.1")).unwrap()).unwrap();
        assert!((now + 3 * USUAL_VALIDITY).duration_since(expiry).unwrap() <= Duration::from_secs(1));
    }

    #[test]
    fn the_key_of_a_former_authority_renews_nothing() {
        let folders = [certified(), certified()];
        let [old, new] = folders.each_ref().map(|folder| Certificates(folder.path()));
        expire(&new, "10.0.0.1");
        let due = fs::read(new.pem("10.0.0.1")).unwrap();
        for name in [AUTHORITY, "10.0.0.1", "10.0.0.2"] {
            fs::copy(new.pem(name), old.pem(name)).unwrap();
        }
        old.renew_due().unwrap();
        old.renew_all(USUAL_VALIDITY).unwrap_err();
        old.certify_host("10.0.0.3", USUAL_VALIDITY).unwrap_err();
        assert_eq!(fs::read(old.pem("10.0.0.1")).unwrap(), due);

        fs::copy(new.authority_key(), old.authority_key()).unwrap();
        assert_eq!(old.renew_all(USUAL_VALIDITY).unwrap().len(), 2);
        old.check_host("10.0.0.1").unwrap();
    }

    #[test]
    fn a_certificate_that_others_would_refuse_is_not_fit_to_be_loaded() {
        let folders = [certified(), certified()];
        let [ours, foreign] = folders.each_ref().map(|folder| Certificates(folder.path()));
        let is_usable = || [ours.check_host("10.0.0.1").is_ok(), ours.check_for_clients("10.0.0.1").is_ok()];
        assert_eq!(is_usable(), [true; 2]);
        for wrong in [ours.pem("10.0.0.2"), foreign.pem("10.0.0.1")] {
            fs::copy(wrong, ours.pem("10.0.0.1")).unwrap();
            assert_eq!(is_usable(), [false; 2]);
        }
        expire(&ours, "10.0.0.1");
        assert_eq!(is_usable(), [false; 2]);

        fs::copy(ours.pem("10.0.0.1"), ours.pem(CLIENTS)).unwrap();
        assert_eq!(is_usable(), [false; 2]);
        fs::copy(foreign.pem("10.0.0.2"), ours.pem(CLIENTS)).unwrap();
        assert_eq!(is_usable(), [false, true]);
    }
}
