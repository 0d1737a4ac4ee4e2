# Resuming `views=*` gave changes to a view that had just been granted

**How it showed.** A role was granted a view while its client of `views=*` was away. The client resumed with status 200, and was sent the changes of a view whose content it had never had.

**Cause.** [The check on resuming](bug-http-12-resume-without-a-view.md) looked only for grants that had been lost. A view that is created has no earlier history and so is refused, but one that is granted has.

**Fix.** Gaining a grant on a view counts as losing one does (`crates/log/src/view_names.rs`), so resuming `*` from before it gets 410.

**Test.** `a_role_does_not_resume_all_views_with_one_whose_content_it_never_had` in `testing/program/api/roles.rs`.

**Cost.** None.
