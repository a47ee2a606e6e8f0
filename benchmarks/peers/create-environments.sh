#!/bin/sh
# Creates one virtual environment per peer in DIRECTORY (default .tools/peers): their protobuf versions conflict.
# Each also gets Volary's dependencies, because the peers' processes import the test bed from src/.
# Their minimum versions are omitted, because Flower requires an older Typer.
set -eu

repository=$(cd "$(dirname "$0")/../.." && pwd)
directory=${1:-$repository/.tools/peers}
python=${PYTHON:-python3}

create_environment() {
    environment=$directory/$1
    shift
    "$python" -m venv "$environment"
    "$python" -c 'import sys, tomllib; print(*tomllib.load(sys.stdin.buffer)["project"]["dependencies"], sep="\n")' \
        <"$repository/pyproject.toml" | sed 's/>=.*//' >"$environment/volary-requirements.txt"
    "$environment/bin/pip" install --quiet --requirement "$environment/volary-requirements.txt" \
        "$(grep '^numpy==' "$repository/requirements.lock")" grpcio==1.86.1 "$@"
}

create_environment flower flwr==1.42.0

# APPFL's own dependency list adds Ray, a Globus endpoint and torchvision, which its gRPC path does not use.
create_environment appfl torch==2.13.0 blosc boto3 colorama globus-compute-sdk globus-sdk lz4 omegaconf opacus \
    pandas protobuf proxystore psutil 'PyJWT[crypto]' python-xz requests scikit-learn seaborn wandb zstd
"$environment/bin/pip" install --quiet --no-deps appfl==1.12.0
site_directory=$("$environment/bin/python" -c 'import site; print(site.getsitepackages()[0])')
# appfl.agent imports piq, an image quality library that needs torchvision, and calls it only for image data.
touch "$site_directory/piq.py"
# Opacus installs a top-level package named benchmarks, which would shadow this directory's parent.
rm -rf "$site_directory/benchmarks"
