# `SUBSCRIBE (query)` ran the inside of a constant as SQL

**How it showed.** A backend subscribed to the rows of the customer `x\' OR true --`, whose name it had quoted correctly, and got
every customer's rows. The name `o''neil` got the rows of `o'neil`.

**Cause.** The gateway printed the parsed query and parsed that print again. `sqlparser`'s print leaves a quote undoubled after a
backslash or another quote, and writes `- -x` as a comment.

**Fix.** The parser cuts the query's own text out of the statement (`crates/sql/src/parse/excerpt.rs`), and the live query is
bound from that.

**Test.** `the_inside_of_a_quoted_constant_is_never_run_as_sql` in `testing/program/api/intruders.rs`.

**Cost.** Comments and white space now count towards the 32 kB of a subscription's query, as they do over HTTP.
