# shellcheck shell=bash
# Sourced by the release scripts, after they have changed to the repository's root.

# Runs Maven with the directory $1 as its local repository. Maven only reads the user's own one,
# where a release's artifacts would be picked up by later builds.
run_isolated_maven() {
  ./mvnw --batch-mode --quiet "-Dmaven.repo.local=$1" "-Dmaven.repo.local.tail=$HOME/.m2/repository" \
    "${@:2}"
}
