#!/bin/bash
# A trial of proxies and settings. `trial.sh build` fetches the proxies; `trial.sh ROUND` runs.
set -euo pipefail
cd "$(dirname "$0")/../.."
if [[ $1 != build ]]; then
  setup='ip link set lo up && echo reno >/proc/sys/net/ipv4/tcp_congestion_control'
  exec unshare --net --map-root-user bash -c "$setup"' && exec "$@"' trial python3 bench/peers/trial.py "$@"
fi
# Debian 12's memcached has no proxy, so this builds Debian 13's.
apt-get install --yes libevent-dev autoconf automake dpkg-dev libyaml-0-2
mkdir -p build/peers/lists/partial build/peers/cache && cd build/peers
apt-get download nutcracker && dpkg -x nutcracker_*.deb nut
echo "deb-src http://deb.debian.org/debian trixie main" >sources.list
apt=(apt-get -o "Dir::Etc::sourcelist=$PWD/sources.list" -o Dir::Etc::sourceparts=-
  -o "Dir::State::lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
"${apt[@]}" update && "${apt[@]}" source memcached
mv memcached-1.6.* memcached && cd memcached
autoreconf -i && ./configure --enable-proxy --disable-docs --disable-coverage
make -C vendor && make -j8 memcached
