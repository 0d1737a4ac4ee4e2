# The TypeScript library took an error that was cut off for a refusal

**Found by** the tester of SQL and transactions (a model).

**How it showed.** An applied batch was reported as refused for good, and a live query ended.

**Cause.** A body that could not be read was treated as a proxy's page.

**Fix.** It is a broken connection, so the request is repeated. Rust's subscription had the same fault.

**Test.** `testing/program/drivers/producer.mjs`.
