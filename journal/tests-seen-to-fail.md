# Seeing the tests of sources, sinks and loads fail

**Problem.** About 75 entries of [bugs](bugs/README.md) named a test, and none said that it had failed without its fix.

**Method.** To take out each fix by hand needs a build for each. So two cheaper ways were used.

- Tests that start the program were pointed at that of release 0.3.0, and the Python tests at its client too. The tests of `kept_meanings.rs` were connected to its server.
- Two builds had 27 fixes behind an environment variable, and each test ran with one of them off. That covers the tests which run the engine in their own process.

A test that serves several bugs fails on release 0.3.0 at the first of them, so that shows less about the others. Their reproductions failed there one by one.

**The crossing test** fails on release 0.3.0 for both of its causes. With seed 1, `CREATE OR REPLACE VIEW` is refused after `ADD COLUMN`, because a final view's text is bound again.
That hid the lost windows, which were compared only at the end. The test now also compares right after its long outage, and then finds the table of `seconds` empty.

**What has no test.** The suite's PostgreSQL has neither `transaction_timeout` nor published generated columns. Their reproductions pass against version 18.
