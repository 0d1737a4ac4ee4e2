import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.table.api.TableEnvironment;

/**
 * Runs a SQL script on a Flink cluster inside this process, all its INSERTs as one job. Arguments: SETTINGS SCRIPT.
 *
 * <p>Prints the job's milliseconds, and then every view's rows.
 */
public class Script {
  public static void main(String[] arguments) throws Exception {
    var settings = new Properties();
    settings.load(Files.newBufferedReader(Path.of(arguments[0])));
    var flink = TableEnvironment.create(ConfigurationUtils.createConfiguration(settings));
    var inserts = flink.createStatementSet();
    for (var statement : Files.readString(Path.of(arguments[1])).split(";\n")) {
      if (statement.startsWith("INSERT")) {
        inserts.addInsertSql(statement);
      } else {
        flink.executeSql(statement);
      }
    }
    var job = inserts.execute().getJobClient().orElseThrow();
    System.out.println(job.getJobExecutionResult().get().getNetRuntime());
    System.out.print(SumOfChanges.contents());
    System.out.flush();
    Runtime.getRuntime().halt(0);
  }
}
