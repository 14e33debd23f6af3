# Withdrawal, restore, and a catalogue of 40,000 titles

## Problem

A withdrawal was an id in the trackers' policy. Servers never saw it, and a restored backup forgot it and reused ids. `publish` took one title for
each process, and any change rewrote the tracker's whole copy of the control table.

One run of each version with real processes (one tracker, one server, `watch` with the whole title cached):

| | Release 0.1 | Now |
|---|---|---|
| The server refuses an unexpired pass | Not within 70 s | After 2.6 s |
| `watch` refuses its cache | Not within 70 s | After 3.6 s |
| After the data directory is rolled back | The title is offered, and the next title reuses id 2 | Withdrawn; title 2 is back, and the next is 3 |

## How servers learn of a withdrawal

| Option | Why not |
|---|---|
| Short passes | A pass of 60 s makes every viewer depend on the account service every 20 s |
| Acknowledgements name the source's withdrawn titles | Thousands of deleted titles do not fit a datagram, and an undo needs a second mechanism |
| One signed set with a version | A withdrawal made just after a restore would supersede the set that has the lost ones |
| **A poll for changed records, each with its own version** | Chosen. 3,000 servers send 750 small requests a second |

A cursor alone fails after a restore, because revisions repeat. Each answer has a checksum of the whole catalogue. On a mismatch the follower
fetches everything, and returns what the tracker lacks. Trackers sign the records, so that a server or the account service cannot withdraw
or delete a title. Since a record holds the whole entry, a restore also gets back the titles that were published after the backup.

Viewers' caches know ids too, and cannot be asked. The first registration in a new epoch of the control table skips a random 6 to 12% of the
free ids: a fixed gap would collide when one backup is restored twice, and a share never exhausts the ids. A rolled-back disk
starts no epoch, so a restarted tracker holds registrations for 7 s, in which every follower polls.

Undoing a withdrawal failed twice. The account service first answered from its cached servers, which still refused; it now drops a cached
location whose record has changed. Then the tracker listed a server that had learned of the withdrawal and not yet reported so. It
now names no servers for 7 s after an undo, and the account service's request waits that out.

## Replacing a title

A name refers to its newest id, and viewers renew by id. Registering in two phases would keep the name from pointing at a title that no server
has yet. It is simpler to locate the replaced title while the new one has no server, which also covers a publisher that dies in between.

## Publishing

`tools/benchmark-publish` took 35.5, 20.7 and 16.6 s for 40,000 titles of 20 kB, at load averages of 64, 31 and 28 on 32 cores.
After a kill halfway, the rest took 20.0, 13.7 and 9.1 s. The parts were built together, so I have no gain for each alone.

- 500 registrations share a transaction and a sync of the directory. 32 threads wait for the files' own syncs, and a large file counts as 16.
- Changes are appended to `control-table.gz` as further gzip members. A separate log was simpler, but the runbook told operators to copy that
  one file, and their backups would have been silently stale. My first member marker had 10 bytes, and a torn append that was filled with zeros then
  damaged the member before it.
- A resumed run must not hash terabytes again. Comparing sizes and times with the title file would take another encode of the same size for
  the published one, so the publisher remembers each source's path, inode, size and time with its digest.

## Copying to servers

Servers fetch from each other on the direct path, with a pass that their access keys can issue. That needs no new route or credential, and gets
only idle slots. On loopback, a new server had a 500 MB title 10.6 s after its start, and 4,000 titles of 20 kB after 26 s (one run each, at a load average of
50 on 32 cores). `copied_titles` is empty by default, since an upgrade must not fill a server's disk with the whole catalogue.
