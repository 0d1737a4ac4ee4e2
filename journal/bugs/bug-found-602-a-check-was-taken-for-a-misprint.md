# A check of a date's range was taken for a misprinted query

**How it showed.** A view added an interval to a timestamp, over a stack of 65 views that did the same, and had the constant `'it''s'`. Replacing a view beneath it was refused, since "its stored text is not the query that it was created with".
The fix of [found-510](bug-found-510-timestamps-beyond-the-year-262142.md) brought this bug, and its review found it. No release had it.

**Cause.** Release 0.1.0 [could misprint a string with quotes](bug-access-01-view-text.md). So before a view with such a string is bound again, the constants of its text are compared with those of its stored relation.
The check of a long chain of additions adds an interval to the stored relation, and the text lacks it.

**Fix.** The comparison leaves out the intervals in expressions, which hold no quotes (`strings_in` in `crates/sql/src/define/replace.rs`).

**Test.** `a_view_that_was_given_a_check_follows_the_replacement_of_a_view_beneath_it`, in `testing/program/api/far_dates.rs`.

**Cost.** None.

**Rerun.** The case that showed the bug now passes, and a view that 0.1.0 really misprinted is still refused.

**Review.** Twenty stacks of three views added 300 intervals or numbers of days to dates and timestamps, beside constants with quotes. The lowest view was replaced three times and planned again, and its table was renamed and widened.
Nothing was refused, and the answers were those of a build from before found-510. Of seven views that 0.1.0 had created, the three that it had misprinted were still refused, although each had an interval. The other four kept their answers.
