# An image that has only the static program. docs/operations.md describes its use.
FROM debian:12 AS build
WORKDIR /source
COPY scripts/install-dependencies scripts/
RUN scripts/install-dependencies build
COPY . .
RUN scripts/build-static \
  && cmake --install build/static --strip --prefix /image/usr \
  && install -d -o 65534 -g 65534 -m 700 /volume/data

FROM scratch
COPY --from=build /image/ /
COPY --from=build /volume/ /
USER 65534:65534
ENV BLOCKRELAY_DATA_DIR=/data
VOLUME /data
WORKDIR /data
EXPOSE 7340/udp 7340/tcp
HEALTHCHECK CMD ["/usr/bin/blockrelay", "status"]
ENTRYPOINT ["/usr/bin/blockrelay"]
CMD ["run", "--init"]
