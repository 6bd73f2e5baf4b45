#!/bin/bash
# Installs what a make target needs on Debian 12, and returns at once if it is all there.
#
#   setup.sh build|package|demo|check|deny|test|cases|openstack|kubernetes|rehearse|compare
#
# Packages are installed as root, or through sudo. None of their services is started or enabled.
set -euo pipefail

build_packages=(gcc libc6-dev)
package_packages=(binutils dpkg-dev)
guided_packages=(llvm-22) # the pinned Rust's LLVM
demo_packages=(iproute2 nftables)
check_packages=(iproute2 nftables python3)
test_packages=(
    busybox-static e2fsprogs qemu-system-x86          # a real guest
    fio libnbd-bin qemu-utils                         # real NBD clients
    libvirt-clients libvirt-daemon                    # the libvirt recipe
    chromium curl jq prometheus systemd               # what an operator uses
    etcd-client etcd-server                           # several controllers
    git                                               # the upgrade tests' older build
    btrfs-progs xfsprogs                              # file systems that differ when full
    dmsetup                                           # a mapping on top of a block device
    fuse3                                             # a disk that loses power
    iproute2 nftables                                 # a port with the wrong MTU
    python3 python3-venv                              # the independent check, and its linters
)
cases_packages=(mtools ovmf) # beside the tests' own
openstack_packages=(python3 python3-dev python3-venv)
kubernetes_packages=(
    busybox-static e2fsprogs etcd-server fuse3 iproute2 libnbd-bin libvirt-clients libvirt-daemon openssl
    python3 python3-venv qemu-system-x86 qemu-utils xfsprogs
)
rehearse_packages=(
    curl debootstrap e2fsprogs iproute2 jq libvirt-clients openssh-client openssl qemu-system-x86 qemu-utils
)
compare_packages=(
    busybox-static ceph-common ceph-mgr ceph-mon ceph-osd fio python3 qemu-block-extra qemu-system-x86 qemu-utils
)

# The tests look for their guest's kernel here. Those of block devices also use a newer one, in a folder within.
kernel_dir=${XDG_CACHE_HOME:-$HOME/.cache}/baton/guest-kernel

python_linters=(ruff==0.17.9 mypy==2.5.0)
linters_dir=${XDG_CACHE_HOME:-$HOME/.cache}/baton/python-linters

# The tests' S3 server. Debian has none, so it comes from conda-forge.
s3_server=minio-server=2025.01.20.14.49.07
s3_server_dir=${XDG_CACHE_HOME:-$HOME/.cache}/baton/s3-server

# Debian has no kubelet. Its container runtime is only unpacked, since it would displace Docker's.
kubernetes_programs=(kubernetes-server=1.34.3 kubernetes-client=1.34.3 kubernetes-helm=4.2.0)
kubernetes_runtime=(containerd containernetworking-plugins crun libyajl2)
kubernetes_dir=${XDG_CACHE_HOME:-$HOME/.cache}/baton/kubernetes

say() { echo "setup: $*" >&2; }
fail() { say "$@"; exit 1; }

