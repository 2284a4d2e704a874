# shellcheck shell=bash
# Sourced by the scripts in bin/ and .ci/.

# A script that compiles nothing may set this to java, which a runtime without a compiler has.
required_java_tool=javac

# Succeeds if the directory $1 is a JDK 25. It reads the release file, because starting a JVM for
# each candidate would slow down every command.
is_jdk_25() {
  [[ -x "$1/bin/java" && -x "$1/bin/$required_java_tool" ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

# Prints the home directory of the first JDK 25 that it finds, or fails.
find_jdk_25() {
  local candidate java_path candidates=()
  if [[ -n "${INTERVALKV_JAVA_HOME:-}" ]]; then
    candidates=("$INTERVALKV_JAVA_HOME")
  else
    candidates=("${JAVA_HOME:-}")
    while IFS= read -r java_path; do
      java_path=$(readlink -f "$java_path")
      candidates+=("${java_path%/bin/java}")
    done < <(type -aP java)
    candidates+=(/usr/lib/jvm/* "${SDKMAN_DIR:-${HOME:-}/.sdkman}"/candidates/java/*)
    if [[ -x /usr/libexec/java_home ]]; then
      candidates+=("$(/usr/libexec/java_home -v 25 2>/dev/null || true)")
    fi
  fi
  for candidate in "${candidates[@]}"; do
    if [[ -n "$candidate" ]] && is_jdk_25 "$candidate"; then
      printf '%s\n' "$candidate"
      return 0
    fi
  done
  return 1
}

# Exports JAVA_HOME and MAVEN_OPTS, or exits with the code for "other error" and says what to install.
select_jdk_25() {
  local searched="JAVA_HOME, PATH, /usr/lib/jvm or SDKMAN"
  if ! JAVA_HOME=$(find_jdk_25); then
    [[ -z "${INTERVALKV_JAVA_HOME:-}" ]] || searched="INTERVALKV_JAVA_HOME=$INTERVALKV_JAVA_HOME"
    echo "intervalkv: no JDK 25 found in $searched. Install JDK 25 (the package openjdk-25-jdk," \
      "'sdk install java 25-tem', or https://adoptium.net) and set JAVA_HOME to it." >&2
    exit 3
  fi
  export JAVA_HOME
  # Maven's own libraries would otherwise cause warnings on JDK 25.
  export MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}"
}
