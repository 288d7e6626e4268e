#!/usr/bin/env bash
# Lints the Python files, and type-checks those that are not tests. Files in older-python.txt predate both checks, and are left alone.
set -euo pipefail
cd "$(dirname "$0")/.."
venv=${CARGO_TARGET_DIR:-target}/tools/python-lints
wanted="ruff==0.17.9 mypy==2.5.0 $(cat checker/requirements.txt | tr '\n' ' ')"
if [[ $(cat "$venv/installed" 2>/dev/null) != "$wanted" ]]; then
    python3 -m venv "$venv"
    # shellcheck disable=SC2086
    "$venv/bin/pip" install --quiet --disable-pip-version-check $wanted
    echo "$wanted" >"$venv/installed"
fi

mapfile -t files < <(find bench checker scripts tests verifier \( -name .venv -o -name node_modules \) -prune -o -name '*.py' -print |
    grep -vxFf scripts/older-python.txt | sort)
((${#files[@]})) || exit 0
"$venv/bin/ruff" check --no-cache --isolated --line-length 160 --select E,F,B,I "${files[@]}"

# Each folder at the top is a root of its own for imports. Older modules have no types, so calls into them are allowed.
for root in bench checker scripts verifier; do
    mapfile -t sources < <(printf '%s\n' "${files[@]}" | sed -n "\,/tests/,d; s,^$root/,,p")
    ((${#sources[@]})) || continue
    mypy=$(realpath "$venv")/bin/mypy
    (cd "$root" && "$mypy" --strict --allow-untyped-calls --follow-imports silent --cache-dir /dev/null "${sources[@]}")
done
