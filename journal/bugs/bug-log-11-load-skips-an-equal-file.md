# `deltaflow load` skipped a file that equalled another

**How it showed.** In a folder with two equal files, the second was reported as loaded before, and the command
succeeded.

**Cause.** A file was known by its first batch alone, so both had one producer.

**Fix.** The files of one command that begin alike are numbered, and each has its own producer.

**Test.** `equal_files_in_one_folder_are_each_loaded_once`, in `testing/program/api/commands.rs`.

**Cost.** None.
