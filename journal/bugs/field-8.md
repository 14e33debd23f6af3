# field-8: a server copies from another ISP beside an idle server in its own PID

Status: fixed

Found by a model testing deployments. A new server took 40% of its bytes from an ISP at 100 times the cost. Viewers' descriptors had the same order.

**Cause.** `DescriptorServers` rotated through all of a site's servers, and skipped the site for that round if the pick lacked the title. The copier itself was such a pick.

**Fix.** It selects each site's holders first, and rotates through those.

**Cost.** A query checks every server, where it could stop at 512. That was not measured.

**Test.** `ShardEndpointTest.nearestSiteIsFirstAlthoughSomeOfItsServersLackTheTitle` fails without the fix. On real processes, 0% of the bytes came from the other ISP.
