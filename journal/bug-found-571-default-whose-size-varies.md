# A backlog overruns the memory if the size of a default varies

**This bug is still open.**

**How it showed.** With `--memory 256MiB`, a Kafka source read a backlog of small records for a table whose default had 1 kB
for each year since 2000. It took 407 MiB, and had read a third of 15,000 records after 35 s. A default that had 54 kB for
about half of the values of `gen_random_uuid()` took it to 479 MiB.

**Cause.** A source [measures each default](bug-found-463-large-default-that-calls-now.md) once, as of 1970 and with one seed,
and chooses the number of records in a batch by that (`filling_bytes` in `crates/connectors/src/kafka/source/reader.rs`).

**What has been done.** No fix has been tried. More samples would only make it rarer, so a batch would have to end once the
defaults that have been computed for it are large.

**Test.** `testing/known_issues/found/found-571-default-whose-size-varies.py`.
