# Revocations on the paths of withdrawals

## Problem

A withdrawal reaches a follower by its poll, by a request with an access pass, by datagrams, or through a server's answer to a probe, and its confirmations are tracked. A revocation had only its poll ([revocation-fallback](bugs/revocation-fallback.md)). Only the chosen options were built, and nothing was measured.

## Options

| Option | Verdict |
|---|---|
| The whole list on each path | 10,000 subjects with their MACs take about 1,000 datagrams, and a holder of `access.keys` would learn every `sub` |
| The account service asks a server about each viewer | In an outage, 2 million viewers check every 35 s |
| Entries in the titles' state log | My first plan. That log is ordered by the catalogue's sequence, which revocations do not advance |
| **A second log of the same `TitleState` records** | Chosen. A state's id is the complement of a subject hash, and its version the sequence of the write. The query, the page and their datagrams are unchanged |

`RevocationCopy` merges the states from every path with the polled list. The highest version wins, so a stale party ends no later revocation. Versions [follow the trackers' clocks](bugs/repeated-revocation-sequence.md), which may be wrong, so a current tracker's revocation applies regardless. A current poll discards the other paths' revocations.

States name no subject, yet the account service must tell a revoked user from one with the same hash. A revocation covers both keys of its subject ([moved-subject-key](bugs/moved-subject-key.md)), so a subject counts as revoked when both are.

My first version never passed an undo to a cut-off account service: it refused the user before it asked any server. A refusal now starts a probe.

## Confirmations

The catalogue's poll also names the stored version of the revocations, so one registry, one list in `status` and one alert cover both. It goes in a header, because earlier trackers refuse unknown members of a body.
`subject revoke` waits for every follower instead of the first, which takes up to 6 s.

Revocations and undos that a tracker of release 0.4.0 wrote have no sequence of their own. They need no confirmation, and only the poll is certain to deliver them.
