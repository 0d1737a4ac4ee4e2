# Finding a careless view by its operators

## The problem

A view [counts as stuck](which-views-input-waits-for.md) after half a second and 20 µs for each row of its tick. So after one `INSERT` of 990,000 rows under two careless views, batches for another table waited for 10 s.
A replay waited as long. Allowing less time would leave sound views behind, which once [filled a disk](the-whole-day.md#a-replaced-worker-never-caught-up).

## The options

| option | outcome |
| --- | --- |
| Let no view hold back the rows of other tables. | Not built. The sequencer has one budget for all tables, and a second load of the view's own table would still stop them all. |
| Judge an operator by the rows that it has been handed. | Built first. Batches still waited for 10.1 s, since an operator is handed from 16,000 rows to a whole tick at once. |
| Judge it by the rows that it has evaluated. | Chosen. Live batches then waited for 1.4 s, but those of 15,000 rows still for 10 s, since they count as a bulk load. |
| Also let no bulk load wait for such a view. | Chosen. Those waited for 1.6 s beside two careless views, and for 4 s beside twenty. |

An operator is costly once it has worked for 100 ms more than 50 µs a row allow, while it is partway through thousands of rows. The contract already calls a view that costs so much a slow view.
The figures are single runs of a development build with two workers, on a very busy machine.

## What is left

Slow views cannot be told from an overload until they have shown their cost, and the workers report once a second. So some wait remains, unless promise 5 is given up.
An operator with state still counts its rows when it is handed them, so a costly join is found later.
