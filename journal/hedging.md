# Clients leave a silent gateway early

**Problem.** A paused gateway cost a pinned client its timeout of 5 s, and the main job's producers and dashboards are all pinned. The Python and TypeScript producers waited as long.
The timeout was long on purpose: thousands of clients that all resend after a short stall would double the load just when the cluster is slow.

| option | why, or why not |
| --- | --- |
| A short fixed timeout | An overload would feed itself. |
| Keep both requests open, and take the first answer | Both copies wait for the same tick, so the first gains little by staying. It needs a thread in Python, and a rule for one copy being refused while the other is applied. Not built. |
| **Shorten the first attempt's timeout to twice the usual wait, within a budget** | Chosen. It is the resend that receipts already make safe, and is one small class in each client. |

The usual wait is a moving average of each producer's own, so a slow link or a slow cluster raises it within a few batches. A producer saves up three hedges, and earns one in ten answers and ten seconds.
A pinned client in Rust stays with the other gateway for 30 s. The others stay for good, as they did after any failure.

`deltaflow load` does not hedge, since it takes a duplicate receipt to mean that an earlier run loaded the file. Subscriptions in TypeScript and Python already left after three to six of their usual silences, and are unchanged.

**Figures.** Twelve nodes on one busy machine took 5,000 scans a second from 500 pinned producers, with 50 dashboards, and one gateway was paused for 8 s. The builds ran in turn, and every answer was right.

| worst, ms | before | after |
| --- | --- | --- |
| a row | 5,125, 5,160, 5,108 | 300, 280, 284 |
| a dashboard | 5,016, 5,019, 5,022 | 215, 215, 218 |

The goal of 400 ms is for 39,000 producers at the full rate, which was not run.

**A wrong guess.** A subscription first dropped its silent connection, as it always had after a timeout. But a view that is being rebuilt is silent too, and cannot be resumed from before that.
So a new retention ended `deltaflow watch` with status 410 after 200 ms. The old connection now stays until a new one has opened. The figures above are from before that change.
