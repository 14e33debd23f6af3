# slow-founding: `cluster init --from` says that nothing was changed after it has restored

Status: fixed

Seen once, in `restore/publish_before_restore_blocks_restore` with three trackers on one core of a busy machine. The command exited with 1 and "the cluster is already initialized, and nothing was changed". A tracker had logged "founded the cluster from a backup" 26 s earlier.

**Cause, from the logs and the code.** The control group needed 24 s to take over 10,000 titles, and `ClusterFounder` answers 503 after 20 s. `FoundingClient` then repeats the request, which succeeds only until the first admin write. A waiting `publish` came first.
The message advises moving the data directories aside, which would drop that write.

**Fix.** The client keeps one request id across its repetitions, and the founding stores it. A repetition with that id succeeds whatever has been written since.
A new command with the same backup is still refused after a write, but its message says that the cluster was founded from this backup. A longer timeout would only have made the bug rarer.

**Test.** `ClusterInitTest.retryOfTheFoundingRequestSucceedsAfterAnotherWrite` repeats the request after a write, as the client does after a timeout. Without the fix it gets 409.
