# service-variables, empty-asn, event-order, no-break-space: ordinary input was refused

Status: fixed

| Id | Cause | Fix, and what was rejected |
|---|---|---|
| service-variables | Kubernetes sets `SOWATCH_TRACKER_SERVICE_HOST` and others for a Service of that name, and an unknown variable stops the start | Variables of Kubernetes' forms are dropped. `..._PORT` counts only with a value such as `tcp://`, so a mistyped setting still fails. Ignoring all unknown variables would hide typing errors |
| empty-asn | Every requested cell had to be filled | An empty cell in a column of AS numbers counts as AS 0. A truncated row, or an empty cell among ISP names, is still an error |
| event-order | An event's data is streamed, since it can be a gigabyte, so its type had to come first | Data before the type is buffered, up to 16 MiB |
| no-break-space | YAML treats U+00A0 as text | A syntax error also names the first such character and its line. Replacing it would alter quoted text |

The new cases in `ConfigLoaderTest`, `PrefixImporterTest` and `EventStreamReaderTest` each failed before the fix.

Rechecked in 0.4.0 with the real programs: service-variables and empty-asn by their system tests, no-break-space by `--print-config`, and the version in `--version`, `status` and the metrics.
For [unmapped-peers](unmapped-peers.md), a `watch` outside the map got 24 of 40 MB from a peer, and none once every ISP was disabled. event-order and K19 were rechecked only by their unit tests.
