# Which views input waits for

## The problem

The contract says that a slow view holds back only the subscriptions that name it. It also says that overload is answered with 429, and not with answers
that grow ever older. Both show up as views that lag, and the replica has to tell them apart.

The first rule ignored one lagging view unless it was 250,000 rows behind, which was taken to mean a bulk load. At 400,000 rows a second any slow view is that far
behind within a second. A simulation of the whole loop (`crates/log/src/tests/flow_control.rs`) showed the cost. With one view in ten able to do only 200,000 rows a second,
all input fell to that speed, and 23 million rows were refused in two minutes. With one view stuck, live batches waited up to 8.4 s and 2.9 million rows were refused.

## The options

None of the rejected options was built. Each has a simple case that it gets wrong.

| input waits for | what goes wrong |
| --- | --- |
| The tables alone | Under overload every view lags without end, and is suspended. |
| The median view | The scheduler serves cheap operators first, so 5% of overload starves the dearest views, and they are suspended where a 429 would have saved them. |
| All but the slowest tenth | The same, for the dearest sixty of Marrow's views. |
| Views that are faster than some fixed speed | On a small machine every view is slower than that, and nothing pushes back. |

## What was chosen

The worker is fully busy in both cases, so its load says nothing. What differs is how a view came to lag. Under overload, views that were keeping up fall behind
little by little, and go on completing ticks. A careless view never catches up after it is created, or gets stuck on one tick. Such a view is *left behind* until it next catches
up, and input does not wait for it. Input does not wait for the slowest view in a hundred either, but always waits for the median.

Two more rules cover the ends of the range. Light input, under 20,000 rows in the last forty ticks, waits only for the tables, so five careless views cannot stop
the one writer of an unrelated table. A bulk load has no deadline, so it waits for every view of its tables that is less than ten seconds behind. Otherwise a
long load would outrun the dearest view of a small catalog and have it suspended. The replica therefore reports three positions, and not one.

In the simulation, one slow view or four stuck views out of ten now cause no refusal at any load. Four views that are a quarter too slow are treated as an overload, and none is suspended.

## What it still gets wrong

More than one view in a hundred that caught up once, and then became somewhat too slow without ever getting stuck, look exactly like overload, and slow the input.

The opposite mistake was real too: under the fault `overload`, one view fell behind and was suspended after 100 s. A view that only lags is now [left to lag](when-a-view-is-suspended.md).
A flood also made healthy views look stuck, until they were [judged by their work](overload-that-few-views-feel.md).
