/** Hides the latency of main memory. */
package com.sowatch.lab.memory;
