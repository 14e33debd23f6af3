/** Streaming readers and writers of ALTO maps, merge patches and JSON patches. */
package com.sowatch.alto.json;
