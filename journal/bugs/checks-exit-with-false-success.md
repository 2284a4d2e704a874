# Checks and waits exited with a false success

**Found by** a tester. SIGTERM during `server --check` gave the exit code 0, and so did `node wait --json` with an output that could not be written.

**Cause.** Every `server` command got the shutdown hook of a service, for which a signal is a clean stop. And the list of commands whose output is their result was incomplete.

**Fix.** `--check` and `--help` start no service. `node wait`, `certificates check`, `verify`, `simulate`, and any command with `--check`, `--verify-only`, `--help` or
`--version` exit with 3 instead of 0 if their output is lost. Commands that change something keep their code.

**Test.** `ExitCodeTest`, of which four cases fail without the fix.
