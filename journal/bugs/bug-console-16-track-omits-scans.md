# The Track page leaves out a scan at an unknown hub

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** Its query had an inner join.

**Fix.** It has a left join.

**Test.** `testing/console/truth.test.js`.
