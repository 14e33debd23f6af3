/** Coarse models of the sessions that filled the devices' caches before a run. */
package com.sowatch.lab.history;
