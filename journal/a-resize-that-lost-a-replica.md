# A resize that lost its twin

**Problem.** Four workers in cells of two were being reduced to two. A pause ended the cell of the draining workers. The other cell held both
workers that stay, and made way only for a twin, which draining workers could not found. The squad stayed so for good.

**Options.** The lone cell could make way at once, but then one paused node stops all answers, which we promise that it doesn't. Or any idle
workers could found a temporary twin of any shape, at the cost of restoring one more checkpoint.

**Choice.** The temporary twin. The lone cell makes way without one only when every other worker of the squad is draining and gone.

**Wrong guess.** We took this for one case. A test that tries every placement of old cells among up to eight workers found two more. A cell of
an old shape counted as a reason for another to stop, though it was itself about to make way. And when twins must be on different machines, two
old cells may each hold a part of every possible new cell, so that neither saw a reason to go first.
