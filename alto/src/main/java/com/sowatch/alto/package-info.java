/** ALTO network and cost maps: parsing, versions, patches and the RFC 7285 services. */
package com.sowatch.alto;
