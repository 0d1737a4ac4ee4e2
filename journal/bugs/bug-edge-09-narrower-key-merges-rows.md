# A narrower key merged replicated rows

**Who found it.** The tester of edge cases (a model).

**How it showed.** Three tariffs of one day became one, and a delete of another took that away.

**Cause.** The key was a `date` here and a `timestamptz` upstream, and was cut without a fault.

**Fix.** A row whose key would not read back as it came is refused, and its delete deletes nothing. To refuse the type would also stop the tables whose keys all fit.

**Test.** `a_row_is_refused_if_the_type_here_would_change_its_key` in `testing/program/cluster/postgres/refused.rs`.
