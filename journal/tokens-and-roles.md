# A token for each of 39,000 scanners

**Problem.** One shared token let any scanner drop every table. Each device needs a token of its own that can be revoked alone, is
checked on each of tens of thousands of requests a second, and is not stored. And statements and paths keep being added, any of which could
be a door that somebody forgets to lock.

## What a token is

| option | each request | kept for 39,000 | what it costs |
| --- | --- | --- | --- |
| a password, hashed slowly | 0.7 ms (SCRAM's 4,096 rounds, measured) | about the same as ours | 27 cores at a request a second from each, or a cache of what is nearly the token |
| derived from a key of the role's | one HMAC | only those revoked | the key is in the catalog, and is as good as all its tokens in clear |
| signed | about 50 µs (not measured) | only those revoked | a private key at each gateway, and SCRAM needs keys for each user anyway |
| **192 random bits, hashed once** | one SHA-256 and two look-ups | 4.9 MB | the catalog grows |

A token begins with its name, so that there is one digest to compare with, and so that SCRAM has a user. The name is also the
producer, so no second list says whose sequences are whose. We thought of silently putting the token's name before whichever
producer it gives. That refuses nothing, but a device that was given another token would have its resent batches applied twice.

**Measured** at d369fd7, on `serve` with one worker: making 39,000 takes 27 s of one core, nearly all for SCRAM's keys. Revoking one
takes 20 ms. The idle server went from 0.018 to 0.024 cores, and from 53 to 149 MB.

**Wrong guess.** We took the catalog's growth to be a cost in memory only. But every checkpoint holds the catalog, so each cell wrote
those 4.9 MB every five seconds. Cells now leave the tokens out. The log's manifest still has them, at each fold.

## Where rights are checked

| option | what goes wrong |
| --- | --- |
| on the syntax tree | each new clause that can name a table is a hole until somebody thinks of it |
| in the binder, as names are looked up | so is each look-up by another way, and `SHOW`, hints and `pg_catalog` each need a filter |
| **bind against a catalog of only what the role may see, then judge the bound statement** | no grants on plain views, which are gone by then |

The first half hides names, with no code in any feature. The second is a `match` with no wildcard, so a new kind of statement doesn't
compile until it has a place. HTTP paths that nobody has listed are for administrators.

**Wrong guesses.** We thought that the bound statement was the whole story, twice. A transaction reads its own rows by replacing a
view with its query, after binding; so the check is made again on what is sent to the workers. And a commit that has lost a
race takes a turn at all the tables *under* the views that it read, so a dashboard with a table of notes and `SERIALIZABLE` could have stopped every scanner
for seconds at a time. Taking a turn now needs `UPDATE` or `DELETE` on each.

## Why `LOGIN`

We set out to bound what any statement could cost. Each function lengthens a string by at most 128 KiB, but that times 1,664 columns times a
chunk's rows is more than any machine has, in one step, and so is a parameter repeated down a `VALUES`. A budget inside the evaluator would make a row's
value depend on its chunk, and a query's operators may be shared with a view. So SQL itself is a right, which scanners and dashboards
don't need and by default don't have. For those who have it, the memory limit stops accidents and not malice, and the documents say so.
