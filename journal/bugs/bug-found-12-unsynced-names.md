# Names that a killed process had not synced were taken as durable

**How it showed.** By reading the code: a store listed, and a backup skipped, a file that had been renamed but whose folder
had not been synced. A folder that existed was trusted in the same way. ext4 hides this.

**Cause.** Only the process that made a name synced it.

**Fix.** Opening a folder of blobs syncs the folders in it, and `create_folder` syncs the parent of the deepest folder that
it finds.

**Test.** `names_that_a_killed_process_left_unsynced_are_synced_at_the_next_start` in `testing/simulation/src/system.rs`.

**Cost.** One sync for each table at a start.
