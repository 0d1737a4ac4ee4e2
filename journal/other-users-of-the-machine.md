# Any local user could speak to a cluster's nodes

**Problem.** A gateway without a token serves only its own user and root. But the other ports of a cluster on loopback, and etcd's, took any caller, and whoever can write to etcd can append to the log (K33).

**Options.** None was timed. The manual's earlier runs put mutual TLS at 4% of a cluster's CPU.

| option | why, or why not |
| --- | --- |
| Ask Linux who owns the caller's socket, as the gateway does | It costs nothing, but etcd cannot do it. It does not work across network namespaces, and does not stop another user from taking the port of a node that is down. |
| Unix sockets in a private folder | Every address, the layout in the log and each test of partitions would need a second form. |
| etcd's own passwords | They do not cover the port on which its members talk. |
| Mutual TLS with certificates that the nodes make | The code exists for `--tls`. It was chosen. |

**What decides whether links are secured.** The first idea was "unless the process has `--insecure`". That flag is given to single nodes, such as a gateway that is to serve other users, and `cluster up --insecure` adds it to a cluster that is running.
Either would have split the nodes into two groups that cannot hear each other. So the choice follows from the shared configuration alone, and `plain-links` is written only when a cluster is made.

**Where the certificates are.** The cluster's folder is always writable, and root can read it to check another user's cluster. But nodes that are started by hand share no folder, and their copies of the configuration may lie anywhere. They do share a user, so they use that user's home.
A cluster of an earlier release did so too at first, but then root's `cluster status` made another authority and saw every node as down. All of a loopback cluster's nodes are in one folder, so `cluster up` now gives it certificates there while no node runs.
The systemd units could not write to their home, and no node started. They now have a folder for it. The path in `cluster.toml` is absolute, so that a copy of the file works, and the next command corrects it if the folder has moved.

**Why they never expire.** A cluster survives one clock that is wrong by any amount. A certificate with the usual dates would have made a node whose clock is two days behind refuse all its peers, in clusters that never asked for TLS.
Expiry also gains nothing here, since the keys never leave the machine.

**What is lost.** A node that is started by hand beside running nodes of 0.4.0 can no longer ask them for their release, so it waits in place of saying that the upgrade needs a full stop. `cluster up` still says so.
