/** QUIC between peers, on the UDP socket of their tracker exchanges. */
package com.sowatch.source.quic;
