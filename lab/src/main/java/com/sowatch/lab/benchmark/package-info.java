/** Benchmarks on real tracker processes. */
package com.sowatch.lab.benchmark;
