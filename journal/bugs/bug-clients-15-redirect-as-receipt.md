# The answer to a redirected request passed for a receipt

**Found by** the tester of the clients (a model).

**How it showed.** Behind a proxy that answers 301, the TypeScript producer resolved and nothing was stored.

**Cause.** `fetch` follows with a GET, which reads the table, and any success was taken for a receipt. `examples/truck.py` did the same, and then deleted the batch's file.

**Fix.** All three libraries require the fields of a receipt, and otherwise report an unknown outcome. The example stops at a redirect. A 307 or 308, which keeps the body, works as before.

**Test.** The scripted answers in `testing/program/drivers/producer.mjs` and `producer.py`.
