# Replacing a view that people are watching

**Problem.** `DROP` and `CREATE` in one transaction leave no moment without the name, but reads wait until the new view has caught up, and every
subscription ends.

**Options.**
| option | readers | what it costs |
| --- | --- | --- |
| change the plan under the view's id, at a tick | nothing to see, and history goes on | twins and checkpoints must agree on a view that is between plans; it may now read younger views |
| build under another name, then rename | no wait | the new view has a past that is not its name's, so the catalog must know times, or a resumed subscriber gets a wrong sum |
| build under another name, then create it again and drop that | wait only for its content to be read out | the content is read out twice |

**Choice.** The last, since equal plans are one node: the second creation finds all its state running. The view has a new id, so its history begins at
the change, and asking for an earlier time gets 410 with no new rule. The cells know nothing of any of this. A gateway carries its subscribers across by
sending the difference between the two contents.

Over 5 million rows, the longest read took 470 and 462 ms across `DROP` and `CREATE`, and 22 and 18 ms across a replacement (`bench/scripts/changing_rows.py`,
`ca0dded`).

**What it showed.** A cell sent the tick that drops a view to its workers before it ended the view's feed. So the old view could declare the very time
at which a new one of its name begins, and a subscriber resuming from there would have added the new view's changes to the old one's rows. That was so
for `DROP` and `CREATE` in one script too. We found it by reading, and never saw it happen. The feed is now told first.

**Look again** if dashboards that happen to be reconnecting across a replacement mind starting afresh.

**A wrong guess, found in review.** We took a dependent's text to mean what it had meant. But after `ALTER TABLE ... ADD COLUMN`, a `*` moved its
columns along, and the new name captured one of an outer query's, both without a word. A view now notes how wide its tables were, and its text is bound
again against just those columns. Refusing such a replacement would have been less code, but nothing short of binding shows that a name was captured.
