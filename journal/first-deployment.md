# A first deployment from the docs alone

## Method

A model that had read only `docs/` wrote `examples/python/fetch_piece.py` and followed `docs/deployment.md`, once with the archive and once with a clone.
Each cluster (3 trackers with TLS, a server, an account service) ran in a network namespace with the page's own addresses. systemd was not tried.
About 100 wrong commands, 47 variants of a config file and a map file, a key rotation and the levers followed.

Both clusters played a 20 s H.264 video at the first attempt, with decoded frames equal to the original's. The Python client also worked at its first run,
but needed three guesses, which the page now answers: the first `routing_version`, what counts toward padding, and how to release a lease.

## What was wrong

| Finding | Decision |
|---|---|
| With `LC_ALL=C` the JVM decodes each non-ASCII argument byte as U+FFFD, and `publish` registered that name permanently | The launcher switches that locale to `C.UTF-8`, and the catalogue refuses U+FFFD, for other wrong locales |
| The account client sent its credential over plain HTTP to any host, while the admin and exchange clients each had their own check | One check for all three |
| `watch` printed JSON bodies and exception classes; an untrusted certificate gave the JDK's PKIX text once for each tracker | One description of failures for both HTTP clients |
| The URL of `watch` ended in `%2Emp4`, which hides the extension from a player | Dots stay literal |
| A withdrawn title kept playing on the direct path | The SDK closes it at the refusal, or at a 410 for its descriptor. Failing only the waiting reads would not do: the next read joins again and can take the direct path before the next refusal |
| One access pass could occupy every idle slot of a server | 8 for each viewer, the most that a demand can ask for. A share of the slots would refuse an honest high-bitrate viewer on a small server. It bounds one identity, and the reference account service gives out any number |
| The stored data directory no longer opened: map files had gained locality codes under the same format number, so an older file passed for corrupt | Format 2, and format 1 stays readable. Regenerating the stored directory would have hidden what the test exists to find |

## Not fixed

The runbook claimed that viewers survive the removal of a leaked key by renewing. They do not: the account service cannot verify the old credential, so it issues
a new peer id, and the running viewer refuses it. Keeping the id would let the holder of the leaked key take over any peer id. Adopting a new id in place would offer
the same slots under two ids for one lease period, unless the viewer repeated the restart hold. The runbook now says that such viewers must be restarted.
