/** Circuits through an open peer, between a viewer and a source that cannot connect. */
package com.sowatch.source.relay;
