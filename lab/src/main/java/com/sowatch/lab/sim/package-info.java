/** The lab's {@code sim} mode: host groups and simulated trackers in virtual time. */
package com.sowatch.lab.sim;
