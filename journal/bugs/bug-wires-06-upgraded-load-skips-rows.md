# A load that an earlier release began skipped rows

**Who found it.** The tester of the connectors (a model).

**How it showed.** Ten parcels were missing, one for each earlier line of only commas.

**Cause.** Those releases counted such lines as rows, and this one does not.

**Fix.** They are left out when the load is taken over.

**Test.** `a_file_goes_on_after_the_empty_rows_that_an_earlier_release_sent` in `testing/program/api/files.rs`. It fails on release 0.4.0.
