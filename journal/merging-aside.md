# Merges made every worker wait for one

**Problem.** With 135 million scans held and expiry running, the engine fell from 400,000 rows a second to under 200,000 for 15 s at a time.
We had put that down to the disk.

**How we knew.** The same run with room for all state in memory (`--memory 16GiB`, 7 workers on an 8-core VM) slowed at the same moments, while the workers
were busy for only 3.7 cores of 7. They were waiting for each other.

**Choice.** Each worker has a second thread for merges of 16,384 rows or more.
