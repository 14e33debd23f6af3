/** Scenarios, the simulator, load generators and the promise checker. */
package com.sowatch.lab;
