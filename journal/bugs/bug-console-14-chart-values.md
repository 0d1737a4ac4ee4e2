# One infinite value flattens a chart

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** It was drawn.

**Fix.** It is left out, with a note. The legend shows each value's own text.

**Test.** `testing/console/truth.test.js`.
