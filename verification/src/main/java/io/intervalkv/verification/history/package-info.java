/** The events of a record and its file format: all that the load and the checks share. */
package io.intervalkv.verification.history;
