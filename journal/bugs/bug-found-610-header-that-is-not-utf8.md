# A header whose name is not UTF-8 made a keyed sink panic

**How it showed.** A sink with `format = 'upsert'` was given a topic that held another producer's record, with such a header.
Its client's thread panicked, and the sink failed with "there is no thread for the connector's client".

**Cause.** The iterator over headers in the crate `rdkafka` unwraps each name as UTF-8.

**Fix.** Headers are looked up by name through librdkafka itself (`crates/connectors/src/kafka/headers.rs`). The sink now says
that the topic has records which it did not write.

**Test.** `a_header_whose_name_is_not_utf8_is_passed_over` in `testing/program/cluster/kafka/formats.rs`.

**Cost.** The program has one more block of unsafe code.

**Review.** The unsafe block was read against librdkafka's code, which keeps the headers until the record is freed. We sent 336 records with odd or
malformed headers, plain and in gzip. The broker took 24, among them ones with null, empty and negative lengths of values, repeated names and 3,000 headers.
A source in Debezium's format read all 24, and kept running.
