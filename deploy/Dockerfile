# From the repository's root: docker build -f deploy/Dockerfile -t meridian .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum go.work go.work.sum ./
COPY client/go.mod client/go.sum client/
COPY nodekit/go.mod nodekit/go.sum nodekit/
COPY stockclient/go.mod stockclient/go.sum stockclient/
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/ ./cmd/meridian ./cmd/meridian-store && mkdir /out/data

FROM scratch
COPY --from=build /out/meridian /out/meridian-store /
COPY --from=build --chown=65532:65532 /out/data /data
USER 65532:65532
# To let a replaced container rejoin at once, mount a directory of the host's tmpfs here (-v /run/meridian:/dev/shm/meridian).
# On a disk, a rollback marker could be put back with the data. It is then not believed, and each restart counts as a reboot.
ENV MERIDIAN_BOOT_DIR=/dev/shm/meridian
VOLUME /data
EXPOSE 2379/tcp 2379/udp
# For a storage node, give --entrypoint /meridian-store.
ENTRYPOINT ["/meridian"]
