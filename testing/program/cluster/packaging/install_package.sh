# Installs the Debian package $1 on an overlay of this machine's files, which is mounted under the empty folder $2.
# Runs its service as the unit describes it, and then upgrades and purges it. Run this in namespaces of its own.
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

unit=/lib/systemd/system/deltaflow.service
setting() { sed -n "s/^$1=//p" $unit; }
query() { PGPASSWORD=$(cat /etc/deltaflow/token) psql -XAtq postgres://deltaflow@127.0.0.1:7432 -c "$1"; }
start() {
    install -d -o "$(setting User)" -m "$(setting StateDirectoryMode)" "/var/lib/$(setting StateDirectory)"
    setpriv --reuid "$(setting User)" --regid "$(setting User)" --init-groups env -i "$(setting Environment)" \
        sh -ac ". $(setting EnvironmentFile) && exec $(setting ExecStart)" &
    server=$!
    until query 'SELECT 1'; do kill -0 $server && sleep 0.1; done
}
stop() { kill $server && wait $server; }

dpkg --install /run/deltaflow.deb
[ -z "$(systemd-analyze verify --recursive-errors=no $unit /lib/systemd/system/deltaflow-node@store-0.service 2>&1)" ]
[ "$(stat -c '%a %U:%G' /etc/deltaflow/token)" = '640 root:deltaflow' ]
[ "$(readelf --sections /usr/bin/deltaflow | grep -cE 'symtab|debug_info')" = 0 ]

start
query 'CREATE TABLE scans (hub int)'
query 'CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans'
query 'INSERT INTO scans VALUES (1), (2), (3)'
[ "$(curl -s --noproxy '*' -o /dev/null -w '%{http_code}' http://127.0.0.1:7070/v1/views/total)" = 401 ]
stop

token=$(cat /etc/deltaflow/token)
dpkg --install /run/deltaflow.deb
[ "$(cat /etc/deltaflow/token)" = "$token" ]
start
[ "$(query 'SELECT * FROM total')" = 3 ]
stop

dpkg --purge deltaflow
[ ! -e /usr/bin/deltaflow ]
[ ! -e /etc/deltaflow ]
[ -d /var/lib/deltaflow/serve ]
