# A schema that the registry lacked once was refused for ever

**How it showed.** After one stray record, every record of a schema that later got that id was refused.

**Cause.** The miss was cached.

**Fix.** Only a schema that has been found is cached.

**Test.** `a_record_is_refused_for_its_schema_only_while_the_registry_lacks_it` in
`testing/program/cluster/kafka/formats.rs`.

**Cost.** One request for each record whose schema is missing or invalid.
