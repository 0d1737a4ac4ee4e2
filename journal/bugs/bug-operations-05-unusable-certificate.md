# Running nodes loaded a certificate that nobody would accept

**How it showed.** A `HOST.pem` that had expired, or was another host's or another authority's, was loaded. No new link to or from
that host could then be set up.

**Cause.** A changed file was only parsed.

**Fix.** Before a node loads a changed file, it verifies it as its peers will: the chain, the dates, the name and both uses. Of
`clients.pem`, which may be a public authority's, it verifies the dates. A file that is refused is tried again every 2 s, since a
later `authority.pem` may make it usable.

**Test.** `a_certificate_that_others_would_refuse_is_not_fit_to_be_loaded` in `crates/launcher/src/certificates.rs`.

**Cost.** None.
