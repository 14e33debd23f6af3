/**
 * A viewer's decisions, single-threaded and free of I/O, so that the SDK and the simulator run the
 * same code. {@link com.sowatch.client.logic.ViewerAgent} is the entry point.
 */
package com.sowatch.client.logic;
