# shellcheck shell=bash
# Sourced by bin/intervalkv. The heap size must be known before the JVM starts.

# Prints the value of --memory-mib in the arguments of the server command, or else in the file of
# their --config. Prints nothing for an absent or invalid value, which the server reports itself.
find_memory_mebibytes() {
  local argument previous="" value="" config_file=""
  for argument in "$@"; do
    case "$previous=$argument" in
      --memory-mib=*) value=$argument ;;
      --config=*) config_file=$argument ;;
    esac
    previous=""
    case "$argument" in
      --memory-mib=*) value=${argument#*=} ;;
      --config=*) config_file=${argument#*=} ;;
      --memory-mib | --config) previous=$argument ;;
    esac
  done
  # A pipe can be read only once.
  if [[ -z "$value" && -f "$config_file" && -r "$config_file" ]]; then
    value=$(LC_ALL=C tr '\r' '\n' <"$config_file" |
      LC_ALL=C sed -n -E 's/^[^[:graph:]]*memory-mib[[:space:]:=]+([0-9]+)[[:space:]]*$/\1/p' | tail -n 1)
  fi
  if [[ "$value" =~ ^[1-9][0-9]{2,6}$ ]]; then printf '%s\n' "$value"; fi
}

# Prints the JVM option that limits the heap, for the arguments of the server command. The node
# listens only after its cores have mapped the whole heap, so the default is limited per core.
format_heap_option() {
  local memory_mebibytes core_count
  memory_mebibytes=$(find_memory_mebibytes "$@")
  if [[ -n "$memory_mebibytes" ]]; then
    echo "-Xmx$((memory_mebibytes / 2))m"
  else
    # nproc respects the CPU affinity, but also these variables.
    core_count=$(env -u OMP_NUM_THREADS -u OMP_THREAD_LIMIT nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
    echo "-XX:ErgoHeapSizeLimit=$((2 * core_count))g"
  fi
}
