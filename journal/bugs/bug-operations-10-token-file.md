# A cluster lost the token that it was given in a file

**How it showed.** A cluster was started with `DELTAFLOW_TOKEN_FILE`. After `cluster start` from another shell, the gateway let
everyone in.

**Cause.** `cluster up` did not read the variable, and so recorded no token, but its gateways inherited it and seemed secure.

**Fix.** `cluster up` takes `--token-file` and `DELTAFLOW_TOKEN_FILE`, and records the token in `cluster.json`. Nodes then get the
recorded token alone.

**Test.** `a_cluster_keeps_the_token_that_it_was_given_in_a_file` in `testing/program/cluster/secure.rs`.

**Cost.** A cluster that 0.1.0 started in this way has its token recorded by the next `cluster up` after a stop.
