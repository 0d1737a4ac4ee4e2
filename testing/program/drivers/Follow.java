// Follows the view `load` with JDBC, changes it, and cancels. Prints each change, and then the error's code.

import java.sql.*;

class Follow {
    public static void main(String[] arguments) throws Exception {
        try (var follower = connect(); var writer = connect()) {
            // Only in a transaction, and given a size, does the driver hand over rows before it has them all.
            follower.setAutoCommit(false);
            var subscription = follower.createStatement();
            subscription.setFetchSize(1);
            var rows = subscription.executeQuery("SUBSCRIBE load");
            var insert = writer.prepareStatement("INSERT INTO legs VALUES (?, 1, 7)");
            insert.setLong(1, 2);
            insert.execute();
            while (rows.next()) {
                if (rows.getBoolean("complete")) continue;
                System.out.println(rows.getLong("diff") + " " + rows.getInt("hub_id") + " " + rows.getLong("parcels"));
                if (rows.getLong("parcels") == 2) break;
            }
            rows.close();
            follower.commit();

            follower.setAutoCommit(true);
            try (var endless = follower.createStatement()) {
                endless.setQueryTimeout(1);
                endless.executeQuery("SUBSCRIBE load");
            } catch (SQLException cancelled) {
                System.out.println(cancelled.getSQLState());
            }
            var count = follower.createStatement().executeQuery("SELECT parcels FROM load");
            while (count.next()) System.out.println(count.getLong(1));
        }
    }

    static Connection connect() throws SQLException {
        var env = System.getenv();
        var url = "jdbc:postgresql://%s:%s/%s".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"));
        return DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"));
    }
}
