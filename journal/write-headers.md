# Requiring the write headers

## The problem

A write without a request id and a base revision looks new however late it arrives ([plain-write-delay](bugs/plain-write-delay.md)). Trackers guessed its age from their own pauses and from closed connections, which cannot see a proxy.
Such writes now get 428, and the guessing is deleted. The error has a `code`, because a map push uses 428 for "confirm".

The base had a second flaw. Revisions repeat in a new founding and after a rollback of all disks, so once the new history had reached an old request's base, that request undid later writes.
`AdminWriteTest.requestOfALostHistoryDoesNotReverseALaterWrite` shows both with plain revisions.

## What the base is

| Option | Result |
|---|---|
| The founding id and the revision | Misses a rollback, which keeps the id |
| Valid only in the current leader's term | A retry after a failover could not find its own claim |
| A string with a term id and the revision | Safe, but `/v1/revision` was documented as a number, and the released commands parse it as one |
| **A position: each term numbers its revisions from a random 52-bit start** | Still one JSON number. The table keeps the last 16 terms |

A rollback restarts the trackers, so a new term ends the old one at the rolled-back revision, and every lost position falls outside. A founding has no terms in common with another, so no founding id is needed.
A foreign position is accepted by chance with a probability of the retained revisions over 2^52. An epoch that starts within a term adds 2^32 revisions, which makes it about 10^-6.

Each term stores the last revision before it. My first version ended a term just before the next one's first revision. After the adoption of a copy, that is the start of a new epoch, so lost positions stayed inside.

## Reused ids

A tester's script sent one request id with every write, and each second write got 200 without an effect. Treating a new base as a new write would apply a careless retry twice, so such a request is refused.
A claim now has a hash of the base, the method, the target and the body.

A rollback of virtual machines together with their memory starts no term, so a base also has [a tag of the last admin write](bugs/memory-rollback.md).
