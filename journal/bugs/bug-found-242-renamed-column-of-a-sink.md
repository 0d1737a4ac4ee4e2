# A sink carried on after another column had taken the name of one of its own

**How it showed.** A column of a sink's table was renamed, and a new one was added under its name. The old rows stayed
null there, and the sink was `running`. Swapping two names was alike.

**Cause.** The fix of [found-170](bug-found-170-sink-resumes-in-replaced-values.md) relies on the sink's index, which
follows a renamed column.

**Fix.** Each transaction checks the numbers of the view's columns. They are also part of the index's name unless they
count from 1, so the next instance makes another index and loads the table again.

**Test.** `a_sink_does_not_carry_on_in_a_table_whose_values_have_been_replaced` in
`testing/program/cluster/postgres/sinks.rs`.

**Cost.** Each transaction reads the catalog once more for each table. A table whose columns are not in the view's order
gets a second index at the upgrade, and the first may then be dropped.
