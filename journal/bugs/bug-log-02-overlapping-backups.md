# Two backups at once damaged their folder

**How it showed.** Two backups to one folder both reported success, and could not be restored. Later backups inherited the damaged file.

**Cause.** Each process numbered its scratch files from 0, so one renamed a file that the other had overwritten. A later backup skipped any name that
was listed.

**Fix.** A backup locks its folder, and a second one waits. Scratch files are numbered from a random start, and a restore changes nothing in the
folder. A backup also reads the files that it would share, and copies a damaged one again.

**Test.** `backups_that_overlap_or_find_a_damaged_file_can_be_restored` in `testing/program/api/backups.rs`.

**Cost.** A backup to a folder reads once each file of its snapshot that is there already.
