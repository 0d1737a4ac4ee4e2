# A view's text is its definition

**Problem.** The catalog held a view's bound relation and the planner's choices, and those were what ran. A fix of the binder never reached a stored view
([found-600](bugs/bug-found-600-views-of-the-first-release-keep-their-meaning.md)), and planner internals had become a stored format. For the sake of 0.1.0's views, every
plan went through a correction of `RANGE` frames, a second test for hazards, and a second hash of each node, which even broke the ties in every new view's join order.

**How we knew.** Eight views that 0.1.0 had created kept their wrong rows under 0.2.0. The next fixes of the binder would have done the same to 0.2.0's views.

**Options.** They were weighed by reading, and only the last was built.

| option | what it costs |
| --- | --- |
| Rewrite stored relations, as was done for `RANGE` frames. | One rewrite for each fix, for ever. Most misreadings leave no trace in the relation. |
| Bind the text only to compare, and flag what differs. | Every fix that changes a common form, such as a guarded cast, would stop sound views. |
| Bind again in the background, and switch through shadow views. | Wrong rows are served meanwhile, every view is computed twice, and the planner must still run old forms. |
| Bind again in place, under the same ids. | "A view's plan never changes" would get an exception in replicas, feeds and sinks. |
| **Replace every view in one change, before anything is served.** | The upgrade needs a full stop. Subscribers start again from the content, and sinks send a difference. |

**Choice.** The last. State of another version is computed again anyway, so it adds no computation.

- Each view, default and constraint has the `BinderVersion` that bound it. The first gateway that finds an older one binds and plans everything again, and commits that with the ordinary edits
  `SetRules`, `Replace`, `Suspend` and `Plan`.
- `Writer::head` waits for that change. Reads, definitions, connectors and replicas all begin from a head, so one wait covers them. A replica then replays the log without the old views,
  as it does for any view that is later replaced.
- Batches do not wait. One that is checked by a former rule in that moment is as if it had arrived just before the upgrade.
- A view is put in doubt if its text is refused, if its columns' types change, or if its text may be a misprint. It is then suspended until it is replaced.

**Misprints.** Releases 0.1.0 and 0.2.0 left no stamp, so their views cannot be told apart. Suspending on any difference would stop 0.2.0's sound views. But 0.1.0's print is one line, and goes wrong only at
a quote inside a constant or a name, and at `- -x`. So only a text with such a token before its first line break is suspected. It is cleared if binding it loses none of the stored form's constants, or, for a quoted name,
if it gives the same relation. What remains is on the safe side: a one-line view of 0.2.0 with `'it''s'` is suspended if a fix also changes another of its constants.

**Rules.** A rename does not change a rule's text, and rules keep no search path. So the text is tried under each naming that the stored form allows. Columns that have exchanged their names
are recognized only if that reading equals the stored form. A rule in doubt is stored as an expression that fails with the cause and the cure, so no writer needs to know of it.

**Wrong guesses.**

- We took a view's recorded resolution to cover all its names, but it lacks those of types. An enum that was dropped and made again, or shadowed by one earlier in the search path, silently
  changed a view's comparisons. The types in the stored form now keep their names, and types that are younger than the view are hidden (`crates/catalog/src/known_types.rs`).
- A plain view in doubt was first to be only a relation that fails. But a reader's `WHERE` may exclude its one row before it fails, which would give an empty answer. The binder now refuses to inline a suspended plain view.
- Treating outdated views as suspended in the catalog looked simplest. But the same function decides whether the log's old changes apply, so their replay would have failed.

**What it does not do.** Rows that a former constraint admitted are not checked again. A release that raises the binder's version cannot be reached by a rolling upgrade.
