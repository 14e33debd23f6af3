/** The division of a tracker's heap among its parts. */
package com.sowatch.tracker.heap;
