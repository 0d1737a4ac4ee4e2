# One record stopped an Avro source for good

**How it showed.** A binary key or value that began with the bytes 00 80 to 00 ff was tried for ever.

**Cause.** It was taken for a schema id beyond 2^31, which a registry answers with a plain 404, as it would a wrong URL.

**Fix.** Such an id is missing without asking. A key is decoded only for a record that may be a delete.

**Test.** `a_record_is_refused_for_its_schema_only_while_the_registry_lacks_it` in
`testing/program/cluster/kafka/formats.rs`.

**Cost.** None.
