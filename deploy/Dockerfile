# From the root of a checkout: docker build -f deploy/Dockerfile -t leasehold .
FROM debian:bookworm-slim AS build
SHELL ["/bin/bash", "-o", "pipefail", "-c"]
WORKDIR /source
COPY packages.txt .
COPY scripts/install-packages scripts/
RUN echo make > /tmp/more.txt && scripts/install-packages packages.txt /tmp/more.txt
COPY . .
ARG JOBS=8
RUN make cli JOBS="$JOBS" && strip build/leasehold
# The packages that own the libraries which it links.
RUN ldd build/leasehold | awk '/=>/ {n = split($3, part, "/"); print "*/" part[n]}' | \
    xargs dpkg --search | cut -d: -f1 | sort -u > /packages.txt

FROM debian:bookworm-slim
COPY --from=build /packages.txt /source/scripts/install-packages /tmp/
RUN echo ca-certificates >> /tmp/packages.txt && /tmp/install-packages /tmp/packages.txt && \
    rm -rf /tmp/* /var/lib/apt/lists/*
COPY --from=build /source/build/leasehold /usr/local/bin/
USER 7400:7400
EXPOSE 7400 7401
ENTRYPOINT ["leasehold"]
CMD ["serve"]
