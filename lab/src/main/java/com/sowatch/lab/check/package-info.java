/**
 * Records what viewers and sources send and receive, scores it, and checks it against the promises.
 * Nothing here reads a tracker's state or calls the shard's or the viewer's logic.
 */
package com.sowatch.lab.check;
