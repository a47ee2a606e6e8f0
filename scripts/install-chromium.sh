#!/bin/sh
# Provide Chromium as .tools/bin/chromium without root: link the one on PATH, else unpack the distribution's
# package and those of its dependencies that the system lacks. Only the dashboard's test needs it.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"
target="$tools_directory/bin/chromium"

fail() {
    echo "install-chromium: $1. Put chromium on PATH and run this script again." >&2
    exit 1
}

unpack_packages() {
    command -v apt-get >/dev/null || fail "chromium is not on PATH and apt-get is absent"
    work_directory="$(mktemp -d)"
    trap 'rm -rf "$work_directory"' EXIT
    mkdir -p "$work_directory/lists/partial" "$work_directory/cache/archives/partial"
    set -- -qq -o "Dir::State::Lists=$work_directory/lists" -o "Dir::Cache=$work_directory/cache" \
        -o "APT::Sandbox::User=$(id -un)" -o Debug::NoLocking=true
    apt-get "$@" update || echo "install-chromium: some package lists are unavailable" >&2
    apt-get "$@" install --download-only --no-install-recommends chromium fonts-dejavu-core ||
        fail "the configured apt sources do not provide chromium"
    for package in "$work_directory"/cache/archives/*.deb; do
        dpkg-deb --extract "$package" "$tools_directory/chromium"
    done
    cat >"$tools_directory/chromium/fonts.conf" <<'END'
<fontconfig>
  <include ignore_missing="yes">/etc/fonts/fonts.conf</include>
  <dir prefix="relative">usr/share/fonts</dir>
  <cachedir prefix="xdg">fontconfig</cachedir>
</fontconfig>
END
    rm -f "$target"
    cat >"$target" <<'END'
#!/bin/sh
root="$(dirname "$(readlink -f "$0")")/../chromium"
for name in "/usr/lib/$(uname -m)-linux-gnu" "/lib/$(uname -m)-linux-gnu"; do
    LD_LIBRARY_PATH="${LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}$root$name:$root$name/pulseaudio"
done
LD_LIBRARY_PATH="$LD_LIBRARY_PATH" FONTCONFIG_FILE="$root/fonts.conf" exec "$root/usr/lib/chromium/chromium" "$@"
END
    chmod 755 "$target"
}

if ! "$target" --version >/dev/null 2>&1; then
    mkdir -p "$tools_directory/bin"
    if system_binary="$(command -v chromium || command -v chromium-browser || command -v google-chrome)" &&
        "$system_binary" --version >/dev/null 2>&1; then
        ln -sf "$system_binary" "$target"
    else
        unpack_packages
    fi
fi
version="$("$target" --version)" || fail "the unpacked package does not run"
echo "$target: $version"
