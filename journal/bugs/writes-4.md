# writes-4: a plain DELETE that the network delayed deleted a later title

Status: fixed

Found by a model that tried to break the write guards. The client timed out during packet loss and closed. TCP delivered the request, followed by its FIN, after the name had a new title.

**Cause.** A request without headers was dated by its arrival, unless the tracker had paused.

**Fix.** The tracker waits 20 ms, and if the client has closed, takes the revision of 5 minutes ago as the base. Refusing all such requests would break clients that close their half and then read the response.

**Cost.** 20 ms for each write without headers. Such a half-closing client gets 503 for a subject that changed within 5 minutes.

**Test.** `AdminWriteTest.delayedRequestOfAClientThatHasClosedDoesNotDeleteALaterTitle`. Its first version passed without the fix, because the title was newer than the tracker's last sample; with a wait, it fails without it. The reproduction held in 3 of 3 runs.
