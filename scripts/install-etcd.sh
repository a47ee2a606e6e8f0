#!/bin/sh
# Provide a supported etcd as .tools/bin/etcd without root. The sources, in order: the binary on PATH, a package from
# the configured Debian mirror, and the etcd project's release archive.
set -eu

DEBIAN_SUITES="forky sid"
DEBIAN_KEYRING=/usr/share/keyrings/debian-archive-keyring.gpg
RELEASE=v3.5.36
RELEASE_URL="${ETCD_RELEASE_URL:-https://github.com/etcd-io/etcd/releases/download/$RELEASE}"

target="$(cd "$(dirname "$0")/.." && pwd)/.tools/bin/etcd"

# Succeed if the binary $1 runs and has a version that src/volary/store/supervisor/binary.py accepts.
is_supported() {
    "$1" --version 2>/dev/null | awk -F '[ .]' '
        /^etcd Version: / { supported = $3 == 3 && (($4 == 5 && $5 >= 28) || ($4 == 6 && $5 >= 9)) }
        END { exit !supported }'
}

# Replace the target with the file $1 in one rename, and only if $1 is supported.
install_binary() {
    is_supported "$1" && mv -f "$1" "$target.new" && mv -f "$target.new" "$target"
}

link_system_binary() {
    for directory in $(echo "$PATH" | tr ':' ' '); do
        is_supported "$directory/etcd" && ln -s "$(realpath "$directory/etcd")" link && install_binary link && return
    done
    return 1
}

# Run apt-get with private sources and package lists, which needs no root and leaves the system's unchanged.
run_apt() {
    apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- \
        -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)" "$@"
}

# The binary of a later suite needs only glibc 2.34.
unpack_debian_package() {
    [ -r "$DEBIAN_KEYRING" ] || return 1
    codename="$(. /etc/os-release && echo "${VERSION_CODENAME:-}")"
    mirror="$(apt-get update --print-uris | sed -En "s#^'(.*)/dists/($codename|stable)/InRelease'.*#\1#p" |
        grep -Em 1 '/debian(\.list)?$')" || return 1
    mkdir -p lists/partial cache/archives/partial
    for suite in $DEBIAN_SUITES; do
        echo "deb [signed-by=$DEBIAN_KEYRING target=Packages] $mirror $suite main" >sources.list
        rm -f etcd-server_*.deb
        run_apt update && run_apt download etcd-server && dpkg-deb --extract etcd-server_*.deb "$suite" &&
            install_binary "$suite/usr/bin/etcd" && return
    done
    return 1
}

unpack_release_archive() {
    name="etcd-$RELEASE-linux-$(uname -m | sed 's/x86_64/amd64/; s/aarch64/arm64/')"
    curl --fail --silent --show-error --location --connect-timeout 10 --remote-name-all \
        "$RELEASE_URL/$name.tar.gz" "$RELEASE_URL/SHA256SUMS" &&
        sha256sum --check --quiet --ignore-missing SHA256SUMS &&
        tar --extract --no-same-owner --file "$name.tar.gz" && install_binary "$name/etcd"
}

if ! is_supported "$target"; then
    mkdir -p "$(dirname "$target")"
    work_directory="$(mktemp -d "$target.XXXXXX")"
    trap 'rm -rf "$work_directory"' EXIT
    cd "$work_directory"
    if ! { link_system_binary || unpack_debian_package || unpack_release_archive; }; then
        echo "install-etcd: no source provides etcd 3.5.28+ or 3.6.9+. Put one on PATH and run this script again." >&2
        exit 1
    fi
fi
echo "$target: $("$target" --version | head -n 1)"
