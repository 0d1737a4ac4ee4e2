# A replicated column stayed null for the case of its name

**Who found it.** The tester of the clients and connectors (a model).

**How it showed.** `hubId` did not fill `hubid`.

**Cause.** Only exact names were matched.

**Fix.** Names are matched as for every other input.

**Test.** `a_column_fills_one_whose_name_differs_only_by_case` in `testing/program/cluster/postgres/meaning.rs`.
