# Knowing a file by its values

**The problem.** `deltaflow load` named a file by a hash of its first batch's bytes. Ten reproductions loaded rows twice or reported wrongly. The hash changed with line ends, a Parquet writer's
dictionary, a folder's name and one more row in a short file. The command could only ask whether a sequence was used, so each earlier fix had added another name to ask about.

**Options.** Only the last was built. The others were rejected by reasoning, and have no figures.

| option | why not |
| --- | --- |
| Hash the first batch's text in a canonical form. | A short file that grows still changes its name, and `02.50` in CSV differs from `2.5` in Parquet. |
| Spell a count of rows and a digest in marks, and read them back bit by bit. | Marks are not atomic with their batch, and each bit takes a question. |
| Have the gateway rebuild the ledger to list the loads. | It would hold a whole ledger, and fetch every segment since the last snapshot. |
| Remember every row. | The ledger's memory would grow with the rows. |
| Send a note with each batch, and have a sequencer list the notes. | This was chosen. |

**The design.** The note has the file's places, the number of rows sent, and a chained digest of their values as the engine's own decoder reads them. The log keeps each producer's last note. The next batch takes
the next sequence, so two runs cannot both build on one note. The digest covers the columns that the table had when the load began, by position, so adding a column changes nothing.

A digest says that a file differs, but not whether it is an edit or a successor. Daily exports reuse one path, and must go on loading. So the note also has the first row, the digest of the first hundred, and the
eight lowest row hashes. That is evidence and not proof: a file that repeats a small part of another counts as new. And a successor that happens to begin with all the rows of the file that it replaced counts as that file, grown.

**A wrong guess.** At first every file was decoded on every run. A folder could then no longer be loaded once a column had been renamed, since its old files no longer fitted.
A finished file whose bytes and time are unchanged is now passed over without being decoded.

**Earlier releases.** Their producers have no note. Release 0.4.0 recognised their files by their marks or hashes. [The command now asks](a-failed-load-undoes-nothing.md#files-of-releases-before-040).

**Costs.**

- Two million rows of CSV were loaded into one development build on a busy machine, alternately by the command of 0.3.0 and by this one. The old took 7.6, 5.4 and 5.5 s, and the new 7.4, 5.5 and 5.4 s.
  The command's own user time rose from 0.14 to 0.16 s (a release build) to 1.3 to 1.4 s (a development build). So it may now limit a faster engine.
- A new file is read twice, and once more if it is local, for the hash of its bytes. A stream is copied to a temporary file, so none of it is loaded before it ends.
- `load` needs a sequencer's answer before it begins. Layers of receipts that have a note are in format 4.
