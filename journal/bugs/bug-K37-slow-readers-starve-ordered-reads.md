# Two slow readers kept others from reading a large ordered view

**Who found it.** The author of the manual (a model).

**How it showed.** The manual listed it among the threats.

**Cause.** Two tokens could hold so much of the room for sorted answers that no third large one fitted.

**Fix.** Each token may be sent one such answer, whatever others hold (`crates/gateway/src/read.rs`).
**The rest of K37 is open.** Two roles with stopped live queries still get everyone's new ones refused while a checkpoint is overdue. Refusing only those roles would let three take turns and prevent every checkpoint. A role's costly views can still hold up a restart, as promise 8 requires.

**Test.** There is none, since it takes views of 256 MiB.
