# A review of the checks that changed with explicit founding

**Problem.** Replacing merges with explicit founding deleted or rewrote about 4,500 lines of tests, and the bug reproductions moved to a new harness. An author who changes both a mechanism and its test can weaken the test without noticing.
The reviewer wrote none of these changes. A replacement had to keep the old faults, and be as strict about what is still promised: every acknowledged write is present or reported as diverged, no withdrawn title plays on a follower that knew, and no file is destroyed.

**Method.** Every diff since dc6fd203 that removes a line from a Java test, the lab's checker or a baseline was read. Deleted classes were compared with their successors by test name, and by body where no successor was evident.
The replaced system tests were read beside their originals. For the 151 ported scripts, a program listed the numeric literals that an original had and its port lacked.

## Weaker

| Check | What was lost | Outcome |
|---|---|---|
| `ControlBackupTest` | Six of its 35 tests were not about merging, and had no successor: the routing version after a restore with a slow clock, soon after a recovery and within one hour; a replaced title's retention; a name with 1,500 titles; the skipped block of ids | Restored as `FirstTableTest`, which passes. It fails if a restore ignores the backup's routing version |
| `RestoreStagingTest.restoreKeepsABackupInTheDataDirectory` | It ignored the command's result, so it passed if the backup never reached the tracker | It now requires the tracker's refusal, which follows the staging |
| `CatalogueMigrationTest.deletionOfARenumberedTitleIsReportedAgainstItsFirstId` | A later fix dropped its assertion that the import withdraws the deleted content. With that line back, the test failed | The import was fixed, and the assertion is back |
| `DivergenceModelTest` | Its oracle came to excuse a lost write to any title with 16 writes, also those from before the loss | It now excuses only 16 writes since, the limit in `docs/guarantees.md`. 100 seeds pass |

## Deleted with their mechanism

| Check | Successor | Verdict |
|---|---|---|
| The rest of `ControlBackupTest`, `ReusedIdsTest`, `ConcurrentReturnsTest` | `DivergenceTest`, `CataloguePollTest`, `RegistrationHoldTest` | As strict. The same losses now end in a report or a conflict instead of a merge |
| `RestoreModelTest` | `DivergenceModelTest`, `LostHistoryTest` | As strict for the new promise. A forced recovery is modelled as a new epoch |
| `MixedReleaseRestoreTest`, `PolicyMirrorTest` | `CatalogueMigrationTest`, `ThirdReleaseDataTest` | As strict for stored data. Processes older than dc6fd203 are no longer supported |
| `ReturnedRecordsTest`, three tests of `ReusedNameTest`, `TitleLifecycleTest.catalogueTakesBackOnlyItsOwnRecordsAndNoOlderOnes` | `DivergedRecordsTest`, `DivergedCatalogueTest` | As strict |
| `SecondFoundingTest`, `LayoutMergerTest`, `FoundingIdCollisionTest`, `FoundingMergerTest`, `DiscardedDataTest`, `InterruptedRejoinTest`, five tests of `MembershipFaultTest` | `ClusterInitTest`, `SeedsTest`, `control/empty_founders_fork_catalogue` | As strict. Emptied founders meet the same faults, and now acknowledge nothing |
| `VersionTimeTest` | `LostVersionsTest` | Stricter: it adds a rollback and a stopped follower |
| `ColdStartTest.rollbackThatLostMoreIdsThanTheGapReusesNone`, an expected failure | `DivergenceTest.rollbackThatLostMoreIdsThanTheGapIsReported` | The promise changed: an id may be reused, and the loss is reported |
| `PlainWriteTest`, `AdminWriteTest.delayedRequestOfAClientThatHasClosedDoesNotDeleteALaterTitle`, `GuardedWriteTest.requestThatIsReadAfterAPauseHasTheRevisionFromBeforeIt` | `OpenApiChecker` requires 428 of every write without headers | Stricter |
| `MapFollowTest.followerCannotOverwriteAPushIfItsSessionWasNotEnded` | None | Acceptable: only an unsupported release left that state |
| `TitleCopierTest.retainedFileIsDeletedAfterSevenDays`, `TitleSynchronizerTest.deletionCoversTheFilesOfBothIds` | `retainedFileOutlastsItsExpiryAndReturnsWithItsContent`; none | Acceptable: both required that files are deleted, and keeping them loses nothing |
| `CatalogueFollowerTest.forgetsTheRecordsThatAnotherClusterRejects`, `supersededDeletionIsNotReturnedAfterTheNextLoss`, `LocationOutageTest.lostTitleDoesNotTakeTheNameIfItsYieldingWasMissed` | `DivergedRecordsTest`, three new tests of `LocationOutageTest` | As strict |

## Changed

