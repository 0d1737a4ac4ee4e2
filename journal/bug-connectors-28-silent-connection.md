# A sink stood still for a quarter of an hour on a silent connection

**How it showed.** With its packets dropped, a PostgreSQL sink delivered nothing for 940 s, and said `running`.

**Cause.** The kernel sends no keepalive probe while data is unacknowledged.

**Fix.** Every connection to PostgreSQL has a `TCP_USER_TIMEOUT` of 45 s, on Linux.

**Test.** `the_kernel_gives_up_data_that_is_never_acknowledged` in `crates/connectors/src/postgres/startup.rs`. It
checks the option, since dropping packets needs a firewall.

**Cost.** A server that takes no data for 45 s costs the sink its transaction, which it then repeats.
