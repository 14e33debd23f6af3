# The viewer's logic in JavaScript

## Problem
Browsers need the viewer's logic, and a port would duplicate 10,000 lines of scheduling. The logic did no I/O, but shared its jars with Netty and Jackson, and nothing kept it compilable.

## Modules
| Option | Result |
|---|---|
| One module with the logic and the message records | Trackers would depend on the viewer's logic, since they need the records |
| `messages`, and `agent` above it | Chosen. `agent` also has the server's logic, which shares the tracker links |

The moved packages kept their names. At first that left `com.sowatch.protocol` in two jars, which the module path refuses, so the JSON, URL and file helpers moved to `protocol.io`, and `Track` joined the records. The records' Jackson annotations became `OptionalField`, which `protocol` teaches Jackson to read.
`Endpoint` is part of the SDK's API, so its four conversions from and to `java.net` stay. `PortabilityTest` allows no other use of `java.net`, and no call of those four.

## The check
`agent-js` compiles `TraceScenario` with TeaVM 0.16: 71 kB gzipped, with the scenario. Its 24 seeds give about 66,000 lines, which must be equal on the JVM and on Node.
The trackers are scripted. Compiling the real shard would test more, but would bind its data structures to TeaVM's library.

| What went wrong | Lesson |
|---|---|
| `StringJoiner` is missing from TeaVM's library | The architecture test checks packages. Only the compiler checks classes, and only in code that the scenario reaches |
| The traces differed after 6,016 lines | The libraries implement `nextInt(origin, bound)` differently. A seeded generator must define every draw |
| One `String.split` made the output 111 kB | It links the regular expression engine |

The binary codecs are still in `protocol`, beside the cryptography. A prototype compiled them from there, but the trace does not cover them.
