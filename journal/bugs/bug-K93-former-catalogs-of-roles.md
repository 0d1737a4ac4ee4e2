# The estimate of former catalogs left out most of a catalog

**Who found it.** The author of the estimate (a model).

**How it showed.** It was read, and not run.

**Cause.** Only tables, views and comments were counted, so 64 copies of all roles or tokens could be kept.

**Fix.** Every collection is counted, by the size of its encoding (`crates/catalog/src/superseded.rs`).

**Test.** `a_former_catalog_counts_the_roles_that_it_alone_keeps`.
