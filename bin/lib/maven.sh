# shellcheck shell=bash
# Sourced by the launcher and the release scripts, after they have changed to the repository's root.

# Runs Maven with the directory $1 as its local repository. Maven only reads the user's own one,
# where a release's artifacts would be picked up by later builds.
run_isolated_maven() {
  ./mvnw --batch-mode --no-transfer-progress "-Dmaven.repo.local=$1" \
    "-Dmaven.repo.local.tail=$HOME/.m2/repository" "${@:2}"
}

# Prints the Maven option that gives each state of the sources its own version.
format_source_hash_option() {
  local hash
  hash=$(find pom.xml ./*/pom.xml ./*/src/main -type f -exec sha256sum {} + |
    LC_ALL=C sort | sha256sum)
  echo "-Dintervalkv.sourceHash=${hash:0:12}"
}
