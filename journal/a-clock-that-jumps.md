# A clock that jumps

**Problem.** In an independent review, `serve` had its clock a day ahead for one second. Every row expired, fresh rows were refused as too late,
and nothing was logged.

**While it runs**, the wall clock can be compared with the machine's uptime. That must be `CLOCK_BOOTTIME`: Linux's monotonic clock stops while the
machine is suspended, so a laptop's night would look like a step.

| what to do about a step | what it costs |
| --- | --- |
| make no ticks until the clock is back | A true correction stops the server for good. |
| never follow it | After a true correction, or a frozen virtual machine, commit time stays behind until someone restarts the server. |
| gain on it gradually | A clock that stays wrong expires rows a little early. |

We gain one second in twenty. The limit of 5 s applies to the sum of the steps, so many small ones do no more harm than one.

**At a start** a clock that is ahead can't be told from a long outage. Refusing to start, or gaining gradually, would keep a server from coming
back by itself after a weekend without power, which is far more common than a wrong clock. So we believe the clock, and warn.

**Wrong guess.** We first meant to reckon from the first reading, whatever it was. The fault suite restarts a server with its clock hours
behind and then sets it right, and that correction would have been refused. A reading that is behind the log's last tick is now not reckoned from.

## A second witness at a start

**Problem.** Believing the clock at every start lets one wrong reading expire acknowledged rows. The copy in `before-outage` lacks all later writes.

Once a tick with the wrong time stands, the contract leaves no way back: commit time never falls, and a table at time T lacks the rows that expired by T.
So a fix must keep that tick from being made, and needs something that tells a wrong clock from an outage.

| witness | verdict |
| --- | --- |
| The uptime, if the machine has not rebooted | Built. `DATA/clock` names the boot and its time. A real outage of the server agrees with the uptime, and needs nobody. |
| An operator, for any long leap | Rejected. A weekend without power would need one, and so would every old folder that is opened. |
| Gaining on the clock gradually after each start | Rejected. At one second in twenty, a weekend takes 40 days, with `now()` wrong throughout. |
| The kernel's word that the clock is synchronised | Not built. Machines without NTP never give it. The packaged unit can wait for `time-sync.target` instead. |
| Keeping expired rows on disk, to bring them back | Rejected. They could return only if commit time went back, which breaks promise 3. |

**Cost.** A virtual machine that was frozen for over ten minutes, so that its uptime stood still, used to need a restart. Now that file must be removed too.

## After a reboot

**Problem.** The commonest wrong clock is that of a machine which has just booted, and whose time service has yet to answer. `time-sync.target` does not wait for that by default.

| option | verdict |
| --- | --- |
| Wait for the kernel to say that the clock is synchronised. | Rejected. Without NTP it never does, and the packaged unit may not ask. |
| Let commit time leap, but expire rows only as real time passes. | Rejected. After every ordinary outage, views would count rows that the contract says are gone. |
| Keep a copy of each store's folder, as `serve` does. | Not built. It prevents nothing, and a `PURGE` could not reach copies that only a whole cluster can open. |
| **Wait 20 s before believing a leap, if the machine booted in the last five minutes.** | Built, for `serve` and for witnesses. |

**Cost.** A start just after a reboot takes 20 s longer. We first spared outages of under ten minutes, and [a short leap expired rows](bugs/bug-last-04-short-leap-at-a-boot.md).
