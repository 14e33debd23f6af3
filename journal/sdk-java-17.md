# The SDK on Java 17 without JVM options

## Problem
The SDK needed Java 25 and `--add-opens`, which an application cannot impose on its users.

The language level was cheap: unnamed variables, sequenced collections, `Math.clamp`, two virtual threads and `BodyHandlers.limiting`. Nettle's binding moved to the tracker.
The option came from Agrona, whose buffers all call `jdk.internal.misc.Unsafe`, and which the generated SBE codecs name.

| Option | Verdict |
|---|---|
| Agrona 1.x, on `sun.misc.Unsafe` | Not tried: that warns on Java 25, and is to be removed |
| Rewrite the imports in the generated sources | Not tried: a build step that depends on the generator's text |
| Subclass `ExpandableArrayBuffer` | Its constructor reads an offset from `Unsafe` |
| **Subclass `AbstractMutableDirectBuffer` over a `ByteBuffer`** | Ten accessors. Trackers use it too, so there is one path |

A new field type in the schema would reach an inherited accessor, and fail only for embedders. So the tests of `protocol`, which round-trip every message, run without options.
`EmbeddedSdkTest` checks that pieces came by assignment, because a viewer that cannot seal a datagram still plays.
