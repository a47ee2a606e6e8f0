#!/bin/sh
# Provide etcd as .tools/bin/etcd without root: link the one on PATH, else unpack the distribution's package.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"
target="$tools_directory/bin/etcd"

# Succeed if the binary $1 runs and is etcd 3.4.23+, 3.5.6+ or 3.6.
is_supported() {
    "$1" --version 2>/dev/null | awk -F '[ .]' '
        /^etcd Version: / { supported = $3 == 3 && ($4 == 6 || ($4 == 5 && $5 >= 6) || ($4 == 4 && $5 >= 23)) }
        END { exit !supported }'
}

fail() {
    echo "install-etcd: $1. Put etcd 3.4.23+, 3.5.6+ or 3.6 on PATH and run this script again." >&2
    exit 1
}

unpack_package() {
    command -v apt-get >/dev/null || fail "no supported etcd is on PATH and apt-get is absent"
    work_directory="$(mktemp -d)"
    trap 'rm -rf "$work_directory"' EXIT
    cd "$work_directory"
    if ! apt-get -qq download etcd-server 2>/dev/null; then
        # The system's package lists are absent or outdated, and only root can update them: use private lists.
        mkdir -p lists/partial cache/archives/partial
        set -- -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)"
        apt-get "$@" update || echo "install-etcd: some package lists are unavailable" >&2
        apt-get "$@" download etcd-server || fail "the configured apt sources do not provide etcd-server"
    fi
    dpkg-deb --extract etcd-server_*.deb root
    is_supported root/usr/bin/etcd || fail "the distribution's $(echo etcd-server_*.deb) is unsupported"
    rm -f "$target"
    install -m 755 root/usr/bin/etcd "$target"
}

if ! is_supported "$target"; then
    mkdir -p "$tools_directory/bin"
    if system_binary="$(command -v etcd)" && is_supported "$system_binary"; then
        ln -sf "$(realpath "$system_binary")" "$target"
    else
        unpack_package
    fi
fi
echo "$target: $("$target" --version | head -n 1)"
