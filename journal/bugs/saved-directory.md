# saved-directory: the SDK's example saved an HLS title as a file that no player opens

Status: fixed

Found by a model following the SDK's page. `SaveTitle` exited with 0, and wrote the title's concatenated pieces.

**Cause.** Only the gateway knew that a file is a head in the manifest followed by a range of the pieces.

**Fix.** That logic moved to `TitleFiles`, which the gateway and the example both use. `openChannel` still returns the pieces, since released programs read HLS titles through it with the manifest's index.

**Test.** `EmbeddedSdkTest.exampleSavesHlsAndDashAsADirectoryThatFfprobeOpens` compares every file, on Java 17. It fails with the earlier example.
