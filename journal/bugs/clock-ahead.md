# clock-ahead: a server with a wrong clock refuses every viewer and reports ready

Status: fixed

A server whose clock was 2 hours ahead took every pass for expired, and logged nothing. One that was behind accepted expired passes. An account service that was behind issued expired credentials, and one that was ahead issued passes for longer than an hour.

**Cause.** Each process judged expiries by its own wall clock.

**Fix.** `TrackerClock` takes the time from the `Date` header of the admin API's responses, refusals included, and advances it with the monotonic clock. At its start, every 5 minutes, and when a response disagrees by over 5 s, the process asks every tracker and uses the median; its own clock breaks a tie. It warns, and exports the offset.

| Other option | Why not |
|---|---|
| Become unready | The server could serve, and viewers' descriptors would still name it |
| Follow the one tracker that is polled | One wrong tracker would spread its error to a third of the servers |
| Ask the others only after a disagreement | The first version. `WrongClockTest` failed when the polled tracker shared the host's error |
| Infer the time from passes | It gives no upper bound, and an issuer's long expiry would move the clock |
| Store the offset across restarts | It is wrong once the operator has corrected the clock |

**Limits.** Until a tracker has answered, a process has only its own clock; a server is not ready then. TLS still uses the host's clock, so a server for which the trackers' certificates are invalid stays unready, and `/readyz` gives its time and the error. A tracker judges credentials and passes by its own clock.

**Tests.** `WrongClockTest` fails for both roles and both directions if responses' dates are ignored. `TrackerClockTest` covers the vote, pauses and steps. `field/wrong_clocks_do_not_stop_playback` shifts real processes' clocks under TLS; dc6fd203 issues no descriptor in it.
