# lists-1: NO_SOURCE beside a server whose idle slots another shard held

Status: fixed

Found by a model testing the lists, as a new trigger of [core-2](core-2.md). Of two servers in one group, the first was full and had 40 waiting viewers. The second had another title and 4 free slots.
A viewer of that title was refused 45 times in 45 s.

**Cause.** Unmet demand was credited to every server of an exhausted site, also to one without the title. With fewer idle slots than shards, that server gave them all to the shard with the most demand.

**Fix.** Only a server that more budget would make usable is credited. The sibling needs no false credit: a shard with many grants outweighs one waiting viewer. So a server with few idle slots
now gives one to each shard that shows a demand, if it has as many.

**Tests.** `ShardAnswerTest.unmetDemandSkipsServersThatMoreBudgetWouldNotMakeUsable` and `SlotAllocatorTest.serverWithFewIdleSlotsGivesOneToEachShardWithADemand`. The reproduction had a list after 1 s.
