# With no flags, any local user can do anything

**Who found it.** The manual listed it.

**How it showed.** The user `nobody` dropped a table of a server that root had started.

**Cause.** Loopback was taken to mean the same user.

**Fix.** A gateway with no token asks Linux who owns the client's socket, and serves only its own user and root, unless it has `--insecure`.

**Test.** `a_server_without_a_token_serves_other_users_of_the_machine_only_if_it_is_told_to` in `testing/program/api/disclosure.rs`.

**What remains.** Without `--tls`, a cluster's other ports are open to local users. One of them is etcd's, which cannot be given this check.
Whoever can write to etcd can append to the log, so guarding only the other ports would keep nobody out. Certificates by default would close them all, but that is a new feature for clusters whose nodes are started by hand.
