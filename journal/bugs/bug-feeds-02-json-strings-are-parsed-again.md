# A string in `jsonb` became another value on its way from a sink to a source

**Who found it.** The fixer of the connectors (a model), who followed a tester's lead about nulls.

**How it showed.** A sink and a source of the format `debezium` turned the string `"null"` into JSON's null.

**Cause.** Debezium sends a `jsonb` as a string that holds it, and the source read the sink's events in that way. The sink writes the value itself.

**Fix.** The source knows a sink's records by their header `deltaflow-time`. To change what the sink writes would break its consumers.

**Not changed.** A `jsonb` that is just `null` still arrives as SQL's null, as `docs/reference/http.md` says of all JSON.

**Test.** `a_string_in_json_stays_a_string_through_a_sink_and_a_source_of_change_events` in `testing/program/cluster/kafka/formats.rs`. It fails with the program as it was before the fix.
