# The console showed one view's values under another's headings

**How it showed.** After a swap of names, the rows of the former view were shown with the columns of the new one.

**Cause.** The subscription followed the renamed view, while the columns came from the catalog by name.

**Fix.** A swap now ends the subscription ([http-01](bug-http-01-resume-after-a-swap.md)), and the page reads the view's definition after each opening, before it shows a row.

**Test.** "a view is listed in its order, and under its own headings after a swap" in `testing/console/staleness.test.js`.

**Cost.** The catalog is read once more for each opening.
