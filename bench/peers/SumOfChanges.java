import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/** The connector `sum-of-changes`, which adds up a view's changes in memory, so that a timed run can be checked. */
public class SumOfChanges implements DynamicTableSinkFactory {
  private static final Queue<Writer> WRITERS = new ConcurrentLinkedQueue<>();

  /** A line for each row that a writer holds: its view, its number of copies and its fields. */
  static String contents() {
    var lines = new StringBuilder();
    for (var writer : WRITERS) {
      writer.copies.forEach((row, copies) -> {
        var fields = String.join(",", row.stream().map(String::valueOf).toList());
        lines.append(writer.view.name + " " + copies + " " + fields + "\n");
      });
    }
    return lines.toString();
  }

  public String factoryIdentifier() { return "sum-of-changes"; }

  public Set<ConfigOption<?>> requiredOptions() { return Set.of(); }

  public Set<ConfigOption<?>> optionalOptions() { return Set.of(); }

  public DynamicTableSink createDynamicTableSink(Context context) {
    var type = (RowType) context.getPhysicalRowDataType().getLogicalType();
    return new View(context.getObjectIdentifier().getObjectName(), type);
  }

  private record View(String name, RowType type) implements DynamicTableSink, Sink<RowData> {
    public ChangelogMode getChangelogMode(ChangelogMode requested) { return requested; }

    public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) { return SinkV2Provider.of(this); }

    public DynamicTableSink copy() { return this; }

    public String asSummaryString() { return name; }

    public SinkWriter<RowData> createWriter(WriterInitContext context) {
      var getters = new RowData.FieldGetter[type.getFieldCount()];
      Arrays.setAll(getters, column -> RowData.createFieldGetter(type.getTypeAt(column), column));
      var writer = new Writer(this, getters, new HashMap<>());
      WRITERS.add(writer);
      return writer;
    }
  }

  private record Writer(View view, RowData.FieldGetter[] getters, Map<List<Object>, Integer> copies) implements SinkWriter<RowData> {
    public void write(RowData change, SinkWriter.Context context) {
      // Flink reuses the memory of a string, so it is copied.
      var row = new Object[getters.length];
      Arrays.setAll(row, column -> {
        var field = getters[column].getFieldOrNull(change);
        return field instanceof Number ? field : String.valueOf(field);
      });
      var adds = change.getRowKind() == RowKind.INSERT || change.getRowKind() == RowKind.UPDATE_AFTER;
      copies.merge(Arrays.asList(row), adds ? 1 : -1, (held, diff) -> held + diff == 0 ? null : held + diff);
    }

    public void flush(boolean endOfInput) {}

    public void close() {}
  }
}
