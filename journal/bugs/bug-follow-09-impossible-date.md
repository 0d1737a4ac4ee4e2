# A date that does not exist was read in another order

**Who found it.** The tester who followed others' leads (a model).

**How it showed.** `31/04/27` became 2031-04-27.

**Cause.** Only the order with the year first gave a date, so it counted as the one meaning.

**Fix.** That order alone is not enough without `date_order`.

**Test.** `a_time_is_read_only_if_it_has_one_meaning`, in `testing/program/api/files.rs`. It was seen to fail with this fix taken out.
