# etcd listened on every interface if its host was a name

**How it showed.** With addresses written `localhost:PORT`, another machine read and wrote the cluster's etcd, with no TLS.

**Cause.** etcd listens only on numeric addresses, so any name was turned into `0.0.0.0`. `localhost` counts as loopback, so no
TLS was asked for. `--listen` was ignored.

**Fix.** etcd listens on the address that the node itself can bind, which is that of `--listen` or else of its host, as for every
other role.

**Test.** `a_member_that_is_known_by_a_name_listens_only_on_its_own_interface` in `crates/quorum/src/etcd/member.rs`.

**Cost.** A member whose name resolves to another address than its peers use now needs `--listen`, as the other roles always did.
