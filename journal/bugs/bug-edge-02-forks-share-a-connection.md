# Forked processes read each other's answers

**Found by** the tester of the clients and connectors (a model).

**How it showed.** Workers that shared a Python `Client` got receipts for refused batches, and one customer's signed token went to another.

**Cause.** A fork inherited the connection that the client kept open.

**Fix.** A kept connection belongs to one process.

**Test.** `a_fork_does_not_use_its_parents_connection` in `testing/program/drivers/outcomes.py`.
