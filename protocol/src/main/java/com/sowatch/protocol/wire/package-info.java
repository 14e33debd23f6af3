/** Sealed datagrams, as docs/protocol.md specifies them. */
package com.sowatch.protocol.wire;
