# Resuming `views=*` left out a view in silence

**How it showed.** A view was dropped or suspended while a client of `views=*` was away. The client resumed with status 200, and kept that view's rows as current.

**Cause.** `*` was expanded in the present catalog. A renamed view, and one whose grant had been revoked, were left out in the same way.

**Fix.** A position in the log says when a view was last lost, to administrators and to each role (`crates/log/src/view_names.rs`). Resuming `*` from before that
gets 410, by either protocol. A connected subscription to `*` ends when one of its views is renamed.

**Test.** `a_subscriber_to_all_views_does_not_resume_without_one_of_them` in `testing/program/api/views.rs`, and `a_role_resumes_all_views_unless_it_has_lost_one_of_its_own` in `testing/program/api/roles.rs`.

**Cost.** A client of `*` also starts again if the lost view was one that it had never followed. The format changes as for [http-01](bug-http-01-resume-after-a-swap.md).
