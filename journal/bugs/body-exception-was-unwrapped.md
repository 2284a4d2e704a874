# A blocking body's `CompletionException` was replaced by its cause

**Found by** an independent tester. A body joined a future that had failed with an `IOException`. `runTransaction` threw that checked exception, which no `catch` of the caller could name.

**Cause.** The runner unwrapped the exceptions of blocking bodies like those of asynchronous ones, and the wait for the result removes a wrapper too.

**Fix.** A blocking body's exception is rethrown unchanged, also after a fence. A `DatabaseException` inside such a wrapper is still unwrapped, because programs that join their own reads catch that.

**Test.** `BlockingApiTest.rethrowsTheWrapperExceptionOfABodyUnchanged`.
