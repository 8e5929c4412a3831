# An image with only the static program. docs/install.md explains how to run it.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make install DESTDIR=/image && install -d -m 1777 /image/tmp && install -d -o 65532 -g 65532 -m 700 /image/var/lib/meridian

FROM scratch
COPY --from=build /image /
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/meridian"]
