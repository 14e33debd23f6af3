/** The RFC 7285 services and RFC 8895 update streams, independent of any HTTP library. */
package com.sowatch.alto.service;
