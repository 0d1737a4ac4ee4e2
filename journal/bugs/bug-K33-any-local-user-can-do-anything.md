# With no flags, any local user can do anything

**Who found it.** The manual listed it.

**How it showed.** The user `nobody` dropped a table of a server that root had started.

**Cause.** Loopback was taken to mean the same user.

**Fix.** A gateway with no token asks Linux who owns the client's socket, and serves only its own user and root, unless it has `--insecure`.

**Test.** `a_server_without_a_token_serves_other_users_of_the_machine_only_if_it_is_told_to` in `testing/program/api/disclosure.rs`.

**The other ports.** A cluster's nodes and etcd were still open to local users in 0.4.0. They now [ask for certificates by default](../other-users-of-the-machine.md), which the tests of `testing/program/cluster/secure.rs` check at every port.