| Check | Verdict |
|---|---|
| `DeadlineMonitorTest`, `StarvationMonitorTest`, `SlowPathTest`, `TestViewer` | As strict. `TransferPolicyTest` and `StarvedTransferTest` keep every input and expected time |
| `RecoveryTest.soleSurvivorRestartsWithoutOperator` | Reversed on purpose, to fix K3: the restart now needs the operator. The changelog says so |
| `ReleasedFeedTest.versionKeepsItsCombinedCosts`, `ReleasedDataTest`, `SecondReleaseDataTest` | As strict. The same maps are compared, under the next version |
| `ServerOperationTest` | As strict. `undoneWithdrawalDoesNotGiveTheNameToAReplacedTitle` accepts a second answer, but still rejects the replaced title |
| `AdminWriteTest`, `AdminWriteRunner`, `ModelClient`, `Workloads`, `StaleTrackerWriteTest`, `ControlFailureTest`, `MembershipFaultTest` | As strict. The headers are fetched before the fault, and `plain-write-delay` is no longer an expected failure |
| `RestoreTest`, `MapWriteTest`, `DiskFailureTest`, `StoredDataTest`, `TitleLifecycleTest`, `ReportQueueTest`, `OpenApiTest` | As strict, with `init --from` and reports instead of `restore` and returns |
| `TitleSynchronizerTest`, `TitleCopierTest`, `WithdrawalProbeTest`, `WithdrawalFallbackTest`, `TlsSeedTest`, `EmbeddedSdkTest`, `PlayerGatewayTest`, `HttpsExchangeTest`, `BrokenSystemTest` | As strict, with added cases |
| `TitleSourceTest`, `HttpAccountClientTest`, `AdvertisedAddressTest`, `DeliveryTest` | They expect changed behavior: a key server's URL, a refused viewer, a redacted URL, and a new file |
| `ShardRetentionTest`, `LinkProbeTest`, `NodeAnnouncerTest` | As strict, without the cases of older processes |
| `DivergenceTest`, `CatalogueMigrationTest`, `DivergedRecordsTest`, after the testers' finds | As strict about states. They expect other advice, since no printed command deletes a title or ends a withdrawal |
| The demo | As strict. Its first viewer has an id pass, since the corrupt peer would refuse a ticket for the real content |
| `DatagramReplayerTest`, `SourceRatesTest` | As strict. They follow changes of the lab: exchanges over HTTPS are not replayed, and a source's rate ends before its session |
| The lab's recorders and `BaselineViewer` | Unchanged for full viewers. A protocol viewer's bytes and lateness are not checked, by design |
| `AdminApiTest`, `CandidateRelayTest`, `CertificateValidityTest`, `CopyPassTest`, `DataPlaneTest`, `DirectPathTest`, `DrainCompletionTest`, `HungFileTest`, `LocationCacheTest`, `RecoveryRuleTest`, `ShardRankingTest`, `StaleAccountServiceTest`, `TicketAndPassTest`, `TrackerOutageTest`, `TransportTest`, `VoteConfirmationTest` | Only signatures, comments or `--wait=0` |

## System tests

| Test | Verdict |
|---|---|
| `restore/publish_before_restore_blocks_restore`, `returned_record_undoes_withdrawal`, `recovery_reuses_title_id`, `catalogue/server_reports_foreign_title_file` | Stricter: the same faults and waits, and now also the report, the state after the decision, and the files |
| `restore/upgrade_loses_admin_writes` | Stricter. As before, a refused write counts for nothing, so the eight writes to mixed versions prove little if all are refused |
| `maps/restore_stops_following` | As strict as is possible. The race that it was written for needs a restore into a running cluster, which no longer exists |
| `restore/recovery_drops_write_on_running_trackers`, `control/empty_founders_fork_catalogue`, `catalogue/server_carries_deletion_between_clusters`, `delayed_delete_destroys_new_title`, `maps/paused_tracker_replays_policy`, `paused_tracker_replays_push` | Read in full. As strict |
| `field/tracker_clock_ahead_reports_ready` | A stricter assertion, with another fault: the clock is wrong from a restart on. A founding beside a wrong clock is no longer tested |
| `divergence/random_histories` and the other former expected failures | They must now pass, with unchanged assertions except for the clock test above |
| Every changed `seconds` | It orders the tests and sets the runner's timeout. No assertion reads it |
| The other ports | Every script has one. The missing literals are ports, status codes, buffer sizes, unused code or code that moved to the harness. That comparison finds a number that is gone, but not changed logic |

**What no check covers.** The deleted merge also kept the policy and the maps of two foundings. Followers hold neither, so a restore or a rollback of all disks loses those written since, unreported unless a tracker still has a later copy. The backup timer is the only protection.
