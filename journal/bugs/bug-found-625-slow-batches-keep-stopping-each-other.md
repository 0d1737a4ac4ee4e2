# Two tokens' batches with slow defaults kept stopping each other

**How it showed.** Under `--memory 256MiB`, two scanners each sent 100,000 rows whose defaults take about 30 s, and resent them on 429.
Each was refused after 10 s of decoding, in turn, and neither was applied. Before the fix for [found-624](bug-found-624-slow-default-keeps-others-waiting.md), the first was applied after 30 s.
Nothing was lost, and the refusal says to send fewer rows at a time.

**Cause.** An input that had had its 10 s gave way to any other token's that was waiting, even to one that was itself just stopped.

**Fix.** A gateway remembers the last 1,024 inputs that it stopped, by their token and their size, until they have been decoded (`crates/gateway/src/decoding.rs`).
When such an input is resent, it waits its turn and stops no other [for a time](bug-found-745-resent-input-waits-without-limit.md). The token's other inputs still do, so a token that was stopped once is not kept out afterwards.
This changes only which input is refused before it reaches the log, so no view's result depends on it.

**Test.** `a_preempted_input_that_is_resent_waits_its_turn_but_other_inputs_of_its_token_do_not`, beside the code.
In the case above, one batch was refused once, and then both were applied, one after the other.

**Cost.** A resent input waits for up to 20 s, and twice as long each further time that it is stopped. So does another input of the same token that has exactly the same size.
A slow batch is still refused for as long as other tokens keep bringing new inputs that must wait for its room.

**Review.** Under 256 MiB, we sent ordinary batches of exactly a stopped one's size behind an endless batch. They waited without limit, which was [found-745](bug-found-745-resent-input-waits-without-limit.md).
With that fixed, three tokens' slow batches were each applied once. Batches that change their size still stop each other, which is [found-748](bug-found-748-slow-batches-of-changing-sizes.md).
