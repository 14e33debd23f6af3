# viewer-start-errors: two wrong errors at a viewer's start

Status: fixed

Found by a model testing the SDK and `watch`. Neither affected playback.

| Symptom | Cause | Fix and test |
|---|---|---|
| 9 of 600 restarts on a fixed port logged a `NullPointerException` | The reply to the previous process came before any title was open | It is ignored. `ViewerCloseTest.replyToThePreviousProcessIsIgnored` fails without that |
| An interrupted start threw a plain `IOException` | `HttpAccountClient` wrapped the exception | It passes through. `HttpAccountClientTest.interruptedRequestThrowsInterruptedIoException` failed without that |
