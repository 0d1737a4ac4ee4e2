# `deltaflow watch` showed another view than the one that was named

**How it showed.** `deltaflow watch 'top#10'` showed the rows of the view `top`. A name with `/`, `?`, `&`, `+` or `%` gave an error or another view.

**Cause.** The name was put into the URLs of the read and of the subscription as it was.

**Fix.** The client percent-encodes the names of views and tables. A name with a comma still cannot be subscribed to by name over HTTP, where commas separate the views.

**Test.** `a_view_is_watched_although_its_name_has_characters_that_a_url_reserves` in `testing/program/api/commands.rs`.

**Cost.** None.
