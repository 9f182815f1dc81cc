# Bash completion for fencevol and fencevol-bench. The candidates come from the program's --help.
# shellcheck shell=bash

_fencevol_list_subcommands() {
    "$@" --help 2>/dev/null | sed -nE '/^Subcommands:/,$ s/^  ([a-z][a-z0-9-]*).*/\1/p'
}

_fencevol_list_options() {
    "$@" --help 2>/dev/null | grep -oE '^  -[^ ]+' | grep -oE -- '--[a-z][a-z0-9-]*'
}

_fencevol_complete() {
    local command=("$1") current_word=$2 word candidates
    for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
        [[ $word == -- ]] && return
        if _fencevol_list_subcommands "${command[@]}" | grep -qxF -- "$word"; then
            command+=("$word")
        fi
    done
    if [[ $current_word == -* ]]; then
        candidates=$(_fencevol_list_options "${command[@]}")
    elif [[ $3 != -c && $3 != --config ]]; then
        candidates=$(_fencevol_list_subcommands "${command[@]}")
    fi
    mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current_word")
}

complete -o default -F _fencevol_complete fencevol fencevol-bench
