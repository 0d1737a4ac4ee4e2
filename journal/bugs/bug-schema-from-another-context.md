# An Avro record could be read by a schema of another context

**Cause.** Each context of Confluent's registry has ids of its own, and a request by id alone is answered from the default context. We found this by
reading the registry's source, and have not run it.

**Fix.** A source names the subject `TOPIC-key` or `TOPIC-value`, as Confluent's client does, and caches keys' and values' schemas apart. If the
registry has no such schema, it asks by id alone. A reference that names no context is looked up in that of the schema which has it.

**A registry that takes no parameter.** The small registry of our earlier reproductions hangs up on `?subject=`, and on `GET /contexts` too. So to ask first whether a registry has
contexts does not help, and to take a lost connection for "no" would read a wrong schema after a passing fault. Commit cb5bbf9d then tried the id alone, and trusted an answer without a `Content-Type`.
That was taken out again: it served only a stand-in, and rested on a guess about every real registry.

**Test.** `a_schema_and_its_references_are_taken_from_the_context_of_the_topic` in `testing/program/cluster/kafka/formats.rs`. Its registry is a
stand-in, since Apicurio's has no contexts.
