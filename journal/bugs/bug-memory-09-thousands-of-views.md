# Enough small views kept the server from starting

**How it showed.** Under 512 MiB, 8,000 small views took 1,050 MiB. Under a hard limit the server was killed at 4,500, and at every restart.

**Cause.** Each view takes about 130 kB that cannot go to disk, and nothing limited their number.

**Fix.** A change that would leave more running views than one for each 256 KiB of `--memory` is refused as `too_large`, before it is in the
log. A new live query is refused likewise. The limit counts views, and not the size of their plans.

**Test.** `no_more_views_run_than_memory_has_room_for` in `testing/program/api/suspension.rs`.

**Cost.** At most 4,096 views for each GiB. A catalog that has more already keeps them.
