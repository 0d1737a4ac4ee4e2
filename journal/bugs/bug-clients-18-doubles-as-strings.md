# TypeScript got some doubles as strings

**Found by** the tester of the clients (a model).

**How it showed.** 128 of 1,000 weights were strings.

**Cause.** Of two equally near shortest decimals the engine printed the upper, and JavaScript the even one.

**Fix.** Floats are printed with the crate `ryu`, which takes the even one.

**Test.** `every_type_goes_every_way` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
