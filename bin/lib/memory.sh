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

# Prints the usable cores: those of the CPU affinity, or the CPU quota of a container, rounded up as
# the JVM does. $1 is the mount point of the control groups, of version 2 or 1.
count_cores() {
  local core_count quota="" period=""
  # nproc respects the CPU affinity, but also these variables.
  core_count=$(env -u OMP_NUM_THREADS -u OMP_THREAD_LIMIT nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
  read -r quota period < <(cat "$1/cpu.max" "$1"/cpu/cpu.cfs_{quota,period}_us 2>/dev/null | tr '\n' ' ') || true
  if [[ "$quota $period" =~ ^[1-9][0-9]*\ [1-9][0-9]*$ ]] && ((quota < core_count * period)); then
    core_count=$(((quota + period - 1) / period))
  fi
  echo "$core_count"
}

# Prints the JVM option that limits the heap, for the arguments of the server command. The node
# listens only after its cores have mapped the whole heap, so the default is limited per core.
format_heap_option() {
  local memory_mebibytes
  memory_mebibytes=$(find_memory_mebibytes "$@")
  if [[ -n "$memory_mebibytes" ]]; then
    echo "-Xmx$((memory_mebibytes / 2))m"
  else
    echo "-XX:ErgoHeapSizeLimit=$((2 * $(count_cores /sys/fs/cgroup)))g"
  fi
}
