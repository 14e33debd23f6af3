/** Starts real processes on this machine, for the lab, the demo and multi-process tests. */
package com.sowatch.launcher;
