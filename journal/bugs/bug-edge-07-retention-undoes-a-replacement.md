# A new retention undid the replacement of an archive's view

**Who found it.** The tester of edge cases (a model).

**How it showed.** A filter that a user had added was gone, and sums changed.

**Cause.** The engine writes that view again, and nothing kept a user from replacing it.

**Fix.** The replacement is refused while the sink exists.

**Test.** `nothing_may_mislead_the_view_of_an_archive_even_once_its_sink_is_dropped` in `testing/engine/tests/writes/whole_windows.rs`.
