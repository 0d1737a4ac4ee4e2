# Another engine's catalog passed for current

**Found by** the tester of the console (a model).

**How it showed.** After an engine with other data took the address, the old tables stayed listed.

**Cause.** The catalog was fetched again only when its version changed, and versions count within one log.

**Fix.** `/v1/head` names its log. The plans and the tables follow the catalog.

**Test.** `testing/console/truth.test.js`.
