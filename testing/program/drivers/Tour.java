// Prints what JDBC finds in the database that the PG* variables name.

import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

class Tour {
    /** These tell how the rows are stored, and so are bound to differ. */
    static final Set<String> STATISTICS = Set.of("CARDINALITY", "PAGES");

    public static void main(String[] arguments) throws Exception {
        var env = System.getenv();
        var url = "jdbc:postgresql://%s:%s/%s".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"));
        try (var connection = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"))) {
            lookAround(connection);
            sendParameters(connection);
        }
    }

    static void lookAround(Connection connection) throws SQLException {
        var about = connection.getMetaData();
        System.out.println(List.of(connection.isValid(60), connection.getSchema(), connection.getCatalog()));
        System.out.println(List.of(connection.getTransactionIsolation(), about.getDefaultTransactionIsolation()));
        System.out.println(List.of(about.getDatabaseMajorVersion(), about.getMaxColumnNameLength()));
        System.out.println(about.getSQLKeywords().contains("limit"));
        print(about.getSchemas());
        print(about.getTables(null, "public", "%", null));
        print(about.getTables(null, null, "h%", new String[] {"TABLE", "VIEW", "MATERIALIZED VIEW"}));
        print(about.getColumns(null, "public", "hubs", "%"));
        print(about.getColumns(null, "public", "Odd Kinds", "%"));
        print(about.getPrimaryKeys(null, "public", "legs"));
        print(about.getBestRowIdentifier(null, "public", "legs", 0, false));
        print(about.getImportedKeys(null, "public", "legs"));
        print(about.getExportedKeys(null, "public", "hubs"));
        print(about.getIndexInfo(null, "public", "legs", false, true));
        print(about.getTablePrivileges(null, "public", "hubs"));
        print(about.getFunctions(null, "public", "%"));
        print(about.getProcedures(null, "public", "%"));
        print(about.getUDTs(null, "public", "%", new int[] {Types.DISTINCT}));
        print(about.getTypeInfo(), "TYPE_NAME", Set.of("int8", "text", "timestamptz", "jsonb"));
        print(about.getCatalogs(), "TABLE_CAT", Set.of(connection.getCatalog()));
    }

    /** Runs each often enough that the driver prepares it on the server, and turns to binary. */
    static void sendParameters(Connection connection) throws SQLException {
        connection.setAutoCommit(false);
        var insert = connection.prepareStatement("INSERT INTO \"Odd Kinds\" VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?::interval, ?)");
        var at = OffsetDateTime.parse("2030-01-02T03:04:05.000006+02:00");
        for (int row = 0; row < 8; row++) {
            Object[] values = {row > 3, 0.5f, 1e300, new BigDecimal("-12.340"), "é'" + row, null, at.toLocalDateTime(), at, "1 day"};
            for (int column = 0; column < values.length; column++) insert.setObject(column + 1, values[column]);
            insert.setObject(10, "{\"a\": 1}", Types.OTHER);
            insert.addBatch();
        }
        System.out.println(Arrays.toString(insert.executeBatch()));
        var select = connection.prepareStatement("SELECT * FROM \"Odd Kinds\" WHERE \"Note\" = ANY (?) AND at >= ? ORDER BY 5");
        select.setFetchSize(1);
        for (int row = 0; row < 7; row++) {
            select.setArray(1, connection.createArrayOf("text", new String[] {"é'" + row, "é'7"}));
            select.setTimestamp(2, Timestamp.from(at.toInstant()));
            print(select.executeQuery());
        }
        var columns = select.getMetaData();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
            System.out.println(List.of(columns.getColumnTypeName(column), columns.getColumnType(column), columns.getPrecision(column)));
        }
        connection.rollback();

        connection.setReadOnly(true);
        try {
            connection.createStatement().execute("DELETE FROM hubs");
        } catch (SQLException refusal) {
            System.out.println(refusal.getSQLState());
        }
    }

    static void print(ResultSet rows) throws SQLException {
        print(rows, null, null);
    }

    /** Only the rows whose `key`, if there is one, is among those `wanted`. */
    static void print(ResultSet rows, String key, Set<String> wanted) throws SQLException {
        var columns = rows.getMetaData();
        while (rows.next()) {
            var row = new StringJoiner(" ");
            for (int at = 1; at <= columns.getColumnCount(); at++) {
                var label = columns.getColumnLabel(at);
                if (!STATISTICS.contains(label)) row.add(label + "=" + rows.getString(at));
            }
            if (key == null || wanted.contains(rows.getString(key))) System.out.println(row);
        }
        System.out.println("--");
    }
}
