# TLS on every connection

**Problem.** Whoever could reach a node's port could read or rewrite the log. Nodes speak in three ways: our own links, timely's
sockets within a cell, and etcd's HTTP. The main job must not pay for any of it unless it is switched on.

## Who holds the certificate

The choice was between passing a configuration to every client and listener, and giving the process one. We gave the process one:
there are dozens of places that dial, and a new one can't forget. It costs that a test can't be two hosts in one process.
Certificates are by host and not by node, since a machine's nodes can read each other's keys anyway, and forty may share a machine.

## Timely's sockets

Timely wants a blocking stream that it can clone, to read on one thread and write on another. A TLS connection is one state for both.

| option | what it costs |
| --- | --- |
| a lock around rustls's own stream | the reader holds it while it waits, so nothing is written |
| a pair of local sockets, pumped by the async runtime | two more copies and two more wake-ups for each message, on threads that also send heartbeats |
| TLS in the kernel | a module that not every machine has |
| **a lock around the cipher alone, never held at the socket** | a hundred lines, in `crates/wire/src/duplex.rs` |

Only the last was built. [What it all costs](measurements.md#tls-and-tokens) is 3% on one process and 4% on a cluster.

## Web pages and etcd

**Wrong guess.** We thought that a page in the operator's browser could harm only the gateway. But etcd's JSON API takes a `POST` of plain
text, which any page may send, so a cluster on loopback had its ticks open to the web. With rebound DNS, so was the port for raft.
Without `--tls`, members now answer only to the host `etcd.invalid`, which no browser can resolve, and speak to each other under
certificates of their own making, which no browser accepts. TLS for every cluster would have been simpler, at 4% for those who didn't ask.

## Other wrong guesses

- That runs one after another on a busy machine would show the cost. They varied by 30%, and TLS won some. Side by side, the
  noise fell on both alike.
- That rcgen's default curve was P-256. A profile of a cluster's start showed P-384.
