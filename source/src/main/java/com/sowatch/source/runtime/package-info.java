/** The clock and the threads that run the I/O-free agents in a real process. */
package com.sowatch.source.runtime;
