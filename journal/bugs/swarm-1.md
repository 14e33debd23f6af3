# swarm-1: a renewed and restarted server is useless during a later tracker outage

Status: fixed

Found by a model testing playback. 15 of 15 attempts to open a title failed beside an idle server that had restarted before the outage.

**Cause.** The restart changed the server's TLS key ([guards-4](guards-4.md)), and the account service located a title again only when it was requested. An unrequested title kept the old fingerprint without a time limit.

**Fix.** The key no longer changes. For a server whose key or address does change while trackers run, `LocationCache` applies any answer about that server to all of its titles, and `LocationWarmer` refreshes the oldest locations, from an age of 20 s.

**Test.** `LocationOutageTest.newAddressOfAServerAppliesToAllItsTitles` fails without the fix. On real processes the title opened, and the playing viewer was never blocked.
