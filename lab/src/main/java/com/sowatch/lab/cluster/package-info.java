/**
 * Runs simulated viewers and servers in real time against real tracker processes, on one machine or
 * on many.
 */
package com.sowatch.lab.cluster;
