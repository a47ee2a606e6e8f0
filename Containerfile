# One image for every role: podman build --tag volary .   (or: docker build --file Containerfile --tag volary .)
ARG BASE_IMAGE=docker.io/library/python:3.11-slim-bookworm

FROM ${BASE_IMAGE} AS build
RUN apt-get update && apt-get install --yes --no-install-recommends curl gcc libc6-dev
WORKDIR /build
COPY scripts/install-etcd.sh scripts/
COPY README.md pyproject.toml requirements.lock ./
COPY src src
RUN python3 -m venv /opt/volary \
    && /opt/volary/bin/pip install --no-cache-dir --constraint requirements.lock '.[privacy]' \
    && scripts/install-etcd.sh \
    && install -m 755 .tools/bin/etcd /opt/volary/bin/

FROM ${BASE_IMAGE}
# LightGBM needs libgomp. As process 1, tini forwards SIGTERM and reaps the children of a killed process.
RUN apt-get update && apt-get install --yes --no-install-recommends libgomp1 tini && rm -r /var/lib/apt/lists \
    && useradd --uid 10001 --user-group --no-create-home --shell /usr/sbin/nologin volary \
    && install -d -o volary -g volary /etc/volary /var/lib/volary
COPY --from=build /opt/volary /opt/volary
ENV PATH=/opt/volary/bin:$PATH
USER 10001:10001
EXPOSE 7443 2380 7450
ENTRYPOINT ["tini", "--", "volary"]
CMD ["--help"]
