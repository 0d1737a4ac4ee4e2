# Two slips around a restore went wrong in silence

**How it showed.** A second `cluster up --restore` succeeded and restored nothing. `serve --data BACKUP` left a folder `ticks`, for which every
restore then refused the backup.

**Cause.** The same place was let pass, so that an interrupted restore could be run again. `serve` created its folders before it looked at what was
there.

**Fix.** `cluster up` leaves the file `restored` once it has succeeded, and refuses `--restore` from then on. `serve` refuses a folder of backups
before it writes anything, and a restore no longer minds what else the folder holds.

**Test.** `backups_that_overlap_or_find_a_damaged_file_can_be_restored` in `testing/program/api/backups.rs`, and
`a_backup_of_serve_restores_into_a_cluster` in `testing/program/cluster/backups.rs`.

**Cost.** None.
