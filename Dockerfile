# An image with the Debian package; see docs/installation.md.
ARG BASE_IMAGE=debian:12-slim

FROM ${BASE_IMAGE} AS build
WORKDIR /source
# A layer of its own, which a change of the source leaves cached.
COPY scripts/common.sh scripts/packages.txt scripts/
RUN bash -c 'source scripts/common.sh && install_packages build package'
COPY . .
ARG FSTORE_JOBS
RUN scripts/package.sh

FROM ${BASE_IMAGE}
COPY --from=build /source/build/release/fstore_*.deb /tmp/
# The user's id is fixed, so that volumes stay writable across versions. botocore provides the credentials of IAM roles.
RUN useradd --uid 7400 --user-group --home-dir /var/lib/fstore --shell /usr/sbin/nologin fstore \
    && apt-get update \
    && DEBIAN_FRONTEND=noninteractive apt-get install -y --no-install-recommends /tmp/fstore_*.deb python3-botocore \
    && rm -r /tmp/fstore_*.deb /var/lib/apt/lists/* \
    && install -d -o fstore -g fstore /var/cache/fstore /var/lib/fstore
USER 7400:7400
WORKDIR /var/lib/fstore
EXPOSE 7399 7401 7402
ENTRYPOINT ["fstore"]
CMD ["--help"]
