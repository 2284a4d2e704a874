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
