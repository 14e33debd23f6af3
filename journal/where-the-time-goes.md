# Where the time goes at full size

## Questions for separate machines
On one machine of 32 cores, the generator of 2M viewers lags, so [no run has been valid](protocol-viewers.md#emulated-transfers). One machine also has no power loss, and no network between the trackers.

1. With 2M viewers on six trackers of 8 cores, an MTU of 1,500 and real delay, where do the trackers' CPU and a request's time go?
2. Does `zone-faults` meet the gate there, with real power losses?
3. What breaks first under more load, one very hot title, and a crowd during a failover?
4. Do 30 trackers carry 10M viewers at 80% of the viewers a core of 2M?

The smallest cluster for the first three is the six trackers and 16 generators of 6 vCPUs, 144 in all.

After the first runs: does the [send throttle](send-throttle.md) end the collapse on real machines? Generators were lost to steal, so there are now 24 of 8 vCPUs.
