# The runbook's procedures at the planned sizes

**A restore, a rolling restart, a tracker's replacement and `shard grow` each finished, and every `status` got an answer.**

`control/runbook_at_full_size` runs them in that order, with 40,000 titles and a map of 6,000 PIDs. Three trackers of 2 GiB, one server, one account service and a viewer after each procedure were real.
The lab modelled 3,000 servers and 5,000 viewers on the datagram path. Another 3,000 modelled followers polled the admin API as those of 92c502a9 do, without backoff. All of it shared eight cores with other tests, at a load average of 80 to 230 on 32 cores, so the times are upper bounds.

| Procedure | Run 1 | Run 2 |
|---|---|---|
| `cluster init --from`, from the loss of the disks | 75 s | 70 s |
| The whole restore, with the import of a lost title | 105 s, without the followers' downloads | 164 s, of which the downloads took 86 s |
| Rolling restart, until balanced | 176 s, during those downloads | 106 s |
| Replacing a dead tracker | 33 s | 42 s |
| `shard grow` from 3 to 6, until balanced | 164 s | 163 s |
| Runs of `status`, and the longest, with the start of its JVM | 74; 14.2 s | 80; 3.8 s |

`status` ran every 3 s, except between the loss of the disks and the end of `cluster init`, when no cluster exists.

The first run did not wait for the downloads. Its test took any change of a follower's position for the restored catalogue, and [a needless write](bugs/needless-served-marks.md) before the restore had already changed them all. The 42 GB arrived during the rolling restart. A second attempt stopped at a check for such a write, before any procedure. Since run 2, the test waits until no follower is refused or gets pages.

## Not measured

- Real servers at that number. They also report the lost titles, in one transaction for each 500, and the model does not.
- The viewers' lateness during the procedures. The test requires only that they are back afterwards.
- Titles on origins, whose manifests a restore and a new tracker also copy.
