# Tests without their fixes

**Problem.** Many tests of SQL and of transactions had never been seen to fail. Taking out each fix costs a build, so we built the new tests against the source and the program of d3a58c7e.
That shows that a test notices the old behaviour, but not that it would notice each of several fixes alone.

| suite | on d3a58c7e |
| --- | --- |
| `writes` | Of 86 new tests, 78 fail. The other eight pass there, and most of them guard against faults that later fixes brought. |
| `stories` | Nine fail, among them `old_and_early_rows.story`. |
| `oracle` | The test of restated and guarded queries fails, with wrong rows. |
| `api` | The tests in `positions.rs`, `steady_expiry.rs` and `disclosure.rs` fail, as do those of user-01, user-04, K11 and K25. |
| `cluster` | The five tests in `lost_history.rs` (disks-04 and K5) fail, as does that of K10. |

The history checker ran as `--shape serve --seed 1 --seconds 90 --rate 3000`.

| check | d3a58c7e | cdc07ff1 |
| --- | --- | --- |
| `expiry` | 24 of 56 wrong | 0 of 76 |
| `resumed-query` | 3 of 7 wrong | 0 of 9 |
| `restored-gone` | 1 of 2 wrong | 0 of 3 |

**Not shown here.** Those eight tests, and the tests of clients-07, 14, 15 and 19, follow-05, operator-02, K1 and K3.