as_root() {
    if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

apt_get() {
    as_root env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600 "$@"
}

update_lists() {
    [[ -v lists_updated ]] || apt_get update || say "going on with the package lists as they are"
    lists_updated=1
}

# Prints nothing for a package that isn't installed.
installed_version() {
    dpkg-query -W -f '${db:Status-Status} ${Version}\n' "$1" 2>/dev/null |
        sed -n 's/^installed //p' || true
}

# QEMU's packages work only with their own release, but a machine may have qemu-utils from
# backports, which apt would remove to make room. Prints the pins that keep them together: at the
# installed release if apt offers the rest of it, and otherwise at the distribution's.
qemu_pins() {
    local version offered
    version=$(installed_version qemu-utils)
    [[ -n $version ]] || return 0
    offered=$(apt-cache madison qemu-system-common | awk '{ print $3 }')
    if ! grep -qxF "$version" <<<"$offered"; then
        version=$(LC_ALL=C apt-cache policy qemu-system-common | awk '/Candidate:/ { print $2 }')
        say "changing qemu-utils to $version, to match the rest of QEMU"
    fi
    printf 'Package: src:qemu\nPin: version %s*\nPin-Priority: 1001\n' "${version%+b[0-9]*}"
}

# Debian starts and enables a package's services unless a policy and a preset forbid it.
without_services() (
    policy=/usr/sbin/policy-rc.d preset=/run/systemd/system-preset/00-baton-setup.preset
    temporary=("$preset")
    trap 'as_root rm -f "${temporary[@]}"' EXIT
    as_root mkdir -p "${preset%/*}"
    echo 'disable *' | as_root tee "$preset" >/dev/null
    if [[ ! -e $policy ]]; then
        temporary+=("$policy")
        printf '#!/bin/sh\nexit 101\n' | as_root tee "$policy" >/dev/null
        as_root chmod +x "$policy"
    fi
    "$@"
)

install_packages() {
    local package missing=() options=(-y --no-install-recommends --no-remove) pins
    command -v dpkg-query >/dev/null || fail "this isn't Debian; install the likes of: $*"
    for package; do
        [[ -n $(installed_version "$package") ]] || missing+=("$package")
    done
    ((${#missing[@]})) || return 0

    say "installing ${missing[*]}"
    update_lists
    if [[ ${missing[*]} == *qemu-* ]]; then
        pins=$scratch/qemu.pref
        qemu_pins >"$pins"
        options+=(--allow-downgrades -o "Dir::Etc::Preferences=$pins")
        missing+=(qemu-utils)
    fi
    without_services apt_get install "${options[@]}" "${missing[@]}" >/dev/null
}

# fetch_kernel METAPACKAGE FOLDER. Unpacked, not installed: the machine's own boot loader must not hear of it.
fetch_kernel() {
    local package unpacked=$scratch/$1
    [[ -e $2/vmlinuz && -e $2/dm-mod.ko ]] && return
    update_lists
    package=$(LC_ALL=C apt-cache depends "$1" | awk '/Depends:/ { print $2 }')
    [[ -n $package ]] || fail "apt does not know $1; is Debian's security archive among its sources?"
    say "unpacking $package into $2"
    (cd "$scratch" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$package")
    dpkg-deb -x "$scratch"/linux-image-*.deb "$unpacked"
    rm "$scratch"/linux-image-*.deb
    mkdir -p "$2"
    find "$unpacked" -regextype egrep -regex '.*/(virtio[^/]*|nbd|loop|dm-mod)\.ko(\.xz)?' -exec cp -t "$2" {} +
    find "$2" -maxdepth 1 -name '*.xz' -exec busybox unxz -f {} +
    cp "$unpacked"/boot/vmlinuz-* "$2/vmlinuz"
}

fetch_guest_kernel() { fetch_kernel linux-image-cloud-amd64 "$kernel_dir"; }

install_rust_tools() {
    cargo fmt --version &>/dev/null || rustup component add rustfmt
    cargo clippy --version &>/dev/null || rustup component add clippy
    cargo nextest --version &>/dev/null || cargo install --locked cargo-nextest@0.9.143
}

install_python_linters() {
    [[ $(cat "$linters_dir/installed" 2>/dev/null) == "${python_linters[*]}" ]] && return
    say "installing ${python_linters[*]} into $linters_dir"
    python3 -m venv --clear "$linters_dir"
    "$linters_dir/bin/pip" install --quiet --disable-pip-version-check "${python_linters[@]}"
    echo "${python_linters[*]}" >"$linters_dir/installed"
}

# from_conda_forge FOLDER PACKAGE...
from_conda_forge() {
    local conda
    conda=$(command -v micromamba || command -v mamba || command -v conda) ||
        fail "$2 comes from conda-forge: install micromamba, mamba or conda"
    say "installing ${*:2} into $1"
    rm -rf "$1"
    "$conda" create -q -y -p "$1" --override-channels -c conda-forge "${@:2}" >/dev/null
}

install_s3_server() {
    [[ $(cat "$s3_server_dir/installed" 2>/dev/null) == "$s3_server" ]] && return
    from_conda_forge "$s3_server_dir" "$s3_server"
    echo "$s3_server" >"$s3_server_dir/installed"
}

install_kubernetes() {
    local package
    [[ $(cat "$kubernetes_dir/installed" 2>/dev/null) == "${kubernetes_programs[*]}" ]] && return
    from_conda_forge "$kubernetes_dir" "${kubernetes_programs[@]}"
    update_lists
    for package in "${kubernetes_runtime[@]}"; do
        (cd "$scratch" && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$package")
        dpkg-deb -x "$scratch/$package"_*.deb "$kubernetes_dir/debian"
    done
    python3 -m venv "$kubernetes_dir/python"
    "$kubernetes_dir/python/bin/pip" install --quiet --disable-pip-version-check grpcio
    echo "${kubernetes_programs[*]}" >"$kubernetes_dir/installed"
}

command -v cargo >/dev/null || fail "Rust is missing; see https://rustup.rs"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

case ${1:-} in
build) install_packages "${build_packages[@]}" ;;
package) install_packages "${build_packages[@]}" "${demo_packages[@]}" "${package_packages[@]}" "${guided_packages[@]}" ;;
check) install_packages "${build_packages[@]}" "${check_packages[@]}" ;;
demo) install_packages "${build_packages[@]}" "${demo_packages[@]}" ;;
cases) install_packages "${cases_packages[@]}" ;;
openstack) install_packages "${build_packages[@]}" "${openstack_packages[@]}" ;;
kubernetes)
    install_packages "${build_packages[@]}" "${kubernetes_packages[@]}"
    fetch_guest_kernel
    install_kubernetes
    ;;
rehearse) install_packages "${build_packages[@]}" "${rehearse_packages[@]}" ;;
compare)
    install_packages "${build_packages[@]}" "${compare_packages[@]}"
    fetch_guest_kernel
    ;;
deny) cargo deny --version &>/dev/null || cargo install --locked cargo-deny ;;
test)
    install_packages "${build_packages[@]}" "${package_packages[@]}" "${demo_packages[@]}" "${test_packages[@]}"
    fetch_guest_kernel
    fetch_kernel linux-image-6.12-cloud-amd64 "$kernel_dir/6.12"
    install_rust_tools
    install_python_linters
    install_s3_server
    ;;
*) fail "usage: $0 build|package|demo|check|deny|test|cases|openstack|kubernetes|rehearse|compare" ;;
esac
