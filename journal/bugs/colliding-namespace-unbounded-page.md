# A page of one namespace read all rows of another with the same hash

**Found by** a reader of the code.

**Cause.** Namespaces with one 32-bit hash share a range. A cursor is a key of its own namespace, so a page could not end among the rows of the other,
and beside enough of them each attempt timed out at the same cursor.

**Fix.** The other namespace's keys count toward the page, and each of its partitions is skipped with one seek. A page without a key of its own
namespace ends at an absent one, which is found by its hash position. No format changes.

**Tests.** `boundsThePageOfANamespaceWhoseHashCollides`, which was expected to fail, and `enumeratesInBoundedPagesBesideManyPartitionsOfACollidingNamespace`
in `DeletedRangeTest`.

**Cost.** None for namespaces with a hash of their own.
