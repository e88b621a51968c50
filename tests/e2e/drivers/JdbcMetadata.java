// JdbcMetadata.java URL SCHEMA: prints what pgJDBC's DatabaseMetaData says about a schema, and each table's row count.
import java.sql.*;

public class JdbcMetadata {
  public static void main(String[] arguments) throws Exception {
    String schema = arguments[1];
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      DatabaseMetaData metadata = connection.getMetaData();
      for (ResultSet schemas = metadata.getSchemas(); schemas.next(); )
        System.out.println("schema " + schemas.getString("TABLE_SCHEM"));
      for (ResultSet tables = metadata.getTables(null, schema, "%", null); tables.next(); ) {
        String table = tables.getString("TABLE_NAME");
        System.out.println(tables.getString("TABLE_TYPE") + " " + table);
        for (ResultSet columns = metadata.getColumns(null, schema, table, "%"); columns.next(); )
          System.out.printf("column %s.%s %s%n", table, columns.getString("COLUMN_NAME"), columns.getString("TYPE_NAME"));
        boolean hasKey = metadata.getPrimaryKeys(null, schema, table).next()
            || metadata.getImportedKeys(null, schema, table).next()
            || metadata.getIndexInfo(null, schema, table, false, true).next();
        ResultSet count = connection.createStatement().executeQuery(
            String.format("SELECT count(*) FROM \"%s\".\"%s\"", schema, table));
        count.next();
        System.out.printf("%s: row_count=%d has_key=%b%n", table, count.getLong(1), hasKey);
      }
    }
  }
}
