/** UDP sockets and an event loop on Linux's system calls, which allocate nothing for a datagram. */
package com.sowatch.tracker.udp;
