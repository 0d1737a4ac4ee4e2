# Old words and new

The project once had a private vocabulary. An independent review counted it in the README and the manual: *cell* appeared 45 times, *squad* 36 and
*twin* 24, while *shard*, *latency*, *backfill*, *CDC* and *high availability* did not appear at all. A glossary would have defined
the words, but every reader would still have had to look them up, and nobody searches for them. So the code and the manual now use the field's
terms, and [the glossary](../docs/reference/glossary.md) keeps only the few words that remain our own.

The journal is a record, so its entries keep the words and the file paths of their time. This table translates the words.

| area | old word | new word |
| --- | --- | --- |
| clusters | cell | replica |
| | twin | the other replica, peer replica |
| | squad | shard |
| | cut | sharding |
| | merger (a kind of squad) | root shard |
| | front (of a view) | owner shard |
| | census, seat, seating | membership, slot, slot assignment |
| | founder, founding, charter | leader, formation, replica config |
| | heritage, heir, legacy, inherit | rescaling state, rescale |
| | helm, vitals, currency | runner, health, caught-up check |
| | roster | cluster config, or in a feed the view list |
| | pursuit, patience | lag tracker, timeout |
| between shards | parcel, letter | exchange message, outbox message |
| | strand, sack, load | exchange channel, outbox chunk, channel payload |
| | post, courier | outbox, exchange client |
| | border, crossing | router, shard exchange |
| | bulletin, news | feed message, view delta |
| the log | fold, folding | snapshot, compaction |
| | archive, archivist, clerk, shelf | compaction, compactor, table writer, file store |
| | desk, flight, cargo | batcher, in-flight segment, payload |
| | helping, strain, respite | admission window, accumulated lag, tick backoff |
| | pace, pacer, rounds | flow control, backpressure, periodic checks |
| | traffic, turn | conflict tracker, table lease |
| | bookmark | connector offset, connector record |
| plans | family, member | parameterized plan, instance |
| | crowd, wish, home | per-query placement, sharing candidate, assigned worker |
| | question, one-off query | ad-hoc query |
| | understudy | shadow view |
| the dataflow | newcomer, headway, catching up (of a new view) | backfilling view, backfill progress, backfill |
| | sheaf, pile, sieve | page block, run list, filter |
| | agenda, switchboard | scheduler, multiplexer |
| | merger (a thread) | merge thread |
| | contender, recipe, cook | top-k candidate, deferred read, read |
| constants | `MOST_`, `LEAST_`, `FEWEST_` | `MAX_`, `MIN_` |
