# The console ran more than was asked for, and did not say what it had committed

**How it showed.** A double click on Run inserted two rows, or cancelled a row that committed anyway. A selection ran the whole editor. After
`INSERT ...; SELECT ...` had failed or was cancelled, nothing said that the row stayed. Rows from SQL were missing from "Rows accepted a second".

**Cause.** Run and Cancel were one button. `POST /v1/sql` reported only its last statement, and Cancel hung up, after which no response can come.

**Options for the report.**

| option | verdict |
| --- | --- |
| The page splits the script and sends each statement | It would need a second parser, and would break up transactions. |
| The response lists each statement's command tag | A commit may run a statement again with another count, so a tag can be false. |
| The session sums up the writes that the log has acknowledged | Chosen. The same count feeds the metric of accepted rows. |

**Fix.** The response, or its error, has `committed`. The page names its request with `?application=`, finds it in `SHOW SESSIONS` and sends `CANCEL QUERY`, so
that cancelling needs no new endpoint or right, and is audited. If no response comes, the page says that the outcome is unknown.

**Tests.** `testing/console/sql.test.js`, and `a_script_says_what_it_has_committed` in `testing/program/api/traces.rs`.
