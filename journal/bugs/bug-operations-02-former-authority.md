# Renewal signed certificates with a former authority's key

**How it showed.** After the three steps of a change of authority, the former `authority.key` was still in the folder. When the
new certificates were due, nodes replaced them by ones that it had signed, and the cluster stopped serving.

**Cause.** A certificate counted as the authority's own if its issuer had the authority's name, which is the same for all. Nothing
checked that `authority.pem` trusts the key.

**Fix.** Renewal verifies that the key has signed a certificate. Nothing is signed with a key that is not in `authority.pem`, and
`certify` says so. The manual's steps now name the key.

**Test.** `the_key_of_a_former_authority_renews_nothing` in `crates/launcher/src/certificates.rs`.

**Cost.** None.
