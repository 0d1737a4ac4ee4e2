# `deltaflow watch` said "live" after the server had died

**How it showed.** The heading stayed green for up to two minutes. After a swap of names, it showed rows that neither view had.

**Cause.** The screen was drawn by the loop that waited for a read. A read that failed was not made again until the view changed.

**Fix.** The screen is drawn on a timer, and its age is that of the rows shown, by two clocks. A failed read is made again at each frame. A swap ends the command, as [http-01](bug-http-01-resume-after-a-swap.md) describes.

**Test.** `a_watched_view_turns_stale_while_a_read_of_it_waits` in `testing/program/api/commands.rs`.

**Cost.** None.
