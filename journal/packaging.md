# Packaging, and what a node lacked for containers

**Problem.** There was nothing to install but a source tree. The machines that test the project cannot run Kubernetes or a container engine, so a chart could easily have been valid and useless.

**How we test it.** A schema cannot say whether a command works. The tests therefore read the rendered chart and the resolved Compose file, and start each container from the image's files, in
namespaces, with dnsmasq as the name server. The eight tests took 46 to 76 s together on a machine of 32 cores with a load average of up to 125.
`./release --program` is about 10 s of that. Building Helm takes another 75 s and
7 minutes of CPU, once for each machine.

An optimized release took 5 min 37 s, of which packaging was 28 s. Stripping takes the program from 358 MB to 84 MB. The package is 25 MB, the tarball 33 MB, and the image 115 MB before compression.

## What a node lacked

These were found by reading the code against what Kubernetes does, and not by a failure.

| what an orchestrator does | what would have happened | the change |
| --- | --- | --- |
| A name resolves late, or to the old address. | The node could not bind its own name, and exited. | `--listen`. Listening everywhere whenever the host is a name would have widened what existing clusters expose. |
| The name server stops answering. | Each lost peer is dialled ten times a second, and each lookup held one of the blocking threads that also do the disk's work. A small worker has four. | One lookup of an address at a time, on its own thread. |
| An address passes from one pod to another. | The greeting named the cluster but not the node, so a client of `store-1` could reach `store-2`, and count one disk as two. | Stores and witnesses now greet with their own names. Each node also has ports of its own. |
| All pods of a role share a template. | A probe's command cannot use the pod's ordinal, and the image has no shell. | `DELTAFLOW_NODE`, and one `nodes.pem` for all hosts. |
| A liveness probe fails. | With `--check` as the probe, one dead worker would have had its peer restarted, and a mistake in the ConfigMap every pod. | `--check-alive` fails only if a restart would help. |
| A service has a memory limit. | Only the root cgroup was read, which is right in a container but not under systemd. | The process's cgroup and its ancestors are read. |

Putting the node's name in every greeting would also protect clusters that are laid out by hand, and is the better cure for the third row. It changes every protocol, so for now the manual
tells those operators to use distinct ports or a certificate for each host.

## Choices

| question | options | choice |
| --- | --- | --- |
| The image's base | Debian's image with the package, or nothing. | Nothing. A base cannot be pulled where the tests run, so the tested image would not have been the shipped one. The packages that files came from are recorded for scanners. |
| An operator, or a chart | An operator could reshard. | A chart. Nodes start in any order and catch up by themselves, so Kubernetes' own restarts suffice. The chart cannot run a standby pool, and so cannot reshard. |
| The disruption budget | One pod of the cluster, or one of each role. | One of the cluster, which is what the contract promises. A drain of local volumes would then never end, so the other is a value. |
| SIGTERM | Drain requests, or exit at once. | Exit at once. A client must resend after a crash anyway, and one way to stop is then the tested way. A gateway's pod first waits 5 s to leave the Service. |
| The package's scripts | Start and restart the service, as is usual, or not. | Not. An unattended upgrade of three machines would restart a whole cluster at once. |
