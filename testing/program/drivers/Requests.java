// Prints what becomes of JDBC's requests of several statements, in the database that the PG* variables name.

import java.sql.*;
import java.util.*;

class Requests {
    static final String DEBIT = "UPDATE tills SET cents = cents - 30 WHERE id = 1";
    static final String READ = "SELECT cents FROM tills ORDER BY id";

    public static void main(String[] arguments) throws Exception {
        var env = System.getenv();
        var url = "jdbc:postgresql://%s:%s/%s".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE"));
        try (var connection = DriverManager.getConnection(url, env.get("PGUSER"), env.get("PGPASSWORD"))) {
            var statement = connection.createStatement();
            statement.execute("CREATE TABLE tills (id int PRIMARY KEY, cents int CHECK (cents >= 0))");
            statement.execute("INSERT INTO tills VALUES (1, 1000), (2, 0)");
            // The driver prepares a statement on the server at its fifth use.
            for (int credit : new int[] {30, -999, 30, -999, 30, -999, 30, -999}) {
                try (var transfer = connection.prepareStatement(
                        DEBIT + "; " + READ + "; UPDATE tills SET cents = cents + ? WHERE id = 2")) {
                    transfer.setInt(1, credit);
                    transfer.execute();
                } catch (SQLException error) {
                    System.out.println(error.getSQLState());
                }
                try {
                    statement.addBatch(DEBIT);
                    statement.addBatch("SELECT set_config('app.step', 'debited', true) WHERE false");
                    statement.addBatch("UPDATE tills SET cents = cents + " + credit + " WHERE id = 2");
                    System.out.println(Arrays.toString(statement.executeBatch()));
                } catch (BatchUpdateException error) {
                    System.out.println(error.getSQLState() + Arrays.toString(error.getUpdateCounts()));
                }
                for (var rows = statement.executeQuery(READ); rows.next(); ) System.out.println(rows.getInt(1));
            }
            statement.execute("DROP TABLE tills");
        }
    }
}
