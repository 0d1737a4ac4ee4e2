# Breaking infinite times, first rows, panes and matched rows

**Problem.** [Infinite times](infinity-and-nan.md), [first rows and panes](first-rows-and-panes.md), [matched rows](matched-rows.md) and [a thinner key group](the-bytes-of-a-key-group.md) landed together, each tested only by its author.
A model that wrote none of them sent the same statements to the program and to PostgreSQL 18, and compared the answers.

## One wrong answer

A view that 2e640c55 had created took a difference with `infinity` for zero, gave 1970 as its year, and held `isfinite` true of it. Its stored form had no checks, and nothing bound it again.
The binder's version had been raised once for this release, before infinities came. Folders of 0.4.0 have a lower version, and so are bound again anyway.

The version is now 4. With it, the same views fail as new ones do, also after a kill and after a restore. So raise the version whenever a change makes a stored form wrong, even within a release.

## What held

| subject | what was tried |
| --- | --- |
| infinities and `NaN` | About 270 expressions, 152 views under changes and a restart, and about 75 further queries. Also `COPY` in three formats, binary parameters, keys, expiry and a backup. |
| first rows and panes | Two seeds of 310 random queries with nulls and ties, each as a view under changes and as an ad-hoc query. |
| matched rows and the key group | 28 views, of which 13 had matched rows, while reference keys came and went. There were null keys, odd text keys, `TRUNCATE`, kills and a change of workers. It ran on one process, on two shards, with 16 MiB of memory, and on a folder of 2e640c55. |
| files and bodies | About 90 cases by hand, and 115 variants of two files. They had other delimiters, decimal commas, UTF-16, JSON arrays and broken gzip. |

## Differences that are left

- `extract(year ...)`, a difference and `generate_series` fail for an infinite time, where PostgreSQL has an answer.
- `first_value(12 / b)` can fail for a row that PostgreSQL never evaluates, and `lag(12 / b)` under a limit can succeed where PostgreSQL fails. The latter is as it was in 2e640c55.
- A space after a CSV delimiter stays in a text, as in PostgreSQL's `COPY`.
- `load` refuses objects that each span several lines unless they are in an array, although HTTP takes them. HTTP takes neither UTF-16 nor the type `text/tab-separated-values`.

Infinite values were not tried through Kafka, sinks or a PostgreSQL source, beyond seeing that a source no longer refuses one.
