# A view of 0.1.0 keeps the meaning that that release gave to its query

**How it showed.** Release 0.1.0 created views of queries that it misread, and this release opened its folder. Each view had the wrong rows that it had had, while its query now had PostgreSQL's answer. Replacing the views corrected them all.

**Cause.** The catalog holds a view's text, its bound relation, and the planner's choices. Plans are made from the relation, so fixes of the planner and of evaluation reach every view after an upgrade. The text is bound again only when the view, or one beneath it, is replaced.
So these fixes of the parser and the binder do not reach such a view. `VERIFY` computes the same relation, and so cannot notice them. A `CHECK` or a default is stored in its bound form too.

| the query has | fixed as |
| --- | --- |
| A constant as a key of `ROLLUP`, `CUBE` or `GROUPING SETS` | [sql-23](bug-sql-23-constant-grouping-keys.md) |
| Grouping sets, and `NOT IN`, `ANY` or `ALL` of a subquery on a key that is an expression | [plans-05](bug-plans-05-not-in-keeps-a-total.md) |
| `ANY` or `ALL` of an array, with a `real` or a `char` | [sql-22](bug-sql-22-small-silent-differences.md) |
| A constant such as `char 'abc'`, or a cast constant such as `'a'::text` in a set operation | sql-22 |
| `~` or one of its like beside `\|\|` or another such operator, without parentheses | sql-22 |
| `generate_series` of numerics, whose first value has fewer decimals than its step | sql-22 |
| `INTERVAL '2' hours`, `a ^ -b ^ c` or `U&"name"`, which are now refused | sql-22 |
| `EMIT FINAL`, if the view was created just after its table's lateness was made longer. It shows the windows that were sealed before only once the longer lateness has passed. | with [plans-02](bug-plans-02-final-windows-change.md) |
| A chain of some 190 or more additions of centuries | [found-510](bug-found-510-timestamps-beyond-the-year-262142.md) |

The list comes from reading every change to the parser and the binder since 0.1.0. All its rows but that of `EMIT FINAL` were then seen in views that 0.1.0 had created.

**What was tried.** There are two ways to correct a view when it is opened.

1. **Rewrite its relation.** That reads no text, gives the view no new dependency, and is the same on every node. It was built for [`RANGE` frames](bug-found-451-range-frames-at-the-extremes.md), and works.
   It needs the relation to show what was written, and here it does not. `char 'abc'` is stored like `'abc'::char`, a misread precedence like the same query with parentheses, and a constant that was taken for a key like that key.
2. **Bind its text again.** This was tried by hand on 21 views, by running each one's query on this release, and was not built. [Release 0.1.0 stored a print of the query](bug-access-01-view-text.md), which can mean something else.
   A sound view of `'a''''b'` has the text `'a''b'`, which binds without an error and would make it wrong. A view that differs from its text may thus be the right one or the wrong one, and a role can choose that text.
   Three of the queries are now refused, and one has a column of another type, which the views, sinks and subscribers that read it could not follow.

No method can correct every view. For `SELECT char '''a'` and `SELECT char '''''a'`, release 0.1.0 stores the same text and the same relation, and their right answers differ.
Most views could be replaced automatically, under the checks that apply when a view beneath them is replaced. A gateway would then commit definitions for a view's owner unasked, while the cluster may still roll back. That was judged a greater risk than these rare queries are.

**Fix.** The second way was built after all, for an upgrade by a full stop. A view that cannot be corrected is suspended, and such a default or constraint refuses rows.
[A view's text is its definition](../a-views-text-is-its-definition.md) has the design. The rewriting of `RANGE` frames is gone.

**Test.** `a_view_that_the_first_release_misread_is_corrected_or_suspended` and `a_rule_that_the_first_release_misread_is_corrected` in `testing/program/api/releases.rs`.

**Cost.** After such an upgrade subscribers start again from the content, and sinks send a difference.
