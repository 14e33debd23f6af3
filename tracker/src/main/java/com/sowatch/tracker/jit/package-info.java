/** What a tracker does about the just-in-time compiler. */
package com.sowatch.tracker.jit;
