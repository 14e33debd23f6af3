# probe-cancels-upload: an upload over a slow link ends with "the tracker has stopped answering"

Status: fixed

Found by a model [testing the fix](../testing-file-copy-fixes.md) of [init-ignores-timeout](init-ignores-timeout.md), before its release. A `map push` of 7 MB over TLS, on an uplink of 1 Mbit/s with a queue of 5 s, was cancelled after 19 s. With 2 Mbit/s and 2 s it succeeded. Restores and `publish URL` upload through the same code.

**Cause.** The probe's packets wait behind the upload's, and connecting had a timeout of 3 s.

**Fix.** A probe has no connect timeout of its own. Beside a body of at least 100 kB, or of unknown length, it gets 40 s instead of 10 s.
The upload's progress is no substitute: the client sees only what enters the socket's buffer, whose 4 MB take half a minute on that link.

**Cost.** A tracker that stops during such a request is noticed after up to 45 s. A queue of over 13 s still cancels an upload.

**Tests.** `LongRequestTest` and `restore/slow_uplink_cancels_upload`.
