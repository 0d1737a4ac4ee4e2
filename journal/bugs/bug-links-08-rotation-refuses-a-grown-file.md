# After a rotation, `load` refused the successor's new rows

**Who found it.** The tester of the connectors (a model).

**How it showed.** It asked about a file that had grown in place.

**Cause.** A place belonged to the record that was written last, which was that of the renamed file.

**Fix.** Each visit to a place has a turn, and the highest counts. Times of files were rejected, since tools set them.

**Test.** `a_rotated_file_is_not_loaded_again_and_its_successor_is` in `testing/program/api/reloads.rs`.
