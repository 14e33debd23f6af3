/** Bounded reads from HTTP servers outside Sowatch, for publishers, servers and viewers. */
package com.sowatch.source.origin;
