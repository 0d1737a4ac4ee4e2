#!/usr/bin/env bash
# PgBouncer: two clients share one connection to the server, in transaction mode.
set -euo pipefail
chmod 777 .
cat >bouncer.ini <<END
[databases]
deltaflow = host=$PGHOST port=$PGPORT
[pgbouncer]
unix_socket_dir = $PWD
auth_type = plain
auth_file = users.txt
pool_mode = transaction
default_pool_size = 1
server_reset_query_always = 1
END
echo "\"$PGUSER\" \"$PGPASSWORD\"" >users.txt
# PgBouncer refuses to run as root.
/usr/sbin/pgbouncer $([ "$(id -u)" != 0 ] || echo --user=nobody) bouncer.ini 2>bouncer.log &
trap 'kill $!' EXIT
export PGHOST=$PWD PGPORT=6432
until pg_isready --quiet; do kill -0 $! && sleep 0.1; done
PGAPPNAME=first psql -X -c "BEGIN" -c "SHOW application_name" -c "SELECT * FROM stock ORDER BY 1" -c "COMMIT"
PGAPPNAME=second psql -X -c "SHOW application_name" -c '\dt'
