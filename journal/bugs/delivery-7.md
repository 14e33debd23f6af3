# delivery-7: the account service's withdrawal probe fails open, and calls a live name withdrawn

Status: fixed

Found by a model testing the fixes of titles and servers. Both were faults in the fix of [K22](K22.md). With one of two servers paused and 100 active titles, 3 of 5 withdrawn titles got a pass. And a name whose cached title had been replaced and deleted got 410.

**Cause.** Each probe opened its own connections, so only 16 could run, and a silent server held each for 3 s. That allowed about 5 titles a second. A server's 410 did not say whether the title was withdrawn or deleted.

**Fix.** Probes share connections, because all titles prefer the same servers for 10 s. Up to 256 run at once, only one of them asks a server that has been silent, and the first 410 answers the request. A server's 410 says if the title is deleted, and a request by name then gets 503, since the name may have a successor.

**Limit.** A request whose probe gets no answer within 500 ms uses the previous result. In 1 of 20 starts the tester saw a restarted service grant a withdrawn title, probably because its first probe took longer. Until one probe has completed, requests now wait for the whole 3 s.

**Test.** `WithdrawalProbeTest` fails with 16 permits, and without the longer first wait. On real processes, 15 of 15 requests for withdrawn titles got 410.
