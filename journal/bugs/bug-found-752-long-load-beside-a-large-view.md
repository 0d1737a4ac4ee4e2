# A long load beside a large view can overrun a budget of 256 MiB slightly

**How it showed.** Under `--memory 256MiB`, 36 batches of 12 MB went into a table with a key, under a view that keeps the greatest text of each of 60,000 groups.
Three loads of five peaked at 286 to 293 MiB, where 281 are allowed, and one restart of five at 291 MiB. Every row was there. These figures are those of a development build on a very busy machine.

**Cause.** (K47) The share that pages keep beside a large input was reckoned from a tenth over the budget. So nothing was left for what the view itself did with the rows.

**Wrong guess.** A profile showed 38 MiB of pages that lookups had read back, and we took them to be pinned. Bounding the pinned pages by their size changed nothing, since they were within that share, so it was undone.

**Fix.** The share is reckoned from the budget itself (`crates/state/src/memory/share.rs`). Six loads peaked at 262 to 274 MiB, where six before had peaked at 275 to 299. The replay was not measured again.

**Test.** `pages_and_the_copies_of_a_large_input_fit_in_the_budget_itself`.

**Cost.** Under a budget of less than 2 GiB, a large input moves up to a tenth of it more to disk.
