# Ticks that reach an operator in parts

**Problem.** From about 32,000 rows for a worker, a tick comes in parts. At 5 million scans a second that is every tick, and three things then cost far more for each row.

| what happened | what happens now |
| --- | --- |
| A sum or a ranking sorted, packed and merged all its output, only to add it up. The latest scan of each parcel took 7.5 of about 31 cores. | It gathers up to 16 MiB of input and divides that by group, so each group changes in one step. A hot group, or more input, takes the old way. |
| A join could not know which right keys would change, and stored every retraction as a departure. | It is shown the right input's changes in advance, if they are few. |
| An index got its retractions last, so a row that was replaced by an equal one no longer cancelled. | It takes changes in the order in which they came. |

Larger parts would have done the same more simply, but would have made steps longer for every other view.

[Measured](mirrored-dimensions.md#how-it-was-measured) on the wide load, the second row took the rows written for each row of input from 13.9 to 11.3.
The first and third took them on to 8.8, the rows copied from 69 to 50, and the CPU down by 12 to 14%. Those two were not timed apart. We did not measure the server's highest rate.

## Sorting by digits

Sorting the numbers that stand for rows was the first line of the profile. Two or three passes by digits, which mispredict no branch, replaced one pass by buckets and an insertion sort.

| 16,000 numbers, ns for each | buckets | two digits | three digits | comparisons |
| --- | --- | --- | --- | --- |
| 14 even bits | 7.7 | 4.6 | 4.6 | 14.8 |
| 36 even bits | 14.1 | 9.1 | 14.0 | 32.2 |
| 400 keys, and then 40 bits | 15.5 | 19.5 | 12.1 | 15.7 |
| skewed keys | 15.2 | 8.5 | 10.7 | 15.4 |

**Wrong guess.** We expected 3% of Marrow's CPU, but sorting went only from 9.8% of the profile to 9.1%. Half of it makes the numbers and breaks ties.

The collector now sorts large changes in the same way, and `greatest` and `least` have a loop for words. With all the changes, DeltaFlow's side of `bench/peers` on eight workers went
from 0.84, 0.88 and 0.96 cores to 0.78, 0.82 and 0.86 for the core queries, and from 1.68, 1.81 and 2.17 to 1.50, 1.62 and 1.98 for the 600. The peers were not run again.
