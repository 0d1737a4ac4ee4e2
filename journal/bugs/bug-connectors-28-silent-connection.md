# A sink stood still for a quarter of an hour on a silent connection

**How it showed.** With its packets dropped, a PostgreSQL sink delivered nothing for 940 s, and said `running`.

**Cause.** The kernel sends no keepalive probe while data is unacknowledged.

**Fix.** Every connection to PostgreSQL has a `TCP_USER_TIMEOUT` of 45 s, on Linux.

**Test.** `the_kernel_gives_up_data_that_is_never_acknowledged` in `crates/connectors/src/postgres/startup.rs`. It
checks the option, since dropping packets needs a firewall.

**Cost.** A server that takes no data for 45 s costs the sink its transaction, which it then repeats.

**Review.** A firewall dropped a sink's packets in both directions, only the answers, and in the middle of a small and of a
large transaction. It also dropped those of each of a source's two connections. In all six cases the rows arrived once, after
47 to 49 s. The cost is paid at every attempt: a trigger that slept for 60 s before each insert kept a transaction of 20 MB
from being delivered in the 150 s that it was watched, and the sink showed the error. A sink whose server process was stopped
by a signal went on waiting, and was shown as `starting`.
