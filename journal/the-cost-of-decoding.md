# The cost of decoding

**Problem.** A well-formed batch could cost out of all proportion to its size. A review sent 2,544 bytes of Arrow whose dictionary
held 60 MiB of spaces, which was parsed again for each of 100,000 rows on an async thread, and the gateway answered nobody. Lines of
`9e131071`, one huge `jsonb` and one object of 13 million members did the like. Rows of 60 MiB were accepted, and made a crash loop.

**How we knew.** We sent four of those inputs, now in `testing/fuzz/corpus`, to `serve --workers 2` on a very busy machine, one run each.
The old program was a release build, and the new one a development build.

| input | bytes | before | after |
| --- | --- | --- | --- |
| 1,600 lines of `9e131071` | 24,000 | no answer in 12 s | 413 in 0.2 s |
| a `jsonb` of 31 million elements | 6,056 | no answer in 12 s | 413 in under 0.01 s |
| a row of 60 MiB | 2,296 | accepted | 413 in under 0.01 s |
| the dictionary of spaces | 2,544 | no answer in 12 s | 413 in 0.01 s |

**Options.**

| option | what it costs |
| --- | --- |
| Mend each input | Reading the decoders turned up more of the kind: string views that all refer to one long string, delta dictionaries, LZ4's block buffers, headers whose parts overlap, nested `jsonb`, and null cells of wide tables. |
| A deadline | A busy gateway would refuse what an idle one accepts, and a Kafka record would be lost or kept by chance. |
| A quota of memory and estimated time, in proportion to the bytes sent | The estimates are rough, and a very compressible batch must be split. |

**Choice.** The quota (`crates/gateway/src/decode/quota.rs`), with estimates from `crates/scalar/src/cost.rs`. It also settles where to
decode. A small body is tried on the async thread with a quota of 2 ms, and only if that runs out does it wait for its token's turn
and go to another thread. So no guess is made from the size of the body.

A number counts as the digits that it stands for, although `9e131071` is stored in a few bytes, because every worker and subscriber
that touches it writes them out.

**A batch that expands to 64 MiB** takes its buffers and its rows at once, which is over 100 MB. So it cannot fit the fuzzers' rule
for inputs of 64 KiB. We let an input expand to 128 times its size, and always to 8 MiB, so a whole batch needs a body of 512 KiB.
A test sends 100,000 rows of 650 bytes, all but 20 or so of which are padding, and both codecs' bodies are accepted. A body that
compresses better than that gets 413, with the advice to split it or send it uncompressed.

**Wrong guesses.**

- We first gave a small input an estimated 0.25 s. The costliest inputs then took 0.34 s (numbers of 131,072 digits, with printing
  them) and 0.26 s (nested `jsonb`) in a development build, but the second took 1.34 s under the fuzzer's instrumentation. It is now 0.1 s.
- We expected the accounting to be free. In batches of 2,000 rows shaped like Marrow's scans, it raised decoding from 42.7 to 47.4 ns a
  row. Copying short strings without the general parser then gave 30.7 ns, against 39.9 ns for the old decoder in the same run. A batch of
  ten rows takes 5% longer than it did. These are the best of 30 rounds in CPU time, with the decoders optimised and their libraries
  built for development. We did not run the whole benchmark again.

## Strangers

Headers cannot be held to 16 KiB, since a subscription's list of views may take 60 kB and the token comes after it. They are held to
72 KiB, and the number of connections that have shown no token is bounded instead. A fixed number for each address would refuse honest
producers that reconnect together through one proxy. So the listener stops accepting while its 1,024 places are taken, and frees one
at the expense of the address that has the most.
