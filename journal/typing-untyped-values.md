# Typing untyped values

**Problem.** Calls went through PostgreSQL's resolution of overloads, but the constructs that the binder builds itself each chose a type for a quoted literal or a parameter from its neighbour.

**Choice.** `bind/operand.rs` has the rules, and `bind/parameters.rs` what is particular to parameters. `generate_series` and `OVERLAPS` got tables of overloads, `ANY` asks the operator, and `IN` shares a type only among constants.

A list of cases would have held only those that we knew. So `testing/engine/tests/writes/untyped.rs` takes the overloads of every function in the manual from a real PostgreSQL's catalog, adds 60 special forms,
and fills each place with a typed value, a literal or a parameter. Over 17,000 of its queries have an answer. Besides the reported bugs it found `$1 BETWEEN`, `date($1)`, `|/` of a numeric and a cast in brackets before `UNION`.

**What we got wrong.** Refusing every parameter that binding left without a type also refused `$1 LIKE ANY ($2)`, whose null array is never compared. Only one that does not occur is refused.

**Where we accept more than PostgreSQL.** With fewer types, fewer calls are ambiguous. A parameter may be both a `text` and a `varchar`, or two kinds of integer, since that changes no value.
A bare parameter in the select list takes the type that `WHERE` gives it.
