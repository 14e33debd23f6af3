# No hold for a viewer that was provably offline

## Problem
A restarted viewer offered no slot for 47 s, because budgets of its earlier process may be in use until then. Most devices return after hours, with caches that nobody could use for that time.

## Options
The proof may not assume synchronized clocks, and a wrong one breaks the promise on slots.

| Option | Verdict |
|---|---|
| A stop time on the wall clock | No: a device's clock is stepped at boot, which is exactly when it matters |
| A marker of a clean exit | No: an exit does not wait for the shards, and half of all viewers leave without notice |
| Ask every shard that may hold a budget, as a server does | Not built. The set of shards would need a sync before each new link's first offer |
| **The machine's monotonic clock, with the boot's id** | Chosen. It is the same clock in every process until a reboot, and after one the uptime is a lower bound |

A viewer records "until 20 s from now" every 5 s, off its event loop, and offers no slot while the record is behind. So a crash, a pause or a stalled disk leaves no record that is too early.
The file needs no sync: only a reboot loses the page cache, and then the record's time is not used.

- Another boot counts only with the same machine id, since a volume can move between hosts in seconds.
- A restored copy of the directory has an old record. The file's change time must therefore be old too. That uses the wall clock, but can only lengthen the hold.
- The record counts only while the directory itself has not changed since: [relays-2](bugs/relays-2.md).
- A record of this boot counts only with its marker in `/dev/shm`, which no rollback of a disk restores.
- Only Linux names its boot. Elsewhere the hold is unchanged.

The simulator gives each restart the bound that the record would prove at worst. A device's earlier sessions count as having ended at the run's start.

## Gain
`sim`, `homes-sample` with relays, seed 11, 60 s scored, one run each: 20.23% to 19.75%.
