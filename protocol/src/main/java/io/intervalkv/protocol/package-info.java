/** Keys, ids, limits and the decision function, which clients and nodes share. */
package io.intervalkv.protocol;
