# One batch that filled a wide table's empty columns overran the budget

**Who found it.** The tester of stress (a model).

**How it showed.** A table of 200 columns took a process from 220 to 695 MiB of a budget of 512 MiB.

**Cause.** Updates in no order brought every block of the key table to be packed again in one write, and each grew sixteenfold before the table looked at its size.

**Fix.** Once packing has added 1 MiB in a write, further rows stay loose (`crates/state/src/table/slots.rs`). The table then grows with its input, and gives way in time. The case peaks at 362 MiB.

**Test.** `one_write_that_fills_the_empty_columns_of_every_block_adds_little_more_than_its_rows`.
