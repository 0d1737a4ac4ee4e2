# Installs the Debian package $1 on an overlay of this machine's files, which is mounted under the empty folder $2.
# Runs its services as their units describe them, and reinstalls and purges it. Run this in namespaces of its own.
set -euxo pipefail
if [ $# = 2 ]; then
    mount -t tmpfs overlay "$2"
    mkdir "$2"/{upper,work,root}
    mount -t overlay overlay -o "lowerdir=/,upperdir=$2/upper,workdir=$2/work" "$2/root"
    mount --rbind /dev "$2/root/dev"
    mount -t proc proc "$2/root/proc"
    mount -t tmpfs run "$2/root/run"
    cp "$1" "$2/root/run/deltaflow.deb"
    cp "$0" "$2/root/run/install_package.sh"
    ip link set lo up
    exec chroot "$2/root" bash /run/install_package.sh
fi

units=/lib/systemd/system
port=7432
processes=()
query() { PGPASSWORD=$(cat /etc/deltaflow/token) psql -XAtq "postgres://deltaflow@127.0.0.1:$port" -c "$1"; }
setting() { sed -n "s/%i/$instance/g; s/^$1=//p" "$units/$unit.service"; }
start() {
    local unit=$1 instance=${2:-}
    for folder in $(setting StateDirectory); do
        install -d -o "$(setting User)" -m "$(setting StateDirectoryMode)" "/var/lib/$folder"
    done
    setpriv --reuid "$(setting User)" --regid "$(setting User)" --init-groups env -i PATH=/usr/bin "$(setting Environment)" \
        sh -ac ". $(setting EnvironmentFile) && exec $(setting ExecStart)" &
    processes+=($!)
}
wait_until_ready() {
    until curl --fail --silent --noproxy '*' http://127.0.0.1:7070/readyz; do
        kill -0 "${processes[-1]}"
        sleep 0.1
    done
}
stop() {
    kill "${processes[-1]}"
    wait "${processes[-1]}"
}

dpkg --install /run/deltaflow.deb
[ -z "$(systemd-analyze verify --recursive-errors=no $units/deltaflow{,-node@store-0}.service 2>&1)" ]
[ "$(stat -c '%a %U:%G' /etc/deltaflow/token)" = '640 root:deltaflow' ]
[ "$(readelf --sections /usr/bin/deltaflow | grep -cE 'symtab|debug_info')" = 0 ]

start deltaflow
wait_until_ready
query 'CREATE TABLE scans (hub int)'
query 'CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans'
query 'INSERT INTO scans VALUES (1), (2), (3)'
[ "$(curl -s --noproxy '*' -o /dev/null -w '%{http_code}' http://127.0.0.1:7070/v1/views/total)" = 401 ]
stop

token=$(cat /etc/deltaflow/token)
dpkg --install /run/deltaflow.deb
[ "$(cat /etc/deltaflow/token)" = "$token" ]
start deltaflow
wait_until_ready
[ "$(query 'SELECT * FROM total')" = 3 ]
stop

# The example's cluster is moved to loopback, where it makes its own certificates.
sed 's/10\.0\.0\./127.0.0./g; /^\[security\]/,$d' /usr/share/doc/deltaflow/examples/cluster.toml >/etc/deltaflow/cluster.toml
for node in {etcd,store}-{0,1,2} {sequencer,worker,gateway}-0; do start deltaflow-node@ "$node"; done
wait_until_ready
port=7071
query 'CREATE TABLE scans (hub int)'
query 'INSERT INTO scans VALUES (7)'
[ "$(query 'SELECT * FROM scans')" = 7 ]
kill "${processes[@]: -9}"
rm /etc/deltaflow/cluster.toml

dpkg --purge deltaflow
[ ! -e /usr/bin/deltaflow ]
[ ! -e /etc/deltaflow ]
[ -d /var/lib/deltaflow/serve ]
