# core-11: NO_SOURCE although a free window fits

Status: fixed

Found by a model testing the trackers. After a viewer had taken a whole slot of a server, 20 of 20 requests for 18 of its 46 free cells were refused.

**Cause.** A source stores the size of its latest window, and counts shorter runs as not free. That filter applied one viewer's size to all.

**Fix.** For servers, each request's own size decides. Peers keep the filter, since it decides whether they are in the index at all: a viewer with smaller pieces can miss a peer's last short run, and gets another source.

**Test.** `ShardAnswerTest.freeWindowIsGrantedAfterAWholeSlot`. It fails on ec8b68cd.
