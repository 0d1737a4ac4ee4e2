# Scalars whose failures are data

**Problem.** A standing query computes an expression when a row comes, and again when it goes, perhaps on another machine a year later. Both
must give the same bytes or the same error, whatever else is in the chunk. And each expression that might fail costs a second evaluation, to
collect its errors, and can't be moved below a join. These choices follow from that. Only the speeds in
[the comparison with DataFusion](no-datafusion.md) were measured; the options below were weighed, not built.

| question | choice | the other way, and why not |
| --- | --- | --- |
| What does `CASE` do about a branch that fails? | Every branch is computed for every row. A failure is a value, and is forgotten if its branch wasn't taken. | Narrowing the rows for each branch needs a gather and a scatter, which cost more than most branches. |
| In what order does `AND` look at its terms? | None: false beats an error. | Left to right, as in PostgreSQL, would forbid the planner to reorder, merge or share filters. |
| Can `at + interval '1 hour'` fail? | No. Timestamps enter only up to the year 199,999, and a word has 90,000 years more. Only [what could use up that margin](bugs/bug-found-510-timestamps-beyond-the-year-262142.md) is checked. | With PostgreSQL's range, every window in every view would need a stream of errors. |
| Can `id % 40 + 1` fail? | No: `can_fail` follows the bounds of integers, and the digits of numerics. | |
| How is a numeric stored? | Bytes that sort as the number does, then its scale. Up to 22 digits stay inline. | A fixed 128 bits loses `10.00 / 3`, and large sums. Dropping the scale prints `1.5` for `1.50`. |
| How are `1.0` and `1.00` one key? | The binder makes keys canonical, unless the type says that all values have one scale. | Teaching sorts, hashes and merges about types would slow them for all. |
| Whose big integers? | `dashu-int`, which holds 128 bits without allocating. | `num-bigint` would need a fast path of our own beside it. |
| Whose `sin` and `exp`? | `libm`, in Rust. | The system's may differ between twins in the last bit. |
| Which time zones? | UTC. | Their rules change, and a row would then retract a value that it never gave. |

**How we know that it is PostgreSQL's meaning.** `testing/engine/tests/expressions` calls each function with every combination of types, over awkward
values, and 1,500 random nested expressions for each seed. It compares types, texts and SQLSTATEs with a real PostgreSQL, and holds every result
to what `can_fail`, `nullable` and its type claim. It allows these differences: we have no negative zero, infinite time or numeric NaN; results
are bounded in size; dates must be written in ISO order; a malformed `LIKE` pattern fails whatever the text;
the last digit of a transcendental function may differ; and a few errors have a more general SQLSTATE.

**Wrong guesses.** We took `||` for something that can't fail. But thirty stacked subqueries that each double a string would stop the process, so
it now fails when both sides are long, and `can_fail` excuses it only when one side is known to be short. Likewise `x IN (a, b)` copied `x` for
each item, which doubles at every level of nesting.

**Named time zones**, added later. We had refused them because rules change, and a row must retract the very value that it gave. The machine's own
rules would let twins differ. Copying a zone's rules into the plan would fix them for good, but then no column could name a zone, and each hub has its
own. So the rules are built into the program, and a test fails when the lock file brings in newer ones, until `STATE_VERSION` is raised.
