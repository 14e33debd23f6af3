# viewer-10: a seek during a search excluded servers

Status: fixed

Found by a model testing the SDK and `watch`. The read failed after 60 s beside a free server.

**Cause.** The seek started a direct transfer whose failure replaced the running search. That search's requests stayed open in the shared schedule.

**Fix.** A job with a search is no start piece, and a new search ends the previous one.

**Test.** `TrackerOutageTest.seekDuringASearchExcludesNoServer` failed without the fix. In the script, 8 reads ended within 0.8 s of the server's return.
