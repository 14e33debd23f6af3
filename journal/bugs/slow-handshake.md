# slow-handshake: two browsers whose handshake is slow share nothing

Status: open

Found by a model [reviewing the repeated pairings](../restored-checks.md) of the browsers' tests. In two failed pairings on a busy machine, the viewer's list named the peer, no transfer from it began, and about 4 s later the list named the server.

**Cause**, from reading. A WebRTC handshake gets 2.5 s beyond its rendezvous. The viewer then reports `NO_PATH`, and the pair is avoided for 10 minutes. The viewer plays from other sources, so this costs only delivery.
No fix was tried. A longer timeout would delay the next source of every pair that cannot connect.

**Test.** "still gets nothing from a peer if their handshake takes 6 s" in `web/test/browsers.test.js` shows it, and fails once it is fixed. Without the delay, that viewer got 1 MB from the peer.
