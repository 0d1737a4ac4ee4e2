#!/usr/bin/env bash
# Rehearses whole_day.py on this machine, with a network namespace in place of each of nine machines. It needs root.
#
#     rehearse_day.sh DIR --program target/release/deltaflow --rate 10000 --scans 3000000 --seconds 60
#
# DIR must not exist. The other arguments go to whole_day.py. No traffic can leave, and every process ends with this one.
set -euo pipefail
if [[ $$ != 1 ]]; then
    exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" "$@"
fi
scripts=$(dirname "$0")
folder=$1
shift
mkdir "$folder"
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
ip link add switch type bridge
ip link set switch up

hosts() {
    seq --separator , --format 192.0.2.%g "$1" "$2"
}

for number in $(seq 9); do
    ip netns add "machine-$number"
    ip link add "port-$number" type veth peer name wire netns "machine-$number"
    ip link set "port-$number" master switch up
    ip -n "machine-$number" address add "192.0.2.$number/24" dev wire
    ip -n "machine-$number" link set wire up
    ip -n "machine-$number" link set lo up
done

machine() {
    ip netns exec "machine-$1" "$scripts/whole_day.py" day --host "192.0.2.$1" --name rehearsal \
        --loaders "$(hosts 1 2)" --gateways "$(hosts 3 4)" --etcd "$(hosts 3 5)" --stores "$(hosts 3 5)" \
        --sequencers "$(hosts 4 5)" --workers "$(hosts 6 9)" --data "$folder/data/$1" --results "$folder/results/$1" \
        --lanes 1 --cluster-flags '--threads 1 --memory 1GiB' "${@:2}"
}

for number in $(seq 2 9); do
    machine "$number" "$@" > "$folder/machine-$number.log" 2>&1 &
done
verdict=0
machine 1 "$@" || verdict=$?
"$scripts/day_table.py" "$folder"/results/*
exit "$verdict"
