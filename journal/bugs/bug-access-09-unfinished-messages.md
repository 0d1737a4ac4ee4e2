# Unfinished PostgreSQL messages were charged to nobody

**How it showed.** A token with no grants held 1.8 GB with 100 connections, on each of which it sent most of a message of 16 MiB.

**Cause.** Nothing was charged until a message was whole. A connection's buffer also kept the room of its longest message.

**Fix.** A message of over 256 KiB is charged to the token's share of the input buffer as it arrives. The connection's buffer is
given back afterwards.

**Test.** `unfinished_messages_count_against_a_tokens_share_of_the_input_buffer` in `testing/program/api/intruders.rs`.

**Cost.** A connection whose long message finds no room is closed with `overloaded`.

**Review.** One token left `Parse`, `Bind`, `CopyData` and `FunctionCall` messages unfinished on 60 connections. It also sent the start of a message after a long one, a long line of `COPY` in small messages, and large parameters with no `Sync`. Under `--memory 512MiB` the peak was 208 MiB, and another role was served.
