# The clients stored other values than they were given

**How it showed.** The Python client stored a `bytearray` or a `memoryview` as the text that describes it, and the
TypeScript client stored `NaN` and `Infinity` as null.

**Cause.** Python's fell back on `str()` for any object, and TypeScript's on what `JSON.stringify` makes of a value.

**Fix.** Both send bytes as a `bytea`, and TypeScript's sends numbers that are not finite as strings. Both raise a
`TypeError`, before anything is sent, for a value that would be lost, such as a set or an invalid date.

**Test.** `the_producers_send_the_values_that_they_are_given_and_go_on_after_odd_answers`, in
`testing/program/cluster/clients.rs`.

**Cost.** None.
