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

## Not fixed then

The runbook claimed that viewers survive the removal of a leaked key by renewing. They do not: the account service cannot verify the old credential, so it issues
a new peer id, and the running viewer refuses it. Keeping the id would let the holder of the leaked key take over any peer id. Adopting a new id in place would offer
the same slots under two ids for one lease period, unless the viewer repeated the restart hold. The runbook now says that such viewers must be restarted. [viewer-identity.md](viewer-identity.md) has the later fix.

## A second pass: renewal and the runbook
The archive of 5bd4469 ran with one network namespace for each machine: 3 trackers, a server, an account service with `credential_seconds: 120`, and two `watch` processes that read 420 MB at playback pace.
Both copies were exact.

| Step | Result |
|---|---|
| Automatic renewals, and the runbook's three steps of a key rotation | No read took over 1 s, and the server refused no request |
| The server's credential expires, and is replaced 35 s later | Viewers used the direct path, and the server was listed again without a restart |
| A key is removed at once, as after a leak | Both viewers had new peer ids within 25 s. One read took 6 s |
| The account service is down for 160 s | Playback stopped after the credentials had expired, and resumed 24 and 36 s after the restart |
| Add, drain, resume and remove a tracker; restore every disk from a backup; recover from one survivor | As documented, apart from the first row below |

| Finding | Decision |
|---|---|
| Commands, `node recover` among them, sometimes failed with "cannot connect" to a live tracker. The JDK's HTTPS server makes a reverse DNS lookup for each client, and the name server was unreachable: at least 6 of 40 handshakes took 5 s or more. Loopback tests never see it | A resolver provider turns reverse lookups off. The slowest of 40 handshakes with a cold account service then took 0.25 s |
| Nothing warned before the servers' 90-day credentials expired, and the runbook had no renewal | A metric, an alert and a section |
| The SDK's page did not say how to get the artifact or trust `tls.pem`; an empty `SOWATCH_TRUST_FILE` was read as a directory | Fixed |
