/** Simulated viewers and servers, and the transfers between them, in virtual or in real time. */
package com.sowatch.lab.network;
