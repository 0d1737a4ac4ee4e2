# A file that had grown undid the later files of its folder

**Who found it.** The tester of the connectors (a model).

**How it showed.** A parcel that was `delivered` was `shipped` again.

**Cause.** A table with a key took the whole of the changed file, and the later files were passed over.

**Fix.** `load` asks before it sends a file again that precedes one which it passes over. To send the later files too would undo what SQL has changed since.

**Test.** `a_file_that_has_grown_does_not_undo_the_later_files_of_its_folder` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
