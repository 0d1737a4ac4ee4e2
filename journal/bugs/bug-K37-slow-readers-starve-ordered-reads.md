# Two slow readers kept others from reading a large ordered view

**Who found it.** The author of the manual (a model).

**How it showed.** The manual listed it among the threats.

**Cause.** Two tokens could hold so much of the room for sorted answers that no third large one fitted.

**Fix.** Each token may be sent one such answer, whatever others hold (`crates/gateway/src/read.rs`).

Two roles with stopped live queries also got everyone's new ones refused while a checkpoint was overdue, so that three could not take turns. A gateway now remembers each such role until a checkpoint is saved, and refuses no other (`crates/gateway/src/live/mod.rs`). Each role thus has one turn.

**The rest of K37 is open.** A role's costly views can hold up a restart, as promise 8 requires. Its definitions can delay others' by 5 s, which is what lets [a large one commit](bug-found-671-unrelated-definitions-fail-an-alteration.md).

**Test.** `a_role_cannot_replace_a_stopped_live_query_until_an_overdue_checkpoint_is_saved` has the third role. The first fix has none, since it takes views of 256 MiB.
