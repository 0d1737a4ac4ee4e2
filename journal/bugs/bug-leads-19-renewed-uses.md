# Renewal made a member of a copy of `clients.pem`

**How it showed.** After `certify --renew`, a spare copy of `clients.pem` allowed client authentication, with which it could call
nodes.

**Cause.** A certificate's uses were chosen by the name of its file.

**Fix.** A renewed certificate allows client authentication only if the old one did.

**Test.** `renewal_does_not_make_a_member_of_a_copy_of_the_certificate_for_clients` in `crates/launcher/src/certificates.rs`.

**Cost.** None.
