# A column that was given a shorter type kept its long values

**Who found it.** The tester of the connectors (a model).

**How it showed.** Behind Debezium, `text` became `varchar(3)` by a cast, or `char(5)[]` became `text[]`, and the source ran on.

**Cause.** A `varchar`'s length was ignored, since a longer one changes nothing, and arrays of texts were not compared.

**Fix.** The source stops at a shorter length, and compares those arrays. A source's stored columns gain the optional member `cut_at`, which an earlier history lacks until the next event. With Debezium 3.7, nine types of text and arrays of text passed from a snapshot to the stream without a stop.

**Cost.** A shorter type stops the source even if every value had fitted.

**Test.** `a_source_stops_if_a_column_has_moved_or_keeps_less_of_its_texts` in `testing/program/cluster/kafka/history.rs`. With the program as it was before the fix it fails at an earlier case, that of relay-01. The reproduction failed there, and passes now.
