# Seeing the tests of sources, sinks and loads fail

**Problem.** About 75 entries of [bugs](bugs/README.md) named a test, and none said that it had failed without its fix.

**Method.** To take out each fix by hand needs a build for each. So two cheaper ways were used.

- Tests that start the program were pointed at that of release 0.3.0, and the Python tests at its client too. The tests of `kept_meanings.rs` were connected to its server.
- Two builds had 27 fixes behind an environment variable, and each test ran with one of them off. That covers the tests which run the engine in their own process.

A test that serves several bugs fails on release 0.3.0 at the first of them, so that shows less about the others. Their reproductions failed there one by one.

**The crossing test** fails on release 0.3.0 for both of its causes. With seed 1, `CREATE OR REPLACE VIEW` is refused after `ADD COLUMN`, because a final view's text is bound again.
That hid the lost windows, which were compared only at the end. The test now also compares right after its long outage, and then finds the table of `seconds` empty.

**The later fixes.** Each of these tests failed.

| how | fixes |
| --- | --- |
| One fix was turned off in a third build. | flow-01 to 05; inflow-02 (which serves 01) to 05 and 07 to 09; links-01, 03 (in `watch`) and 05 to 10; windows-01, 02; edge-06, 10 to 13; ops-02 (three parts), 07; tools-03; ring-01; retry-01; seam-01; follow-05; operator-02 (both parts); clients-14 (Rust); the `char(n)` of wires-10 |
| Likewise, and the first two against PostgreSQL 18. | `transaction_timeout`, published generated columns, and the prompt confirmation of synchronous commits |
| The Python library was that of 0.3.0. | clients-07, 14, 19; edge-02 |
| One line was taken out of a copy of a library. | clients-14, 15, 19 in TypeScript; clients-15 and pipes-06 in Python |
| The program was built without the fix. | pipes-02 to 05, and 07 to 09 |

**What is not shown.** No test shows that a sink's record only moves forward (seam-01).
